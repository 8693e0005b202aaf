//! What a peer has announced that it understands.

/// A set of the values of one `Feature` enum, each of which is the number of a bit.
/// Bits that this release does not know are never asked about, and so do no harm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features(pub u64);

impl Features {
    /// Whether the peer has announced `feature`.
    pub fn has(self, feature: impl Into<i32>) -> bool {
        self.0 & bit(feature) != 0
    }

    /// These, less `feature`.
    #[must_use]
    pub fn without(self, feature: impl Into<i32>) -> Self {
        Self(self.0 & !bit(feature))
    }
}

impl<F: Into<i32>> FromIterator<F> for Features {
    fn from_iter<I: IntoIterator<Item = F>>(features: I) -> Self {
        Self(features.into_iter().fold(0, |bits, feature| bits | bit(feature)))
    }
}

/// No bit for a number that the set has no room for.
fn bit(feature: impl Into<i32>) -> u64 {
    1_u64.checked_shl(feature.into().cast_unsigned()).unwrap_or(0)
}
