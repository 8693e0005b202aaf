//! Stand-ins for the values that a view hides above a left join.
//!
//! A holder works out whatever stands above a left join, so a carrier has the inputs of a mask such as
//! `CASE WHEN is_listed THEN number END`. In place of such a value the edge sends the first of a few
//! constants for which each expression that reads it gives the same. The carriers keep their form, so
//! holders of any release read them, and need not know of this.
//!
//! Invariant: a holder shows the same rows for a row, for its masked form, and for both together.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use serde::Serialize;

use super::{cut::Cut, factors::Factors};
use crate::{
    App, BinaryOp, Expr, Function, Plan, RelationId, Row, Type, UnaryOp, Value, app::digest,
};

/// Each is tried for each row.
const STAND_INS_MAX: usize = 200;

/// What is hidden in the rows of one carrier.
#[derive(Clone, Default, Serialize)]
pub(crate) struct Mask {
    hidden: Vec<Hidden>,
    /// The columns of which the holder learns more than the view shows, or its joins' keys are.
    #[serde(skip)]
    pub exposed: BTreeSet<usize>,
}

/// A column that the view does not show as it is.
#[derive(Clone, PartialEq, Serialize)]
struct Hidden {
    column: usize,
    /// All that the holder works out from it.
    uses: Vec<Expr>,
    stand_ins: Vec<Value>,
}

/// An expression that the holder works out from the rows of one plan alone.
#[derive(Clone)]
struct Use {
    expr: Expr,
    /// Whether it is only a part of one that also reads the other side of a join.
    is_part: bool,
}

impl App {
    /// Whether a state of `view` from under `other` has its edition, but stand-ins that may give other
    /// results here. A slice does not count, since its checksum would differ.
    pub fn needs_values_hidden_by(&self, other: &Self, view: RelationId) -> bool {
        let masks = |app| Mask::all_of(app, view, &Cut::of(app, view));
        let is_changed = |(was, is): (&Mask, Mask)| !was.is_empty() && was.hidden != is.hidden;
        self.get(view).is_some()
            && self.has_later_sql(view)
            && other.has_edition(self.edition(view))
            && !self.is_sliced(view)
            && masks(other).iter().zip(masks(self)).any(is_changed)
    }

    /// For each carrier of `view`, a digest of what is hidden in it, if anything is.
    pub(crate) fn mask_digests(&self, view: RelationId) -> Vec<Option<u64>> {
        if !self.has_later_sql(view) || self.is_sliced(view) {
            return Vec::new();
        }
        let masks = Mask::all_of(self, view, &Cut::of(self, view));
        masks.iter().map(|it| (!it.is_empty()).then(|| digest(&it.hidden))).collect()
    }
}

impl Mask {
    /// One for each carrier of `cut`, which is that of `view`.
    pub fn all_of(app: &App, view: RelationId, cut: &Cut) -> Vec<Self> {
        let mut uses = vec![Vec::new(); cut.carriers.len()];
        // In any other view, the plan has all that a carrier can work out below the cut.
        for plan in Factors::of(app, view).plans.iter().filter(|_| app.has_later_sql(view)) {
            descend(app, plan, every_column(app, plan), cut, &mut uses);
        }
        cut.carriers.iter().zip(uses).map(|(plan, uses)| Self::new(app, plan, &uses)).collect()
    }

    fn new(app: &App, carrier: &Plan, uses: &[Use]) -> Self {
        let mut mask = Self::default();
        for (column, domain) in carrier.domains(app).expect("it was checked").iter().enumerate() {
            let own = Vec::from_iter(uses.iter().filter(|it| reads(&it.expr, column)));
            let is_constant = matches!(carrier, Plan::Map { columns, .. } if columns[column].columns().is_empty());
            let is_shown =
                is_constant || own.iter().any(|it| !it.is_part && shows(&it.expr, column));
            let Some(ty) = domain.ty.filter(|_| !is_shown && !own.is_empty()) else { continue };
            let uses = Vec::from_iter(own.iter().map(|it| it.expr.clone()));
            let stand_ins = stand_ins(ty, &uses);
            let is_covered =
                |it: &&Use| !it.is_part && (ty == Type::Bool || is_covered(&it.expr, column, ty));
            let is_whole = own.iter().all(is_covered) && stand_ins.len() < STAND_INS_MAX;
            mask.exposed.extend((!is_whole).then_some(column));
            if (is_whole || uses.iter().any(has_case)) && !uses.iter().any(|it| shows(it, column)) {
                mask.hidden.push(Hidden { column, uses, stand_ins });
            }
        }
        mask
    }

    pub fn is_empty(&self) -> bool {
        self.hidden.is_empty()
    }

    pub fn hides(&self, column: usize) -> bool {
        self.hidden.iter().any(|it| it.column == column)
    }

    /// `row` as it is sent.
    pub fn apply(&self, row: &Row) -> Row {
        if self.is_empty() {
            return row.clone();
        }
        let mut values = row.to_vec();
        for Hidden { column, uses, stand_ins } in &self.hidden {
            let results = Expr::eval_row(uses, &values);
            for value in stand_ins.iter().chain([&row[*column]]) {
                values[*column] = value.clone();
                if uses.iter().zip(&*results).all(|(it, result)| it.eval(&values) == *result) {
                    break;
                }
            }
        }
        Row::new(values)
    }
}

/// Notes in `uses` what is worked out from each carrier under `plan`, from whose rows `above` is.
fn descend(app: &App, plan: &Arc<Plan>, mut above: Vec<Use>, cut: &Cut, uses: &mut [Vec<Use>]) {
    if let Some(carrier) = cut.carriers.iter().position(|it| it == plan) {
        return uses[carrier].append(&mut above);
    }
    let whole = |expr: &Expr| Use { expr: expr.clone(), is_part: false };
    let inputs = plan.inputs();
    let mut start = 0;
    match &**plan {
        Plan::Map { columns, .. } => above = columns.iter().map(whole).collect(),
        Plan::Filter { condition, .. } => {
            above.extend(condition.conjuncts().into_iter().map(whole))
        }
        Plan::Lookup { key, .. } => above.extend(key.iter().map(whole)),
        Plan::Join { left, on, condition, .. } | Plan::LeftJoin { left, on, condition, .. } => {
            let shifted = |key: &Expr| key.substitute(&|at| Expr::Column(left.width(app) + at));
            above.extend(on.iter().flat_map(|(left, right)| [whole(left), whole(&shifted(right))]));
            above.extend(condition.iter().flat_map(Expr::conjuncts).map(whole));
        }
        // These tell rows apart by all their columns.
        Plan::Fold { .. } | Plan::Top { .. } | Plan::Intersect { .. } => {
            above = every_column(app, inputs[0]);
        }
        Plan::Scan(_) | Plan::Product { .. } | Plan::Union { .. } => {}
    }
    // What is tested against a tally, or against a device's own rows, is sent by design.
    let is_local = |input: &&Arc<Plan>| input.variables().iter().all(|&id| app[id].is_local());
    let is_join = !matches!(**plan, Plan::Lookup { .. }) && !inputs.iter().any(is_local);
    for input in inputs {
        let (columns, mut own) = (start..start + input.width(app), Vec::new());
        above.iter().for_each(|it| note_parts(it, &columns, is_join, &mut own));
        descend(app, input, own, cut, uses);
        if !matches!(**plan, Plan::Union { .. } | Plan::Intersect { .. }) {
            start = columns.end;
        }
    }
}

fn every_column(app: &App, plan: &Plan) -> Vec<Use> {
    (0..plan.width(app)).map(|at| Use { expr: Expr::Column(at), is_part: false }).collect()
}

/// Notes the largest parts of a use that read only these `columns`, as expressions over them.
fn note_parts(
    Use { expr, is_part }: &Use,
    columns: &Range<usize>,
    is_join: bool,
    uses: &mut Vec<Use>,
) {
    let (own, others): (Vec<_>, Vec<_>) =
        expr.columns().into_iter().partition(|at| columns.contains(at));
    if own.is_empty() {
        return;
    }
    if others.is_empty() && !expr.reads_today() && !expr.reads_claims() {
        let expr = expr.substitute(&|at| Expr::Column(at - columns.start));
        return uses.push(Use { expr, is_part: *is_part });
    }
    let spans_a_join = is_join && !others.is_empty();
    for (place, operand) in expr.operands().enumerate() {
        let is_result = place == 0 && matches!(expr, Expr::Call(Function::Coalesce, _));
        let part = Use { expr: operand.clone(), is_part: *is_part || spans_a_join && !is_result };
        note_parts(&part, columns, is_join, uses);
    }
}

fn reads(expr: &Expr, column: usize) -> bool {
    expr.columns().contains(&column)
}

fn has_case(expr: &Expr) -> bool {
    matches!(expr, Expr::Call(Function::Case, _)) || expr.operands().any(has_case)
}

/// Whether the value of `column` can always be told from that of `expr`.
fn shows(expr: &Expr, column: usize) -> bool {
    let is_constant = |it: &Expr| it.columns().is_empty();
    match expr {
        Expr::Column(at) => *at == column,
        Expr::Call(Function::Coalesce, arguments) => shows(&arguments[0], column),
        _ => {
            keeps_operands(expr)
                && expr.operands().filter(|it| !is_constant(it)).count() == 1
                && expr.operands().any(|it| shows(it, column))
        }
    }
}

/// Whether any one operand of `expr` can be told from its value and the others.
fn keeps_operands(expr: &Expr) -> bool {
    use Function::{Cast, Concat, Negate};
    matches!(
        expr,
        Expr::Unary(UnaryOp::Not, _)
            | Expr::Binary(BinaryOp::Add | BinaryOp::Sub | BinaryOp::Mul, ..)
            | Expr::Call(Concat | Negate | Cast(Type::Text | Type::Numeric | Type::Real), _)
    )
}

/// Whether `expr` either shows `column`, or gives the same for one of its [`stand_ins`].
fn is_covered(expr: &Expr, column: usize, ty: Type) -> bool {
    use BinaryOp::{And, Eq, Ge, Gt, Le, Lt, Ne, Or};
    use Function::{Case, Coalesce, Concat, In, IsDistinct, NullIf};
    let is_with_constants = || {
        matches!(ty, Type::Int | Type::Text)
            && expr.operands().all(|it| {
                matches!(it, Expr::Column(at) if *at == column) || matches!(it, Expr::Literal(_))
            })
    };
    match expr {
        _ if !reads(expr, column) || shows(expr, column) => true,
        Expr::Binary(Eq | Ne | Lt | Le | Gt | Ge, ..) | Expr::Call(In | IsDistinct | NullIf, _) => {
            is_with_constants()
        }
        Expr::Unary(..) | Expr::Binary(And | Or, ..) | Expr::Call(Case | Coalesce | Concat, _) => {
            expr.operands().all(|it| is_covered(it, column, ty))
        }
        _ => false,
    }
}

/// Null, a value of `ty`, and one at and after each constant that `uses` may compare it with.
fn stand_ins(ty: Type, uses: &[Expr]) -> Vec<Value> {
    let parsed = |text| ty.parse(text).expect("it is of that type");
    let mut values = BTreeSet::from_iter(match ty {
        Type::Bool => vec![false.into(), true.into()],
        Type::Int => vec![i64::MIN.into()],
        Type::Real => vec![0.0.into()],
        Type::Text => vec!["".into()],
        Type::Bytes => vec![b"".as_slice().into()],
        Type::Date => vec![parsed("1970-01-01")],
        Type::Timestamp => vec![parsed("1970-01-01T00:00:00Z")],
        Type::Numeric => vec![parsed("0")],
        Type::Uuid => vec![parsed("00000000-0000-0000-0000-000000000000")],
    });
    let mut waiting = Vec::from_iter(uses);
    while let Some(expr) = waiting.pop() {
        waiting.extend(expr.operands());
        match expr {
            Expr::Literal(Value::Int(number)) if ty == Type::Int => {
                values.extend([*number, number.saturating_add(1)].map(Value::from));
            }
            Expr::Literal(Value::Text(text)) if ty == Type::Text => {
                values.extend([text.as_str(), &format!("{text}\0")].map(Value::from));
            }
            _ => {}
        }
    }
    [Value::Null].into_iter().chain(values).take(STAND_INS_MAX).collect()
}
