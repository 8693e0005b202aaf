//! How an expression reads the claims of a token.
//!
//! A claim is a parameter. [`Expr::with_claims`] puts its value in, and until then it is null.

use std::fmt;

use serde::Serialize;

use crate::{Claims, Expr, Function, Plan, Value};

/// A text that a token gives. A path has the steps of `auth.jwt()->'a'->>'b'`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum Claim {
    /// `auth.uid()`.
    Subject,
    /// The claim at this path.
    Text(Vec<String>),
    /// Each element of the list at this path. It stands only among the candidates of [`Function::In`].
    Elements(Vec<String>),
    /// The token's role. Only the feed of a device table reads it.
    Role,
}

impl Claim {
    /// One value, unless it is a list. A missing claim or list is one null.
    pub(crate) fn values(&self, claims: &Claims) -> Vec<Value> {
        match self {
            Self::Subject => vec![claims.subject().into()],
            Self::Role => vec![claims.role().into()],
            Self::Elements(path) if claims.text(path).is_some() => {
                claims.list(path).iter().map(|text| Value::from(&**text)).collect()
            }
            Self::Text(path) | Self::Elements(path) => {
                vec![claims.text(path).map_or(Value::Null, |text| Value::from(&*text))]
            }
        }
    }
}

impl Expr {
    /// Whether its value depends on who asks. A subquery counts, since only those that do stay in a view.
    pub fn reads_claims(&self) -> bool {
        matches!(self, Self::Claim(_) | Self::InQuery(..))
            || self.operands().any(Self::reads_claims)
    }

    /// The expression with the values of `claims` in place of its claims.
    #[must_use]
    pub fn with_claims(&self, claims: &Claims) -> Self {
        self.replace(&mut |part| match part {
            Self::Claim(claim) => claim.values(claims).pop().map(Self::Literal),
            Self::Call(Function::In, arguments) => {
                let arguments = arguments.iter().flat_map(|it| it.spread(claims));
                Some(Self::Call(Function::In, arguments.collect()))
            }
            _ => None,
        })
    }

    /// As [`Self::with_claims`], but a list, cast or not, becomes an expression for each element.
    pub(crate) fn spread(&self, claims: &Claims) -> Vec<Self> {
        match self {
            Self::Claim(claim) => claim.values(claims).into_iter().map(Self::Literal).collect(),
            Self::Call(cast @ Function::Cast(_), argument) => {
                let elements = argument[0].spread(claims).into_iter();
                elements.map(|element| Self::Call(*cast, vec![element])).collect()
            }
            _ => vec![self.with_claims(claims)],
        }
    }

    fn each_claim<'a>(&'a self, visit: &mut dyn FnMut(&'a Claim)) {
        match self {
            Self::Claim(claim) => visit(claim),
            Self::InQuery(_, query) => query.each_claim(visit),
            _ => {}
        }
        self.operands().for_each(|operand| operand.each_claim(visit));
    }
}

impl Plan {
    /// Whether its rows depend on who asks.
    pub(crate) fn reads_claims(&self) -> bool {
        self.expressions().into_iter().any(Expr::reads_claims)
            || self.inputs().into_iter().any(|input| input.reads_claims())
    }

    /// The claims that it reads, in order, each once.
    pub(crate) fn claims(&self) -> Vec<Claim> {
        let mut claims = std::collections::BTreeSet::new();
        self.each_claim(&mut |claim| _ = claims.insert(claim));
        claims.into_iter().cloned().collect()
    }

    fn each_claim<'a>(&'a self, visit: &mut dyn FnMut(&'a Claim)) {
        self.expressions().into_iter().for_each(|expr| expr.each_claim(visit));
        self.inputs().into_iter().for_each(|input| input.each_claim(visit));
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Text(path) | Self::Elements(path)) = self else {
            return f.write_str(if *self == Self::Role { "current_role" } else { "auth.uid()" });
        };
        f.write_str("auth.jwt()")?;
        path.iter().enumerate().try_for_each(|(index, step)| {
            let is_text = index + 1 == path.len() && matches!(self, Self::Text(_));
            write!(f, "{}{}", if is_text { "->>" } else { "->" }, Value::from(step.as_str()))
        })
    }
}
