//! The charter of a restored cluster, out of the backup's and the folder's.
//!
//! Invariant: its layout has every ledger of the backup.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Result, ensure};
use driftwood_client::api::files::write_public;
use driftwood_edge::cluster::{ClusterFolder, Rotation};
use driftwood_lattice::Lattice;
use driftwood_protocol::{Charter, EdgeId, Restores};

use super::manifest::{Manifest, now_ms};

/// In a backup: the numbers of the restores that were made from it, and of those that they undid.
const RESTORATION_FILE: &str = "last-restoration";
/// From one restore's number to the next, if the clock is behind. Token keys and the charter's
/// revision count on from that number, and need the room.
const STEP_MS: u64 = 3_600_000;

/// The layout to restore, with the restore that it is from, and the folder's roster if that is of the same.
///
/// The folder's layout is the later one as a rule. But if a restore lies between the two, neither
/// follows from the other, and the folder's may lack a ledger of the backup.
pub fn seating(folder: &ClusterFolder, manifest: &Manifest) -> Charter {
    let Charter { layout, roster, restoration, restores, .. } = folder.file().charter();
    let backed_up = Charter { restoration: manifest.restoration, ..manifest.layout.clone().into() };
    let joined = backed_up.joined(&Charter { roster, restoration, restores, ..layout.into() });
    if joined.layout.ledgers().len() < manifest.layout.ledgers().len() { backed_up } else { joined }
}

/// The charter of the `snapshots`, with the [seating], and the latest keys of backup and folder.
pub fn restored_charter(
    folder: &ClusterFolder,
    manifest: &Manifest,
    snapshots: &Charter,
) -> Charter {
    let mut charter = Charter { restoration: manifest.restoration, ..snapshots.clone() };
    let Charter { layout, roster, election, started, restoration, restores, .. } =
        charter.joined(&seating(folder, manifest));
    charter.amend(&keys_of(folder));
    charter.keys.expelled.retain(|&edge| layout.is_retired(edge));
    Charter { layout, roster, election, started, restoration, restores, ..charter }
}

/// The keys that the folder has, and those that it had when the backup was taken. This folder may be
/// too old to check those. Without that copy of `cluster.toml`, only the snapshots can say.
pub fn known_keys(folder: &ClusterFolder, backup: &Path) -> Result<Charter> {
    if !ClusterFolder::exists(backup) {
        return Ok(Charter::default());
    }
    Ok(keys_of(&ClusterFolder::open(backup)?).joined(&keys_of(folder)))
}

fn keys_of(folder: &ClusterFolder) -> Charter {
    let Charter { keys, secrets, issuers, settings, endorsements, .. } = folder.file().charter();
    Charter { keys, secrets, issuers, settings, endorsements, ..Charter::default() }
}

/// Every restore that the folder, the backup or its `snapshots` have heard of.
pub fn known_restores(
    folder: &ClusterFolder,
    manifest: &Manifest,
    backup: &Path,
    snapshots: &Restores,
) -> BTreeSet<u64> {
    let noted = fs::read_to_string(backup.join(RESTORATION_FILE)).unwrap_or_default();
    let mut known = BTreeSet::from_iter(noted.lines().filter_map(|it| it.trim().parse().ok()));
    known.extend([manifest.restoration, folder.file().restoration.unwrap_or(0)]);
    known.extend(folder.file().undone.iter().chain(&snapshots.undone).chain(&snapshots.met));
    known
}

/// A number above all that are `undone`. The clock keeps it apart from those of unknown restores.
fn next_restoration(undone: &BTreeSet<u64>, backup: &Path) -> u64 {
    let last = undone.last().copied().unwrap_or(0);
    let next = Some(now_ms()).filter(|&now| now > last).unwrap_or(last.saturating_add(STEP_MS));
    let lines = String::from_iter(undone.iter().chain([&next]).map(|it| format!("{it}\n")));
    if let Err(error) = write_public(&backup.join(RESTORATION_FILE), &lines) {
        eprintln!(
            "The backup cannot note this restore ({error}). Use this folder for any later one."
        );
    }
    next
}

/// Makes `charter` the first of a restored cluster, and has the folder's keys fit it, or no edge could
/// link or be commanded. Says whether it made any keys. The folder's own may have been dropped
/// because they leaked, so they never come back.
pub fn begin_anew(
    folder: &mut ClusterFolder,
    charter: &mut Charter,
    undone: BTreeSet<u64>,
    backup: &Path,
    may_replace: bool,
) -> Result<bool> {
    let restoration = next_restoration(&undone, backup);
    let mut lacking = vec![
        (Rotation::TokenKey, "token key"),
        (Rotation::SealKey, "seal key"),
        (Rotation::Authority, "CA"),
    ];
    lacking.retain(|&(rotation, _)| !folder.has_present_key(rotation, charter));
    ensure!(
        lacking.is_empty() || may_replace,
        "the cluster's folder is from before a rotation, and lacks the backup's {}. Use a later copy \
         of it. If there is none, add --new-keys: then give every machine its new files, whatever \
         mints tokens a new token.key, and clients a new ca.pem",
        Vec::from_iter(lacking.iter().map(|&(_, name)| name)).join(" and ")
    );
    // Nothing that follows goes into cluster.toml yet: the old cluster may live on.
    folder.go_back_to(charter)?;
    charter.restoration = restoration;
    charter.restores = Restores { undone, ..Restores::default() };
    renew_keys(folder, charter, &Vec::from_iter(lacking.iter().map(|&(rotation, _)| rotation)))
}

/// `charter` with what only the data folders get. The cluster's folder hears of that from the restored
/// edges, so it has none of it to pass on if the restore is thrown away.
pub fn for_data_folders(folder: &ClusterFolder, mut charter: Charter) -> Result<Charter> {
    // These get no data folder, and so have nothing left to hand over.
    for edge in Vec::from_iter(charter.layout.handing_over()) {
        charter.amend(&charter.layout.releasing(edge).into());
    }
    let retired = (0..charter.layout.edge_count()).map(EdgeId);
    charter.keys.expelled.extend(retired.filter(|&edge| charter.layout.is_retired(edge)));
    charter.add_token_key(&folder.make_spare_token_key(charter.restoration)?);
    let endorsement = folder.endorse_charter(&charter)?;
    charter.endorsements.merge(&endorsement.into());
    Ok(charter)
}

/// Makes the keys that are `lacking`, and the certificates that could not link. Says whether there were any.
fn renew_keys(
    folder: &mut ClusterFolder,
    charter: &mut Charter,
    lacking: &[Rotation],
) -> Result<bool> {
    for &rotation in lacking {
        let key = folder.begin_rotation(rotation)?;
        match rotation {
            Rotation::TokenKey => {
                charter.add_token_key(&key.name);
                folder.switch_token_key(&key)?;
            }
            Rotation::SealKey => {
                charter.secrets.add_seal_key(&key.name);
                charter.secrets.seal_with(&key.name);
                folder.keep_seal_keys(&key.secret, &charter.secrets)?;
            }
            Rotation::Authority => {
                charter.secrets.set_authority(&key.name);
                folder.switch_authority(&key)?;
            }
        }
        folder.end_rotation(rotation)?;
    }
    let has_new_authority = lacking.contains(&Rotation::Authority);
    let seats = charter.layout.edges().map(|edge| edge.0);
    let seats = Vec::from_iter(seats.filter(|&seat| has_new_authority || !folder.may_link(seat)));
    seats.iter().try_for_each(|&seat| folder.renew(seat).map(drop))?;
    if has_new_authority {
        folder.trust_authority()?;
    }
    if !lacking.is_empty() {
        let endorsement = folder.endorse_charter(charter)?;
        charter.endorsements.merge(&endorsement.into());
    }
    Ok(!lacking.is_empty() || !seats.is_empty())
}
