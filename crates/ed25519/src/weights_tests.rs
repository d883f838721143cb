//! The weights are no secret. All that stops a forger is that they change with any change to the claims.

use std::collections::HashSet;

use curve25519_dalek::Scalar;
use ed25519_zebra::SigningKey;
use rand_chacha::rand_core::Rng;

use crate::groups::weights;
use crate::{Claim, Method};

/// By one key, because the library hands out weights key by key, in no set order.
fn good_claims(count: u8) -> Vec<Claim> {
    let key = SigningKey::from([7; 32]);
    let claim = |digest: [u8; 32]| Claim {
        key: key.verification_key().into(),
        digest,
        signature: key.sign(&digest).to_bytes(),
    };
    (0..count).map(|n| claim([n; 32])).collect()
}

fn first_weights(claims: &[Claim]) -> [u128; 2] {
    let mut bytes = [[0; 16]; 2];
    weights(claims).fill_bytes(bytes.as_flattened_mut());
    bytes.map(u128::from_le_bytes)
}

#[test]
fn every_byte_of_every_claim_changes_the_weights() {
    let claims = good_claims(3);
    let mut seen = HashSet::from([first_weights(&claims)]);
    for index in 0..3 * 128 {
        let mut changed = claims.clone();
        let Claim {
            key,
            digest,
            signature,
        } = &mut changed[index / 128];
        *key.iter_mut()
            .chain(digest)
            .chain(signature)
            .nth(index % 128)
            .unwrap() ^= 1;
        assert!(seen.insert(first_weights(&changed)), "byte {index}");
    }
}

#[test]
fn errors_made_to_cancel_under_known_weights_change_those_weights() {
    let claims = good_claims(30);
    for method in Method::FASTEST_FIRST
        .into_iter()
        .filter(|method| method.all_hold(&claims[..0]).is_some())
    {
        let bias = Scalar::from(if method == Method::Library {
            0
        } else {
            u128::from_le_bytes([128; 16])
        });
        let [first, second] = first_weights(&claims).map(|weight| Scalar::from(weight) - bias);
        let mut forged = claims.clone();
        for (claim, error) in forged.iter_mut().zip([second, -first]) {
            let response =
                Scalar::from_bytes_mod_order(claim.signature[32..].try_into().unwrap()) + error;
            claim.signature[32..].copy_from_slice(response.as_bytes());
        }
        assert_eq!(
            method.weigh(&forged, &mut weights(&claims)),
            Some(true),
            "{method:?}: the forgery is sound"
        );
        assert_eq!(method.all_hold(&forged), Some(false), "{method:?}");
    }
}
