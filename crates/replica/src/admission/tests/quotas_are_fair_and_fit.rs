use crate::admission::Try;
use crate::admission::quota::Quota;
use crate::admission::shares::{fair_rate, node_rate};
use crate::basics::rng::SeededRng;

const WHOLE: u64 = 30_000_000;

/// What each uses after this many rounds, if each wants as much in every one.
fn settle(mut uses: Vec<u64>, wants: &[u64], rounds: usize) -> Vec<u64> {
    for _ in 0..rounds {
        let rate = fair_rate(WHOLE, uses);
        uses = wants.iter().map(|want| rate.min(*want)).collect();
    }
    uses
}

fn drawn(rng: &mut SeededRng, count: u64) -> Vec<u64> {
    (0..count)
        .map(|_| (rng.next_u64() % WHOLE) >> (rng.next_u64() % 16))
        .collect()
}

/// This is also what a liar leaves the others, whatever it sends.
#[test]
fn every_firm_may_always_send_an_equal_share() {
    let mut rng = SeededRng::new([1; 32]);
    for firms in (1..=45).cycle().take(2_000) {
        let uses = drawn(&mut rng, firms);
        assert!(
            fair_rate(WHOLE, uses.clone()) >= WHOLE / firms - 1,
            "{uses:?}"
        );
    }
}

#[test]
fn from_any_use_shares_come_to_add_up_to_the_whole() {
    let mut rng = SeededRng::new([2; 32]);
    for firms in (1..=45).cycle().take(2_000) {
        let wants = drawn(&mut rng, firms);
        let total: u64 = settle(drawn(&mut rng, firms), &wants, 10).iter().sum();
        let most = WHOLE.min(wants.iter().sum());
        assert!((most - most / 100..=most).contains(&total), "{wants:?}");
    }
}

#[test]
fn a_firm_that_had_nothing_has_an_equal_share_within_two_rounds() {
    let uses = [vec![0], vec![WHOLE / 9; 9]].concat();
    assert_eq!(settle(uses, &[WHOLE; 10], 2), [WHOLE / 10; 10]);
}

#[test]
fn a_modest_firm_gets_all_it_wants_beside_greedy_ones_and_little_is_wasted() {
    let wants = [WHOLE, WHOLE, WHOLE, WHOLE / 20, WHOLE / 50];
    let uses = settle(vec![WHOLE, 0, 0, 0, 0], &wants, 10);
    assert_eq!(uses[3..], wants[3..]);
    assert!(uses.iter().sum::<u64>() > WHOLE / 10 * 9, "{uses:?}");
}

#[test]
fn a_node_gets_what_its_colleagues_leave_and_gives_it_back() {
    let mut uses = [0; 3];
    let mut settle = |wants: [u64; 3]| {
        for _ in 0..20 {
            let firm_use = uses.iter().sum();
            uses = [0, 1, 2].map(|it| node_rate(WHOLE, firm_use, uses[it], 3).min(wants[it]));
        }
        uses.map(|used| (used + WHOLE / 200) * 100 / WHOLE)
    };
    assert_eq!(settle([WHOLE, WHOLE / 10, 0]), [90, 10, 0]);
    assert_eq!(settle([WHOLE; 3]), [33; 3]);
}

#[test]
fn retries_get_only_the_room_that_first_tries_leave() {
    let (mut quota, mut taken) = (Quota::new(0, 100_000), [0, 0]);
    for now_ms in (0..10_000).step_by(10) {
        quota = quota.with_rate(now_ms, 100_000);
        for which in [[Try::Again; 20].as_slice(), &[Try::First; 7]].concat() {
            if quota.room(now_ms, which) > 0 {
                quota.take(100);
                taken[usize::from(which == Try::Again)] += 1;
            }
        }
    }
    assert_eq!(taken[0], 7_000);
    assert!((2_950..=3_050).contains(&taken[1]), "{taken:?}");
}
