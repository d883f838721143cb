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
}

impl PublicKey {
    pub fn address(&self) -> String {
        bech32::encode::<Bech32m>(PREFIX, &self.0).expect("32 bytes are within Bech32m's limit")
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
