//! One version of the application, as replicas name it and send it.
//!
//! It travels as the SQL file, which each replica compiles for itself. So bytes from elsewhere
//! meet the compiler's own bounds, and no plan is taken on trust.

use std::{
    cell::RefCell,
    fmt,
    sync::{Arc, Weak},
};

use driftwood_flow::{App, SqlError};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

/// More than a cluster has standing, and few enough to search one by one.
const REMEMBERED_APPS: usize = 32;

/// Names a version. Of two, the greater is in force. The default is below all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionId {
    /// One more than that of any version that was known when it was applied.
    pub number: u32,
    /// The application's [`digest`](App::digest), which orders versions that were applied apart.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// An application, and its place among the others that a cluster has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// As in [`VersionId`].
    pub number: u32,
    /// The application. Only one that was compiled from SQL can travel.
    #[serde(with = "as_sql")]
    pub app: Arc<App>,
}

/// A version as an edge tells it to a device, whose release may not understand all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlFile {
    /// Its name at the edges.
    pub id: VersionId,
    /// Its text.
    pub sql: String,
}

impl SqlFile {
    /// As much of it as this release understands, under the file's own id. `own` is the game's
    /// application, which supplies what is not understood.
    pub(crate) fn known_part(&self, own: &Arc<App>) -> Version {
        let known = compile(&self.sql).or_else(|_| compile(&own.known_part_of(&self.sql)));
        let mut app = known.unwrap_or_else(|_| own.clone());
        if app.digest() != self.id.digest {
            app = Arc::new(App::clone(&app).with_digest(self.id.digest));
        }
        Version { number: self.id.number, app }
    }
}

impl From<&Version> for SqlFile {
    fn from(version: &Version) -> Self {
        Self { id: version.id(), sql: version.app.source().into() }
    }
}

impl VersionId {
    /// That of a cluster which was founded with `app`.
    pub fn first(app: &App) -> Self {
        Self { number: 1, digest: app.digest() }
    }
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:08x}", self.number, self.digest >> 32)
    }
}

impl Version {
    /// Its name.
    pub fn id(&self) -> VersionId {
        VersionId { number: self.number, digest: self.app.digest() }
    }
}

pub(crate) mod as_sql {
    use super::*;

    pub fn serialize<S: Serializer>(app: &Arc<App>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(app.source())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<App>, D::Error> {
        compile(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

/// Compiles `sql`, unless this thread has done so for an application that is still in use. Every
/// charter that arrives has the text of each standing version, and nearly always the known ones.
pub(crate) fn compile(sql: &str) -> Result<Arc<App>, SqlError> {
    thread_local! {
        static IN_USE: RefCell<Vec<Weak<App>>> = const { RefCell::new(Vec::new()) };
    }
    IN_USE.with_borrow_mut(|in_use| {
        in_use.retain(|app| app.strong_count() > 0);
        if let Some(app) = in_use.iter().filter_map(Weak::upgrade).find(|app| app.source() == sql) {
            return Ok(app);
        }
        let app = Arc::new(App::from_sql(sql)?);
        in_use.insert(0, Arc::downgrade(&app));
        in_use.truncate(REMEMBERED_APPS);
        Ok(app)
    })
}
