//! Amounts as people write them, such as `0.5 ETH`. They are exact, and are never rounded.

use crate::{as_text, quoted};
use std::{fmt, str::FromStr};

/// A count of an asset's smallest unit, such as wei.
pub type Units = u128;

/// So many digits always fit in [`Units`].
const MAX_DIGITS: usize = 38;

/// What a policy calls an asset. It has only capitals and digits, so no two look alike by case or script.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Symbol(String);
as_text!(Symbol);

impl FromStr for Symbol {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_valid = text.len() <= 12
            && text.starts_with(|it: char| it.is_ascii_uppercase())
            && text.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        is_valid.then(|| Self(text.into())).ok_or_else(|| {
            format!("{} is not an asset's symbol: use 1 to 12 capitals and digits, starting with a capital", quoted(text))
        })
    }
}

impl fmt::Display for Symbol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A quantity of one asset.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Amount {
    /// Its digits, without the point and without zeros at the end of the fraction.
    digits: Units,
    /// How many of those come after the point.
    places: u8,
    /// The asset.
    pub symbol: Symbol,
}
as_text!(Amount);

impl Amount {
    /// The amount that is `units` of an asset with so many `decimals`.
    pub fn from_units(units: Units, decimals: u8, symbol: Symbol) -> Self {
        let (mut digits, mut places) = (units, decimals);
        while places > 0 && digits % 10 == 0 {
            (digits, places) = (digits / 10, places - 1);
        }
        Self { digits, places, symbol }
    }

    /// In the smallest unit of an asset with so many `decimals`.
    pub fn units(&self, decimals: u8) -> Result<Units, String> {
        let shift = decimals.checked_sub(self.places).ok_or_else(|| {
            format!("{self} is too fine, since {} has {decimals} decimals", self.symbol)
        })?;
        Units::checked_pow(10, shift.into())
            .and_then(|scale| self.digits.checked_mul(scale))
            .filter(|units| *units < Units::pow(10, MAX_DIGITS as u32))
            .ok_or_else(|| {
                format!(
                    "{self} is out of range: it has over {MAX_DIGITS} digits in its smallest unit"
                )
            })
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let malformed = || format!("{} is not an amount such as \"0.5 ETH\"", quoted(text));
        let (number, symbol) = text.split_once(' ').ok_or_else(malformed)?;
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
        if !is_digits(whole) || !is_digits(fraction) || whole.len() > 1 && whole.starts_with('0') {
            return Err(malformed());
        }
        let fraction = fraction.trim_end_matches('0');
        if whole.len() + fraction.len() > MAX_DIGITS {
            return Err(format!(
                "{} is out of range: it has over {MAX_DIGITS} digits",
                quoted(text)
            ));
        }
        let digits = format!("{whole}{fraction}").parse().map_err(|_| malformed())?;
        if digits == 0 {
            return Err(format!("{} is out of range: an amount is more than 0", quoted(text)));
        }
        Ok(Self { digits, places: fraction.len() as u8, symbol: symbol.parse()? })
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let places = usize::from(self.places);
        let digits = format!("{:0>width$}", self.digits, width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        write!(f, "{whole}{}{fraction} {}", if places > 0 { "." } else { "" }, self.symbol)
    }
}
