//! The calendar, in UTC: intervals, `date_trunc` and `EXTRACT`, as PostgreSQL defines them.

use bigdecimal::{BigDecimal, ToPrimitive};
use jiff::{Span, civil};
use serde::Serialize;

use crate::{Date, Numeric, Timestamp};

const SECOND: i64 = Timestamp::SECOND_MICROS;
const DAY: i64 = Timestamp::DAY_MICROS;

/// A part of a date or a time. Those up to `Millennium` are also lengths of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[allow(missing_docs, reason = "each is PostgreSQL's field of that name")]
pub enum TimeField {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Dow,
    IsoDow,
    Doy,
    IsoYear,
    Epoch,
}

/// A length of time. Months differ in length, but in UTC days do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Interval {
    pub months: i64,
    pub micros: i64,
}

impl TimeField {
    pub(crate) fn named(name: &str) -> Option<Self> {
        Some(match &*name.to_ascii_lowercase() {
            "microsecond" | "microseconds" | "us" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" => Self::Millisecond,
            "second" | "seconds" | "sec" | "secs" | "s" => Self::Second,
            "minute" | "minutes" | "min" | "mins" | "m" => Self::Minute,
            "hour" | "hours" | "hr" | "hrs" | "h" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" => Self::Quarter,
            "year" | "years" | "yr" | "yrs" | "y" => Self::Year,
            "decade" | "decades" => Self::Decade,
            "century" | "centuries" => Self::Century,
            "millennium" | "millennia" => Self::Millennium,
            "dow" => Self::Dow,
            "isodow" => Self::IsoDow,
            "doy" => Self::Doy,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            _ => return None,
        })
    }

    /// How long one is, if it is a length of time.
    pub(crate) fn length(self) -> Option<Interval> {
        let (months, micros) = match self {
            Self::Microsecond => (0, 1),
            Self::Millisecond => (0, 1000),
            Self::Second => (0, SECOND),
            Self::Minute => (0, 60 * SECOND),
            Self::Hour => (0, 3600 * SECOND),
            Self::Day => (0, DAY),
            Self::Week => (0, 7 * DAY),
            Self::Month => (1, 0),
            Self::Quarter => (3, 0),
            Self::Year => (12, 0),
            Self::Decade => (120, 0),
            Self::Century => (1200, 0),
            Self::Millennium => (12_000, 0),
            _ => return None,
        };
        Some(Interval { months, micros })
    }

    /// The start of the hour, the week or the like in which `time` lies.
    pub(super) fn truncate(self, time: Timestamp) -> Option<Timestamp> {
        let Interval { months, micros } = self.length()?;
        let floor = |value: i64, step: i64, origin: i64| value - (value - origin).rem_euclid(step);
        if months == 0 {
            // Weeks start on Mondays, such as 1970-01-05.
            return Timestamp::from_micros(floor(time.micros(), micros, 4 * DAY));
        }
        let date = time.date().civil();
        // Centuries and millennia start in years such as 2001, but decades in 2000.
        let origin = if self >= Self::Century { 12 } else { 0 };
        let month =
            floor(12 * i64::from(date.year()) + i64::from(date.month() - 1), months, origin);
        let first = civil::Date::new((month / 12) as i16, (month % 12) as i8 + 1, 1).ok()?;
        Date::from_civil(first).map(Timestamp::from)
    }

    pub(super) fn extract(self, time: Timestamp) -> Option<Numeric> {
        let (civil, within_minute) = (time.civil(), time.micros().rem_euclid(60 * SECOND));
        let scaled = |micros: i64, scale| Numeric::from_big(&BigDecimal::new(micros.into(), scale));
        let year = i64::from(civil.year());
        Some(Numeric::from(match self {
            Self::Epoch => return scaled(time.micros(), 6),
            Self::Second => return scaled(within_minute, 6),
            Self::Millisecond => return scaled(within_minute, 3),
            Self::Microsecond => within_minute,
            Self::Minute => civil.minute().into(),
            Self::Hour => civil.hour().into(),
            Self::Day => civil.day().into(),
            Self::Week => civil.date().iso_week_date().week().into(),
            Self::Month => civil.month().into(),
            Self::Quarter => ((civil.month() + 2) / 3).into(),
            Self::Year => year,
            Self::Decade => year / 10,
            Self::Century => (year + 99) / 100,
            Self::Millennium => (year + 999) / 1000,
            Self::Dow => civil.weekday().to_sunday_zero_offset().into(),
            Self::IsoDow => civil.weekday().to_monday_one_offset().into(),
            Self::Doy => civil.day_of_year().into(),
            Self::IsoYear => civil.date().iso_week_date().year().into(),
        }))
    }
}

impl Interval {
    /// Reads amounts with their units, and perhaps a clock's time: `1 year -2 days 04:30:00`.
    /// A fraction must come to whole months or microseconds.
    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split_ascii_whitespace().peekable();
        let mut total = words.peek().map(|_| Self::default())?;
        while let Some(word) = words.next() {
            total = if word.contains(':') {
                total.plus_clock(word)?
            } else {
                let (amount, unit) = match word.find(char::is_alphabetic) {
                    Some(unit_start) => word.split_at(unit_start),
                    None => (word, words.next()?),
                };
                total.plus(amount, TimeField::named(unit)?)?
            };
        }
        Some(total)
    }

    /// Adds `hours:minutes` or `hours:minutes:seconds`. A sign before it is that of every part.
    fn plus_clock(mut self, clock: &str) -> Option<Self> {
        let (sign, clock) = clock.split_at(clock.starts_with(['+', '-']).into());
        let units = [TimeField::Hour, TimeField::Minute, TimeField::Second];
        for (unit, amount) in units.into_iter().zip(clock.splitn(3, ':')) {
            let is_allowed =
                |it: char| it.is_ascii_digit() || it == '.' && unit == TimeField::Second;
            let is_in_range = unit == TimeField::Hour || amount.parse::<f64>().ok()? < 60.0;
            if !amount.chars().all(is_allowed) || !is_in_range {
                return None;
            }
            self = self.plus(&format!("{sign}{amount}"), unit)?;
        }
        Some(self)
    }

    fn plus(self, amount: &str, unit: TimeField) -> Option<Self> {
        let (amount, length) = (amount.parse::<Numeric>().ok()?.big(), unit.length()?);
        let add = |total: i64, each: i64| {
            total.checked_add(Some(&amount * each).filter(BigDecimal::is_integer)?.to_i64()?)
        };
        Some(Self {
            months: add(self.months, length.months)?,
            micros: add(self.micros, length.micros)?,
        })
    }

    /// `time`, this much later. The months come first, and stop at the end of a shorter month.
    pub(super) fn after(self, time: Timestamp) -> Option<Timestamp> {
        // The calendar repeats every 400 years. Counting in such cycles lets the months lead
        // beyond the last year, and the days lead back.
        const CYCLE_DAYS: i64 = 146_097;
        const CYCLE_MONTHS: i64 = 4800;
        let start = Date::from_days(time.date().days() % CYCLE_DAYS)?;
        let end = start.civil().checked_add(Span::new().months(self.months % CYCLE_MONTHS)).ok()?;
        let days = (self.months / CYCLE_MONTHS)
            .checked_mul(CYCLE_DAYS)?
            .checked_add(Date::from_civil(end)?.days() - start.days())?;
        let micros = days.checked_mul(DAY)?.checked_add(self.micros)?;
        Timestamp::from_micros(time.micros().checked_add(micros)?)
    }
}
