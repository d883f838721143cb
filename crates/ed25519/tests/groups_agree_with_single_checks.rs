//! Nodes group signatures differently and run on different processors. If a group's verdict could ever differ from
//! the single checks', they would close different ledgers.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha512};
use trellis_ed25519::{Claim, Method, check};

/// Enough other claims to fill every lane.
const COMPANY: usize = 24;

/// The verdict of every method that this processor has, which must be one and the same.
fn all_hold(claims: &[Claim]) -> bool {
    let verdicts: Vec<bool> = Method::FASTEST_FIRST
        .iter()
        .filter_map(|method| method.all_hold(claims))
        .collect();
    assert!(
        verdicts.iter().all(|verdict| *verdict == verdicts[0]),
        "{verdicts:?} for {} claims",
        claims.len()
    );
    verdicts[0]
}

fn bytes(n: usize) -> [u8; 32] {
    blake3::hash(&n.to_le_bytes()).into()
}

fn good(n: usize) -> Claim {
    let (key, digest) = (SigningKey::from(bytes(n)), bytes(!n));
    Claim {
        key: key.verification_key().into(),
        digest,
        signature: key.sign(&digest).to_bytes(),
    }
}

fn claim(key: [u8; 32], nonce: [u8; 32], response: [u8; 32]) -> Claim {
    Claim {
        key,
        digest: bytes(0),
        signature: [nonce, response].concat().try_into().unwrap(),
    }
}

/// Puts `odd` in some lane among good claims, where the combined check alone must say what the single one does.
fn agrees_among(others: &[Claim], place: usize, odd: Claim) -> bool {
    let mut group = others.to_vec();
    group.insert(place % (others.len() + 1), odd);
    assert_eq!(all_hold(&group), odd.holds(), "{odd:?}");
    odd.holds()
}

/// Every encoding whose y is within 20 of 0 or of p, and those of the points of small order, with either sign.
fn unusual_encodings() -> Vec<[u8; 32]> {
    let near_zero = (0..20).map(|y| Scalar::from(y as u8).to_bytes());
    let near_p = (0xed - 20..=0xff).map(|low| {
        let mut y = [0xff; 32];
        (y[0], y[31]) = (low, 0x7f);
        y
    });
    let unsigned = near_zero
        .chain(near_p)
        .chain(EIGHT_TORSION.map(|point| point.compress().0));
    let with_both_signs = |mut y: [u8; 32]| {
        [0, 0x80].map(move |sign| {
            y[31] = y[31] & 0x7f | sign;
            y
        })
    };
    unsigned.flat_map(with_both_signs).collect()
}

#[test]
fn good_groups_of_every_size_pass_the_combined_check() {
    let claims: Vec<Claim> = (0..3_000).map(good).collect();
    for size in (0..200).chain([255, 256, 257, 1_023, 1_024, 2_048, 2_800]) {
        assert!(all_hold(&claims[size % 200..][..size]), "{size}");
    }
    assert!(all_hold(&[claims[0]; 100]), "one claim over and over");
}

#[test]
fn any_flipped_bit_fails_its_group() {
    let others: Vec<Claim> = (0..COMPANY).map(good).collect();
    for bit in 0..8 * 128 {
        let mut odd = good(100 + bit);
        let byte = odd
            .key
            .iter_mut()
            .chain(&mut odd.digest)
            .chain(&mut odd.signature)
            .nth(bit / 8)
            .unwrap();
        *byte ^= 1 << (bit % 8);
        assert!(!agrees_among(&others, bit, odd));
    }
}

#[test]
fn unusual_encodings_are_taken_or_refused_as_they_are_alone() {
    let (others, encodings): (Vec<Claim>, _) =
        ((0..COMPANY).map(good).collect(), unusual_encodings());
    let is_small = |y: &&[u8; 32]| {
        CompressedEdwardsY(**y)
            .decompress()
            .is_some_and(|point| point.is_small_order())
    };
    let mut held = 0;
    for (place, unusual) in encodings.iter().enumerate() {
        for small in encodings.iter().filter(is_small) {
            held += usize::from(agrees_among(
                &others,
                place,
                claim(*unusual, *small, [0; 32]),
            ));
            held += usize::from(agrees_among(
                &others,
                place,
                claim(*small, *unusual, [0; 32]),
            ));
        }
    }
    assert!(
        held >= 2 * 196,
        "ZIP-215's own 14 × 14 cases are among these, and all of them hold"
    );
}

#[test]
fn a_part_of_small_order_in_key_or_nonce_changes_nothing() {
    let others: Vec<Claim> = (0..COMPANY).map(good).collect();
    for n in 0..64 {
        let [secret, random] = [n, n + 64].map(|n| Scalar::from_bytes_mod_order(bytes(n)));
        let key = (ED25519_BASEPOINT_POINT * secret + EIGHT_TORSION[n / 8])
            .compress()
            .0;
        let nonce = (ED25519_BASEPOINT_POINT * random + EIGHT_TORSION[n % 8])
            .compress()
            .0;
        let challenge = Scalar::from_bytes_mod_order_wide(
            &Sha512::digest([nonce, key, bytes(0)].concat()).into(),
        );
        assert!(agrees_among(
            &others,
            n,
            claim(key, nonce, (random + challenge * secret).to_bytes())
        ));
    }
}

#[test]
fn a_response_that_is_right_only_modulo_the_order_is_refused() {
    let mut odd = good(99);
    let (order_less_one, mut carried) = ((-Scalar::ONE).to_bytes(), true);
    for (byte, added) in odd.signature[32..].iter_mut().zip(order_less_one) {
        (*byte, carried) = byte.carrying_add(added, carried);
    }
    assert!(!agrees_among(
        &(0..COMPANY).map(good).collect::<Vec<_>>(),
        4,
        odd
    ));
}

#[test]
fn the_last_response_that_is_taken_is_one_below_the_order() {
    let others: Vec<Claim> = (0..COMPANY).map(good).collect();
    let (identity, mut response) = (EIGHT_TORSION[0].compress().0, (-Scalar::ONE).to_bytes());
    assert!(agrees_among(
        &others,
        1,
        claim(identity, (-ED25519_BASEPOINT_POINT).compress().0, response)
    ));
    response[0] += 1;
    assert!(!agrees_among(
        &others,
        1,
        claim(identity, identity, response)
    ));
}

#[test]
fn two_errors_that_would_cancel_do_not() {
    let mut group: Vec<Claim> = (0..COMPANY).map(good).collect();
    for (claim, error) in group.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let response =
            Scalar::from_bytes_mod_order(claim.signature[32..].try_into().unwrap()) + error;
        claim.signature[32..].copy_from_slice(response.as_bytes());
    }
    assert!(!all_hold(&group));
}

#[test]
fn exactly_the_bad_claims_are_found_however_they_are_scattered() {
    for (size, every) in [
        (0, 1),
        (1, 1),
        (2, 2),
        (17, 16),
        (40, 1),
        (500, 499),
        (2_500, 37),
        (4_100, 4_099),
    ] {
        let mut claims: Vec<Claim> = (0..size).map(good).collect();
        claims
            .iter_mut()
            .step_by(every)
            .for_each(|claim| claim.digest[0] ^= 1);
        assert_eq!(
            check(&claims),
            (0..size).map(|n| n % every != 0).collect::<Vec<_>>()
        );
    }
}
