use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

#[test]
fn until_which_no_ledger_applies_an_action_and_after_which_the_same_bytes_count() {
    let mut net = Network::at_protocol(1);
    let opening = net.opening(origin("north", 0, "north"), "north", "north");
    net.refuse(&opening, Rejection::NewerFormat { format: 4 });
    net.move_to_protocol_2();
    net.accept(&[opening]);
}

#[test]
fn until_which_no_ledger_has_a_batch_that_older_programs_could_not_decode() {
    let mut net = Network::at_protocol(1);
    let verdict = |net: &Network, extension_bytes: usize| {
        let empty = encode(&net.append_action("north", |it| it.records.clear())).len();
        let append = net.append_with("north", |it| it.records = vec![0; extension_bytes - empty]);
        let (state, batches) = (net.state(), net.batches("north-1", &[append]));
        let proposal = state.propose(&key("east-1"), net.now_ms(), &batches);
        state.check_batches(&proposal.manifest, &batches)
    };
    assert_eq!(verdict(&net, 1_792), Ok(()));
    assert_eq!(verdict(&net, 1_793), Err(InvalidProposal::NewerProtocol));
    net.move_to_protocol_2();
    assert_eq!(verdict(&net, MAX_ACTION_BYTES), Ok(()));
}
