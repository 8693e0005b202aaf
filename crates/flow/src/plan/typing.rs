//! The types of a plan's columns, and which may be null.
//!
//! Invariant: a plan that passes reads only relations and columns that exist, at their own types.

use crate::{
    Aggregate, App, AppError, BinaryOp, Expr, Plan, Relation, RelationId, TallyKind, TooLarge,
    Type, TypeError, UnaryOp, Value, expr::Domain,
};

impl Plan {
    /// The domain of each column.
    pub(crate) fn domains(&self, app: &App) -> Result<Vec<Domain>, AppError> {
        let inputs = self.inputs().into_iter().map(|input| input.domains(app));
        let row = self.domains_over(&inputs.collect::<Result<Vec<_>, _>>()?, app)?;
        TooLarge::COLUMNS.check(row.len())?;
        Ok(row)
    }

    fn domains_over(&self, inputs: &[Vec<Domain>], app: &App) -> Result<Vec<Domain>, TypeError> {
        let mut row = inputs.concat();
        match self {
            Self::Scan(id) => row.extend(relation(app, *id)?.columns.iter().map(Domain::from)),
            Self::Map { columns, .. } => return columns.iter().map(|c| c.domain(&row)).collect(),
            Self::Filter { condition, .. } => assume(condition, &mut row)?,
            Self::Product { .. } => {}
            Self::Join { on, condition, .. } => {
                for (left, right) in on {
                    Domain::common("=", &[left.domain(&inputs[0])?, right.domain(&inputs[1])?])?;
                    let right = right.as_column().map(|column| inputs[0].len() + column);
                    left.as_column().into_iter().chain(right).for_each(|c| row[c].nullable = false);
                }
                condition.iter().try_for_each(|condition| assume(condition, &mut row))?;
            }
            Self::LeftJoin { on, condition, .. } => {
                for (left, right) in on {
                    Domain::common("=", &[left.domain(&inputs[0])?, right.domain(&inputs[1])?])?;
                }
                condition.iter().try_for_each(|condition| assume(condition, &mut row.clone()))?;
                row[inputs[0].len()..].iter_mut().for_each(|padded| padded.nullable = true);
            }
            Self::Top { order, .. } => {
                order.iter().try_for_each(|key| Expr::Column(key.column).domain(&row).map(drop))?;
            }
            Self::Union { .. } => return side_by_side("UNION", inputs, |a, b| a || b),
            Self::Intersect { .. } => return side_by_side("INTERSECT", inputs, |a, b| a && b),
            Self::Fold { group, aggregates, .. } => {
                let keys = group.iter().map(|column| Expr::Column(*column).domain(&row));
                let results = aggregates.iter().map(|a| a.domain(&row, group.is_empty()));
                return keys.chain(results).collect();
            }
            Self::Lookup { tally, key, .. } => row.push(lookup(relation(app, *tally)?, key, &row)?),
        }
        Ok(row)
    }
}

impl Aggregate {
    /// What the aggregate can give. Only a fold without groups can have no rows to summarise.
    pub(crate) fn domain(self, row: &[Domain], may_be_empty: bool) -> Result<Domain, TypeError> {
        let Some(column) = self.column() else { return Ok(Domain::of(Type::Int)) };
        let input = Expr::Column(column).domain(row)?;
        match self {
            Self::Count | Self::CountOf(_) => Ok(Domain::of(Type::Int)),
            Self::Sum(_) if input.ty == Some(Type::Real) => Err(TypeError::SumOfReals),
            Self::Sum(_) => {
                Ok(input.require("SUM", &[Type::Int, Type::Numeric])?.with_nullable(true))
            }
            Self::Min(_) | Self::Max(_) => Ok(input.with_nullable(input.nullable || may_be_empty)),
        }
    }
}

impl TallyKind {
    /// What a lookup in this kind of tally can give.
    pub(crate) fn domain(self) -> Domain {
        let unwritten = self.value(Default::default());
        Domain::of(unwritten.type_of().unwrap_or(Type::Int)).with_nullable(unwritten == Value::Null)
    }
}

fn relation(app: &App, id: RelationId) -> Result<&Relation, TypeError> {
    app.get(id).ok_or(TypeError::NoRelation(id.0))
}

/// Checks a condition, and notes the columns that cannot be null where it holds.
fn assume(condition: &Expr, row: &mut [Domain]) -> Result<(), TypeError> {
    use BinaryOp::Or;
    condition.domain(row)?.require("a condition", &[Type::Bool])?;
    for conjunct in condition.conjuncts() {
        let known: Vec<_> = match conjunct {
            Expr::Binary(op, ..) if *op != Or => conjunct.operands().collect(),
            Expr::Unary(UnaryOp::Not, inner) => match &**inner {
                Expr::Unary(UnaryOp::IsNull, tested) => vec![tested],
                other => vec![other],
            },
            other => vec![other],
        };
        known.into_iter().filter_map(Expr::as_column).for_each(|c| row[c].nullable = false);
    }
    Ok(())
}

fn side_by_side(
    operator: &'static str,
    sides: &[Vec<Domain>],
    nullable: fn(bool, bool) -> bool,
) -> Result<Vec<Domain>, TypeError> {
    let (left, right) = (&sides[0], &sides[1]);
    if left.len() != right.len() {
        return Err(TypeError::Widths { operator, left: left.len(), right: right.len() });
    }
    let common = |(a, b): (&Domain, &Domain)| {
        Ok(Domain::common(operator, &[*a, *b])?.with_nullable(nullable(a.nullable, b.nullable)))
    };
    left.iter().zip(right).map(common).collect()
}

fn lookup(tally: &Relation, key: &[Expr], row: &[Domain]) -> Result<Domain, TypeError> {
    let kind = tally.tally_kind().ok_or_else(|| TypeError::NotTally(tally.name.clone()))?;
    if key.len() != tally.key_len {
        return Err(TypeError::Arity { operator: "this tally's key", found: key.len() });
    }
    for (part, column) in key.iter().zip(&tally.columns) {
        part.domain(row)?.require("this tally's key", &[column.ty])?;
    }
    Ok(tally.lookup_domain(kind))
}
