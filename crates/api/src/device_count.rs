//! How many different devices have been seen, in a fixed kilobyte.

use base64::{Engine, prelude::BASE64_STANDARD};
use hyperloglockless::HyperLogLog;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

/// 1,024 registers, for a standard error of about 3%.
const PRECISION: u8 = 10;
/// One more than the trailing zeros of a 64-bit hash.
const REGISTER_MAX: u8 = 65;

/// A HyperLogLog of subjects. A device syncs at many edges, so their counts are merged and not added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "DeviceEstimate", try_from = "DeviceEstimate")]
pub struct DeviceCount(HyperLogLog);

/// About how many different devices an edge has seen.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct DeviceEstimate {
    /// Within a few percent, and 0 only if there are none.
    devices: u64,
    /// The registers of a HyperLogLog, in base64. To count over several edges, take the greatest of each.
    sketch: String,
}

impl DeviceCount {
    /// Counts the device whose token has this subject, unless it is counted already.
    pub fn insert(&mut self, subject: &str) {
        // Every edge and release must use the same hash, or a merge would count a device twice.
        self.0.insert_hash(xxh3_64(subject.as_bytes()));
    }

    /// Counts the devices of `other` too.
    pub fn merge(&mut self, other: &Self) {
        self.0.union(&other.0).expect("all sketches have one size");
    }

    /// The estimate, which is 0 only if there are no devices.
    pub fn devices(&self) -> u64 {
        self.0.raw_count().round() as u64
    }
}

impl Default for DeviceCount {
    fn default() -> Self {
        Self(HyperLogLog::seeded(PRECISION, 0))
    }
}

impl From<DeviceCount> for DeviceEstimate {
    fn from(count: DeviceCount) -> Self {
        let sketch = BASE64_STANDARD.encode(Vec::from_iter(count.0.iter()));
        Self { devices: count.devices(), sketch }
    }
}

impl TryFrom<DeviceEstimate> for DeviceCount {
    type Error = &'static str;

    fn try_from(estimate: DeviceEstimate) -> Result<Self, Self::Error> {
        let registers = (BASE64_STANDARD.decode(estimate.sketch).ok())
            .filter(|all| all.len() == 1 << PRECISION && all.iter().all(|&it| it <= REGISTER_MAX))
            .ok_or("a sketch is 1,024 registers of up to 65, in base64")?;
        let zeros = registers.iter().filter(|&&it| it == 0).count();
        let sum = registers.iter().map(|&it| 0.5_f64.powi(it.into())).sum();
        let hasher = hyperloglockless::DefaultHasher::seeded(&[0; 16]);
        Ok(Self(HyperLogLog::from_parts(registers.into(), hasher, zeros, sum)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through_json(phones: std::ops::Range<u64>) -> DeviceCount {
        let mut count = DeviceCount::default();
        phones.for_each(|phone| count.insert(&format!("phone-{phone}")));
        serde_json::from_value(serde_json::to_value(count).unwrap()).unwrap()
    }

    #[test]
    fn devices_that_two_edges_have_seen_count_once() {
        for phones in [0, 1, 2, 5, 100, 3000, 400_000] {
            let mut count = through_json(0..phones * 3 / 4);
            count.merge(&through_json(phones / 4..phones));
            assert!(count.devices().abs_diff(phones) <= phones / 10, "{phones}: {count:?}");
        }
    }

    #[test]
    fn the_last_device_always_shows() {
        (0..2000).for_each(|phone| assert_eq!(through_json(phone..phone + 1).devices(), 1));
    }

    #[test]
    fn a_damaged_sketch_is_refused() {
        for sketch in ["!".into(), "AAAA".into(), BASE64_STANDARD.encode([66; 1024])] {
            assert!(DeviceCount::try_from(DeviceEstimate { devices: 0, sketch }).is_err());
        }
        let sketch = BASE64_STANDARD.encode([REGISTER_MAX; 1024]);
        let mut count = DeviceCount::default();
        count.merge(&DeviceEstimate { devices: 0, sketch }.try_into().unwrap());
        assert!(count.devices() > 0);
    }
}
