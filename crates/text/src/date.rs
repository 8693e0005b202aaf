//! Dates and times as spreadsheets spell them, turned into ISO 8601.
//!
//! Invariant: a spelling that could mean two days is refused, never guessed.

/// Which comes first in a date such as `01/02/2027`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// `31/01/2027`
    DayFirst,
    /// `1/31/2027`
    MonthFirst,
    /// Not known.
    Unknown,
}

/// Why a spelling names no one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ambiguity {
    /// As in `01/02/2027`, either number may be the month.
    Order,
    /// As in `1/31/27`, the century is missing.
    Century,
    /// As in `46418`, it is a spreadsheet's count of days, which may start in 1900 or in 1904.
    Serial,
}

const MONTHS: &str =
    "january february march april may june july august september october november december";

/// `text` with its date as year-month-day, and any time on a 24-hour clock. What is in no form
/// known here comes back as it is: only the reader of the type decides which days exist.
pub fn to_iso(text: &str, order: Order) -> Result<String, Ambiguity> {
    if text.parse::<f64>().is_ok_and(|days| (0.0..3e6).contains(&days)) {
        return Err(Ambiguity::Serial);
    }
    let Some((parts, time)) = split(text) else { return Ok(text.into()) };
    let [first, second, third] = parts;
    let is_year_first = first.len() == 4 && number(first).is_some();
    let (year, month, day) = match (number(first), number(second)) {
        (_, month) if is_year_first => {
            (first, month.or_else(|| month_named(second)), number(third))
        }
        (None, day) => (third, month_named(first), day),
        (day, None) => (third, month_named(second), day),
        (Some(a), Some(b)) => match order {
            Order::Unknown if a != b && a.max(b) <= 12 && third.len() == 4 => {
                return Err(Ambiguity::Order);
            }
            Order::Unknown => (third, Some(a.min(b)), Some(a.max(b))),
            Order::DayFirst => (third, Some(b), Some(a)),
            Order::MonthFirst => (third, Some(a), Some(b)),
        },
    };
    match (month.zip(day), year.len()) {
        (Some(_), ..=2) => Err(Ambiguity::Century),
        (Some((month, day)), _) if time.is_empty() => Ok(format!("{year}-{month:02}-{day:02}")),
        (Some((month, day)), _) => {
            Ok(format!("{year}-{month:02}-{day:02} {}", clock(time).as_deref().unwrap_or(time)))
        }
        (None, _) => Ok(text.into()),
    }
}

/// The three parts of the date, and what follows them.
fn split(text: &str) -> Option<([&str; 3], &str)> {
    const SEPARATORS: [char; 5] = ['-', '/', '.', ',', ' '];
    let (first, rest) = text.split_once(SEPARATORS)?;
    let (second, rest) = rest.trim_start().split_once(SEPARATORS)?;
    let rest = rest.trim_start();
    let (third, time) = rest.split_once([',', ' ']).unwrap_or((rest, ""));
    Some(([first, second, third], time.trim_start()))
}

fn number(digits: &str) -> Option<u16> {
    // `parse` alone would take a sign, and so an offset for an hour.
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

fn month_named(name: &str) -> Option<u16> {
    let is_meant =
        |month: &str| [month, &month[..3]].iter().any(|it| it.eq_ignore_ascii_case(name));
    (1..).zip(MONTHS.split(' ')).find_map(|(number, month)| is_meant(month).then_some(number))
}

/// `9:30` or `9:30:00 PM`, with an hour of two digits.
fn clock(time: &str) -> Option<String> {
    let (hour, rest) = time.split_once(':')?;
    let (hour, rest) = match (number(hour)?, rest.rsplit_once(char::is_whitespace)) {
        (hour @ 1..=12, Some((rest, "AM" | "am"))) => (hour % 12, rest),
        (hour @ 1..=12, Some((rest, "PM" | "pm"))) => (hour % 12 + 12, rest),
        (hour, _) => (hour, rest),
    };
    Some(format!("{hour:02}:{rest}"))
}

#[cfg(test)]
mod tests {
    use super::{Order::*, *};

    #[test]
    fn a_date_is_read_only_if_it_can_mean_one_day() {
        for (text, order, expected) in [
            ("2027-01-31 09:30:00.5+01", Unknown, Ok("2027-01-31 09:30:00.5+01")),
            ("2027-01-31T09:30:00Z", DayFirst, Ok("2027-01-31T09:30:00Z")),
            ("2027/1/2 9:30", DayFirst, Ok("2027-01-02 09:30")),
            ("1/31/2027 12:05 AM", Unknown, Ok("2027-01-31 00:05")),
            ("1/31/2027, 9:30:00\u{202f}PM", Unknown, Ok("2027-01-31 21:30:00")),
            ("31.01.2027", Unknown, Ok("2027-01-31")),
            ("3/3/2027", Unknown, Ok("2027-03-03")),
            ("2-Jan-2027", MonthFirst, Ok("2027-01-02")),
            ("June 2, 2027", DayFirst, Ok("2027-06-02")),
            ("01/02/2027", DayFirst, Ok("2027-02-01")),
            ("01/02/2027", MonthFirst, Ok("2027-01-02")),
            ("infinity", Unknown, Ok("infinity")),
            ("01/02/2027", Unknown, Err(Ambiguity::Order)),
            ("1/31/27", MonthFirst, Err(Ambiguity::Century)),
            ("46418.5", Unknown, Err(Ambiguity::Serial)),
        ] {
            assert_eq!(to_iso(text, order), expected.map(String::from), "{text}");
        }
    }
}
