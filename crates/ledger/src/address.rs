//! An address is a public key in Bech32m, whose checksum catches a mistyped character before money is sent.

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};

use crate::PublicKey;

const PREFIX: Hrp = Hrp::parse_unchecked("trl");

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("the address is mistyped or cut short (its checksum fails); copy it again")]
    Checksum,
    #[error("this is not a Trellis address; those begin with \"trl1\" and have 62 characters")]
    NotTrellis,
    #[error(
        "anyone can sign for {}, which is a curve point of small order; use a real key, and to destroy money have its issuer redeem it",
        .0.address()
    )]
    Anybodys(PublicKey),
}

/// The y of each point of small order, with the two that have a second encoding above the field's prime. Each can come
/// with either sign of x in its last bit, which makes 14 keys.
const SMALL_ORDER: [[u8; 32]; 7] = [
    bordered(0x00, 0x00, 0x00),
    bordered(0x01, 0x00, 0x00),
    bordered(0xec, 0xff, 0x7f),
    bordered(0xed, 0xff, 0x7f),
    bordered(0xee, 0xff, 0x7f),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

const fn bordered(first: u8, middle: u8, last: u8) -> [u8; 32] {
    let mut bytes = [middle; 32];
    (bytes[0], bytes[31]) = (first, last);
    bytes
}

impl PublicKey {
    pub fn address(&self) -> String {
        bech32::encode::<Bech32m>(PREFIX, &self.0).expect("32 bytes are within Bech32m's limit")
    }

    /// Refuses a key for which anyone can sign. Call it before giving a key money or a power. Ledgers before protocol 3 have
    /// such keys, so whatever only reads them must not call it.
    pub fn needing_a_secret(self) -> Result<PublicKey, AddressError> {
        let mut y = self.0;
        y[31] &= 0x7f;
        if SMALL_ORDER.contains(&y) {
            Err(AddressError::Anybodys(self))
        } else {
            Ok(self)
        }
    }

    /// Reads an address that is to be paid.
    pub fn from_payees_address(address: &str) -> Result<PublicKey, AddressError> {
        PublicKey::from_address(address)?.needing_a_secret()
    }

    pub fn from_address(address: &str) -> Result<PublicKey, AddressError> {
        let lower = address.to_ascii_lowercase();
        if !lower.starts_with("trl1") {
            return Err(AddressError::NotTrellis);
        }
        let checked =
            CheckedHrpstring::new::<Bech32m>(address).map_err(|_| AddressError::Checksum)?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let key = PublicKey(bytes.try_into().map_err(|_| AddressError::NotTrellis)?);
        // Encoding again rules out stray padding bits, so that each key has exactly one address.
        if key.address() == lower {
            Ok(key)
        } else {
            Err(AddressError::NotTrellis)
        }
    }
}
