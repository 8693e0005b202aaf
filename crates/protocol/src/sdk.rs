//! What a device says of the library that it runs.

use std::fmt;

use driftwood_wire::{Features, device::Feature};

/// A device's library. The default is this release's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sdk {
    /// Only for counting devices.
    pub version: SdkVersion,
    /// What it reads. An edge sends it nothing else.
    pub features: Features,
}

/// A release of the device library.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SdkVersion {
    /// The first of its three numbers.
    pub major: u32,
    /// The second.
    pub minor: u32,
    /// The third.
    pub patch: u32,
}

/// The features of `device.proto` that every game and edge has had since `c662031f`. Nothing is done
/// for a peer that lacks one, so no other code asks for them.
pub(crate) fn baseline() -> Features {
    Features::from_iter([
        Feature::UpdatesV1,
        Feature::PiecesV1,
        Feature::PacksV2,
        Feature::RelayV1,
        Feature::ChunksV1,
        Feature::BatchPiecesV1,
        Feature::ClosedKeysV1,
        Feature::SlicesV1,
        Feature::BasisV1,
    ])
}

/// The features that this release has, as a device and as an edge.
pub(crate) fn features() -> Features {
    const LATER: &[Feature] = &[Feature::NarrowTalliesV1];
    Features(baseline().0 | Features::from_iter(LATER.iter().copied()).0)
}

impl Default for Sdk {
    fn default() -> Self {
        Self { version: SdkVersion::CURRENT, features: features() }
    }
}

impl SdkVersion {
    const CURRENT: Self = Self {
        major: number(env!("CARGO_PKG_VERSION_MAJOR")),
        minor: number(env!("CARGO_PKG_VERSION_MINOR")),
        patch: number(env!("CARGO_PKG_VERSION_PATCH")),
    };
}

impl fmt::Display for SdkVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.major, self.minor, self.patch)
    }
}

const fn number(text: &str) -> u32 {
    match u32::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("a version is three numbers"),
    }
}
