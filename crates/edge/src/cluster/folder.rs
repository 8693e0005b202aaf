//! Making a cluster's folder, and reading it back.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use driftwood_api::files::{FileError, read, read_toml, write_public, write_secret};
use driftwood_lattice::Lattice;
use driftwood_protocol::{Charter, EdgeId, Keys, Layout, Storage};

use super::{
    ADMINISTRATOR_ROLE, Addresses, ClusterFile, OPERATOR_ROLE, Profile, Standing, TokenSigner,
    certificates::Authority, credentials::new_seal_key, token,
};
use crate::driver::CLUSTER_KEY;

const CLUSTER_FILE: &str = "cluster.toml";
/// What `cluster.toml` is called until the keys are made. Keys beside it have never been used.
const UNFINISHED_FILE: &str = "cluster.toml.unfinished";
pub(super) const TOKEN_KEY: &str = "authority/token.key";
pub(super) const ADMINISTRATOR_SUBJECT: &str = "administrator";
pub(super) const CA_KEY: &str = "authority/ca.key";
/// Longer than any one command runs.
const ADMINISTRATOR_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const OPERATOR_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// A folder with a cluster's description and some or all of its keys.
#[derive(Clone, Debug)]
pub struct ClusterFolder {
    path: PathBuf,
    file: ClusterFile,
}

/// A cluster's files cannot be made or used.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// A file cannot be read or written.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// A file does not hold what it should.
    #[error("{0} is not valid: {1}")]
    Invalid(PathBuf, String),
    /// New keys would lock out the cluster that is there.
    #[error("{0} already holds a cluster; use it, or choose another folder")]
    Exists(PathBuf),
    /// New keys would overwrite what may be the last copy of a cluster's.
    #[error(
        "{0} holds a cluster's keys, though no cluster.toml; put that back, or choose another folder"
    )]
    HasKeys(PathBuf),
    /// What is asked for would not do what the operator expects.
    #[error("{0}")]
    Refused(String),
    /// A certificate cannot be made.
    #[error("cannot make a certificate; check the hosts' names: {0}")]
    Certificate(#[from] rcgen::Error),
}

impl From<FileError> for ClusterError {
    fn from(error: FileError) -> Self {
        match error {
            FileError::Io(path, error) => Self::Io(path, error),
            FileError::Invalid(path, problem) => Self::Invalid(path, problem),
        }
    }
}

impl ClusterFolder {
    /// Makes the description and every key of a new cluster, with an edge at each of `edges`.
    pub fn create(path: &Path, edges: Vec<Addresses>) -> Result<Self, ClusterError> {
        let layout = Layout::for_edges(edges.len().try_into().unwrap_or(u16::MAX));
        Self::create_with(path, edges, layout)
    }

    /// As [`Self::create`], with the keepers that `layout` names.
    pub fn create_with(
        path: &Path,
        edges: Vec<Addresses>,
        layout: Layout,
    ) -> Result<Self, ClusterError> {
        if Self::exists(path) {
            return Err(ClusterError::Exists(path.to_owned()));
        }
        let has_files = |name| fs::read_dir(path.join(name)).is_ok_and(|it| it.count() > 0);
        let unfinished = path.join(UNFINISHED_FILE);
        if ["authority", "edges"].into_iter().any(has_files) && !unfinished.exists() {
            return Err(ClusterError::HasKeys(path.to_owned()));
        }
        let (token_key, mut keys) = (token::generate_key(), Keys::default());
        keys.add_token_key(&token::public_key(&token_key)?);
        let file = ClusterFile {
            // TOML's integers are signed, and many JSON readers hold only 53 bits.
            id: rand::random_range(1..1 << 53),
            founded: driftwood_flow::Date::in_utc(std::time::SystemTime::now()),
            keys,
            secrets: Default::default(),
            issuers: Default::default(),
            settings: Default::default(),
            endorsements: Default::default(),
            ledgers: layout,
            sealed: Default::default(),
            restoration: None,
            undone: Default::default(),
            tenures: Vec::new(),
            edges,
        };
        let mut folder = Self::new(path, file)?;
        folder.save_as(UNFINISHED_FILE)?;
        write_secret(&path.join(TOKEN_KEY), &token_key)?;
        folder.write_certificates()?;
        folder.file.endorsements = folder.endorse_charter(&folder.file.charter())?.into();
        folder.save_as(UNFINISHED_FILE)?;
        folder.mint_operator()?;
        folder.set_all_standings(Standing::First)?;
        // Last, so that a folder with this file is complete.
        let renamed = fs::rename(&unfinished, path.join(CLUSTER_FILE));
        renamed.map(|()| folder).map_err(|error| ClusterError::Io(unfinished, error))
    }

    /// Brings `cluster.toml` and the operator's profile up to `charter`. They never go back, whoever
    /// else writes them meanwhile.
    pub fn record(&mut self, charter: &Charter) -> Result<(), ClusterError> {
        self.rewrite(|stored| stored.joined(charter))
    }

    /// As [`Self::record`], though `cluster.toml` names a later restore than `charter` does.
    pub fn go_back_to(&mut self, charter: &Charter) -> Result<(), ClusterError> {
        self.rewrite(|stored| charter.joined(&stored.lasting()))
    }

    fn rewrite(&mut self, next: impl FnOnce(Charter) -> Charter) -> Result<(), ClusterError> {
        let _lock = self.lock()?;
        let stored = Self::open(&self.path)?.file;
        let was_alone = Self::new(&self.path, stored.clone())?.only_keeper();
        *self = Self::new(&self.path, stored.under(next(stored.charter())))?;
        if self.file == stored {
            return Ok(());
        }
        // An administrator's copy of the edge's files must not found the cluster a second time.
        if let Some(seat) = was_alone.filter(|&seat| self.only_keeper() != Some(seat)) {
            self.set_standing(seat, Standing::NotAlone)?;
        }
        // A restore has undone these seats, so their numbers may go to other machines.
        let mut undone = self.file.ledgers.edge_count()..stored.ledgers.edge_count();
        undone.try_for_each(|seat| self.withdraw(seat))?;
        self.refresh_operator()?;
        self.save_as(CLUSTER_FILE)
    }

    /// The folder of an edge that runs alone, and now listens at `addresses`. Nothing is written yet.
    pub(crate) fn with_lone_address(mut self, addresses: Addresses) -> Self {
        if self.file.charter().roster.is_portless() {
            self.file.edges = vec![addresses];
        }
        self
    }

    /// Puts [that address](Self::with_lone_address) into `cluster.toml`.
    pub(crate) fn save_lone_address(&self) -> Result<(), ClusterError> {
        self.clone().rewrite(|stored| match stored.roster.is_portless() {
            true => Charter { roster: self.file.charter().roster, ..stored },
            false => stored,
        })
    }

    fn lock(&self) -> Result<fs::File, ClusterError> {
        let lock = fs::File::open(&self.path).and_then(|folder| folder.lock().map(|()| folder));
        lock.map_err(|error| ClusterError::Io(self.path.clone(), error))
    }

    /// A profile that may change the charter, for one command. Needs `authority/token.key`.
    pub fn administrator(&self) -> Result<Profile, ClusterError> {
        self.administrator_by(&self.signer()?)
    }

    /// The same by the [spare key](Self::make_spare_token_key), if the folder has one.
    pub fn spare_administrator(&self) -> Option<Profile> {
        self.administrator_by(&read_signer(self.present_spare_path()).ok()?).ok()
    }

    fn administrator_by(&self, signer: &TokenSigner) -> Result<Profile, ClusterError> {
        self.profile(signer.mint(
            ADMINISTRATOR_SUBJECT,
            ADMINISTRATOR_ROLE,
            0,
            ADMINISTRATOR_LIFETIME,
        ))
    }

    /// Whether `disk` is that of an edge of this cluster.
    pub fn owns(&self, disk: &mut dyn Storage) -> bool {
        disk.get(CLUSTER_KEY).is_some_and(|owner| owner == self.file().id.to_be_bytes())
    }

    /// Whether `path` holds a cluster.
    pub fn exists(path: &Path) -> bool {
        path.join(CLUSTER_FILE).exists()
    }

    /// Reads a cluster's description. Keys are read only when they are needed.
    pub fn open(path: &Path) -> Result<Self, ClusterError> {
        Self::new(path, read_toml(&path.join(CLUSTER_FILE))?)
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The description.
    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// The CA's certificate, in PEM: all that a client should trust.
    pub fn ca_path(&self) -> PathBuf {
        self.path.join("ca.pem")
    }

    /// The [`Profile`] that was made for the operator.
    pub fn operator_profile_path(&self) -> PathBuf {
        self.path.join("operator.toml")
    }

    /// Where an edge keeps its data, unless it is told another place.
    pub fn data_path(&self, seat: u16) -> PathBuf {
        self.path.join(format!("data/{seat}"))
    }

    /// What mints tokens. Needs `authority/token.key`.
    pub fn signer(&self) -> Result<TokenSigner, ClusterError> {
        read_signer(match self.needs_spare_token_key() {
            true => self.present_spare_path(),
            false => self.path.join(TOKEN_KEY),
        })
    }

    /// A profile for the bearer of `token`.
    pub fn profile(&self, token: String) -> Result<Profile, ClusterError> {
        let url = |(seat, addresses): (_, &Addresses)| match self.file.ledgers.is_retired(seat) {
            true => String::new(),
            false => addresses.url(),
        };
        let edges = (0..).map(EdgeId).zip(&self.file.edges).map(url).collect();
        Ok(Profile { edges, token, ca: read(&self.ca_path())? })
    }

    fn new(path: &Path, file: ClusterFile) -> Result<Self, ClusterError> {
        let folder = Self { path: path.to_owned(), file };
        if usize::from(folder.file.ledgers.edge_count()) != folder.file.edges.len() {
            return Err(folder.invalid("the layout's members must be exactly the edges listed"));
        }
        Ok(folder)
    }

    fn save_as(&self, name: &str) -> Result<(), ClusterError> {
        let text = toml::to_string(&self.file).map_err(|error| self.invalid(&error.to_string()))?;
        Ok(write_public(&self.path.join(name), &text)?)
    }

    pub(super) fn invalid(&self, problem: &str) -> ClusterError {
        ClusterError::Invalid(self.path.join(CLUSTER_FILE), problem.to_owned())
    }

    fn write_certificates(&self) -> Result<(), ClusterError> {
        let (authority, seal_key) = (Authority::generate(self.file.id)?, new_seal_key());
        write_public(&self.ca_path(), &authority.root())?;
        write_secret(&self.path.join(CA_KEY), &authority.to_pem())?;
        (0..self.file.ledgers.edge_count()).try_for_each(|seat| {
            write_secret(&self.seal_key_path(seat), &seal_key)?;
            self.certify(seat, &authority)
        })
    }

    pub(super) fn mint_operator(&self) -> Result<(), ClusterError> {
        let token = self.signer()?.mint("operator", OPERATOR_ROLE, 0, OPERATOR_LIFETIME);
        Ok(self.profile(token)?.save(&self.operator_profile_path())?)
    }

    /// Gives the operator's profile, if it is here, the present edges and CA.
    pub(super) fn refresh_operator(&self) -> Result<(), ClusterError> {
        match Profile::load(&self.operator_profile_path()) {
            Ok(Profile { token, .. }) => {
                Ok(self.profile(token)?.save(&self.operator_profile_path())?)
            }
            Err(_) => Ok(()),
        }
    }
}

fn read_signer(path: PathBuf) -> Result<TokenSigner, ClusterError> {
    let key = rcgen::KeyPair::from_pem(&read(&path)?).ok();
    let signer = key.as_ref().and_then(TokenSigner::new);
    signer.ok_or_else(|| ClusterError::Invalid(path, "expected an Ed25519 key in PEM".into()))
}
