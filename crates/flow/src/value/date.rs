//! `DATE`.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use jiff::{SignedDuration, civil};
use serde::{Deserialize, Serialize};

use super::{
    logical::{Logical, ParseValueError, Physical},
    timestamp::Written,
};

/// A day of the Gregorian calendar, in the years 1 to 9999, which every SDK's language can hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "i64")]
pub struct Date(i64);

const EPOCH: civil::Date = civil::date(1970, 1, 1);
const DAYS: RangeInclusive<i64> = -719_162..=2_932_896;

pub(super) const OUT_OF_RANGE: ParseValueError = ParseValueError("the year must be 1 to 9999");

impl Date {
    /// The day so many days after 1970-01-01, if that is in range.
    pub fn from_days(days: i64) -> Option<Self> {
        DAYS.contains(&days).then_some(Self(days))
    }

    /// The day in UTC at this time, if that is from 1970 on, and in range.
    pub fn in_utc(time: std::time::SystemTime) -> Option<Self> {
        let days = time.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs() / (24 * 60 * 60);
        Self::from_days(days.try_into().ok()?)
    }

    /// The days since 1970-01-01.
    pub fn days(self) -> i64 {
        self.0
    }

    pub(crate) fn from_civil(date: civil::Date) -> Option<Self> {
        Self::from_days(date.duration_since(EPOCH).as_hours() / 24)
    }

    pub(crate) fn civil(self) -> civil::Date {
        EPOCH.saturating_add(SignedDuration::from_hours(24 * self.0))
    }
}

impl Logical for Date {
    const NAMES: &[&str] = &["DATE"];
    const EXAMPLE: &str = "2027-01-31";

    #[inline]
    fn physical(&self) -> Physical<'_> {
        Physical::Int(self.0)
    }

    fn from_physical(physical: Physical) -> Option<Self> {
        if let Physical::Int(days) = physical { Self::from_days(days) } else { None }
    }
}

impl TryFrom<i64> for Date {
    type Error = ParseValueError;

    fn try_from(days: i64) -> Result<Self, Self::Error> {
        Self::from_days(days).ok_or(OUT_OF_RANGE)
    }
}

impl FromStr for Date {
    type Err = ParseValueError;

    /// Takes a midnight too, which is how pandas and spreadsheets may write a date.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let invalid =
            ParseValueError("write a day that exists as year-month-day, as in 2027-01-31");
        let Written { local, .. } = Written::parse(text).ok_or(invalid)?;
        if local.time() != civil::Time::midnight() {
            return Err(ParseValueError("a date has no time of day"));
        }
        Self::from_civil(local.date()).ok_or(OUT_OF_RANGE)
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.civil().fmt(f)
    }
}
