//! Booleans, numbers and bytes, as PostgreSQL, pandas and spreadsheets spell them.
//!
//! Invariant: a spelling that could mean two values is refused, never guessed.

use data_encoding::HEXLOWER_PERMISSIVE;

/// Doubles hold every integer below this. A greater one that has been through a double may be rounded.
pub const EXACT_MAX: u64 = 1 << 53;

/// What is known of how a file writes its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decimal {
    /// `1,234.5`
    Point,
    /// `1.234,5`
    Comma,
    /// Only that commas separate its fields. So `1.234` has a fraction, and an integer's `1,234` none.
    LikelyPoint,
    /// Nothing.
    Unknown,
}

/// Why a spelling has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It is not of the type.
    Invalid,
    /// As in `1,234`, the mark may come before the fraction or between thousands.
    Ambiguous,
    /// As in `1.23457E+15`, the program that wrote the integer may have dropped digits.
    Rounded,
}

/// A boolean, in any case.
pub fn boolean(text: &str) -> Option<bool> {
    let is_among = |words: [&str; 7]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    let is_true = is_among(["true", "t", "yes", "y", "on", "1", "1.0"]);
    (is_true || is_among(["false", "f", "no", "n", "off", "0", "0.0"])).then_some(is_true)
}

/// An integer. pandas writes `7.0` in a column that has gaps.
pub fn integer(text: &str, decimal: Decimal) -> Result<i64, Flaw> {
    if let Ok(integer) = text.parse() {
        return Ok(integer);
    }
    let is_grouped = decimal == Decimal::LikelyPoint && !text.contains('.');
    let plain = plain(text, decimal, is_grouped)?;
    if let Ok(integer) = plain.parse() {
        return Ok(integer);
    }
    let (mantissa, exponent) = plain.split_once(['e', 'E']).unwrap_or((&plain, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let exponent: usize = exponent.parse().map_err(|_| Flaw::Invalid)?;
    let (shifted, rest) = fraction.split_at_checked(exponent).ok_or(Flaw::Rounded)?;
    match format!("{whole}{shifted}").parse::<i64>() {
        Ok(integer) if integer.unsigned_abs() >= EXACT_MAX => Err(Flaw::Rounded),
        Ok(integer) if rest.bytes().all(|digit| digit == b'0') => Ok(integer),
        _ => Err(Flaw::Invalid),
    }
}

/// A finite real.
pub fn real(text: &str, decimal: Decimal) -> Result<f64, Flaw> {
    let has_point = matches!(decimal, Decimal::Point | Decimal::LikelyPoint);
    let real = match text.parse::<f64>() {
        Ok(real) if has_point => real,
        _ => plain(text, decimal, false)?.parse().map_err(|_| Flaw::Invalid)?,
    };
    if real.is_finite() { Ok(real) } else { Err(Flaw::Invalid) }
}

/// An exact number, as a program would write it, with all its digits.
pub fn exact(text: &str, decimal: Decimal) -> Result<String, Flaw> {
    let is_plain = decimal == Decimal::LikelyPoint && !text.contains(',');
    let plain = plain(text, decimal, is_plain)?;
    // A spreadsheet shows a long number as `1.23457E+15`, and saves what it shows.
    let (mantissa, exponent) = plain.split_once(['e', 'E']).unwrap_or((&plain, "0"));
    let decimals = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    match exponent.parse::<i64>() {
        Ok(exponent) if exponent > decimals as i64 => Err(Flaw::Rounded),
        Ok(_) => Ok(plain),
        Err(_) => Err(Flaw::Invalid),
    }
}

/// Checks [`Decimal::LikelyPoint`] against a file's own numbers. A German spreadsheet separates
/// fields by commas too, and writes a thousand as `1.000` beside a `"9,5"`.
#[derive(Default)]
pub struct Marks {
    has_guess: bool,
    has_decimal_comma: bool,
}

impl Marks {
    /// Notes a number that was read, and says whether it shows, with an earlier one, that a point
    /// may have been misread.
    pub fn conflict(&mut self, text: &str) -> bool {
        let may_be_grouped = text.as_bytes().iter().nth_back(3) == Some(&b'.');
        if !may_be_grouped && !text.contains(',') {
            return false;
        }
        match (with_mark(text, '.'), with_mark(text, ',')) {
            (Some(point), Some(comma)) if point != comma => self.has_guess = true,
            (None, Some(_)) => self.has_decimal_comma = true,
            _ => return false,
        }
        self.has_guess && self.has_decimal_comma
    }
}

/// The number as a program would write it.
fn plain(text: &str, decimal: Decimal, prefers_point: bool) -> Result<String, Flaw> {
    let with_point = with_mark(text, '.').filter(|_| decimal != Decimal::Comma);
    let with_comma = with_mark(text, ',').filter(|_| decimal != Decimal::Point);
    match (with_point, with_comma) {
        (Some(point), Some(comma)) if point != comma && !prefers_point => Err(Flaw::Ambiguous),
        (point, comma) => point.or(comma).ok_or(Flaw::Invalid),
    }
}

/// The number without its marks between thousands, if it is one whose fraction follows `mark`.
fn with_mark(text: &str, mark: char) -> Option<String> {
    let (sign, text) = match text.strip_prefix(['-', '−']) {
        Some(rest) => ("-", rest),
        None => ("", text.strip_prefix('+').unwrap_or(text)),
    };
    let (mantissa, exponent) = text.split_at(text.find(['e', 'E']).unwrap_or(text.len()));
    let (whole, fraction) = mantissa.split_at(mantissa.find(mark).unwrap_or(mantissa.len()));
    let (point, fraction) = fraction.strip_prefix(mark).map_or(("", ""), |digits| (".", digits));
    let group_mark = whole.chars().find(|it| ".,'’ \u{a0}\u{202f}".contains(*it));
    let groups = Vec::from_iter(whole.split(|it| Some(it) == group_mark));
    let is_grouped_well = match groups[..] {
        // India has groups of two before the last.
        [first, ref middle @ .., last] => {
            exponent.is_empty()
                && (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && middle.iter().all(|it| it.len() == 3 || it.len() == 2 && group_mark == Some(','))
                && last.len() == 3
        }
        _ => true,
    };
    let whole = groups.concat();
    let is_digits = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    (is_grouped_well && is_digits && whole.len() + fraction.len() > 0)
        .then(|| format!("{sign}{whole}{point}{fraction}{exponent}"))
}

/// Bytes as PostgreSQL writes them, `\x0aff`, or as pandas does, `b'\n\xff'`. Neither is base64.
pub fn bytes(text: &str) -> Option<Vec<u8>> {
    if let Some(digits) = text.strip_prefix(r"\x") {
        return HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok();
    }
    let within = |quote| text.strip_prefix('b')?.strip_prefix(quote)?.strip_suffix(quote);
    let mut rest = within('\'').or_else(|| within('"'))?.bytes();
    let mut bytes = Vec::new();
    while let Some(byte) = rest.next() {
        bytes.push(match byte {
            b'\\' => match rest.next()? {
                b'x' => HEXLOWER_PERMISSIVE.decode(&[rest.next()?, rest.next()?]).ok()?[0],
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                escaped @ (b'\\' | b'\'') => escaped,
                _ => return None,
            },
            _ => byte,
        });
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::{Decimal::*, Flaw::*, *};

    #[test]
    fn an_integer_is_read_exactly_or_not_at_all() {
        for (text, decimal, expected) in [
            ("+007", Unknown, Ok(7)),
            ("-7.0", LikelyPoint, Ok(-7)),
            ("−7,00", Unknown, Ok(-7)),
            ("1,234", LikelyPoint, Ok(1234)),
            ("1.234", Comma, Ok(1234)),
            ("1.000", Point, Ok(1)),
            ("1\u{202f}234", Unknown, Ok(1234)),
            ("12,34,567", Unknown, Ok(1_234_567)),
            ("9,223,372,036,854,775,807", Unknown, Ok(i64::MAX)),
            ("1.50E+02", Unknown, Ok(150)),
            ("1.000", LikelyPoint, Err(Ambiguous)),
            ("1,000", Unknown, Err(Ambiguous)),
            ("1.23457E+11", LikelyPoint, Err(Rounded)),
            ("9007199254740992.0", LikelyPoint, Err(Rounded)),
            ("1,5", LikelyPoint, Err(Invalid)),
            ("0,123", LikelyPoint, Err(Invalid)),
            ("9223372036854775808", Point, Err(Invalid)),
            ("7%", Point, Err(Invalid)),
            ("-", Point, Err(Invalid)),
        ] {
            assert_eq!(integer(text, decimal), expected, "{text}");
        }
    }

    #[test]
    fn a_real_is_refused_if_its_mark_could_mean_two_things() {
        for (text, decimal, expected) in [
            ("1.234", LikelyPoint, Ok(1.234)),
            ("1.5e-07", Unknown, Ok(1.5e-7)),
            ("1.234e+30", Unknown, Ok(1.234e30)),
            ("1,5E+03", Unknown, Ok(1500.0)),
            (".5", Unknown, Ok(0.5)),
            ("0,125", Unknown, Ok(0.125)),
            ("1.234,5", LikelyPoint, Ok(1234.5)),
            ("1'234.5", Unknown, Ok(1234.5)),
            ("1,234", Comma, Ok(1.234)),
            ("1,234", LikelyPoint, Err(Ambiguous)),
            ("1.234", Unknown, Err(Ambiguous)),
            ("1.5", Comma, Err(Invalid)),
            ("01.02.2024", Unknown, Err(Invalid)),
            ("NaN", Point, Err(Invalid)),
            ("1e999", Unknown, Err(Invalid)),
        ] {
            assert_eq!(real(text, decimal), expected, "{text}");
        }
    }

    #[test]
    fn an_exact_number_keeps_every_digit() {
        for (text, decimal, expected) in [
            ("12345678901234567890.125", LikelyPoint, Ok("12345678901234567890.125")),
            ("1.234", LikelyPoint, Ok("1.234")),
            ("-1.234,50", Unknown, Ok("-1234.50")),
            ("1E-7", Unknown, Ok("1E-7")),
            ("1,234", LikelyPoint, Err(Ambiguous)),
            ("1.23457E+15", LikelyPoint, Err(Rounded)),
            ("NaN", Point, Err(Invalid)),
        ] {
            assert_eq!(exact(text, decimal), expected.map(String::from), "{text}");
        }
    }

    #[test]
    fn bytes_are_read_as_postgresql_and_pandas_write_them() {
        assert_eq!(bytes(r"\x0aFF"), Some(vec![10, 255]));
        assert_eq!(bytes(r#"b'\n\xff\\\'"a'"#), Some(b"\n\xff\\'\"a".into()));
        assert_eq!([r"\x0", r"b'\x0'", "b'", "bytes"].map(bytes), [None, None, None, None]);
    }
}
