//! Which rows of a device table each role is sent.

use std::sync::Arc;

use super::Inner;
use crate::{
    App, AppError, BinaryOp, Claim, Claims, Definition, Expr, Function, Plan, Policy, Relation,
    RelationId, Right, Value, plan::conjunction, slice, view::edition,
};

impl App {
    /// Whether `role` may read only the rows of `table` that its policies let through.
    pub fn is_confined(&self, role: &str, table: RelationId) -> bool {
        self.reads_device_table(table) && self.read_condition(role, table).is_some()
    }

    /// Whether a device with these `claims`, which name its role, is sent this key of `table`.
    pub fn sends_key(&self, claims: &Claims, table: RelationId, key: &[Value]) -> bool {
        let condition = self.read_condition(claims.role(), table);
        self.may_read(claims.role(), table.feed())
            && condition.is_none_or(|it| it.with_claims(claims).holds(key))
    }

    /// What the policies ask of a key that `role` is sent. `None` if it has no such policy.
    pub(crate) fn read_condition(&self, role: &str, table: RelationId) -> Option<Expr> {
        condition_of_reads(&self.policies, role, table)
    }

    /// Plans the feed of `table` for its present grants and policies.
    pub(crate) fn plan_feed(&mut self, table: RelationId) -> Result<(), AppError> {
        let readers =
            self.grants.iter().filter(|it| it.relation == table && it.right == Right::Read);
        let (mut branches, mut unconfined) = (Vec::new(), vec![Expr::Claim(Claim::Role)]);
        for role in readers.map(|it| it.role.as_str()) {
            let name = Expr::Literal(role.into());
            match self.read_condition(role, table) {
                None => unconfined.push(name),
                Some(condition) => {
                    let has_role = Expr::binary(BinaryOp::Eq, Expr::Claim(Claim::Role), name);
                    branches.push(Expr::binary(BinaryOp::And, has_role, condition));
                }
            }
        }
        if !branches.is_empty() && unconfined.len() > 1 {
            branches.push(Expr::Call(Function::In, unconfined));
        }
        let plan = Arc::new(Plan::Scan(table.versions())).filter(Vec::from_iter(any_of(branches)));
        let Relation { name, columns, .. } = &self[table.versions()];
        slice::check(&plan, self).map_err(|it| AppError::Relation {
            name: name.clone(),
            problem: it.problem,
            advice: it.advice,
        })?;
        let relation = Relation::new(name, columns.clone(), columns.len(), Definition::View(plan));
        self.inner.insert(table.feed(), Inner { table, relation });
        let form = edition::form(self, table.feed());
        self.inner.entry(table.feed()).and_modify(|it| it.relation.form = form);
        Ok(())
    }
}

fn any_of(conditions: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    conditions.into_iter().reduce(|left, right| Expr::binary(BinaryOp::Or, left, right))
}

/// As [`App::read_condition`], under these `policies`.
pub(crate) fn condition_of_reads(
    policies: &[Policy],
    role: &str,
    table: RelationId,
) -> Option<Expr> {
    let own =
        policies.iter().filter(|it| it.is_for_reads && it.relation == table && it.role == role);
    let (restrictive, permissive): (Vec<_>, Vec<_>) = own.partition(|it| it.is_restrictive);
    let any = any_of(permissive.iter().map(|it| it.check.clone()))
        .or(restrictive.first().map(|_| Expr::Literal(false.into())))?;
    conjunction(restrictive.iter().map(|it| it.check.clone()).chain([any]).collect())
}
