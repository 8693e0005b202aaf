//! The functions that have one signature each: those of dates, times and exact numbers.

use bigdecimal::RoundingMode;
use serde::Serialize;

use super::calendar::{Interval, TimeField};
use crate::{Date, Precision, Type, Value};

/// A function with one signature. It is null if an argument is, or if its result is out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Builtin {
    /// A date, so many days later.
    AddDays,
    /// How many days the first date is after the second.
    DaysAfter,
    /// A time, so many months and then so many microseconds later.
    AddInterval,
    /// The start of the hour, the week or the like.
    DateTrunc(TimeField),
    /// One field of a time.
    Extract(TimeField),
    /// A number rounded to so many decimals, with halves away from zero.
    Round,
    /// A number cut off after so many decimals.
    Trunc,
    /// The greatest whole number that is no greater.
    Floor,
    /// The least whole number that is no less.
    Ceil,
    /// A number rounded to this precision's scale, if it then fits.
    Fit(Precision),
}

/// What a function takes and gives.
pub(crate) struct Signature {
    pub arguments: &'static [Type],
    pub result: Type,
    /// Whether it has a result whenever no argument is null.
    pub is_total: bool,
}

impl Builtin {
    pub(crate) fn signature(self) -> Signature {
        use Type::{Date, Int, Numeric, Timestamp};
        let (arguments, result, is_total): (&[_], _, _) = match self {
            Self::AddDays => (&[Date, Int], Date, false),
            Self::DaysAfter => (&[Date, Date], Int, true),
            Self::AddInterval => (&[Timestamp, Int, Int], Timestamp, false),
            // The first decade starts before the year 1.
            Self::DateTrunc(unit) => (&[Timestamp], Timestamp, unit < TimeField::Decade),
            Self::Extract(_) => (&[Timestamp], Numeric, true),
            Self::Round | Self::Trunc => (&[Numeric, Int], Numeric, false),
            Self::Floor | Self::Ceil | Self::Fit(_) => (&[Numeric], Numeric, false),
        };
        Signature { arguments, result, is_total }
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::AddDays => "ADD_DAYS",
            Self::DaysAfter => "DAYS_AFTER",
            Self::AddInterval => "ADD_MONTHS_AND_MICROSECONDS",
            Self::DateTrunc(_) => "DATE_TRUNC",
            Self::Extract(_) => "EXTRACT",
            Self::Round => "ROUND",
            Self::Trunc => "TRUNC",
            Self::Floor => "FLOOR",
            Self::Ceil => "CEIL",
            Self::Fit(_) => "CAST",
        }
    }

    pub(super) fn apply(self, arguments: &[Value]) -> Option<Value> {
        use Value::{Int, Numeric, Timestamp};
        Some(match (self, arguments) {
            (Self::AddDays, [Value::Date(date), Int(days)]) => {
                Date::from_days(date.days().checked_add(*days)?)?.into()
            }
            (Self::DaysAfter, [Value::Date(a), Value::Date(b)]) => Int(a.days() - b.days()),
            (Self::AddInterval, &[Timestamp(time), Int(months), Int(micros)]) => {
                Interval { months, micros }.after(time)?.into()
            }
            (Self::DateTrunc(unit), [Timestamp(time)]) => unit.truncate(*time)?.into(),
            (Self::Extract(field), [Timestamp(time)]) => field.extract(*time)?.into(),
            (Self::Round, [Numeric(n), Int(scale)]) => {
                n.round(*scale, RoundingMode::HalfUp)?.into()
            }
            (Self::Trunc, [Numeric(n), Int(scale)]) => n.round(*scale, RoundingMode::Down)?.into(),
            (Self::Floor, [Numeric(n)]) => n.round(0, RoundingMode::Floor)?.into(),
            (Self::Ceil, [Numeric(n)]) => n.round(0, RoundingMode::Ceiling)?.into(),
            (Self::Fit(precision), [Numeric(n)]) => {
                let rounded = n.round(precision.scale().into(), RoundingMode::HalfUp);
                rounded.filter(|number| precision.holds(number))?.into()
            }
            _ => return None,
        })
    }
}
