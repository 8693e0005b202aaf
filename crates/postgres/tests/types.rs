//! Random expressions of dates, times, exact numbers and UUIDs, against a real PostgreSQL.
//!
//! `EXPRESSIONS=100000` draws more of them.

use driftwood_flow::{App, Numeric};
use driftwood_testkit::Postgres;
use postgres::SimpleQueryMessage;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Each `$` and the letter after it become a random constant: see [`constant`].
const NUMBERS: &[&str] = &[
    "$n + $n",
    "$n - $n",
    "$n * $n",
    "$n / $n",
    "$n / $i",
    "$n % $n",
    "$n * $c + $c",
    "($c + $i) * $n",
    "- $n",
    "ABS($n)",
    "ROUND($n)",
    "ROUND($n, $s)",
    "ROUND($c, $s)",
    "TRUNC($n, $s)",
    "FLOOR($n)",
    "CEIL($n)",
    "CEILING($n)",
    "LEAST($n, $n, $i)",
    "COALESCE(NULLIF($n, 0), $c)",
    "CAST($c AS NUMERIC)",
    "$n::NUMERIC(12,2)",
    "$n::DECIMAL(4)",
    "$n::DOUBLE PRECISION::NUMERIC",
    "CASE WHEN $n < $c THEN $c ELSE $n END",
    "EXTRACT($f FROM $t)",
    "EXTRACT(WEEK FROM $d)",
    "EXTRACT(EPOCH FROM $d)",
];

const OTHERS: &[&str] = &[
    "$n < $n",
    "$n BETWEEN $c AND $i",
    "$n IN ($c, $i, $n)",
    "$n::BIGINT",
    "$d + $i",
    "$i + $d",
    "$d - $i",
    "$d - $d",
    "$d <= $d",
    "$d < $t",
    "$d >= '1970-01-01'",
    "$t",
    "$t::DATE",
    "$d::TIMESTAMPTZ",
    "$t::TEXT::TIMESTAMP WITH TIME ZONE",
    "GREATEST($t, $d)",
    "$t + INTERVAL $v",
    "$t - INTERVAL $v",
    "INTERVAL $v + $t",
    "$t - $v::INTERVAL",
    "$t + INTERVAL '3' MONTH",
    "($d + INTERVAL $v)::DATE",
    "DATE_TRUNC('$l', $t)",
    "DATE_TRUNC('$l', $d)",
    "$u",
    "$u < $u",
];

const LENGTHS: &str =
    "microseconds milliseconds second minute hour day week month year decade century millennium";

#[test]
fn expressions_give_what_postgresql_gives() {
    let server = Postgres::start();
    let mut client = server.client();
    client.batch_execute("SET TimeZone = 'UTC'").unwrap();
    let count = std::env::var("EXPRESSIONS").map_or(4000, |count| count.parse().unwrap());
    let (mut random, mut answered) = (StdRng::seed_from_u64(1), 0);
    for template in NUMBERS.iter().chain(OTHERS).cycle().take(count) {
        let (expr, is_number) = (fill(template, &mut random), NUMBERS.contains(template));
        let file = format!("CREATE TABLE t (k INT PRIMARY KEY, v TEXT DEFAULT (({expr})::TEXT))");
        let app = App::from_sql(&file).unwrap_or_else(|error| panic!("{expr}: {error}"));
        let ours = app.relations().next().unwrap().1.columns[1].default.as_text();

        let trim = if is_number { "trim_scale" } else { "" };
        let theirs = match client.simple_query(&format!("SELECT {trim}({expr})::TEXT")) {
            Ok(messages) => messages.iter().find_map(|message| match message {
                SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
                _ => None,
            }),
            // The class of an overflow and of a zero divisor.
            Err(error) if error.code().is_some_and(|it| it.code().starts_with("22")) => None,
            Err(error) => panic!("{expr}: {error:?}"),
        };
        assert_eq!(ours, theirs.as_deref().filter(|text| is_in_range(text, is_number)), "{expr}");
        answered += usize::from(ours.is_some());
    }
    assert!(answered > count * 9 / 10, "only {answered} were not null");
}

fn is_in_range(text: &str, is_number: bool) -> bool {
    if is_number {
        return text.trim_start_matches(['-', '0']).replace('.', "").len() <= Numeric::DIGITS_MAX;
    }
    !text.ends_with(" BC") && text.find('-') != Some(5)
}

fn fill(template: &str, random: &mut StdRng) -> String {
    let mut parts = template.split('$');
    let start = parts.next().unwrap().to_owned();
    parts.fold(start, |text, part| text + &constant(&part[..1], random) + &part[1..])
}

fn constant(kind: &str, random: &mut StdRng) -> String {
    let mut one_of =
        |words: &str| Vec::from_iter(words.split(' ')).choose(random).unwrap().to_string();
    match kind {
        "l" => one_of(&format!("{LENGTHS} quarter")),
        "f" => one_of(&format!("{LENGTHS} quarter dow isodow doy isoyear epoch")),
        "v" => {
            let (unit, rest) =
                (one_of(LENGTHS), one_of("1.5_hours -3_days 4_mons -26:30:00.25 1:05"));
            let amount = random.random_range(-14..14);
            if random.random() {
                format!("'{amount} {unit}'")
            } else {
                format!("'{amount} years {}'", rest.replace('_', " "))
            }
        }
        "t" => {
            let time =
                one_of("00:00 23:59:59.999999 09:30:00.5 12:00:01.23456789 00:00:00.0000004");
            let zone = one_of(" Z +01 -0800 +05:45 _UTC _-03").replace('_', " ");
            format!("TIMESTAMPTZ '{} {time}{zone}'", day(random))
        }
        "d" => format!("DATE '{}'", day(random)),
        "n" => format!("NUMERIC '{}'", decimal(random)),
        "c" => format!("({})", decimal(random)),
        "i" => format!(
            "({})",
            random.random_range(-1_000_000..1_000_000) >> random.random_range(0..20)
        ),
        "s" => random.random_range(-6..9).to_string(),
        "u" => format!("UUID '{:032X}'", random.random::<u128>()),
        _ => panic!("there is no ${kind}"),
    }
}

fn day(random: &mut StdRng) -> String {
    let any = random.random_range(2..9999);
    let year = *[2, 1900, 1969, 1970, 2000, 2001, 2024, 9998, any].choose(random).unwrap();
    let any = format!("{:02}-{:02}", random.random_range(1..=12), random.random_range(1..=28));
    format!("{year:04}-{}", ["01-01", "01-31", "03-01", "12-31", &any].choose(random).unwrap())
}

/// No zero ends its decimals, since PostgreSQL would divide to as many more places.
fn decimal(random: &mut StdRng) -> String {
    let alphabet = *[&b"0123456789"[..], b"05", b"9", b"0001"].choose(random).unwrap();
    let [whole, fraction] = [(); 2].map(|()| {
        let length = *[0, 1, 1, 2, 3, 4, 5, 9, 19, 40].choose(random).unwrap();
        String::from_iter((0..length).map(|_| char::from(*alphabet.choose(random).unwrap())))
    });
    format!("{}0{whole}.{}", ["", "-"].choose(random).unwrap(), fraction.trim_end_matches('0'))
}
