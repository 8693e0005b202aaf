//! The differences between two files that may follow one another, and what each costs.

use std::fmt;

use crate::{App, Grant, Limits, Policy, Relation, RelationId, Right};

/// One thing that a new file changes. Its `Display` says what, and [`Self::effect`] what follows.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Change {
    /// A new variable of this name.
    AddVariable(String),
    /// A new view of this name.
    AddView(String),
    /// A new `column` of a `table`. Its default `is_generated` if each writer works it out.
    AddColumn { table: String, column: String, is_generated: bool },
    /// The columns of this table stand in another order.
    ReorderColumns(String),
    /// A `view` gives other rows or columns. If it `is_sent_anew`, its holders need other ones too.
    /// If it only `needs_counts`, they keep their rows, and are sent more of its tallies.
    /// It `is_final` if the earlier file could not follow the new one. An `unheld_column` is one that
    /// a new game cannot fill from what devices hold now. If it `adds_mask`, the earlier file would need hidden values.
    ChangeView {
        view: String,
        is_sent_anew: bool,
        needs_counts: bool,
        is_final: bool,
        adds_mask: bool,
        unheld_column: Option<String>,
    },
    /// The view of this name goes.
    DropView(String),
    /// A `role` gains a `right`, or has it with other limits than `before`.
    Grant { role: String, relation: String, right: Right, before: Option<Limits> },
    /// A `role` loses a `right`.
    Revoke { role: String, relation: String, right: Right },
    /// A `role` gains the right to drain the export, or loses it.
    GrantExport { role: String, is_granted: bool },
    /// The policies of a `role` on a `relation` change. It `may_confine` the role further unless all are dropped.
    Policies { role: String, relation: String, may_confine: bool, is_for_devices: bool },
}

pub(super) fn list(old: &App, new: &App) -> Vec<Change> {
    let mut changes = Vec::from_iter(new.relations().flat_map(|(id, _)| of_relation(old, new, id)));
    let dropped = old.relations().filter(|&(id, _)| new.get(id).is_none());
    changes.extend(dropped.map(|(_, view)| Change::DropView(view.name.clone())));
    for grant @ Grant { role, relation, right } in new.grants() {
        if !old.grants().contains(grant) {
            let before = old.may_write(role, *relation).filter(|_| *right != Right::Read);
            let (role, relation) = (role.clone(), new[*relation].name.clone());
            changes.push(Change::Grant { role, relation, right: *right, before });
        }
    }
    for Grant { role, relation, right } in old.grants() {
        let is_kept = match right {
            Right::Read => new.may_read(role, new.feed_of(*relation)),
            Right::Write(_) => new.may_write(role, *relation).is_some(),
        };
        if let Some(Relation { name, .. }) = new.get(*relation).filter(|_| !is_kept) {
            changes.push(Change::Revoke {
                role: role.clone(),
                relation: name.clone(),
                right: *right,
            });
        }
    }
    for role in &old.roles() | &new.roles() {
        let is_granted = new.may_export(role);
        if is_granted != old.may_export(role) {
            changes.push(Change::GrantExport { role: role.into(), is_granted });
        }
    }
    let is_last_right =
        |it: &&Grant| it.right != Right::Read || new.may_write(&it.role, it.relation).is_none();
    for Grant { role, relation, .. } in new.grants().iter().filter(is_last_right) {
        let is_its_own = |it: &&Policy| it.role == *role && it.relation == *relation;
        let [before, now] =
            [old, new].map(|app| Vec::from_iter(app.policies().iter().filter(is_its_own)));
        if before != now {
            changes.push(Change::Policies {
                role: role.clone(),
                relation: new[*relation].name.clone(),
                may_confine: !now.is_empty() && old.may_write(role, *relation).is_some(),
                is_for_devices: !new.may_write_tables(role),
            });
        }
    }
    changes
}

fn of_relation(old: &App, new: &App, id: RelationId) -> Vec<Change> {
    let (now, name) = (&new[id], new[id].name.clone());
    match old.get(id) {
        None if now.is_view() => vec![Change::AddView(name)],
        None => vec![Change::AddVariable(name)],
        Some(_) if new.reads_alike(old, id) => Vec::new(),
        Some(_) if now.is_view() => {
            let is_sent_anew = !new.keeps_state_of(old, id);
            let needs_counts = !is_sent_anew && !new.sends_alike(old, id);
            let is_final = super::check_view(now, &old[id]).is_err();
            let is_held = old.is_for_devices(id) && !new.only_adds_columns(old, id);
            let unheld = now.column_lacking_in(&old[id]).filter(|_| is_held);
            let unheld_column = unheld.map(|column| column.name.clone());
            vec![Change::ChangeView {
                view: name,
                is_sent_anew,
                needs_counts,
                is_final,
                adds_mask: old.needs_values_hidden_by(new, id),
                unheld_column,
            }]
        }
        Some(was) if was.columns.len() == now.columns.len() => vec![Change::ReorderColumns(name)],
        Some(was) => (now.columns.iter().filter(|column| was.column(&column.name).is_none()))
            .map(|column| Change::AddColumn {
                table: name.clone(),
                column: column.name.clone(),
                is_generated: column.generated.is_some(),
            })
            .collect(),
    }
}

impl Change {
    /// What an operator should know before making the change.
    pub fn cautions(&self) -> Vec<String> {
        let Self::ChangeView { view, is_final, adds_mask, unheld_column, .. } = self else {
            return Vec::new();
        };
        let undoing = is_final.then(|| {
            format!(
                "the change of `{view}` cannot be undone by applying the earlier file. The view \
                 gains a column, a shorter key, or a column that is never NULL, and programs may rely on that."
            )
        });
        let masking = adds_mask.then(|| {
            format!(
                "the change of `{view}` cannot be undone by applying the earlier file. Devices get \
                 constants for the values that it hides, and some would keep those. To be free to undo \
                 it, compute the column in a subquery of its own table, and LEFT JOIN that."
            )
        });
        let reading = unheld_column.as_ref().map(|column| {
            format!(
                "a game that is built with this file cannot read `{view}` on a device that has not \
                 synced since it was applied, because `{column}` is never NULL and what the device \
                 holds cannot fill it. Ship the game later, or let the column be NULL."
            )
        });
        undoing.or(masking).into_iter().chain(reading).collect()
    }

    /// What it means for the cluster and its devices, if that needs saying.
    pub fn effect(&self) -> &'static str {
        const ANEW: &str =
            "devices that hold it fetch its rows again, but no large value they have";
        match self {
            Self::AddColumn { is_generated: true, .. } => {
                "only inserts under this file get its default; other rows show NULL until it is written"
            }
            Self::AddColumn { .. } => {
                "rows show its default until it is written; none is rewritten"
            }
            Self::ReorderColumns(_) | Self::ChangeView { is_sent_anew: true, .. } => ANEW,
            Self::ChangeView { needs_counts: true, .. } => {
                "devices that hold it keep their rows, and fetch its counts again"
            }
            Self::ChangeView { .. } => "devices work it out from what they hold, and fetch nothing",
            Self::Grant { right: Right::Write(now), before: Some(was), .. }
                if now.amount < was.amount || now.keys < was.keys =>
            {
                "what devices wrote within the old limits is still taken, at the new pace"
            }
            Self::Revoke { right: Right::Read, .. } => {
                "devices that hold it keep their last rows, and get no more"
            }
            Self::Revoke { .. } => {
                "if devices have this role, their unsent writes are refused for good"
            }
            Self::Policies { may_confine: true, is_for_devices: true, .. } => {
                "writes that devices still hold are refused if the new policies forbid them"
            }
            _ => "",
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = |right: &Right| if *right == Right::Read { "read" } else { "write" };
        match self {
            Self::AddVariable(name) => write!(f, "add the variable {name}"),
            Self::AddView(name) => write!(f, "add the view {name}"),
            Self::AddColumn { table, column, .. } => write!(f, "add the column {table}.{column}"),
            Self::ReorderColumns(table) => write!(f, "reorder the columns of {table}"),
            Self::ChangeView { view, .. } => write!(f, "change the view {view}"),
            Self::Policies { role, relation, .. } => {
                write!(f, "change the policies of {role} on {relation}")
            }
            Self::DropView(view) => write!(f, "drop the view {view}"),
            Self::Grant { role, relation, before: Some(_), .. } => {
                write!(f, "change the limits of {role} on {relation}")
            }
            Self::Grant { role, relation, right, .. } => {
                write!(f, "let {role} {} {relation}", verb(right))
            }
            Self::GrantExport { role, is_granted: true } => write!(f, "let {role} export"),
            Self::GrantExport { role, .. } => write!(f, "no longer let {role} export"),
            Self::Revoke { role, relation, right } => {
                write!(f, "no longer let {role} {} {relation}", verb(right))
            }
        }
    }
}
