//! The one way to make an [`App`]. SQL and the typed API both come through here.
//!
//! Invariant: after each call the draft is a valid application. A call that fails changes nothing.

use std::{collections::BTreeSet, sync::Arc};

use super::{
    App, AppError, Column, Concurrent, Definition, Export, Grant, Limits, Merge, Relation,
    RelationId, Right,
};
use crate::{
    Expr, Plan, Retention, TallyKind, TooLarge, Type, TypeError, Value, calendar,
    expr::Domain,
    optimise::{find_keys, has_keys_at_once, optimise_view, widen},
    plan::Keys,
    slice,
    view::edition,
};

/// An application being put together from columns and [`Plan`]s, checked as it grows.
///
/// For programs that make applications. People will prefer [`App::from_sql`] or [`App::builder`].
#[derive(Clone, Debug)]
pub struct Draft {
    app: App,
    /// The size of all its plans together, which bounds the time that optimising takes.
    plans_size: usize,
    /// The views that need not run as written, and whose joins may yet get more keys.
    optimised: Vec<RelationId>,
}

/// What is wrong, and what to do about it.
type Fault = (&'static str, &'static str);

const SAME_ID: Fault = ("has by rare chance the same id as another", "give it another name");

const NOT_LIVE: Fault = (
    "has export = 'only', so no edge holds it and nothing can read it",
    "read it where it is exported to, or declare it WITH (export = 'also')",
);

impl App {
    /// Starts an application with nothing in it.
    pub fn draft() -> Draft {
        Draft { app: Self::default(), plans_size: 0, optimised: Vec::new() }
    }
}

impl Draft {
    /// Declares a table whose first `key_len` columns are its key.
    pub fn table(
        &mut self,
        name: &str,
        columns: Vec<Column>,
        key_len: usize,
        concurrent: Concurrent,
    ) -> Result<RelationId, AppError> {
        if key_len > columns.len() {
            return Err(refuse(name, ("has a key longer than its row", "shorten the key")));
        }
        let definition = Definition::Table(concurrent);
        self.add(Relation::new(name, columns, key_len, definition))
    }

    /// Declares a table that devices write, which may be exported, local or partitioned.
    pub fn device_table(
        &mut self,
        name: &str,
        columns: Vec<Column>,
        key_len: usize,
        export: Export,
        retention: Retention,
    ) -> Result<RelationId, AppError> {
        let only = ("has export = 'only', but edges merge its rows", "write export = 'also'");
        let fault = (key_len > columns.len())
            .then_some(("has a key longer than its row", "shorten the key"))
            .or((export == Export::Only).then_some(only))
            .or(retention_fault(retention, &columns, export))
            .or(export_fault(name, &columns, export));
        fault.map_or(Ok(()), |fault| Err(refuse(name, fault)))?;
        let table = Relation::new(name, columns, key_len, Definition::Table(Concurrent::Merge));
        self.add(Relation { export, retention, ..table })
    }

    /// Declares a tally. Its columns are the key and then, unless `kind` is a set, the value.
    pub fn tally(
        &mut self,
        name: &str,
        columns: Vec<Column>,
        kind: TallyKind,
    ) -> Result<RelationId, AppError> {
        self.tally_with(name, columns, kind, Export::Never, Retention::default())
    }

    /// As [`Self::tally`], for one that may be exported, local or partitioned.
    pub fn tally_with(
        &mut self,
        name: &str,
        columns: Vec<Column>,
        kind: TallyKind,
        export: Export,
        retention: Retention,
    ) -> Result<RelationId, AppError> {
        if let Some(fault) = retention_fault(retention, &columns, export) {
            return Err(refuse(name, fault));
        }
        if kind == TallyKind::Set && export != Export::Never {
            let advice = "export a GROW ONLY SET, or copy this one with `driftwood export NAME`";
            return Err(refuse(name, ("has removals, which the export does not follow", advice)));
        }
        export_fault(name, &columns, export).map_or(Ok(()), |fault| Err(refuse(name, fault)))?;
        let key_len = columns.len().saturating_sub(usize::from(!kind.is_set()));
        let definition = Definition::Tally(kind);
        self.add(Relation {
            export,
            retention,
            ..Relation::new(name, columns, key_len, definition)
        })
    }

    /// Declares a view, and optimises its plan. The plan may scan earlier views.
    pub fn view(
        &mut self,
        name: &str,
        columns: &[impl AsRef<str>],
        plan: &Arc<Plan>,
    ) -> Result<RelationId, AppError> {
        let plan = self.checked(plan)?;
        slice::check_as_written(&plan, &self.app)
            .map_err(|it| refuse(name, (it.problem, it.advice)))?;
        let plan = optimise_view(&widen(&plan), &self.app);
        let view = self.view_as_written(name, columns, &plan)?;
        self.optimised.extend((!has_keys_at_once(&plan)).then_some(view));
        Ok(view)
    }

    /// Declares a view that runs exactly this plan, with any scan of a view replaced by its plan.
    pub fn view_as_written(
        &mut self,
        name: &str,
        columns: &[impl AsRef<str>],
        plan: &Arc<Plan>,
    ) -> Result<RelationId, AppError> {
        let plan = self.checked(plan)?;
        calendar::misuse(&plan, &self.app).map_or(Ok(()), |fault| Err(refuse(name, fault)))?;
        slice::check(&plan, &self.app).map_err(|it| refuse(name, (it.problem, it.advice)))?;
        let domains = plan.domains(&self.app)?;
        if domains.len() != columns.len() {
            return Err(refuse(
                name,
                ("has the wrong number of names", "give one for each column"),
            ));
        }
        let named = columns.iter().zip(domains).enumerate();
        let columns =
            named.map(|(index, (name, domain))| view_column(index, name.as_ref(), domain));
        let columns = columns.collect::<Result<_, _>>()?;
        let key_len = Keys::of(&plan, &self.app).key_len();
        self.add(Relation::new(name, columns, key_len, Definition::View(plan)))
    }

    /// Gives `role` a right. Limits mean nothing for a table that only servers write, and are not kept.
    pub fn grant(&mut self, role: &str, id: RelationId, right: Right) -> Result<(), AppError> {
        let relation = self.app.get(id).ok_or(TypeError::NoRelation(id.0))?;
        let right = match (right, &relation.definition) {
            (Right::Write(_), Definition::View(_)) => {
                let advice = "grant the right to write the variables that it reads";
                return Err(refuse(&relation.name, ("is a view, which nobody writes", advice)));
            }
            (Right::Read, _) if !relation.is_live() => {
                return Err(refuse(&relation.name, NOT_LIVE));
            }
            (Right::Write(_), Definition::Table(_)) if !relation.is_device_table() => {
                Right::Write(Limits::NONE)
            }
            _ => right,
        };
        let order = |g: &Grant| (g.role.clone(), g.relation, g.right != Right::Read);
        let grant = Grant { role: role.into(), relation: id, right };
        match self.app.grants.binary_search_by_key(&order(&grant), order) {
            Err(place) => self.app.grants.insert(place, grant),
            Ok(place) if self.app.grants[place] == grant => {}
            Ok(_) => {
                let problem = "is already granted to this role, with other limits";
                return Err(refuse(&relation.name, (problem, "keep one of the two grants")));
            }
        }
        Ok(())
    }

    /// Says that release `c662031f` cannot compile `view`.
    pub(crate) fn note_later_view(&mut self, view: RelationId) {
        self.app.later_views.insert(view);
    }

    /// Says that `role` is meant to receive the [unmatched rows](App::unmatched) of `view`.
    pub fn grant_unmatched(&mut self, role: &str, view: RelationId) {
        self.app.unmatched_grants.insert((role.into(), view));
    }

    /// Lets `role` drain the export.
    pub fn grant_export(&mut self, role: &str) {
        self.app.exporters.insert(role.into());
    }

    /// The application so far.
    pub fn app(&self) -> &App {
        &self.app
    }

    /// The application.
    pub fn finish(mut self) -> App {
        self.app.digest.take();
        self.optimised.iter().for_each(|&view| find_keys(&mut self.app, view));
        let ids = Vec::from_iter(self.app.relations().map(|(id, _)| id));
        ids.into_iter().for_each(|id| edition::narrow(&mut self.app, id));
        self.app
    }

    /// `plan` over variables alone, if that is well typed and within bounds.
    fn checked(&self, plan: &Arc<Plan>) -> Result<Arc<Plan>, AppError> {
        plan.size()?;
        let plan = self.inline_views(plan);
        plan.size()?;
        plan.domains(&self.app)?;
        match plan.variables().into_iter().find(|&id| !self.app[id].is_live()) {
            Some(id) => Err(refuse(&self.app[id].name, NOT_LIVE)),
            None => Ok(plan),
        }
    }

    fn inline_views(&self, plan: &Arc<Plan>) -> Arc<Plan> {
        if let Plan::Scan(id) = **plan
            && let Some(Relation { definition: Definition::View(view), .. }) = self.app.get(id)
        {
            return view.clone();
        }
        plan.with_inputs(|input| self.inline_views(input))
            .with_subqueries(|key, query| Expr::InQuery(key.to_vec(), self.inline_views(query)))
    }

    fn add(&mut self, relation: Relation) -> Result<RelationId, AppError> {
        TooLarge::RELATIONS.check(self.app.relations.len() + 1)?;
        TooLarge::COLUMNS.check(relation.columns.len())?;
        let name = &relation.name;
        let fault = name_fault(name, self.app.find(name).is_some())
            .or(relation.columns.is_empty().then_some(("has no columns", "give it at least one")))
            .or(self.app.get(relation.id()).map(|_| SAME_ID));
        if let Some(fault) = fault {
            return Err(refuse(name, fault));
        }
        let mut ids = BTreeSet::new();
        for (index, column) in relation.columns.iter().enumerate() {
            let is_taken = relation.column(&column.name) != Some(index);
            let fault = name_fault(&column.name, is_taken)
                .or(column_fault(&relation, index))
                .or((!ids.insert(column.id())).then_some(SAME_ID));
            if let Some((problem, advice)) = fault {
                return Err(AppError::Column { index, name: column.name.clone(), problem, advice });
            }
        }
        if let Definition::View(plan) = &relation.definition {
            let plans_size = self.plans_size + plan.size()?;
            TooLarge::ALL_VIEWS.check(plans_size)?;
            self.plans_size = plans_size;
        }
        Ok(self.app.push(relation))
    }
}

fn refuse(name: &str, (problem, advice): Fault) -> AppError {
    AppError::Relation { name: name.into(), problem, advice }
}

fn export_fault(name: &str, columns: &[Column], export: Export) -> Option<Fault> {
    let system_columns = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid", "driftwood_row"];
    let is_reserved = |start| name.to_ascii_lowercase().starts_with(start);
    match () {
        () if export == Export::Never => None,
        () if columns.iter().any(|it| system_columns.contains(&&*it.name)) => Some((
            "has a column that is named as the export's or PostgreSQL's own, such as xmin or ctid",
            "rename it, so that the export can make its table",
        )),
        () => ["driftwood_", "pg_", "sqlite_"].into_iter().any(is_reserved).then_some((
            "starts as the export's own tables do, or its database's",
            "give it another name",
        )),
    }
}

fn retention_fault(retention: Retention, columns: &[Column], export: Export) -> Option<Fault> {
    match retention.keep_days {
        _ if retention.is_local && export != Export::Never => {
            Some(("is local, so it never leaves its device", "remove its export, or LOCAL"))
        }
        None => None,
        Some(0) => Some(("would close each day as it begins", "keep at least 1")),
        Some(_) if columns.first().is_none_or(|column| column.ty != Type::Date) => Some((
            "is partitioned by something other than a day",
            "start its key with a DATE, and put any hour after that",
        )),
        Some(_) => (export == Export::Only).then_some((
            "has export = 'only', so no edge holds any day of it",
            "remove its PARTITION BY, or write export = 'also'",
        )),
    }
}

fn view_column(index: usize, name: &str, domain: Domain) -> Result<Column, AppError> {
    let ty = domain.ty.ok_or_else(|| AppError::Column {
        index,
        name: name.into(),
        problem: "is always NULL, so it has no type",
        advice: "give it one, as in CAST(NULL AS BIGINT)",
    })?;
    Ok(Column { nullable: domain.nullable, ..Column::new(name, ty) })
}

/// Names go into URLs, metrics and generated code, so they are kept plain.
fn name_fault(name: &str, is_taken: bool) -> Option<Fault> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    if !is_plain || !(1..=63).contains(&name.len()) {
        return Some(("is not a plain name", "use up to 63 ASCII letters, digits and underscores"));
    }
    is_taken.then_some(("is declared twice", "give one of them another name"))
}

fn column_fault(relation: &Relation, index: usize) -> Option<Fault> {
    let column = &relation.columns[index];
    let is_key = index < relation.key_len;
    let has_options = column.merge != Merge::LastWriter || column.default != Value::Null;
    match relation.definition {
        Definition::View(_) => None,
        _ if is_key && column.nullable => {
            Some(("is part of the key, which cannot be null", "declare it NOT NULL"))
        }
        _ if is_key && has_options => Some((
            "is part of the key, which every write must give and none can change",
            "remove its DEFAULT or MERGE",
        )),
        Definition::Tally(_) if has_options || column.nullable => Some((
            "is a tally's value, which starts and merges in its own way",
            "remove its NULL, DEFAULT or MERGE",
        )),
        Definition::Tally(kind) if !is_key && kind.domain().ty != Some(column.ty) => Some((
            "has the wrong type for this tally",
            "a flag is a BOOLEAN, and any other value a BIGINT",
        )),
        Definition::Tally(_) if column.generated.is_some() => {
            Some(("is in a tally, whose writes give their whole key", "remove its DEFAULT"))
        }
        _ if relation.is_device_table() && column.merge != Merge::LastWriter => Some((
            "is in a table that devices write, where the last writer wins",
            "remove its MERGE, or keep the value in a MAXIMUM or a MINIMUM",
        )),
        _ if column.generated.is_some_and(|it| it.ty() != column.ty) => Some((
            "has a default of another type",
            "gen_random_uuid() is a UUID, now() a TIMESTAMPTZ, and auth.uid() a TEXT",
        )),
        _ if column.default.type_of().is_some_and(|ty| ty != column.ty) => {
            Some(("has a default of another type", "give a default of the column's own type"))
        }
        _ if !column.default.is_finite() => {
            Some(("has a default that is not finite", "give a finite number"))
        }
        _ if column.precision_exceeded_by(&column.default).is_some() => Some((
            "has a default with too many digits",
            "give one that fits the column's precision",
        )),
        _ => None,
    }
}
