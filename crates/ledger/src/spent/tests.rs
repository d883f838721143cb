use std::collections::BTreeSet;

use super::*;

fn scramble(word: u64) -> u64 {
    (0..3).fold(word, |word, _| {
        (word ^ (word >> 29))
            .wrapping_add(1)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
    })
}

fn assert_same(bits: &SpentBits, model: &BTreeSet<u64>, count: u64) {
    assert!(bits.covers(count));
    assert!(bits.unspent_in(0..count).eq(model.iter().copied()));
    for draw in 0..40 {
        let [one, other] = [draw, !draw].map(|draw| scramble(draw) % count);
        let range = one.min(other)..one.max(other);
        let expected = model.range(range.clone()).copied();
        assert_eq!(
            bits.count_unspent(range.clone()),
            expected.clone().count() as u64
        );
        assert!(
            bits.unspent_in(range.clone())
                .take(99)
                .eq(expected.take(99))
        );
        for number in range.start..count.min(range.start + 200) {
            assert_eq!(bits.is_spent(number), !model.contains(&number));
        }
    }
}

#[test]
fn merging_changes_no_answer_and_keeps_the_pages_few() {
    let (mut bits, mut model, mut count) = (SpentBits::default(), BTreeSet::new(), 0);
    for ledger in 0..60 {
        let created = count..count + 50_000;
        count = created.end;
        bits.commit(count);
        for number in created {
            if scramble(number).is_multiple_of(16) {
                model.insert(number);
            } else {
                assert!(bits.spend(number));
            }
        }
        for number in model.extract_if(.., |it| scramble(it ^ ledger << 32).is_multiple_of(25)) {
            assert!(bits.spend(number));
            assert!(!bits.spend(number));
        }
        bits.merge_thin_pages(count);
    }
    assert_same(&bits, &model, count);
    assert!(bits.pages.len() as u64 <= 2 + 2 * model.len() as u64 / MAX_LISTED);
    let long_gone = (0..).find(|number| !scramble(*number).is_multiple_of(16));
    assert!(!bits.spend(long_gone.unwrap()));

    let mut decoded: SpentBits = borsh::from_slice(&crate::encode(&bits)).unwrap();
    assert_eq!(decoded.commit(count), bits.commit(count));
    let places = |bits: &SpentBits| {
        Vec::from_iter(
            bits.pages
                .iter()
                .filter_map(Page::list)
                .map(std::sync::Arc::as_ptr),
        )
    };
    assert!(!places(&bits).is_empty() && places(&decoded) == places(&bits));
    assert_same(&decoded, &model, count);
}

#[test]
fn a_years_numbers_take_the_room_of_those_that_are_unspent() {
    let (count, stride) = (100_000_000_007, 1_000_000);
    let scattered = (0..count / stride).map(|at| at * stride + scramble(at) % stride);
    let crowded = 5 * PAGE_BITS + 9..6 * PAGE_BITS + 700;
    let model: BTreeSet<u64> = scattered.chain(crowded).chain([count - 2]).collect();
    let bits = SpentBits::with_unspent(count, model.iter().copied());
    assert_same(&bits, &model, count);
    assert!(crate::encode(&bits).len() < 3_500_000);
}

#[test]
fn the_hash_covers_every_byte_of_a_listed_page() {
    let count = 2 * PAGE_BITS;
    let mut bits = SpentBits::with_unspent(count, (0..count).step_by(20_000));
    let (bytes, hash) = (crate::encode(&bits), bits.commit(count));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        let decoded = borsh::from_slice::<SpentBits>(&changed);
        assert!(
            decoded.map_or(true, |mut it| it.commit(count) != hash),
            "byte {at}"
        );
    }
}

/// The outside check, which is written from `docs/protocol.md`, pins the same hash for the same steps.
#[test]
fn a_merged_page_hashes_as_the_protocol_says() {
    let (mut bits, count) = (SpentBits::default(), 3 * PAGE_BITS + 5);
    bits.commit(count);
    let spent = (0..3 * PAGE_BITS).filter(|number| !number.is_multiple_of(20_000));
    spent.for_each(|number| _ = bits.spend(number));
    for number in [20_000, 140_000] {
        bits.merge_thin_pages(count);
        bits.spend(number);
    }
    let pinned = "533f9cdc0ca7723f46e1a31c21bb70d239b4bd49454699d956a6417ab5926a9c";
    assert_eq!(bits.commit(count).to_string(), pinned);
}
