//! Write policies: which keys of a variable a role may write, given its token's claims.
//!
//! A policy reads only the key and the claims. So every replica comes to the same verdict, even offline.

use serde::Serialize;

use crate::{App, Claims, Expr, RelationId, Value};

/// One `CREATE POLICY`, for one of its roles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Policy {
    /// Its name.
    pub name: String,
    /// The role that it confines.
    pub role: String,
    /// The variable.
    pub relation: RelationId,
    /// A write must pass every restrictive policy of its role, and at least one of the others.
    pub is_restrictive: bool,
    /// A condition on the key's columns and the claims.
    pub(crate) check: Expr,
    /// It confines what the role is sent of a device table, and not what it writes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_for_reads: bool,
}

/// The keys of one variable that one token may write.
#[derive(Clone, Debug)]
pub struct WriteCheck {
    permissive: Vec<Expr>,
    restrictive: Vec<Expr>,
}

impl App {
    /// Every policy.
    pub fn policies(&self) -> &[Policy] {
        &self.policies
    }

    /// What the policies ask of a write to `relation`. `None` if `role` has no policy on it.
    pub fn write_check(
        &self,
        role: &str,
        claims: &Claims,
        relation: RelationId,
    ) -> Option<WriteCheck> {
        let for_writes = || self.policies.iter().filter(|it| !it.is_for_reads);
        let own = || for_writes().filter(|it| it.relation == relation && it.role == role);
        let checks = |is_restrictive| {
            let policies = own().filter(|it| it.is_restrictive == is_restrictive);
            policies.map(|it| it.check.with_claims(claims)).collect()
        };
        own().next().map(|_| WriteCheck { permissive: checks(false), restrictive: checks(true) })
    }

    /// The condition of one of this application's policies, for people to read.
    pub fn condition_of(&self, policy: &Policy) -> String {
        let columns = &self[policy.relation].columns;
        policy.check.show(&Vec::from_iter(columns.iter().map(|it| it.name.clone())))
    }
}

impl WriteCheck {
    /// Whether `key` passes. It must be [a key](crate::Relation::accepts_key) of the variable.
    pub fn allows(&self, key: &[Value]) -> bool {
        self.permissive.iter().any(|check| check.holds(key))
            && self.restrictive.iter().all(|check| check.holds(key))
    }
}
