//! A gateway's **card:** its account's word, on the ledger, of which firm it is and which keys speak for it.
//!
//! An account has four public URLs, which validators do not read. The card is the last of them:
//! `https://card.invalid/FIRM/COUNTRY/BASE64`, with the admin's signature and the keys' hashes in the last part. A firm that
//! a sponsor has given an account could write any card, so the sponsor's admin signs the name and the account.

use std::fmt;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use trellis_ledger::accounts::MAX_URLS;
use trellis_ledger::{Domain, Hash, PublicKey, Signature};

use crate::firm_name;
use crate::phone_prefix::PhonePrefix;

const CLAIM: Domain = Domain::new("trellis/gateway-claim");
const KEY: Domain = Domain::new("trellis/gateway-card-key");
const PREFIX: &str = "https://card.invalid/";
/// Beside the card.
pub const MOST_URLS: usize = MAX_URLS - 1;
/// Twins have different ones while the seed is being changed.
const MOST_KEYS: usize = 2;

/// Two whole keys would not fit in a URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash([u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Card {
    pub firm: String,
    pub country: Country,
    /// The admin's signature of [`claim_digest`].
    pub claim: Signature,
    /// The newest first.
    pub keys: Vec<KeyHash>,
}

/// Of the phone numbers that the firm serves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Country {
    None,
    One(PhonePrefix),
    Several,
}

/// What an admin signs to say that the account is that firm's. It does not expire.
pub fn claim_digest(network: &Hash, firm: &str, account: PublicKey) -> Hash {
    CLAIM.hash_of(&(network, firm, account))
}

impl KeyHash {
    pub fn of(key: PublicKey) -> KeyHash {
        KeyHash(KEY.hash_of(&key).0.as_chunks().0[0])
    }
}

impl Country {
    pub fn of(prefixes: &[PhonePrefix]) -> Country {
        let Some(first) = prefixes.first().map(PhonePrefix::country) else {
            return Country::None;
        };
        let is_one = prefixes.iter().all(|it| it.country() == first);
        let code = first.to_owned().try_into().ok().filter(|_| is_one);
        code.map_or(Country::Several, Country::One)
    }

    pub fn may_have(&self, phone: &str) -> bool {
        match self {
            Country::None => false,
            Country::One(code) => code.covers(phone),
            Country::Several => true,
        }
    }
}

impl Card {
    /// Nothing about it has been checked but its form.
    pub fn read(url: &str) -> Option<Card> {
        let (firm, rest) = url.strip_prefix(PREFIX)?.split_once('/')?;
        let (country, rest) = rest.split_once('/')?;
        firm_name::check(firm).ok()?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(rest).ok()?;
        let (claim, keys) = bytes.split_first_chunk()?;
        let (keys, []) = keys.as_chunks() else {
            return None;
        };
        (1..=MOST_KEYS).contains(&keys.len()).then_some(Card {
            firm: firm.into(),
            country: match country {
                "none" => Country::None,
                "several" => Country::Several,
                code => Country::One(code.to_owned().try_into().ok()?),
            },
            claim: Signature(*claim),
            keys: keys.iter().copied().map(KeyHash).collect(),
        })
    }

    pub fn add_key(&mut self, key: PublicKey) {
        let hash = KeyHash::of(key);
        if !self.keys.contains(&hash) {
            self.keys.insert(0, hash);
            self.keys.truncate(MOST_KEYS);
        }
    }
}

impl fmt::Display for Card {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let country = match &self.country {
            Country::None => "none",
            Country::One(code) => code.as_str(),
            Country::Several => "several",
        };
        let keys = self.keys.iter().flat_map(|it| it.0);
        let bytes = Vec::from_iter(self.claim.0.into_iter().chain(keys));
        let rest = BASE64_URL_SAFE_NO_PAD.encode(bytes);
        write!(f, "{PREFIX}{}/{country}/{rest}", self.firm)
    }
}

#[cfg(test)]
mod tests {
    use trellis_ledger::SecretKey;
    use trellis_ledger::accounts::MAX_URL_BYTES;

    use super::*;

    #[test]
    fn the_longest_card_fits_in_a_url_and_has_the_two_newest_keys() {
        let mut card = Card {
            firm: ["a", "b"].map(|it| it.repeat(32)).join("."),
            country: Country::Several,
            claim: Signature([7; 64]),
            keys: Vec::new(),
        };
        for key in [1, 2, 3, 2] {
            card.add_key(PublicKey([key; 32]));
        }
        assert_eq!(card.keys, [3, 2].map(|it| KeyHash::of(PublicKey([it; 32]))));
        let url = card.to_string();
        assert!(url.len() <= MAX_URL_BYTES);
        assert_eq!(Card::read(&url), Some(card));
        assert_eq!(Card::read(&url[..url.len() - 4]), None);
    }

    /// Cards stay on the ledger, and admins' claims in certificates.
    #[test]
    fn a_card_and_its_claim_are_pinned() {
        let key = |byte| PublicKey([byte; 32]);
        let admin = SecretKey::from_seed([1; 32]);
        let rest = "ohlVEsqRdTZVA6rRdqI0E1Fj2FghZzvVlpYXqv5Ltq4PWbL6Ev4ZWxz2AuvINmVhYH4D3SZEXcPWZOrjShKsAQ43v8pdxLkGFogsoI10yiet5LwnHHj2TbHG9DewOtAN";
        let countries = [
            ("none", Country::None),
            ("several", Country::Several),
            (
                "+254",
                Country::of(&["+2547".to_owned().try_into().unwrap()]),
            ),
        ];
        for (word, country) in countries {
            let card = Card {
                firm: "shop.north".into(),
                country,
                claim: admin.sign(&claim_digest(&Hash([2; 32]), "shop.north", key(3))),
                keys: [4, 5].map(|it| KeyHash::of(key(it))).into(),
            };
            let url = format!("https://card.invalid/shop.north/{word}/{rest}");
            assert_eq!(card.to_string(), url);
            assert_eq!(Card::read(&url), Some(card));
        }
    }
}
