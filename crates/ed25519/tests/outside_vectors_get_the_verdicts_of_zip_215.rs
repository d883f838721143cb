//! Edge cases that others wrote, put to every method that this processor has. `vectors/README.md` names their sources.

use ed25519_zebra::{SigningKey, VerificationKey};
use trellis_ed25519::{Claim, Method, check};

/// Enough other claims that the vector takes each lane of the widest method in turn, and then one in a second row.
const COMPANY: usize = 8;

struct Vector {
    source: &'static str,
    number: &'static str,
    claim: Claim<Vec<u8>>,
    is_valid_at_source: bool,
    /// By ed25519-zebra, alone.
    is_valid: bool,
}

fn parse(line: &'static str) -> Vector {
    let columns: Vec<&str> = line.split('\t').collect();
    let bytes = |column: usize| hex::decode(columns[column]).unwrap();
    let claim = Claim {
        key: bytes(2).try_into().unwrap(),
        digest: bytes(3),
        signature: bytes(4).try_into().unwrap(),
    };
    let verdict = VerificationKey::try_from(claim.key)
        .and_then(|key| key.verify(&claim.signature.into(), &claim.digest));
    Vector {
        source: columns[0],
        number: columns[1],
        claim,
        is_valid_at_source: columns[5] == "1",
        is_valid: verdict.is_ok(),
    }
}

fn vectors() -> Vec<Vector> {
    let vectors = Vec::from_iter(include_str!("vectors/signatures.tsv").lines().map(parse));
    assert_eq!(vectors.len(), 1_457);
    vectors
}

fn good(seed: u8) -> Claim<Vec<u8>> {
    let (key, digest) = (SigningKey::from([seed; 32]), vec![seed; 32]);
    Claim {
        key: key.verification_key().into(),
        signature: key.sign(&digest).to_bytes(),
        digest,
    }
}

/// Asserts that every method that this processor has gives `expected`.
fn assert_verdict(claims: &[Claim<Vec<u8>>], expected: bool, case: std::fmt::Arguments) {
    for method in Method::FASTEST_FIRST {
        if let Some(verdict) = method.all_hold(claims) {
            assert_eq!(verdict, expected, "{method:?}: {case}");
        }
    }
}

/// This would notice a release of ed25519-zebra that changed the rules.
#[test]
fn the_reference_follows_zip_215() {
    let vectors = vectors();
    let differing = vectors
        .iter()
        // These two give the verdicts of verifiers with other rules.
        .filter(|vector| !["cctv", "speccheck"].contains(&vector.source))
        .filter(|vector| vector.is_valid != vector.is_valid_at_source)
        .map(|vector| (vector.source, vector.number));
    assert_eq!(Vec::from_iter(differing), [("wycheproof", "151")]);
    let valid = vectors.iter().filter(|vector| vector.is_valid);
    assert_eq!(valid.count(), 1_316);
}

#[test]
fn every_method_gives_each_its_verdict_alone_and_at_each_place_in_a_batch() {
    let company = Vec::from_iter((0..COMPANY as u8).map(good));
    for Vector {
        source,
        number,
        claim,
        is_valid,
        ..
    } in vectors()
    {
        let alone = std::slice::from_ref(&claim);
        assert_verdict(alone, is_valid, format_args!("{source} {number} alone"));
        for place in 0..=COMPANY {
            let mut batch = company.clone();
            batch.insert(place, claim.clone());
            assert_verdict(
                &batch,
                is_valid,
                format_args!("{source} {number} at {place}"),
            );
        }
    }
}

#[test]
fn all_the_valid_ones_pass_as_one_batch() {
    let valid = vectors().into_iter().filter(|vector| vector.is_valid);
    let batch = Vec::from_iter(valid.map(|vector| vector.claim));
    assert_verdict(&batch, true, format_args!("all together"));
}

#[test]
fn those_that_sign_32_bytes_get_their_verdicts_from_the_calls_that_nodes_make() {
    let as_nodes_have_it = |vector: Vector| {
        let Claim {
            key,
            digest,
            signature,
        } = vector.claim;
        let digest: [u8; 32] = digest.try_into().ok()?;
        Some((
            Claim {
                key,
                digest,
                signature,
            },
            vector.is_valid,
        ))
    };
    let (claims, expected): (Vec<Claim>, Vec<bool>) =
        vectors().into_iter().filter_map(as_nodes_have_it).unzip();
    assert!(expected.contains(&true) && expected.contains(&false));
    assert_eq!(Vec::from_iter(claims.iter().map(Claim::holds)), expected);
    assert_eq!(check(&claims), expected);
}
