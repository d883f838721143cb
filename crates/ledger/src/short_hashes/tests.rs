use super::*;

const DOMAIN: Domain = Domain::new("trellis/test");

/// Each length comes often enough to fill some groups and leave others part empty, beside inputs of other lengths.
#[test]
fn every_method_hashes_every_length_as_the_library_does() {
    let mut noise = vec![0; 8_192];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    for prefix in [0, 32, 64, 70].map(|length| &noise[..length]) {
        for (count, stride) in [(5_000, 1), (5_000, 389), (100, 13), (3, 1)] {
            let inputs: Vec<&[u8]> = (0..count).map(|place| &noise[place..][..place * stride % 1_101]).collect();
            let expected: Vec<Hash> = inputs.iter().map(|input| DOMAIN.hash(&[prefix, input].concat())).collect();
            for method in methods() {
                assert_eq!(hash_each_by(method, &DOMAIN, prefix, &inputs), expected);
            }
            assert_eq!(DOMAIN.hash_each(prefix, inputs), expected);
        }
    }
}
