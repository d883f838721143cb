use trellis_ledger::*;

use crate::world::*;

fn applied(ledger: &Ledger) -> Vec<bool> {
    ledger.payments().map(|(_, applied)| applied).collect()
}

#[test]
fn the_first_of_two_spends_wins_and_a_copy_counts_once() {
    let mut world = World::new();
    let [to_bob, to_desk] = ["bob", "desk"]
        .map(|payee| world.sign(draft(&[1], &[output(payee, USD, 500)]), &["alice"]));
    assert_eq!(
        applied(&world.close(&[to_bob.clone(), to_desk, to_bob.clone()])),
        [true, false, false]
    );
    assert_eq!(applied(&world.close(&[to_bob])), [false]);
    assert_eq!(world.outputs[5..], [output("bob", USD, 500)]);
}

#[test]
fn a_damaged_copy_does_not_stand_in_the_real_payments_way() {
    let mut world = World::new();
    let [payment, ..] = world.three_payments();
    assert_eq!(
        applied(&world.close(&[damaged(&payment), payment])),
        [false, true]
    );
}

#[test]
fn an_output_can_be_spent_only_in_a_later_ledger() {
    let mut world = World::new();
    let [parent, ..] = world.three_payments();
    let child = world.sign(draft(&[5], &[output("desk", USD, 2_500)]), &["bob"]);
    assert_eq!(
        applied(&world.close(&[parent, child.clone()])),
        [true, false]
    );
    assert_eq!(applied(&world.close(&[child])), [true]);
}

#[test]
fn supplies_equal_the_unspent_outputs() {
    let mut world = World::new();
    world.close(&world.three_payments());
    let redeem = PaymentBuilder {
        supply_changes: change(USD, 0, 500),
        ..draft(&[1], &[])
    };
    assert_eq!(
        applied(&world.close(&[world.sign(redeem, &["alice", "mint"])])),
        [true]
    );
    let mut unspent = [0, 0];
    for (_, output) in (0..)
        .zip(&world.outputs)
        .filter(|(number, _)| !world.state.spent().is_spent(*number))
    {
        unspent[usize::from(output.asset)] += output.amount;
    }
    assert_eq!(world.state.supplies(), unspent);
    assert_eq!(unspent, [12_001, 10_000_000_000_001_000_001]);
}

#[test]
fn replay_reaches_the_same_state_and_refuses_doctored_results() {
    let mut world = World::new();
    let start = world.state.clone();
    let [first, second, _] = world.three_payments();
    let ledger = world.close(&[first.clone(), second, first]);
    let mut replayed = start.clone();
    assert_eq!(
        replayed.replay(&ledger).unwrap().confirmations,
        ledger.confirmations(&world.network)
    );
    assert_eq!(encode(&replayed), encode(&world.state));
    for bits in [0b001, 0b111] {
        let doctored = Ledger {
            results: Results {
                applied: vec![bits],
                ..ledger.results.clone()
            },
            ..ledger.clone()
        };
        assert_eq!(
            start.clone().replay(&doctored).err(),
            Some(Diverged { sequence: 1 })
        );
    }
}

#[test]
fn a_checkpoint_that_differs_from_its_header_does_not_load() {
    let mut world = World::new();
    world.close(&world.three_payments());
    let mut bytes = encode(&world.state);
    assert_eq!(
        borsh::from_slice::<State>(&bytes).unwrap().tip(),
        world.state.tip()
    );
    // Past the network, the window, the header, the number of pages and the first page's kind lie the spent bits.
    bytes[32 + 8 + encode(world.state.tip()).len() + 4 + 1] ^= 1;
    assert!(borsh::from_slice::<State>(&bytes).is_err());
}

#[test]
fn a_firms_lanes_share_one_ceiling() {
    let mut world = World::new();
    let [north_1, north_2, east] =
        ["north-1", "north-2", "east-1"].map(|author| world.batch(author, Vec::new(), &[]));
    world.genesis.charter.max_firm_bytes = east.size() as u64;
    world.state = State::at_genesis(&world.genesis);
    assert_eq!(world.state.check_ceilings(&[north_1.clone(), east]), Ok(()));
    assert_eq!(
        world.state.check_ceilings(&[north_1, north_2]),
        Err(InvalidProposal::TooLarge)
    );
}
