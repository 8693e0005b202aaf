//! `FROM`: tables, subqueries and joins. An inner join is a product and a filter; a left join of a tally is a lookup.

use std::sync::Arc;

use sqlparser::ast::{
    self, Ident, Join, JoinConstraint, JoinOperator, ObjectName, Spanned, TableFactor,
    TableWithJoins,
};

use super::{
    Fault, Outcome,
    clauses::check_table,
    expression::Expressions,
    misread::Misreadings,
    query::{Binder, Duplicates, Heading, Rows},
    scope::{Scope, resolve},
    statement::name_of,
};
use crate::{BinaryOp, Expr, Function, Plan, Relation, RelationId, TallyKind, expr::Domain};

const WHOLE_KEY: &str = "give the tally's whole key, or LEFT JOIN a subquery of it, as in \
                         (SELECT key, SUM(count) AS count FROM tally GROUP BY key)";

impl Binder<'_> {
    pub(super) fn sources(&self, items: &[TableWithJoins]) -> Outcome<Scope> {
        let help = "a view is derived from variables: add FROM and a table";
        let first = items.first().ok_or_else(|| Fault::new("this SELECT has no FROM", help))?;
        let mut scope = self.table(&first.relation)?;
        for (index, item) in items.iter().enumerate() {
            if index > 0 {
                scope
                    .product(self.table(&item.relation)?)
                    .map_err(Fault::within(&item.relation))?;
            }
            for join in &item.joins {
                self.join(&mut scope, join).map_err(Fault::within(&join.relation))?;
            }
        }
        Ok(scope)
    }

    fn table(&self, table: &TableFactor) -> Outcome<Scope> {
        check_table(table).map_err(Fault::within(table))?;
        match table {
            TableFactor::Table { name, alias, .. } => {
                let (name, id) = (plain_name(name)?, self.find(name)?);
                let columns = &self.app[id].columns;
                let heading =
                    |name: &String| Heading { name: Some(name.clone()), span: table.span() };
                let rows = Rows {
                    plan: Arc::new(Plan::Scan(id)),
                    row: columns.iter().map(Domain::from).collect(),
                    headings: columns.iter().map(|column| heading(&column.name)).collect(),
                };
                let known_as = name_of(alias.as_ref().map_or(name, |alias| &alias.name));
                Ok(Scope::new(Some(&known_as), rows))
            }
            TableFactor::Derived { subquery, alias, .. } => {
                let known_as = alias.as_ref().map(|alias| name_of(&alias.name));
                Ok(Scope::new(known_as.as_deref(), self.query(subquery, Duplicates::Keep)?))
            }
            TableFactor::NestedJoin { table_with_joins, .. } => {
                self.sources(std::slice::from_ref(table_with_joins))
            }
            _ => unreachable!("other kinds have been refused"),
        }
    }

    fn find(&self, name: &ObjectName) -> Outcome<RelationId> {
        let ident = plain_name(name)?;
        let name = name_of(ident);
        let found = self.app.find(&name);
        found.filter(|&id| (self.may_read)(id)).ok_or_else(|| {
            Fault::unknown("table or view", &name, self.declared.iter().map(String::as_str))
                .awaiting(self.declared.iter().position(|later| *later == name))
                .hiding(found.map(|_| name.clone()))
                .or_at(ident.span)
        })
    }

    fn join(&self, scope: &mut Scope, join: &Join) -> Outcome<()> {
        let Join { relation, global, join_operator } = join;
        let refuse = |kind, help| Err(self.refuse(kind, relation.span(), help));
        match join_operator {
            _ if *global => refuse("GLOBAL JOIN", "write JOIN"),
            JoinOperator::CrossJoin(JoinConstraint::None) => scope.product(self.table(relation)?),
            JoinOperator::Join(on) | JoinOperator::Inner(on) => {
                let condition = self.pair_up(scope, relation, on)?;
                scope.plan = scope.plan.clone().filter(condition);
                Ok(())
            }
            JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => {
                self.left_join(scope, relation, on)
            }
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) => {
                refuse("RIGHT JOIN", "swap the two sides, and write LEFT JOIN")
            }
            JoinOperator::FullOuter(_) => {
                refuse("FULL JOIN", "write a LEFT JOIN each way, and a UNION of the two")
            }
            _ => Err(Fault::unsupported("this kind of join", "use JOIN, CROSS JOIN or LEFT JOIN")),
        }
    }

    /// Multiplies `scope` by `table`, and returns the conditions that pick the pairs.
    fn pair_up(
        &self,
        scope: &mut Scope,
        table: &TableFactor,
        on: &JoinConstraint,
    ) -> Outcome<Vec<Expr>> {
        let left = scope.bindings.len();
        scope.product(self.table(table)?)?;
        match on {
            JoinConstraint::On(condition) => {
                let condition =
                    Expressions::new(scope, "ON", self.misreadings).condition(condition)?;
                Ok(condition.conjuncts().into_iter().cloned().collect())
            }
            JoinConstraint::Using(names) => {
                names.iter().map(|name| using(scope, left, name, self.misreadings)).collect()
            }
            JoinConstraint::None => {
                let help = "add ON or USING, or write CROSS JOIN to pair every row with every row";
                Err(Fault::new("this join has no condition", help))
            }
            JoinConstraint::Natural | JoinConstraint::UsingAlias(..) => Err(Fault::unsupported(
                "this kind of join",
                "name the columns, with USING (a, b) or ON",
            )),
        }
    }

    /// Binds the condition as that of an inner join, and then swaps the product for a left join or a lookup.
    fn left_join(
        &self,
        scope: &mut Scope,
        table: &TableFactor,
        on: &JoinConstraint,
    ) -> Outcome<()> {
        let id =
            if let TableFactor::Table { name, .. } = table { Some(self.find(name)?) } else { None };

        let (input, width, left) = (scope.plan.clone(), scope.row.len(), scope.bindings.len());
        let conditions = self.pair_up(scope, table, on)?;
        let Some((id, kind)) = id.and_then(|id| Some((id, self.app[id].tally_kind()?))) else {
            scope.plan = input.left_join(scope.plan.inputs()[1].clone(), conditions);
            scope.row[width..].iter_mut().for_each(|padded| padded.nullable = true);
            return Ok(());
        };
        let key = lookup_key(&self.app[id], width, &conditions).map_err(Fault::within(on))?;
        let value = Expr::Column(width);
        let key_columns = key.iter().map(|part| if_written(kind, &value, part));
        for (binding, column) in
            scope.bindings[left..].iter_mut().zip(key_columns.chain([value.clone()]))
        {
            column.terms()?;
            binding.value = column;
        }
        scope.plan = input.lookup(id, key);
        scope.row.truncate(width);
        scope.row.push(self.app[id].lookup_domain(kind));
        Ok(())
    }
}

/// The identifier, if `name` is no more than one.
pub(super) fn plain_name(name: &ObjectName) -> Outcome<&Ident> {
    match &name.0[..] {
        [ast::ObjectNamePart::Identifier(ident)] => Ok(ident),
        _ => Err(Fault::unsupported(
            "a name with a prefix",
            "there are no schemas: write the last part alone",
        )
        .or_at(name.span())),
    }
}

/// The equality that `USING (name)` asks for, between the first `left` bindings and the rest.
fn using(
    scope: &mut Scope,
    left: usize,
    name: &ObjectName,
    misreadings: &Misreadings,
) -> Outcome<Expr> {
    let name = plain_name(name)?;
    let sides = [&scope.bindings[..left], &scope.bindings[left..]];
    let [a, b] = sides.map(|side| resolve(side, None, name).map(|binding| binding.value.clone()));
    let equality = Expressions::new(scope, "USING", misreadings).binary(BinaryOp::Eq, a?, b?);
    let is_copy = |name_there: &Option<String>| *name_there == Some(name_of(name));
    scope.bindings[left..]
        .iter_mut()
        .for_each(|binding| binding.needs_table |= is_copy(&binding.name));
    equality.map_err(Fault::at(name))
}

/// What each key column of `tally`, whose columns start at `width`, is set equal to.
fn lookup_key(tally: &Relation, width: usize, conditions: &[Expr]) -> Outcome<Vec<Expr>> {
    let mut key = vec![None; tally.key_len];
    for condition in conditions.iter().filter(|c| **c != Expr::Literal(true.into())) {
        let sides = match condition {
            Expr::Binary(BinaryOp::Eq, a, b) => vec![(a, b), (b, a)],
            _ => vec![],
        };
        let part = sides.into_iter().find_map(|(column, value)| {
            let index = column.as_column()?.checked_sub(width)?;
            let is_from_left = value.columns().iter().all(|column| *column < width);
            (is_from_left && key.get(index)?.is_none()).then_some((index, value))
        });
        let Some((index, value)) = part else {
            let help = "set each key column equal to one value of its type; move the rest to WHERE";
            return Err(Fault::new("the ON of a LEFT JOIN may only give the tally's key", help));
        };
        key[index] = Some((**value).clone());
    }
    let given = key.into_iter().zip(&tally.columns).map(|(part, column)| {
        let message = || format!("this LEFT JOIN does not give key column `{}`", column.name);
        part.ok_or_else(|| Fault::new(message(), WHOLE_KEY))
    });
    given.collect()
}

/// A key column of a looked-up tally: null, as SQL would have it, while the value is where it began, and once its day has closed.
fn if_written(kind: TallyKind, value: &Expr, key: &Expr) -> Expr {
    let unwritten = Expr::Literal(kind.value(Default::default()));
    let is_written = Expr::Call(Function::IsWritten, vec![value.clone(), unwritten]);
    Expr::Call(Function::Case, vec![is_written, key.clone(), Expr::Literal(Default::default())])
}
