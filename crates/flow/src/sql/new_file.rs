//! What is refused only in a file that is new to a cluster.
//!
//! Edges and devices store their SQL, and compile it at each start. So whatever any release has
//! taken must compile for good, and mean the same. A rule that is added later goes here.

use std::collections::BTreeMap;

use super::{Fault, SqlError, locate, misread};
use crate::{App, Grant, Right, TallyKind};

const JOIN_TABLES: &str = "join only tables, and have a server keep them up to date";

impl App {
    /// Checks a file with which a cluster is to start, or which is to follow `old`.
    pub fn check_as_new(&self, old: Option<&Self>) -> Result<(), SqlError> {
        // A file may keep as many of each form as the one before it had.
        let mut kept = BTreeMap::new();
        for fault in misread::find(old.map_or("", Self::source)) {
            *kept.entry(fault.message).or_insert(0) += 1;
        }
        let is_new = |fault: &Fault| {
            kept.get_mut(&fault.message).filter(|left| **left > 0).map(|left| *left -= 1).is_none()
        };
        if let Some(fault) = misread::find(self.source()).into_iter().find(is_new) {
            return Err(fault.in_source(self.source()));
        }
        old.into_iter().try_for_each(|old| self.check_told_apart(old))?;
        self.device_grants().try_for_each(|grant| self.check_set_is_read(grant, old))?;
        self.grants().iter().try_for_each(|grant| self.check_rows_are_read(grant))?;
        let mut reads = self.grants().iter().filter(|grant| grant.right == Right::Read);
        reads.try_for_each(|grant| self.check_unmatched(grant, old))
    }

    /// Replicas know a file by its digest, so one with that of `old` can change nothing.
    fn check_told_apart(&self, old: &Self) -> Result<(), SqlError> {
        let mut relations = self.relations().filter(|_| self.digest() == old.digest());
        let Some((_, view)) = relations.find(|&(id, _)| !self.reads_alike(old, id)) else {
            return Ok(());
        };
        let message = format!(
            "`{}` would change on closed days, in a way that edges and games cannot tell from the file in force",
            view.name
        );
        let help = "write it in another way, such as with the two sides of IS DISTINCT FROM swapped, or change anything else too";
        Err(locate(self.source(), &view.name, None, message, help))
    }

    /// A write to a `SET` must outdo its key's history, which a device learns only by reading.
    fn check_set_is_read(&self, grant: &Grant, old: Option<&Self>) -> Result<(), SqlError> {
        if !self.writes_set_blindly(grant) || old.is_some_and(|old| old.writes_set_blindly(grant)) {
            return Ok(());
        }
        let (role, name) = (&grant.role, &self[grant.relation].name);
        let message = format!(
            "`{role}` may write the set `{name}` but not read it, so a device's write to a key that \
             others have written would have no effect"
        );
        let help = format!(
            "GRANT SELECT to {role} on {name}, or on a view with the keys that it writes; if nothing \
             is ever removed, use a GROW ONLY SET"
        );
        Err(locate(self.source(), name, None, message, &help))
    }

    /// A device edits the rows that it holds, and works out for itself a view of a local table.
    fn check_rows_are_read(&self, Grant { role, relation, right }: &Grant) -> Result<(), SqlError> {
        let (name, is_read) = (&self[*relation].name, *right == Right::Read);
        let is_needed = match is_read {
            true => self.reads_local_table(*relation),
            false => self[*relation].is_device_table(),
        };
        let mut inputs = self.variables_of(*relation).into_iter();
        let unread =
            inputs.find(|&id| !self[id].is_local() && !self.may_read(role, self.feed_of(id)));
        let Some(unread) = unread.filter(|_| is_needed && !self.may_write_tables(role)) else {
            return Ok(());
        };
        let unread = &self[unread].name;
        let message = match is_read {
            true => format!(
                "`{name}` reads a local table, so a device derives it, but `{role}` may not read `{unread}`"
            ),
            false => format!(
                "`{role}` may write `{name}` but not read it, so a device could not edit a row, or tell that a key is deleted"
            ),
        };
        let help = format!(
            "GRANT SELECT ON {unread} TO {role}. On a table that devices write, a policy can confine that"
        );
        Err(locate(self.source(), name, None, message, &help))
    }

    /// Each role that may write a set and is sent nothing of it, with that set. Only an earlier release took such a grant.
    pub fn blind_set_grants(&self) -> impl Iterator<Item = (&str, &str)> {
        let blind = self.grants().iter().filter(|it| self.writes_set_blindly(it));
        blind.map(|it| (it.role.as_str(), self[it.relation].name.as_str()))
    }

    fn writes_set_blindly(&self, &Grant { ref role, relation: set, .. }: &Grant) -> bool {
        let shows_it = |id| self.may_read(role, id) && self.variables_of(id).contains(&set);
        self.get(set).is_some_and(|it| it.tally_kind() == Some(TallyKind::Set) && !it.is_local())
            && self.may_write(role, set).is_some()
            && !self.relations().any(|(id, _)| shows_it(id))
    }

    /// A grant that gives away rows outside its view must say so, unless it gave them before.
    fn check_unmatched(&self, grant: &Grant, old: Option<&Self>) -> Result<(), SqlError> {
        let (role, view) = (&grant.role, grant.relation);
        if self.unmatched_grants.contains(&(role.clone(), view)) {
            return Ok(());
        }
        let old = old.filter(|old| old.may_read(role, view) && old.has_edition(self.edition(view)));
        // A variable that the role could read was not given away.
        let sent = |old: &Self, id| old.unmatched(view).iter().any(|it| it.0 == id);
        let gave = |id| old.is_some_and(|old| sent(old, id) && !old.may_read(role, id));
        let is_hidden = |&(id, _): &_| !self.may_read(role, id) && !gave(id);
        let hidden = self.unmatched(view).into_iter().filter(is_hidden);
        let (name, hidden) = (&self[view].name, Vec::from_iter(hidden.map(|(_, name)| name)));
        if hidden.is_empty() {
            return Ok(());
        }
        let (work, instead) = match (self.has_later_sql(view), self.reads_claims(view)) {
            (true, _) => (
                "applies the LIMIT, or finds what has no match,",
                "have a server read the view, and write its rows to a table",
            ),
            (false, true) => (
                "does a join with a tally or an aggregate, or a product with its slice,",
                JOIN_TABLES,
            ),
            (false, false) => ("does a join with a tally or an aggregate", JOIN_TABLES),
        };
        let message = format!(
            "`{name}` would send `{role}` rows of {} that are not in the view, because its holder \
             {work} itself",
            hidden.join(" and ")
        );
        let help = format!(
            "if that is meant, write GRANT SELECT ON {name} TO {role} WITH UNMATCHED ROWS; if not, \
             {instead}"
        );
        Err(locate(self.source(), name, None, message, &help))
    }
}
