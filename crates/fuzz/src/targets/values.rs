//! The text of dates, times, intervals, exact numbers and UUIDs.

use driftwood_flow::{App, Type, Value};
use driftwood_text::date::{self, Order};

use super::{Samples, named};

/// Reads the text as each type. What is read must come back the same from each of its forms.
pub fn text(input: &[u8]) -> Option<()> {
    let text = str::from_utf8(input).ok()?;
    let orders = [Order::DayFirst, Order::MonthFirst, Order::Unknown];
    let respelled = orders.into_iter().filter_map(|order| date::to_iso(text, order).ok());
    let mut is_accepted = is_interval(text);
    for text in respelled.chain([text.into()]) {
        for &ty in Type::LOGICAL {
            let Ok(value) = ty.parse(&text) else { continue };
            let stored = postcard::to_stdvec(&value).expect("values serialize");
            assert_eq!(postcard::from_bytes::<Value>(&stored).as_ref(), Ok(&value));
            assert_eq!(ty.decode(value.physical()).as_ref(), Some(&value));
            assert_eq!(value.logical_text().map(|it| ty.parse(&it)), Some(Ok(value)));
            is_accepted = true;
        }
    }
    is_accepted.then_some(())
}

fn is_interval(text: &str) -> bool {
    let default = format!("DATE '2027-01-31' - INTERVAL {}", Value::from(text));
    App::from_sql(&format!("CREATE TABLE t (k INT PRIMARY KEY, v TIMESTAMPTZ DEFAULT ({default}))"))
        .is_ok()
}

pub fn texts() -> Samples {
    named([
        ("date", "2027-01-31"),
        ("time", "2027-01-31 09:30:00.123456 +05:30"),
        ("spreadsheet", "Jan 31, 2027 9:30 PM"),
        ("interval", "1 year -2 mons 1.5h -04:05:06.5"),
        ("number", "-0012.3400e-3"),
        ("uuid", "{3F2B8C1E-7A54-4D09-B6E3-91C0D5A7F248}"),
    ])
}
