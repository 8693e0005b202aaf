//! From one SQL file to the next: what changes, and what may not.
//!
//! Stored data never changes with the file: ids and headings say what it means. So the rules here
//! guard two other things. Nothing that was written may drop out of sight, and a program that was
//! built with any earlier file must still read and write as it did.

mod change;
mod vocabulary;

pub use change::Change;
use serde::{Deserialize, Serialize};

use crate::{
    App, Column, Concurrent, Definition, Grant, Relation, RelationId, SqlError, Type, Value,
    sql::locate,
};

const READERS: &str = "programs built with the old file read it so: keep it, or add another view";

/// A view as programs read it. It is kept when they no longer may, since they may again.
///
/// Or else a view's [masks](App::masked_views), under a name that no view can have, which earlier releases pass on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSignature {
    name: String,
    /// The name and type of each, and whether it may be null.
    columns: Vec<(String, Type, bool)>,
    key_len: usize,
}

fn mask_name(digest: u64) -> String {
    format!("{digest:016x}")
}

/// A change that is refused.
struct Unsafe<'a> {
    relation: &'a str,
    column: Option<&'a str>,
    /// Whether it is only in the old file.
    is_dropped: bool,
    message: String,
    help: &'static str,
}

impl App {
    /// What changes if this application follows `old`, or the first reason why it may not.
    ///
    /// ```
    /// # use driftwood_flow::App;
    /// let file = |more| App::from_sql(&format!("CREATE TABLE songs (id BIGINT PRIMARY KEY{more});"));
    /// let changes = file(", title TEXT")?.changes_from(&file("")?)?;
    /// assert_eq!(changes[0].to_string(), "add the column songs.title");
    /// assert!(file(", title TEXT NOT NULL")?.changes_from(&file("")?).is_err());
    /// # Ok::<(), driftwood_flow::SqlError>(())
    /// ```
    pub fn changes_from(&self, old: &Self) -> Result<Vec<Change>, SqlError> {
        if let Some(Clash { own, other, relation, .. }) = self.clashes_with(old).next() {
            let message = format!("`{own}` has by rare chance the same id as `{other}` had");
            return Err(locate(self.source(), relation, None, message, "give it another name"));
        }
        let checked = (old.relations().try_for_each(|(_, was)| check_relation(old, was, self)))
            .and_then(|()| old.device_grants().try_for_each(|was| check_grant(was, self)));
        match checked {
            Ok(()) => Ok(change::list(old, self)),
            Err(Unsafe { relation, column, is_dropped, message, help }) => {
                let file = if is_dropped { old } else { self };
                let error = locate(file.source(), relation, column, message, help);
                Err(if is_dropped { error.in_file("the old file") } else { error })
            }
        }
    }

    /// The views that devices may read.
    pub fn device_views(&self) -> Vec<ViewSignature> {
        let views = self.relations().filter(|(id, it)| it.is_view() && self.is_for_devices(*id));
        let signature = |(_, view): (_, &Relation)| ViewSignature {
            name: view.name.clone(),
            columns: view.columns.iter().map(|it| (it.name.clone(), it.ty, it.nullable)).collect(),
            key_len: view.key_len,
        };
        let mut views = Vec::from_iter(views.map(signature));
        views.sort_by(|a, b| a.name.cmp(&b.name));
        views
    }

    /// The masks of each view that has any. A device of `cd8b256e` may hold their constants for good.
    pub fn masked_views(&self) -> Vec<ViewSignature> {
        let signature = |(id, _)| {
            let digests = self.mask_digests(id);
            let column =
                |it: &Option<u64>| (it.map(mask_name).unwrap_or_default(), Type::Bool, true);
            let columns = digests
                .iter()
                .any(Option::is_some)
                .then(|| digests.iter().map(column).collect())?;
            Some(ViewSignature { name: self.edition_name(id), columns, key_len: 0 })
        };
        let mut views = Vec::from_iter(self.relations().filter_map(signature));
        views.sort_by(|a, b| a.name.cmp(&b.name));
        views
    }

    fn edition_name(&self, view: RelationId) -> String {
        format!("{} {:08x}", self[view].name, self.edition(view).form)
    }

    /// Checks that if `view` is back in an edition that `earlier` has masked, it has the same masks.
    fn check_masks(&self, view: &str, earlier: &ViewSignature) -> Result<(), SqlError> {
        let Some(id) = self.find(view).filter(|&id| self.edition_name(id) == earlier.name) else {
            return Ok(());
        };
        let is_changed = |((was, ..), is): (&(String, _, _), Option<u64>)| {
            !was.is_empty() && is.map(mask_name).as_ref() != Some(was)
        };
        match earlier.columns.iter().zip(self.mask_digests(id)).any(is_changed) {
            true => Err(self.needs_hidden_values(&self[id])),
            false => Ok(()),
        }
    }

    /// Whether it takes from devices a view that `old` let them read.
    pub fn withdraws_a_view_of(&self, old: &Self) -> bool {
        let mut views = old.relations().filter(|(_, relation)| relation.is_view());
        views.any(|(id, _)| old.is_for_devices(id) && !self.is_for_devices(id))
    }

    /// Checks that if devices may read a view of this name, programs that know it so still can.
    pub fn check_against(&self, earlier: &ViewSignature) -> Result<(), SqlError> {
        if let Some((view, _)) = earlier.name.split_once(' ') {
            return self.check_masks(view, earlier);
        }
        let Some(now) = self.find(&earlier.name).filter(|&id| self.is_for_devices(id)) else {
            return Ok(());
        };
        let column = |(name, ty, nullable): &(String, _, _)| Column {
            nullable: *nullable,
            ..Column::new(name, *ty)
        };
        let (columns, any) =
            (earlier.columns.iter().map(column), Definition::Table(Concurrent::PickOne));
        let was = Relation::new(&earlier.name, columns.collect(), earlier.key_len, any);
        let checked = check_view(&was, &self[now]).and_then(|()| check_key_order(&was, &self[now]));
        checked.map_err(|Unsafe { relation, message, .. }| {
            let message = format!("{message}: devices once read a view of that name");
            locate(self.source(), relation, None, message, "give the new one another name")
        })
    }

    /// Whether the two share a variable, as any two versions of one application do, and mean the same
    /// by every id.
    pub fn is_related_to(&self, other: &Self) -> bool {
        self.relations().any(|(id, relation)| !relation.is_view() && other.get(id).is_some())
            && self.clashes_with(other).next().is_none()
    }

    /// The ids that mean one thing here and another in `other`. They are hashes of 32 bits.
    pub fn clashes_with<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Clash<'a>> {
        self.relations().filter_map(|(id, own)| {
            let (theirs, relation) = (other.get(id)?, own.name.as_str());
            let is_stored = !own.is_view() || !theirs.is_view();
            if own.identity() != theirs.identity() {
                return Some(Clash {
                    own: own.name.clone(),
                    other: theirs.name.clone(),
                    relation,
                    is_stored,
                });
            }
            let twin = |(column, &id): (&'a Column, _)| {
                let twin = &theirs.columns[theirs.key_len + theirs.heading.place(id)?];
                (is_stored && twin != column)
                    .then(|| [column, twin].map(|it| format!("{relation}.{}", it.name)))
            };
            let [own, other] =
                own.columns[own.key_len..].iter().zip(own.heading.columns()).find_map(twin)?;
            Some(Clash { own, other, relation, is_stored })
        })
    }
}

/// Two declarations, in two files, that have one id.
pub struct Clash<'a> {
    /// The name of one.
    pub own: String,
    /// The name of the other.
    pub other: String,
    /// Whether data is stored under the id, so that the two files' data would be mixed.
    pub is_stored: bool,
    relation: &'a str,
}

impl<'a> Unsafe<'a> {
    fn new(relation: &'a Relation, problem: &str, help: &'static str) -> Self {
        let message = format!("`{}` {problem}", relation.name);
        Self { relation: &relation.name, column: None, is_dropped: false, message, help }
    }

    fn of(relation: &'a Relation, column: &'a Column, problem: &str, help: &'static str) -> Self {
        let message = format!("`{}.{}` {problem}", relation.name, column.name);
        Self { column: Some(&column.name), message, ..Self::new(relation, problem, help) }
    }

    fn dropped(self) -> Self {
        Self { is_dropped: true, ..self }
    }
}

fn check_relation<'a>(old: &App, was: &'a Relation, new: &'a App) -> Result<(), Unsafe<'a>> {
    const ANOTHER: &str = "keep it as it was, and declare a new one under another name";
    let Some(now) = new.find(&was.name).map(|id| &new[id]) else { return check_drop(old, was) };
    let kind = |relation: &Relation| (!relation.is_view()).then(|| relation.definition.clone());
    if kind(was) != kind(now) {
        return Err(Unsafe::new(now, "cannot become another kind of thing", ANOTHER));
    }
    if was.is_view() {
        return check_view(was, now).and_then(|()| check_key_order(was, now));
    }
    if was.export != now.export {
        // Folded updates are only totals, so no spool could supply the counts from before the change.
        let problem = "cannot change its `export`: what has been counted would be in one place, \
                       and what follows in another";
        return Err(Unsafe::new(now, problem, ANOTHER));
    }
    if was.retention != now.retention {
        return Err(Unsafe::new(now, "cannot change its LOCAL, PARTITION BY or `keep`", ANOTHER));
    }
    if was.columns[..was.key_len] != now.columns[..now.key_len] {
        return Err(Unsafe::new(now, "cannot change its key, which names what is stored", ANOTHER));
    }
    for column in &was.columns {
        let Some(place) = now.column(&column.name) else {
            let help =
                "put it back: replicas that are offline may still write it. No view need read it";
            return Err(Unsafe::of(was, column, "is missing from the new file", help).dropped());
        };
        if let Some(problem) = column_change(column, &now.columns[place]) {
            return Err(Unsafe::of(now, &now.columns[place], &problem, ANOTHER));
        }
    }
    let has_no_value = |column: &&Column| {
        was.column(&column.name).is_none() && !column.nullable && column.default == Value::Null
    };
    now.columns.iter().find(has_no_value).map_or(Ok(()), |column| {
        let problem = "is new and NOT NULL, and the rows that exist have no value for it";
        let help = match column.generated {
            None => "give it a DEFAULT, or let it be NULL",
            Some(_) => {
                "only a writer works out this DEFAULT; give it a constant one, or let it be NULL"
            }
        };
        Err(Unsafe::of(now, column, problem, help))
    })
}

fn column_change(was: &Column, now: &Column) -> Option<String> {
    Some(match () {
        () if was == now => return None,
        () if (was.ty, was.precision) != (now.ty, now.precision) => {
            format!("cannot change from {} to {}", was.type_name(), now.type_name())
        }
        () if was.merge != now.merge => "cannot change how it merges: replicas would differ".into(),
        () if was.nullable != now.nullable => "cannot change whether it may be NULL".into(),
        () => "cannot change its DEFAULT, which rows older than the column show".into(),
    })
}

fn check_drop<'a>(old: &App, was: &'a Relation) -> Result<(), Unsafe<'a>> {
    if !was.is_view() {
        let help = "put it back: its data is still there, and offline replicas may still write it";
        return Err(Unsafe::new(was, "is missing from the new file", help).dropped());
    }
    let is_devices =
        |grant: &&Grant| old[grant.relation].name == was.name && !old.may_write_tables(&grant.role);
    old.grants().iter().find(is_devices).map_or(Ok(()), |grant| {
        let problem = format!("is missing from the new file, but `{}` may hold it", grant.role);
        let help = "first apply a file without that GRANT; devices then keep their last rows of it";
        Err(Unsafe::new(was, &problem, help).dropped())
    })
}

/// A device shows the new rows in the columns that its program was built with.
fn check_view<'a>(was: &'a Relation, now: &'a Relation) -> Result<(), Unsafe<'a>> {
    for column in &was.columns {
        let problem = match now.column(&column.name).map(|place| &now.columns[place]) {
            None => "is missing from the new view".into(),
            Some(now) if now.ty != column.ty => {
                format!("cannot change from {} to {}", column.ty, now.ty)
            }
            Some(now) if now.nullable && !column.nullable => "could now be NULL".into(),
            Some(_) => continue,
        };
        return Err(Unsafe::of(now, column, &problem, READERS));
    }
    let was_key = |column: &Column| was.column(&column.name).is_some_and(|at| at < was.key_len);
    if was.key_len < was.columns.len() && !now.columns[..now.key_len].iter().all(was_key) {
        let key = Vec::from_iter(was.columns[..was.key_len].iter().map(|it| it.name.as_str()));
        let problem = format!("no longer has the key ({})", key.join(", "));
        return Err(Unsafe::new(now, &problem, READERS));
    }
    Ok(())
}

/// A server gives a key's values by position.
fn check_key_order<'a>(was: &Relation, now: &'a Relation) -> Result<(), Unsafe<'a>> {
    let key = Vec::from_iter(was.columns[..was.key_len].iter().map(|it| it.name.as_str()));
    if key.iter().zip(&now.columns[..now.key_len]).all(|(was, now)| *was == now.name) {
        return Ok(());
    }
    Err(Unsafe::new(now, &format!("no longer starts with the key ({})", key.join(", ")), READERS))
}

/// Devices may have saved writes under the grant, which no edge would take without it.
fn check_grant<'a>(was: &Grant, new: &'a App) -> Result<(), Unsafe<'a>> {
    if new.may_write(&was.role, was.relation).is_none() {
        let problem =
            format!("must stay open to `{}`, whose devices may hold writes to it", was.role);
        let help = "keep the GRANT INSERT, and lower its limits as far as you like";
        return Err(Unsafe::new(&new[was.relation], &problem, help));
    }
    Ok(())
}
