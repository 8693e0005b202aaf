//! What is refused only in a file that is new to a cluster.
//!
//! Edges and devices store their SQL, and compile it at each start. So whatever any release has
//! taken must compile for good, and mean the same. A rule that is added later goes here.

use std::collections::BTreeMap;

use super::{Fault, SqlError, locate, misread};
use crate::{
    App, Grant, Relation, RelationId, Right, TallyKind,
    view::{cut::Cut, masks::Mask},
};

const JOIN_TABLES: &str = "join only tables, and have a server keep them up to date";
const BELOW_THE_JOIN: &str =
    "compute the column in a view or subquery of its own table, and LEFT JOIN that";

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
        old.into_iter().try_for_each(|old| self.check_masks_are_kept(old))?;
        let mut reads = self.grants().iter().filter(|grant| grant.right == Right::Read);
        reads.try_for_each(|it| self.check_unmatched(it, old).and(self.check_exposed(it, old)))
    }

    /// A device of `cd8b256e` keeps its rows of an edition, whatever their stand-ins were good for.
    fn check_masks_are_kept(&self, old: &Self) -> Result<(), SqlError> {
        let is_stale = |&(view, _): &(RelationId, _)| self.needs_values_hidden_by(old, view);
        self.relations()
            .find(is_stale)
            .map_or(Ok(()), |(_, view)| Err(self.needs_hidden_values(view)))
    }

    pub(crate) fn needs_hidden_values(&self, view: &Relation) -> SqlError {
        let message = format!(
            "`{}` would need values that it has hidden from devices, which would not fetch them",
            view.name
        );
        locate(self.source(), &view.name, None, message, BELOW_THE_JOIN)
    }

    /// A grant that gives away more of a column than its view shows must say so, unless it gave that before.
    fn check_exposed(&self, grant: &Grant, old: Option<&Self>) -> Result<(), SqlError> {
        let (role, view) = (&grant.role, grant.relation);
        let old = old.filter(|old| old.may_read(role, view) && old.has_edition(self.edition(view)));
        let given = old.map_or(Vec::new(), |old| old.columns_exposed_to(role, view));
        let mut columns = self.columns_exposed_to(role, view);
        columns.retain(|it| !given.contains(it));
        if columns.is_empty() || self.unmatched_grants.contains(&(role.clone(), view)) {
            return Ok(());
        }
        let name = &self[view].name;
        let message = format!(
            "`{name}` would send `{role}` all of {}, which the view does not show, because its \
             holder does the LEFT JOIN, and whatever follows it, itself",
            columns.join(" and ")
        );
        let help = format!(
            "if that is meant, write GRANT SELECT ON {name} TO {role} WITH UNMATCHED ROWS; if not, \
             {BELOW_THE_JOIN}"
        );
        Err(locate(self.source(), name, None, message, &help))
    }

    /// The names of the columns that no stand-in hides, in carriers of tables that `role` may not wholly read.
    fn columns_exposed_to(&self, role: &str, view: RelationId) -> Vec<String> {
        let cut = Cut::of(self, view);
        let is_hidden = |&id: &RelationId| {
            !self[id].is_local() && (!self.may_read(role, id) || self.is_confined(role, id))
        };
        let mut columns = Vec::new();
        for (carrier, mask) in cut.carriers.iter().zip(Mask::all_of(self, view, &cut)) {
            let (names, is_secret) =
                (carrier.column_names(self), carrier.scanned().iter().any(is_hidden));
            columns.extend(mask.exposed.iter().filter(|_| is_secret).map(|&at| names[at].clone()));
        }
        columns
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

    /// The roles whose grant of `view` gives away rows without saying so. Only an earlier release took such a grant.
    pub(crate) fn silently_given(&self, view: RelationId) -> Vec<String> {
        let grants =
            self.grants().iter().filter(|it| it.relation == view && it.right == Right::Read);
        let silent = grants.filter(|it| self.check_unmatched(it, None).is_err());
        silent.map(|it| it.role.clone()).collect()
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
