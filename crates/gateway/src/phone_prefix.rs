//! The beginnings of phone numbers, by which firms say whom they serve.

use serde::{Deserialize, Serialize};

use crate::typed::phone_number;

/// In one firm's claim, which then fits in a reply.
pub const MOST_PREFIXES: usize = 1_000;
/// The codes of the countries in which a number itself can begin with a zero: Italy, Côte d'Ivoire, Burkina Faso, Niger, Benin,
/// Gabon, Congo, San Marino and Tajikistan.
const ZERO_IS_DIALLED: [&str; 9] = ["39", "225", "226", "227", "229", "241", "242", "378", "992"];
/// Its trunk prefix is not a zero.
const NORTH_AMERICA: &str = "1";

/// `+`, a whole country code of E.164, and perhaps more digits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct PhonePrefix(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is no phone prefix, which is + and up to 15 digits that begin with a whole country code, such as +2547"
)]
pub struct BadPrefix(String);

impl TryFrom<String> for PhonePrefix {
    type Error = BadPrefix;

    fn try_from(text: String) -> Result<PhonePrefix, BadPrefix> {
        let is_sound = text.strip_prefix('+').is_some_and(|digits| {
            digits.bytes().all(|it| it.is_ascii_digit())
                && (country_digits(digits)..=15).contains(&digits.len())
        });
        match is_sound {
            true => Ok(PhonePrefix(text)),
            false => Err(BadPrefix(text)),
        }
    }
}

impl PhonePrefix {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// `number` may be a prefix too.
    pub fn covers(&self, number: &str) -> bool {
        number.starts_with(&self.0)
    }

    pub fn country(&self) -> &str {
        &self.0[..=country_digits(&self.0[1..])]
    }
}

/// The number that was `typed`, without a zero after its country code, if that zero is a trunk prefix: one that is dialled only
/// within the country.
pub fn without_trunk_zero(typed: &str) -> Option<String> {
    let phone = phone_number(typed)?;
    let (country, rest) = phone[1..].split_at(country_digits(&phone[1..]));
    let rest = rest.strip_prefix('0')?;
    let is_trunk = country != NORTH_AMERICA && !ZERO_IS_DIALLED.contains(&country);
    is_trunk.then(|| format!("+{country}{rest}"))
}

/// How many of them are the country code. No code begins another, so the first two tell.
fn country_digits(digits: &str) -> usize {
    match digits.get(..2).and_then(|it| it.parse::<u8>().ok()) {
        _ if digits.starts_with(['1', '7']) => 1,
        Some(20 | 27 | 30..=34 | 36 | 39..=41 | 43..=49 | 51..=58) => 2,
        Some(60..=66 | 81 | 82 | 84 | 86 | 90..=95 | 98) => 2,
        _ => 3,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_within_one_country() {
        let read = |text: &str| PhonePrefix::try_from(text.to_owned());
        for (text, country) in [("+1", "+1"), ("+447", "+44"), ("+2547", "+254")] {
            assert_eq!(read(text).unwrap().country(), country);
        }
        for text in [
            "",
            "+",
            "+2",
            "+25",
            "2547",
            "+254 7",
            "+٢٥٤",
            "+1234567890123456",
        ] {
            assert!(read(text).is_err(), "{text}");
        }
    }
}
