use trellis_ledger::*;

use crate::world::*;

#[test]
fn the_state_knows_its_network_and_how_far_each_lane_has_come() {
    let mut world = World::new();
    world.close(&[]);
    world.close(&[]);
    assert_eq!(world.state.network(), world.genesis.hash());
    assert_eq!(["north-1", "east-1"].map(|lane| world.state.lane_tip(&key(lane).public())), [2, 0]);
}

#[test]
fn no_changed_byte_of_a_checkpoints_books_goes_unnoticed() {
    let mut world = World::new();
    world.close(&[]);
    let bytes = encode(&world.state);
    for at in encode(&(world.network, world.state.tip())).len()..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(borsh::from_slice::<State>(&changed).is_err(), "byte {at} of {}", bytes.len());
    }
}

#[test]
fn replay_refuses_an_input_that_does_not_exist() {
    let mut world = World::new();
    let mut start = world.state.clone();
    let ledger = world.close(&[world.sign(draft(&[u64::MAX], &[]), &["alice"])]);
    assert_eq!(start.replay(&Ledger { results: Results(vec![1]), ..ledger }).err(), Some(Diverged { sequence: 1 }));
}
