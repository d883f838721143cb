//! A node that closes a change of the trust map holds its proof, also if it takes that ledger from its own damaged log.

use trellis_sim::{Plan, World};

#[test]
#[should_panic(expected = "holds no proof")] // Expected to fail: bug 177.
fn a_change_that_is_replayed_from_a_damaged_log_comes_with_its_proof() {
    let mut world = World::new(Plan::draw(2_002, None));
    world.excuses_damaged_proofs = false;
    if let Err(broken) = world.run() {
        panic!("{broken}");
    }
}
