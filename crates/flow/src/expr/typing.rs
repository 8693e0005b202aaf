//! The type of an expression, and whether it may be null.
//!
//! Invariant: an expression that passes never meets an operand of another type, or too few.

use crate::{BinaryOp, Column, Expr, Function, Type, UnaryOp};

/// The values that a column or an expression can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Domain {
    /// `None` for a bare `NULL`, which fits every type.
    pub ty: Option<Type>,
    pub nullable: bool,
}

/// Why an expression or a plan has no type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum TypeError {
    #[error("there is no column {0}")]
    NoColumn(usize),
    #[error("there is no relation {0}")]
    NoRelation(u32),
    #[error("{operator} mixes {left} with {right}")]
    Mixed { operator: &'static str, left: Type, right: Type },
    #[error("{operator} needs {needs}, not {found}")]
    Unsuitable { operator: &'static str, needs: String, found: Type },
    #[error("{operator} cannot take {found} argument{}", if *.found == 1 { "" } else { "s" })]
    Arity { operator: &'static str, found: usize },
    #[error("{from} cannot be cast to {to}")]
    NoCast { from: Type, to: Type },
    #[error("the two sides of {operator} have {left} and {right} columns")]
    Widths { operator: &'static str, left: usize, right: usize },
    #[error("`{0}` is not a tally, so it cannot be looked up")]
    NotTally(String),
    #[error(
        "a sum of DOUBLE PRECISION depends on the order of its terms, so replicas would differ"
    )]
    SumOfReals,
    #[error("a number must be finite")]
    NotFinite,
}

const NUMBERS: &[Type] = &[Type::Int, Type::Real, Type::Numeric];
const STRINGS: &[Type] = &[Type::Text, Type::Bytes];

impl Expr {
    /// What the expression can give for a row whose columns have these domains.
    pub(crate) fn domain(&self, row: &[Domain]) -> Result<Domain, TypeError> {
        let operands: Vec<_> = self.operands().map(|e| e.domain(row)).collect::<Result<_, _>>()?;
        match self {
            Self::Column(index) => row.get(*index).copied().ok_or(TypeError::NoColumn(*index)),
            Self::Literal(value) if !value.is_finite() => Err(TypeError::NotFinite),
            Self::Literal(value) => {
                Ok(Domain { ty: value.type_of(), nullable: value.type_of().is_none() })
            }
            Self::Unary(UnaryOp::IsNull, _) => Ok(Domain::of(Type::Bool)),
            Self::Unary(UnaryOp::Not, _) => operands[0].require("NOT", &[Type::Bool]),
            Self::Binary(op, ..) => op.domain(&operands),
            Self::Call(function, _) => function.domain(&operands),
            Self::Today => Ok(Domain::of(Type::Date)),
            Self::Claim(_) => Ok(Domain::of(Type::Text).with_nullable(true)),
            Self::InQuery(..) => Ok(Domain::of(Type::Bool).with_nullable(true)),
        }
    }
}

impl BinaryOp {
    fn domain(self, operands: &[Domain]) -> Result<Domain, TypeError> {
        let require_each =
            |types| operands.iter().try_for_each(|each| each.require(self.name(), types).map(drop));
        let common = Domain::common(self.name(), operands);
        match self {
            Self::And | Self::Or => require_each(&[Type::Bool]).and(common),
            Self::Add | Self::Sub | Self::Mul | Self::Div | Self::Rem => {
                require_each(NUMBERS).and(common).map(|domain| domain.with_nullable(true))
            }
            _ => Ok(common?.with_type(Type::Bool)),
        }
    }
}

impl Function {
    fn domain(self, arguments: &[Domain]) -> Result<Domain, TypeError> {
        let name = self.name();
        if !self.takes(arguments.len()) {
            return Err(TypeError::Arity { operator: name, found: arguments.len() });
        }
        let common = || Domain::common(name, arguments);
        Ok(match self {
            Self::Case => case(arguments)?,
            Self::Cast(to) => cast(arguments[0], to)?,
            Self::Coalesce | Self::Least | Self::Greatest => {
                common()?.with_nullable(arguments.iter().all(|argument| argument.nullable))
            }
            Self::In => common()?.with_type(Type::Bool),
            Self::IsDistinct | Self::IsWritten => {
                common()?.with_type(Type::Bool).with_nullable(false)
            }
            Self::NullIf => common()?.with_nullable(true),
            Self::Negate | Self::Abs => common()?.require(name, NUMBERS)?.with_nullable(true),
            Self::Concat => common()?.require(name, STRINGS)?.with_nullable(true),
            Self::Like { .. } | Self::InSplit => {
                common()?.require(name, &[Type::Text])?.with_type(Type::Bool).with_nullable(true)
            }
            Self::Length => common()?.require(name, STRINGS)?.with_type(Type::Int),
            Self::Lower | Self::Upper => common()?.require(name, &[Type::Text])?,
            Self::Builtin(builtin) => {
                let signature = builtin.signature();
                let mut nullable = !signature.is_total;
                for (argument, ty) in arguments.iter().zip(signature.arguments) {
                    nullable |= argument.require(name, &[*ty])?.nullable;
                }
                Domain::of(signature.result).with_nullable(nullable)
            }
        })
    }

    fn takes(self, arguments: usize) -> bool {
        match self {
            Self::Coalesce | Self::Least | Self::Greatest | Self::In => arguments >= 1,
            Self::Case => arguments % 2 == 1,
            Self::IsDistinct
            | Self::IsWritten
            | Self::NullIf
            | Self::Concat
            | Self::Like { .. } => arguments == 2,
            Self::InSplit => arguments == 3,
            Self::Builtin(builtin) => arguments == builtin.signature().arguments.len(),
            _ => arguments == 1,
        }
    }
}

fn case(arguments: &[Domain]) -> Result<Domain, TypeError> {
    for arm in arguments.chunks_exact(2) {
        arm[0].require("WHEN", &[Type::Bool])?;
    }
    let results: Vec<_> = arguments.chunks(2).map(|arm| arm[arm.len() - 1]).collect();
    Domain::common("CASE", &results)
}

fn cast(argument: Domain, to: Type) -> Result<Domain, TypeError> {
    use Type::{Bool, Bytes, Date, Int, Numeric, Real, Text, Timestamp};
    let may_fail = match (argument.ty.unwrap_or(to), to) {
        (from, _) if from == to => false,
        (Bool, Int) | (Int, Bool | Real) | (Bool | Int | Real, Text) | (Text, Bytes) => false,
        (Int, Numeric) | (Numeric, Real) | (Date, Timestamp) | (Timestamp, Date) => false,
        (from, Text) if from.is_logical() => false,
        (Real | Numeric, Int) | (Real, Numeric) | (Text, _) | (Bytes, Text) => true,
        (from, _) => return Err(TypeError::NoCast { from, to }),
    };
    Ok(Domain { ty: Some(to), nullable: argument.nullable || may_fail })
}

impl Domain {
    /// Every value of a type, and not null.
    pub const fn of(ty: Type) -> Self {
        Self { ty: Some(ty), nullable: false }
    }

    /// The domain that covers all of `domains`, which must be of one type.
    pub fn common(operator: &'static str, domains: &[Self]) -> Result<Self, TypeError> {
        let mut types = domains.iter().filter_map(|domain| domain.ty);
        let ty = types.next();
        match ty.zip(types.find(|other| Some(*other) != ty)) {
            Some((left, right)) => Err(TypeError::Mixed { operator, left, right }),
            None => Ok(Self { ty, nullable: domains.iter().any(|domain| domain.nullable) }),
        }
    }

    /// This domain, if it is of one of `types`.
    pub fn require(self, operator: &'static str, types: &[Type]) -> Result<Self, TypeError> {
        match self.ty {
            Some(found) if !types.contains(&found) => {
                let needs = types.iter().map(Type::to_string).collect::<Vec<_>>().join(" or ");
                Err(TypeError::Unsuitable { operator, needs, found })
            }
            _ => Ok(self),
        }
    }

    pub fn with_nullable(self, nullable: bool) -> Self {
        Self { nullable, ..self }
    }

    fn with_type(self, ty: Type) -> Self {
        Self { ty: Some(ty), ..self }
    }
}

impl From<&Column> for Domain {
    fn from(column: &Column) -> Self {
        Self::of(column.ty).with_nullable(column.nullable)
    }
}
