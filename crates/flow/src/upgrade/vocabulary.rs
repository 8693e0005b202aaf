//! All that may have been written under any of several files.

use std::collections::BTreeMap;

use crate::{App, Grant, Limits, Relation, Right};

impl App {
    /// The rights to write that it gives to devices: to roles that write no table.
    pub fn device_grants(&self) -> impl Iterator<Item = &Grant> {
        self.grants()
            .iter()
            .filter(|it| it.right != Right::Read && !self.may_write_tables(&it.role))
    }

    /// The variables of all of `apps`, each with all its columns, to check data against. Names may
    /// repeat in it, and it has no views. It has the rights to write among `grants`, each at the
    /// most generous of its limits.
    pub fn vocabulary<'a>(
        apps: impl IntoIterator<Item = &'a Self>,
        grants: impl IntoIterator<Item = &'a Grant>,
    ) -> Self {
        let (mut variables, mut limits) = (BTreeMap::new(), BTreeMap::new());
        let relations = apps.into_iter().flat_map(Self::relations);
        for (id, relation) in relations.filter(|(_, relation)| !relation.is_view()) {
            let (_, columns) = variables.entry(id).or_insert((relation, Vec::new()));
            let new = relation.columns.iter().filter(|column| !columns.contains(*column));
            columns.extend(Vec::from_iter(new.cloned()));
        }
        for Grant { role, relation, right } in grants {
            if let (Right::Write(more), true) = (*right, variables.contains_key(relation)) {
                let Limits { amount, keys } = limits.entry((role, *relation)).or_insert(more);
                (*amount, *keys) = (more.amount.max(*amount), more.keys.max(*keys));
            }
        }
        let mut vocabulary = Self::default();
        for (Relation { name, key_len, definition, export, retention, .. }, columns) in
            variables.into_values()
        {
            let relation = Relation::new(name, columns, *key_len, definition.clone());
            vocabulary.push(Relation { export: *export, retention: *retention, ..relation });
        }
        vocabulary.grants.extend(limits.into_iter().map(|((role, relation), limits)| Grant {
            role: role.clone(),
            relation,
            right: Right::Write(limits),
        }));
        vocabulary
    }

    /// Puts each right of a vocabulary under the policies of the first of `apps` that gives that right.
    #[must_use]
    pub fn under_policies_of(mut self, apps: &[&Self]) -> Self {
        for Grant { role, relation, .. } in &self.grants {
            let app = apps.iter().find(|app| app.may_write(role, *relation).is_some());
            let policies = app.into_iter().flat_map(|app| app.policies());
            let own = policies.filter(|it| it.role == *role && it.relation == *relation);
            self.policies.extend(own.cloned());
        }
        self
    }
}
