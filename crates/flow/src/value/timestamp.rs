//! `TIMESTAMPTZ`. The only time zone is UTC: the rules of the others change, so replicas would differ.

use std::{fmt, str::FromStr};

use jiff::{SignedDuration, civil, fmt::temporal::Pieces};
use serde::{Deserialize, Serialize};

use super::{
    Date,
    date::OUT_OF_RANGE,
    logical::{Logical, ParseValueError, Physical},
};

/// An instant, to the microsecond, in the years 1 to 9999.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "i64")]
pub struct Timestamp(i64);

const EPOCH: civil::DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);

impl Timestamp {
    pub(crate) const SECOND_MICROS: i64 = 1_000_000;
    pub(crate) const DAY_MICROS: i64 = 86_400 * Self::SECOND_MICROS;

    /// The instant so many microseconds after 1970 began in UTC, if that is in range.
    pub fn from_micros(micros: i64) -> Option<Self> {
        Date::from_days(micros.div_euclid(Self::DAY_MICROS)).map(|_| Self(micros))
    }

    /// The microseconds since 1970 began in UTC.
    pub fn micros(self) -> i64 {
        self.0
    }

    /// Its day in UTC.
    pub fn date(self) -> Date {
        Date::from_days(self.0.div_euclid(Self::DAY_MICROS)).expect("both have the same years")
    }

    pub(crate) fn civil(self) -> civil::DateTime {
        EPOCH.saturating_add(SignedDuration::from_micros(self.0))
    }
}

impl Logical for Timestamp {
    const NAMES: &[&str] = &["TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE"];
    const EXAMPLE: &str = "2027-01-31T09:30:00Z";

    #[inline]
    fn physical(&self) -> Physical<'_> {
        Physical::Int(self.0)
    }

    fn from_physical(physical: Physical) -> Option<Self> {
        if let Physical::Int(micros) = physical { Self::from_micros(micros) } else { None }
    }

    /// RFC 3339.
    fn to_text(&self) -> String {
        format!("{}Z", self.civil())
    }
}

/// The midnight with which the day begins in UTC.
impl From<Date> for Timestamp {
    fn from(date: Date) -> Self {
        Self(date.days() * Self::DAY_MICROS)
    }
}

impl TryFrom<i64> for Timestamp {
    type Error = ParseValueError;

    fn try_from(micros: i64) -> Result<Self, Self::Error> {
        Self::from_micros(micros).ok_or(OUT_OF_RANGE)
    }
}

impl FromStr for Timestamp {
    type Err = ParseValueError;

    /// Rounds to the microsecond, and takes a time with no offset as UTC, as PostgreSQL does.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let invalid = ParseValueError(
            "write a time that exists, as in 2027-01-31T09:30:00Z or 2027-01-31 10:30:00+01",
        );
        let Written { local, offset_seconds } = Written::parse(text).ok_or(invalid)?;
        let nanos = local.subsec_nanosecond();
        let whole = local.duration_since(EPOCH) - SignedDuration::from_nanos(nanos.into());
        let micros = (f64::from(nanos) / 1000.0).round_ties_even() as i64;
        ((whole.as_secs() - offset_seconds) * Self::SECOND_MICROS + micros).try_into()
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let civil = self.civil();
        write!(f, "{} {}+00", civil.date(), civil.time())
    }
}

/// A date as ISO 8601 writes it, perhaps with a time, and then perhaps an offset.
pub(super) struct Written {
    pub local: civil::DateTime,
    offset_seconds: i64,
}

impl Written {
    pub fn parse(text: &str) -> Option<Self> {
        // Many programs put a space before the zone.
        let joined = match text.rsplit_once(' ') {
            Some((time, "UTC" | "GMT" | "Z")) => Some(format!("{time}Z")),
            Some((time, zone)) if zone.starts_with(['+', '-']) => Some(format!("{time}{zone}")),
            _ => None,
        };
        let pieces = Pieces::parse(joined.as_deref().unwrap_or(text)).ok()?;
        // The library would read a leap second as the second before it.
        if pieces.time_zone_annotation().is_some() || text.contains(":60") {
            return None;
        }
        Some(Self {
            local: pieces.date().to_datetime(pieces.time().unwrap_or(civil::Time::midnight())),
            offset_seconds: pieces.to_numeric_offset().map_or(0, |it| it.seconds().into()),
        })
    }
}
