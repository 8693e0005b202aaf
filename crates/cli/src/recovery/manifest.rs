//! What a backup holds. The manifest is written last, so a folder without one is no backup.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use driftwood_protocol::{Layout, LedgerId};
use driftwood_store::SNAPSHOT_FILE;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

const FILE_NAME: &str = "manifest.json";
const RECEIPT_FILE: &str = "receipt.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster's id.
    pub cluster: u64,
    /// All that was folded by then is in it. In milliseconds since 1970.
    pub began_ms: u64,
    pub restoration: u64,
    pub layout: Layout,
    pub snapshots: Vec<Snapshot>,
}

/// One edge's database.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub edge: u16,
    /// The ledgers of which it is the backup.
    pub ledgers: Vec<u16>,
    pub bytes: u64,
    pub xxh3: String,
}

/// Lies beside a snapshot once that is whole and checked, so that a backup which resumes can keep it.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub cluster: u64,
    /// The charter's, when the snapshot was taken.
    pub era: u64,
    /// As in the manifest.
    pub began_ms: u64,
    pub snapshot: Snapshot,
}

impl Receipt {
    pub fn save(&self, folder: &Path) -> Result<()> {
        Ok(fs::write(folder.join(RECEIPT_FILE), serde_json::to_vec(self)?)?)
    }

    /// `None` unless the snapshot in `folder` is still the one that its receipt describes.
    pub fn load(folder: &Path) -> Option<Self> {
        let receipt: Self =
            serde_json::from_slice(&fs::read(folder.join(RECEIPT_FILE)).ok()?).ok()?;
        let found = Snapshot::of(folder, receipt.snapshot.edge, Vec::new()).ok()?;
        (found.xxh3 == receipt.snapshot.xxh3).then_some(receipt)
    }
}

impl Manifest {
    pub fn load(backup: &Path) -> Result<Self> {
        let text = fs::read(backup.join(FILE_NAME));
        let text = text.with_context(|| format!("{} is no finished backup", backup.display()))?;
        let manifest: Self =
            serde_json::from_slice(&text).context("the backup's manifest is damaged")?;
        match manifest.layout.ledgers().find(|&ledger| manifest.source(ledger).is_none()) {
            Some(ledger) => {
                bail!("the backup has no snapshot of ledger {ledger}; use another backup")
            }
            None => Ok(manifest),
        }
    }

    /// The snapshot that is the backup of `ledger`.
    pub fn source(&self, ledger: LedgerId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|it| it.ledgers.contains(&ledger.0))
    }

    pub fn exists(backup: &Path) -> Result<bool> {
        Ok(backup.join(FILE_NAME).try_exists()?)
    }

    /// It appears whole, or not at all. The caller has locked the folder.
    pub fn save(&self, backup: &Path) -> Result<()> {
        let draft = backup.join(FILE_NAME).with_extension("draft");
        let file = File::create(&draft)?;
        serde_json::to_writer(&file, self)?;
        file.sync_all()?;
        fs::rename(draft, backup.join(FILE_NAME))?;
        Ok(File::open(backup)?.sync_all()?)
    }
}

impl Snapshot {
    pub fn folder(backup: &Path, edge: u16) -> PathBuf {
        backup.join(format!("edge-{edge}"))
    }

    /// Whether `path` is named as [`Self::folder`] names one.
    pub fn is_folder(path: &Path) -> bool {
        let seat = path.file_name().and_then(|name| name.to_str()?.strip_prefix("edge-"));
        seat.is_some_and(|seat| seat.parse::<u16>().is_ok())
    }

    /// Describes the snapshot in `folder`, and puts it on disk for good.
    pub fn of(folder: &Path, edge: u16, ledgers: Vec<u16>) -> Result<Self> {
        let mut file = BufReader::new(File::open(folder.join(SNAPSHOT_FILE))?);
        let mut hash = Xxh3::new();
        while let chunk @ [_, ..] = file.fill_buf()? {
            hash.update(chunk);
            let bytes = chunk.len();
            file.consume(bytes);
        }
        file.get_ref().sync_all()?;
        File::open(folder)?.sync_all()?;
        let (bytes, xxh3) =
            (file.get_ref().metadata()?.len(), format!("{:032x}", hash.digest128()));
        Ok(Self { edge, ledgers, bytes, xxh3 })
    }

    /// Copies it from `backup` into `folder`, and checks the copy.
    pub fn copy(&self, backup: &Path, folder: &Path) -> Result<()> {
        let source = Self::folder(backup, self.edge).join(SNAPSHOT_FILE);
        fs::copy(&source, folder.join(SNAPSHOT_FILE))
            .with_context(|| format!("cannot copy {}", source.display()))?;
        let is_sound = Self::of(folder, self.edge, Vec::new())?.xxh3 == self.xxh3;
        ensure!(is_sound, "{} is damaged; use another backup", source.display());
        Ok(())
    }
}

pub fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
