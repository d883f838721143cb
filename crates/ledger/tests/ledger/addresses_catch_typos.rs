use bech32::{Bech32, Bech32m, Hrp};
use proptest::prelude::*;
use trellis_ledger::{AddressError, PublicKey};

use crate::world::key;

proptest! {
    #[test]
    fn every_key_comes_back_from_its_address(bytes: [u8; 32]) {
        let address = PublicKey(bytes).address();
        prop_assert_eq!(address.len(), 62);
        prop_assert_eq!(PublicKey::from_address(&address), Ok(PublicKey(bytes)));
        prop_assert_eq!(PublicKey::from_address(&address.to_uppercase()), Ok(PublicKey(bytes)));
    }
}

#[test]
fn no_single_mistyped_or_missing_character_passes() {
    let address = key("alice").public().address();
    for place in 0..address.len() {
        let (before, after) = (&address[..place], &address[place + 1..]);
        let typos = ('a'..='z')
            .chain('0'..='9')
            .map(|typo| format!("{before}{typo}{after}"));
        for typo in typos
            .chain([format!("{before}{after}")])
            .filter(|typo| *typo != address)
        {
            assert!(PublicKey::from_address(&typo).is_err(), "{typo}");
        }
    }
}

#[test]
fn a_valid_checksum_alone_makes_no_address() {
    let hrp = Hrp::parse_unchecked;
    for (text, error) in [
        (
            bech32::encode::<Bech32m>(hrp("bc"), &[7; 32]),
            AddressError::NotTrellis,
        ),
        (
            bech32::encode::<Bech32m>(hrp("trl1x"), &[7; 32]),
            AddressError::NotTrellis,
        ),
        (
            bech32::encode::<Bech32m>(hrp("trl"), &[7; 31]),
            AddressError::NotTrellis,
        ),
        (
            bech32::encode::<Bech32>(hrp("trl"), &[7; 32]),
            AddressError::Checksum,
        ),
    ] {
        assert_eq!(PublicKey::from_address(&text.unwrap()), Err(error));
    }
}
