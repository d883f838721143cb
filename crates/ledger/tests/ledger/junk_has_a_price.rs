//! The firms can bound how fast each grows the set of unspent outputs, and how small an output may be.

use trellis_ledger::*;

use crate::world::*;

const QUORUM: [&str; 3] = ["north", "east", "south"];
/// Ledgers here are 3 s apart, so each drains 30.
const GROWTH: JunkRules = JunkRules {
    growth_per_s: 10,
    growth_burst: 300,
    min_amounts: Vec::new(),
};

fn enact(world: &mut World, rules: JunkRules) -> Ledger {
    world.endorse(&world.motion(Amendment::SetJunkRules(rules), &QUORUM))
}

/// Its owner divides an output into `pieces`, of which the last has most.
fn split(world: &World, input: u64, owner: &str, pieces: u64) -> Payment {
    let held = world.outputs[input as usize];
    let mut outputs = vec![Output { amount: 1, ..held }; pieces as usize];
    outputs[pieces as usize - 1].amount = held.amount - (pieces - 1);
    world.sign(draft(&[input], &outputs), &[owner])
}

fn applied(ledger: &Ledger) -> Vec<bool> {
    ledger.payments().map(|(_, applied)| applied).collect()
}

#[test]
fn junk_in_one_firms_lanes_is_slowed_and_holds_up_no_other_firm_or_plain_payment() {
    let mut world = World::new();
    let mut replayed = world.state.clone();
    let mut ledgers = vec![enact(&mut world, GROWTH)];
    let [first, second] = [0, 1].map(|input| split(&world, input, "alice", 251));
    let (plain, payroll) = (split(&world, 2, "bob", 2), split(&world, 3, "desk", 251));
    ledgers.push(world.close_batches(vec![
        world.batch("north-1", Vec::new(), &[first]),
        world.batch("north-2", Vec::new(), &[second.clone(), plain]),
        world.batch("east-1", Vec::new(), &[payroll]),
    ]));
    assert_eq!(applied(&ledgers[1]), [true, false, true, true]);

    let now_ms = world.state.tip().close_time_ms;
    let at = |node: &str, after_ms: u64| {
        world
            .state
            .check_growth(&key(node).public(), second.view(), now_ms + after_ms)
    };
    assert_eq!(at("north-w1", 20_099), Err(Rejection::TooMuchGrowth));
    assert_eq!([at("north-w1", 20_100), at("west-1", 0)], [Ok(()); 2]);
    for is_applied in [false, false, false, false, false, false, true] {
        ledgers.push(world.close(std::slice::from_ref(&second)));
        assert_eq!(applied(ledgers.last().unwrap()), [is_applied]);
    }
    for ledger in &ledgers {
        replayed.replay(ledger).unwrap();
        replayed = borsh::from_slice(&encode(&replayed)).unwrap();
    }
}

#[test]
fn a_plain_payment_fits_when_wide_ones_have_filled_the_bucket_and_merging_empties_it() {
    let mut world = World::new();
    enact(&mut world, GROWTH);
    let wide = [
        split(&world, 0, "alice", 251),
        split(&world, 1, "alice", 51),
    ];
    let rest = [split(&world, 2, "bob", 2), split(&world, 3, "desk", 3)];
    let ledger = world.close(&[&wide[..], &rest].concat());
    assert_eq!(applied(&ledger), [true, true, true, false]);

    let dust: Vec<u64> = (5..255).collect();
    let merge = world.sign(draft(&dust, &[output("alice", USD, 250)]), &["alice"]);
    let ledger = world.close(&[merge, split(&world, 3, "desk", 251)]);
    assert_eq!(applied(&ledger), [true, true]);
}

#[test]
fn an_output_below_its_assets_least_amount_waits_until_that_is_lifted() {
    let mut world = World::new();
    let least = JunkRules {
        min_amounts: vec![2],
        ..JunkRules::default()
    };
    enact(&mut world, least);
    let (dollars, shillings) = (split(&world, 0, "alice", 2), split(&world, 3, "desk", 2));
    let rejection = world.judge_at(&dollars, FOUNDED_MS + 9_000).unwrap_err();
    assert_eq!(rejection, Rejection::BelowMinimum { asset: USD });
    assert!(!rejection.is_for_good());
    assert_eq!(
        applied(&world.close(&[dollars.clone(), shillings])),
        [false, true]
    );
    enact(&mut world, JunkRules::default());
    assert_eq!(applied(&world.close(&[dollars])), [true]);
}

#[test]
fn rules_that_would_block_the_widest_payment_for_good_are_refused() {
    let rules = JunkRules {
        growth_burst: 200,
        ..GROWTH
    };
    let amended = (World::new().state.rulebook()).amended(&Amendment::SetJunkRules(rules));
    assert_eq!(amended, Err(RulebookError::JunkRules));
}
