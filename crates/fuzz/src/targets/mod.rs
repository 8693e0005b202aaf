//! The list of targets. A target panics on a bug, and otherwise says how far its input came.

mod device;
mod edge;
mod export;
mod files;
mod flow;
mod lattice;
mod pgoutput;
mod postgres;
mod redo;
mod rises;
mod slices;
mod sockets;
mod values;
mod wal;

/// Named inputs.
pub type Samples = Vec<(String, Vec<u8>)>;

/// One way in for untrusted bytes.
pub struct Target {
    /// Also the name of its folder in `fuzz/seeds`.
    pub name: &'static str,
    /// Gives `Some` if the input was accepted, as every sample must be.
    pub run: fn(&[u8]) -> Option<()>,
    /// What honest senders write today.
    pub samples: fn() -> Samples,
}

/// Every target.
pub static TARGETS: [Target; 34] = [
    Target { name: "sync-request", run: edge::sync, samples: edge::syncs },
    Target { name: "edge-message", run: edge::message, samples: edge::messages },
    Target { name: "stamp", run: edge::stamp, samples: edge::stamps },
    Target { name: "rises", run: rises::stream, samples: rises::streams },
    Target { name: "read-token", run: edge::read_token, samples: edge::read_tokens },
    Target { name: "edge-disk", run: edge::disk, samples: edge::disks },
    Target { name: "drain-request", run: export::request, samples: export::requests },
    Target { name: "export-page", run: export::page, samples: export::pages },
    Target { name: "spool-message", run: export::message, samples: export::messages },
    Target { name: "spool-disk", run: export::disk, samples: export::disks },
    Target { name: "sync-reply", run: device::reply, samples: device::replies },
    Target { name: "pack", run: device::pack, samples: device::packs },
    Target { name: "pack-part", run: device::part, samples: device::parts },
    Target { name: "resumed-reply", run: device::resumed, samples: device::resumed_replies },
    Target { name: "device-disk", run: device::disk, samples: device::disks },
    Target { name: "slice-request", run: slices::request, samples: slices::requests },
    Target { name: "slice-reply", run: slices::reply, samples: slices::replies },
    Target { name: "catalog", run: flow::catalog, samples: flow::catalogs },
    Target { name: "view-state", run: flow::view_state, samples: flow::view_states },
    Target { name: "sql", run: flow::sql, samples: flow::sql_files },
    Target { name: "query", run: flow::query, samples: flow::queries },
    Target { name: "later-sql", run: flow::later_sql, samples: flow::later_sql_files },
    Target { name: "csv", run: files::csv, samples: files::csv_files },
    Target { name: "value-text", run: values::text, samples: values::texts },
    Target { name: "lattice", run: lattice::pair, samples: lattice::pairs },
    Target { name: "row-states", run: lattice::rows, samples: lattice::row_states },
    Target { name: "redo-log", run: redo::log, samples: redo::bodies },
    Target { name: "pgoutput", run: pgoutput::message, samples: pgoutput::messages },
    Target { name: "replication", run: postgres::stream, samples: postgres::streams },
    Target { name: "database-url", run: postgres::url, samples: postgres::urls },
    Target { name: "wal", run: wal::log, samples: wal::pages },
    Target { name: "http", run: sockets::request, samples: sockets::requests },
    Target { name: "link", run: sockets::link, samples: sockets::links },
    Target { name: "bearer-token", run: sockets::token, samples: sockets::tokens },
];

impl Target {
    /// The target of this name.
    pub fn named(name: &str) -> Option<&'static Self> {
        TARGETS.iter().find(|target| target.name == name)
    }
}

fn named<const N: usize>(samples: [(&str, impl Into<Vec<u8>>); N]) -> Samples {
    samples.map(|(name, bytes)| (name.to_owned(), bytes.into())).into()
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use driftwood_protocol::{MemoryStorage, STORAGE_VERSIONS, version_by_records};

    use super::*;
    use crate::frames;

    /// They were the golden files of `33c14bf`, and never change.
    #[test]
    fn disks_of_storage_version_3_are_migrated_and_work() {
        migrate_and_run(3);
    }

    /// And these were those of `6b96433`.
    #[test]
    fn disks_of_storage_version_4_work_and_are_then_closed_to_that_version() {
        migrate_and_run(4);
        assert_ne!(driftwood_protocol::STORAGE_VERSION, 4);
    }

    /// And these those of `77c78c3`.
    #[test]
    fn disks_of_storage_version_5_are_migrated_and_work() {
        migrate_and_run(5);
    }

    /// And these those of `9cbd458`.
    #[test]
    fn disks_of_storage_version_6_are_migrated_and_work() {
        migrate_and_run(6);
    }

    /// And these those of `64657575`.
    #[test]
    fn disks_of_storage_version_7_work_and_are_then_closed_to_that_version() {
        migrate_and_run(7);
        assert_ne!(driftwood_protocol::STORAGE_VERSION, 7);
    }

    /// And these those of `359c24dc`.
    #[test]
    fn disks_of_storage_version_8_work_and_are_then_closed_to_that_version() {
        migrate_and_run(8);
        assert_ne!(driftwood_protocol::STORAGE_VERSION, 8);
    }

    /// And these those of `b61d631c`.
    #[test]
    fn disks_of_storage_version_9_work_and_are_then_closed_to_that_version() {
        migrate_and_run(9);
        assert_ne!(driftwood_protocol::STORAGE_VERSION, 9);
    }

    /// And these those of `c662031f`.
    #[test]
    fn disks_of_storage_version_10_work_and_are_then_closed_to_that_version() {
        migrate_and_run(10);
        assert_ne!(driftwood_protocol::STORAGE_VERSION, 10);
    }

    /// And these those of `cd8b256e`.
    #[test]
    fn disks_of_storage_version_11_work_and_are_then_closed_to_that_version() {
        migrate_and_run(11);
        assert_ne!(driftwood_protocol::STORAGE_VERSION, 11);
    }

    #[test]
    fn a_flipped_bit_in_a_version_without_a_copy_does_not_change_the_migration() {
        for version in 3..=5 {
            for (target, sample, disk) in disks_of(version) {
                let migrated = |from| {
                    let mut disk = disk.clone();
                    driftwood_protocol::migrate(from, &mut disk).unwrap();
                    disk.0
                };
                for bit in 0..32 {
                    let found =
                        version_by_records(version ^ 1 << bit, &|key| disk.0.get(key).cloned());
                    assert!(STORAGE_VERSIONS.contains(&found), "{version} {target}-{sample} {bit}");
                    assert!(
                        migrated(found) == migrated(version),
                        "{version} {target}-{sample} {bit}"
                    );
                }
            }
        }
    }

    /// Each with the fuzz target that runs it, and its name.
    fn disks_of(version: u32) -> [(&'static str, &'static str, MemoryStorage); 4] {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/version-{version}"));
        [
            ("device-disk", "new"),
            ("device-disk", "in-mid-download"),
            ("edge-disk", "folded"),
            ("edge-disk", "unfolded"),
        ]
        .map(|(target, sample)| {
            let bytes = fs::read(folder.join(format!("{target}-{sample}"))).unwrap();
            (target, sample, frames::split_disk(&bytes))
        })
    }

    fn migrate_and_run(version: u32) {
        for (target, sample, mut disk) in disks_of(version) {
            driftwood_protocol::migrate(version, &mut disk).unwrap();
            let run = Target::named(target).unwrap().run;
            assert!(run(&frames::join_disk(&disk)).is_some(), "{target}-{sample}");
        }
    }
}
