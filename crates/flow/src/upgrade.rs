//! From one SQL file to the next: what changes, and what may not.
//!
//! Stored data never changes with the file: ids and headings say what it means. So the rules here
//! guard two other things. Nothing that was written may drop out of sight, and a program that was
//! built with any earlier file must still read and write as it did.

mod change;
mod vocabulary;

pub use change::Change;

use crate::{App, Column, Grant, Relation, SqlError, Value, sql::locate};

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

    /// Whether the two share a variable, as any two versions of one application do.
    pub fn is_related_to(&self, other: &Self) -> bool {
        self.relations().any(|(id, relation)| !relation.is_view() && other.get(id).is_some())
    }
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
        return check_view(was, now);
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
        Err(Unsafe::of(now, column, problem, "give it a DEFAULT, or let it be NULL"))
    })
}

fn column_change(was: &Column, now: &Column) -> Option<String> {
    Some(match () {
        () if was == now => return None,
        () if was.ty != now.ty => format!("cannot change from {} to {}", was.ty, now.ty),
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
    const READERS: &str =
        "programs built with the old file read it so: keep it, or add another view";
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

/// A device's updates are one sequence, so one that no edge would take would hold up all after it.
fn check_grant<'a>(was: &Grant, new: &'a App) -> Result<(), Unsafe<'a>> {
    if new.may_write(&was.role, was.relation).is_none() {
        let problem =
            format!("must stay open to `{}`, whose devices may hold writes to it", was.role);
        let help = "keep the GRANT INSERT, and lower its limits as far as you like";
        return Err(Unsafe::new(&new[was.relation], &problem, help));
    }
    Ok(())
}
