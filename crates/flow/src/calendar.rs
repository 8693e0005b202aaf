//! Days: the one that a reader calls today, and those that a partitioned tally has closed.
//!
//! `CURRENT_DATE` is a parameter of whoever reads a view, so it stands only above the cut, and nothing
//! that is sent depends on a clock. Operators cannot follow a level that falls, so each view that
//! [follows the calendar](App::follows_calendar) is built again when that changes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    App, Date, Definition, Expr, Key, Plan, Relation, RelationId, TallyKind, Type, Value,
    expr::Domain,
};

/// The dates by which a replica or a holder reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// What `CURRENT_DATE` gives. It is null until this is set.
    pub today: Option<Date>,
    /// The date that most of the cluster's clocks have reached. It closes days, and must never fall.
    pub agreed: Option<Date>,
}

/// Where a tally's keys are held, and for how long. It is part of the tally's id, so it never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Retention {
    /// Each device has its own, which never leaves it.
    pub is_local: bool,
    /// If it is partitioned by its first column, a date: how many days stay open, up to and with today.
    pub keep_days: Option<u16>,
}

impl Retention {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// The last day that is closed, if any is.
    pub fn closed_through(self, calendar: Calendar) -> Option<Date> {
        let today = if self.is_local { calendar.today } else { calendar.agreed };
        Date::from_days(today?.days() - i64::from(self.keep_days?))
    }

    /// Whether `key`, or a key that starts so, is of a closed day.
    #[inline]
    pub fn has_closed(self, key: &[Value], calendar: Calendar) -> bool {
        matches!(key, [Value::Date(day), ..] if Some(*day) <= self.closed_through(calendar))
    }
}

impl Relation {
    /// Whether it is a tally that never leaves its device.
    pub fn is_local(&self) -> bool {
        self.retention.is_local
    }

    /// The agreed date from which an update of `key` counts nowhere: its day is closed, and no export has it.
    pub fn expires_on(&self, key: &[Value]) -> Option<Date> {
        let keep_days =
            self.retention.keep_days.filter(|_| !self.is_local() && !self.is_exported())?;
        let [Value::Date(day), ..] = key else { return None };
        Date::from_days(day.days() + i64::from(keep_days))
    }

    /// Whether it is a tally whose old days close.
    pub fn is_partitioned(&self) -> bool {
        self.retention.keep_days.is_some()
    }

    /// What a lookup of this tally of `kind` may give. A closed day gives null.
    pub(crate) fn lookup_domain(&self, kind: TallyKind) -> Domain {
        kind.domain().with_nullable(kind.domain().nullable || self.is_partitioned())
    }

    pub(crate) fn uses_days(&self) -> bool {
        self.is_partitioned() || self.reads_today()
    }

    /// Whether it is a view whose rows depend on its reader's own date.
    pub fn reads_today(&self) -> bool {
        matches!(&self.definition, Definition::View(it) if it.reads_today())
    }
}

impl App {
    /// Whether any of its relations [follows the calendar](Self::follows_calendar).
    pub fn uses_days(&self) -> bool {
        self.uses_days
    }

    /// Whether the rows of `relation` may change with the [`Calendar`] alone.
    pub fn follows_calendar(&self, relation: RelationId) -> bool {
        self.uses_days
            && self
                .variables_of(relation)
                .into_iter()
                .chain([relation])
                .any(|id| self[id].uses_days())
    }
}

impl Key {
    /// If it starts with a date, the same with null there. A lookup by `CURRENT_DATE` is sent all days, and
    /// goes by this form of its key.
    pub fn on_any_day(&self) -> Option<Self> {
        let [Value::Date(_), rest @ ..] = &**self else { return None };
        Some(Self::on_day(Value::Null, rest))
    }

    pub(crate) fn on_day(day: Value, rest: &[Value]) -> Self {
        Self::new([&[day], rest].concat())
    }
}

impl Expr {
    pub(crate) fn reads_today(&self) -> bool {
        match self {
            Self::Today => true,
            Self::InQuery(_, query) if query.reads_today() => true,
            _ => self.operands().any(Self::reads_today),
        }
    }

    /// The expression with the calendar's date in place of `CURRENT_DATE`.
    pub(crate) fn on(&self, calendar: Calendar) -> Self {
        let today = || Self::Literal(calendar.today.map_or(Value::Null, Value::Date));
        self.replace(&mut |part| matches!(part, Self::Today).then(today))
    }
}

impl Plan {
    pub(crate) fn reads_today(&self) -> bool {
        self.expressions().into_iter().any(Expr::reads_today)
            || self.inputs().into_iter().any(|input| input.reads_today())
    }

    /// The plan with the calendar's date in place of `CURRENT_DATE`.
    pub(crate) fn on(self: &Arc<Self>, calendar: Calendar) -> Arc<Self> {
        if !self.reads_today() {
            return self.clone();
        }
        let mut plan = self.with_inputs(|input| input.on(calendar));
        let bind = |expr: &mut Expr| *expr = expr.on(calendar);
        match Arc::make_mut(&mut plan) {
            Self::Map { columns: list, .. } | Self::Lookup { key: list, .. } => {
                list.iter_mut().for_each(bind)
            }
            Self::Filter { condition, .. } => bind(condition),
            Self::Join { on, condition, .. } | Self::LeftJoin { on, condition, .. } => on
                .iter_mut()
                .flat_map(|(left, right)| [left, right])
                .chain(condition)
                .for_each(bind),
            _ => {}
        }
        plan
    }
}

/// Whether a lookup's key starts with a date that only `CURRENT_DATE` decides, and has it nowhere else.
pub(crate) fn is_daily(tally: &Relation, key: &[Expr]) -> bool {
    tally.columns[0].ty == Type::Date
        && key.split_first().is_some_and(|(day, rest)| {
            day.reads_today() && day.columns().is_empty() && !rest.iter().any(Expr::reads_today)
        })
}

/// Where `CURRENT_DATE` may not stand in an optimised plan: the problem, and the advice.
pub(crate) fn misuse(plan: &Plan, app: &App) -> Option<(&'static str, &'static str)> {
    if plan.expressions().into_iter().any(|it| it.reads_today() && it.reads_claims()) {
        return Some((
            "tests CURRENT_DATE together with a claim, or on the rows that choose a slice",
            "the edge tests claims and the reader the date, so give the date a condition of its own, \
             after AND, on a table that the view selects from",
        ));
    }
    if let Plan::Lookup { tally, key, .. } = plan
        && !app[*tally].is_local()
        && key.iter().any(Expr::reads_today)
        && !is_daily(&app[*tally], key)
    {
        return Some((
            "has CURRENT_DATE in a tally's key, but not as the date that the key starts with",
            "make a DATE the key's first column, and compute it from CURRENT_DATE and constants alone",
        ));
    }
    plan.inputs().into_iter().find_map(|input| misuse(input, app))
}
