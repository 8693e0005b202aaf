//! `NUMERIC`: exact decimal numbers.
//!
//! Invariant: a number is kept as its shortest plain text. PostgreSQL tells `1.5` from `1.50`, though
//! they are equal. Here a group or a key would then show whichever a replica had met first.

use std::{cmp::Ordering, fmt, str::FromStr};

use arcstr::ArcStr;
use bigdecimal::{BigDecimal, RoundingMode, Zero};
use serde::{Deserialize, Serialize};

use super::logical::{Logical, ParseValueError, Physical};

/// An exact decimal number, of at most [`Self::DIGITS_MAX`] digits.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Numeric(ArcStr);

/// The limits of a `NUMERIC(digits, scale)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Precision {
    digits: u8,
    scale: u8,
}

const INVALID: ParseValueError = ParseValueError("write a finite number in decimal, as in 12.5");
const TOO_LONG: ParseValueError = ParseValueError("a number has at most 100 digits");

impl Numeric {
    /// The most digits before and after the point together.
    pub const DIGITS_MAX: usize = 100;

    /// Its text, which has no exponent and no zero that could be left out, except that of `0.5`.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// `None` if it has too many digits.
    pub(crate) fn from_big(number: &BigDecimal) -> Option<Self> {
        let (digits, scale) = number.as_bigint_and_scale();
        format!("{digits}e{}", -scale).parse().ok()
    }

    pub(crate) fn big(&self) -> BigDecimal {
        self.0.parse().expect("it is a number")
    }

    /// The first 15 digits, which every double vouches for. PostgreSQL's cast keeps as many.
    pub(crate) fn from_real(real: f64) -> Option<Self> {
        format!("{real:.14e}").parse().ok()
    }

    /// The number with `scale` digits after the point. A negative scale rounds to tens, and so on.
    pub(crate) fn round(&self, scale: i64, mode: RoundingMode) -> Option<Self> {
        let limit = Self::DIGITS_MAX as i64 + 1;
        let scale = scale.clamp(-limit, self.digits().fraction.len() as i64);
        Self::from_big(&self.big().with_scale_round(scale, mode))
    }

    /// The quotient, rounded where PostgreSQL rounds it: after at least 16 significant digits,
    /// and no fewer decimals than either operand has.
    pub(crate) fn divide(&self, divisor: &Self) -> Option<Self> {
        let (a, b) = (self.digits(), divisor.digits());
        let (ours, theirs) = (a.leading_group(), b.leading_group());
        let weight = ours.weight - theirs.weight - i64::from(ours.value <= theirs.value);
        let scale = (16 - 4 * weight).max(a.fraction.len().max(b.fraction.len()) as i64);
        // Integer division gives one decimal more than is wanted, which decides the rounding.
        let (divisor, divisor_scale) = divisor.nonzero()?.into_bigint_and_scale();
        let (dividend, _) =
            self.big().with_scale(scale + 1 + divisor_scale).into_bigint_and_scale();
        let quotient = BigDecimal::new(dividend / divisor, scale + 1);
        Self::from_big(&quotient.with_scale_round(scale, RoundingMode::HalfUp))
    }

    /// The remainder, which has this number's sign.
    pub(crate) fn remainder(&self, divisor: &Self) -> Option<Self> {
        Self::from_big(&(self.big() % divisor.nonzero()?))
    }

    fn nonzero(&self) -> Option<BigDecimal> {
        Some(self.big()).filter(|number| !number.is_zero())
    }

    fn digits(&self) -> Digits<'_> {
        let unsigned = self.0.trim_start_matches(['-', '0']);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        Digits { whole, fraction }
    }
}

/// The digits on each side of the point. Below 1, `whole` is empty.
struct Digits<'a> {
    whole: &'a str,
    fraction: &'a str,
}

/// One digit in base 10,000, in which PostgreSQL computes. It stands for `value × 10,000^weight`.
#[derive(Default)]
struct Group {
    value: u16,
    weight: i64,
}

impl Digits<'_> {
    /// The first group that is not zero.
    fn leading_group(&self) -> Group {
        let whole_groups = self.whole.len().div_ceil(4);
        let padded = format!("{:0>1$}{2}000", self.whole, 4 * whole_groups, self.fraction);
        let mut groups =
            (1..).zip(padded.as_bytes().chunks_exact(4)).map(|(place, digits)| Group {
                value: digits.iter().fold(0, |value, digit| 10 * value + u16::from(digit - b'0')),
                weight: whole_groups as i64 - place,
            });
        groups.find(|group| group.value > 0).unwrap_or_default()
    }
}

impl Precision {
    /// `None` unless `digits` is 1 to [`Numeric::DIGITS_MAX`], and `scale` is no greater.
    pub fn new(digits: u64, scale: u64) -> Option<Self> {
        ((1..=Numeric::DIGITS_MAX as u64).contains(&digits) && scale <= digits)
            .then_some(Self { digits: digits as u8, scale: scale as u8 })
    }

    /// How many digits there are in all.
    pub fn digits(self) -> u8 {
        self.digits
    }

    /// How many of the digits follow the point.
    pub fn scale(self) -> u8 {
        self.scale
    }

    /// Whether `number` fits without rounding.
    pub fn holds(self, number: &Numeric) -> bool {
        let Digits { whole, fraction } = number.digits();
        whole.len() <= (self.digits - self.scale).into() && fraction.len() <= self.scale.into()
    }
}

impl fmt::Display for Precision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NUMERIC({},{})", self.digits, self.scale)
    }
}

impl Logical for Numeric {
    const NAMES: &[&str] = &["NUMERIC", "DECIMAL"];
    const EXAMPLE: &str = "12.5";

    #[inline]
    fn physical(&self) -> Physical<'_> {
        Physical::Bytes(self.0.as_bytes())
    }

    fn from_physical(physical: Physical) -> Option<Self> {
        let Physical::Bytes(bytes) = physical else { return None };
        str::from_utf8(bytes).ok()?.parse().ok().filter(|it: &Self| it.0.as_bytes() == bytes)
    }
}

impl Ord for Numeric {
    // Out of line, so that comparing values of other types stays short.
    #[inline(never)]
    fn cmp(&self, other: &Self) -> Ordering {
        let [a, b] =
            [self, other].map(Self::digits).map(|it| (it.whole.len(), it.whole, it.fraction));
        match (self.0.starts_with('-'), other.0.starts_with('-')) {
            (false, false) => a.cmp(&b),
            (true, true) => b.cmp(&a),
            (true, false) => Ordering::Less,
            (false, true) => Ordering::Greater,
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<i64> for Numeric {
    fn from(integer: i64) -> Self {
        Self(integer.to_string().into())
    }
}

impl TryFrom<String> for Numeric {
    type Error = ParseValueError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl FromStr for Numeric {
    type Err = ParseValueError;

    // This only moves the point, so neither a long text nor `1e999999999` costs any arithmetic.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let sign = if text.starts_with('-') { "-" } else { "" };
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let exponent: i32 = exponent.parse().or(Err(INVALID))?;
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let written = [whole, fraction].concat();
        if written.is_empty() || !written.bytes().all(|digit| digit.is_ascii_digit()) {
            return Err(INVALID);
        }
        let digits = written.trim_start_matches('0');
        // How many of `digits` stand before the point. If negative, how many zeros follow it.
        let point = digits.len() as i64 - fraction.len() as i64 + i64::from(exponent);
        let digits = digits.trim_end_matches('0');
        if digits.is_empty() {
            return Ok(0.into());
        }
        let scale = (digits.len() as i64 - point).max(0);
        if point.max(0) + scale > Self::DIGITS_MAX as i64 {
            return Err(TOO_LONG);
        }
        let text = match (point.max(0) as usize, scale as usize) {
            (0, scale) => format!("{sign}0.{digits:0>scale$}"),
            (point, 0) => format!("{sign}{digits:0<point$}"),
            (point, _) => [sign, &digits[..point], ".", &digits[point..]].concat(),
        };
        Ok(Self(text.into()))
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
