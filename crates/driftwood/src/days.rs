//! The device's date. Each call looks at the clock, and a thread does so for listeners that wait.

use std::{
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use crate::{Date, Device, Error, device::WeakDevice, state::Commit};

/// A sleep stands still while a phone is suspended, and a clock may be set. So the thread looks this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Tells the time. See [`Config::clock`](crate::Config::clock).
pub type Clock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

pub(crate) fn unix_s(clock: &Clock) -> i64 {
    let since_1970 = clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    since_1970.as_secs().try_into().unwrap_or(i64::MAX)
}

impl Device {
    /// What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies.
    pub fn today(&self) -> Result<Date, Error> {
        let mut state = self.state();
        let now = unix_s(&state.clock);
        state.core()?.date_at(now).ok_or(Error::NoSuchDate)
    }

    /// Has the device's days begin at the midnight of a zone so many minutes east of UTC, across
    /// restarts too. Until this is called they are those of UTC.
    pub fn set_utc_offset(&self, minutes: i32) -> Result<(), Error> {
        self.transact_with(Commit::WhenThereIsRoom, |core, disk| core.set_utc_offset(disk, minutes))
    }
}

/// Starts a thread that wakes the listeners when a day begins. It ends with the device.
pub(crate) fn watch_midnights(device: WeakDevice, clock: Clock) {
    let watch = move || {
        let (mut minute, mut announced) = (None, None);
        while device.exists() {
            thread::sleep(LOOK_EVERY);
            // Every zone's midnight begins a minute.
            let now = Some(unix_s(&clock) / 60);
            if std::mem::replace(&mut minute, now) != now {
                device.announce_other_day(&mut announced);
            }
        }
    };
    if let Err(error) = thread::Builder::new().name("driftwood-days".into()).spawn(watch) {
        tracing::warn!(%error, "listeners will hear of a new day only at the next call");
    }
}
