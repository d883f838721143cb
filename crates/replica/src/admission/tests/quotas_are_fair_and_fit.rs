use crate::admission::shares::share;
use crate::rng::SeededRng;

const WHOLE: u64 = 30_000_000;

fn shares(uses: &[u64]) -> Vec<u64> {
    uses.iter()
        .map(|own| share(WHOLE, *own, uses.to_vec()))
        .collect()
}

/// What each uses after this many ledgers, if each wants as much in every one.
fn settle(mut uses: Vec<u64>, wants: &[u64], ledgers: usize) -> Vec<u64> {
    for _ in 0..ledgers {
        uses = shares(&uses)
            .into_iter()
            .zip(wants)
            .map(|(share, want)| share.min(*want))
            .collect();
    }
    uses
}

#[test]
fn shares_add_up_to_the_whole_and_nobody_gets_nothing() {
    let mut rng = SeededRng::new([1; 32]);
    for _ in 0..2_000 {
        let uses: Vec<u64> = (0..=rng.next_u64() % 45)
            .map(|_| (rng.next_u64() % WHOLE) >> (rng.next_u64() % 16))
            .collect();
        let (shares, sharers) = (shares(&uses), uses.len() as u64);
        assert!(
            (WHOLE - sharers..=WHOLE).contains(&shares.iter().sum()),
            "{uses:?}"
        );
        assert!(
            shares.iter().all(|share| *share >= WHOLE / sharers / 8),
            "{uses:?}"
        );
    }
}

#[test]
fn a_firm_that_had_nothing_has_an_equal_share_within_five_ledgers() {
    let uses = [vec![0], vec![WHOLE / 9; 9]].concat();
    assert_eq!(settle(uses, &[WHOLE; 10], 5), [WHOLE / 10; 10]);
}

#[test]
fn a_modest_firm_gets_all_it_wants_beside_greedy_ones_and_little_is_wasted() {
    let wants = [WHOLE, WHOLE, WHOLE, WHOLE / 20, WHOLE / 50];
    let uses = settle(vec![WHOLE, 0, 0, 0, 0], &wants, 10);
    assert_eq!(uses[3..], wants[3..]);
    assert!(uses.iter().sum::<u64>() > WHOLE / 10 * 9, "{uses:?}");
}
