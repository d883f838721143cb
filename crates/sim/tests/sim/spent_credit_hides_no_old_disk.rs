//! A liar can have a responder pass on so much that its credit with a starting node is nearly spent. Whatever is left
//! then, a response that counts towards the height must also have been read for the statement that it shows.

use trellis_ledger::Signature;
use trellis_replica::{Envelope, Message, RecoveryResponse};
use trellis_scp::{Statement, Value};
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Plan};

use crate::stage::{Scene, crash, play};

/// Whether node 0 is free to vote after the one response that it lacks, which comes behind `pings` pings.
fn votes_after(pings: usize, shows_a_forgotten_statement: bool) -> bool {
    let mut votes = false;
    play(
        Plan {
            payment_gap_ms: None,
            ..Plan::calm(0, Graph::flat(3, 4))
        },
        |world| {
            world.begin(crash([3], Aftermath::Kept));
            world.begin(Fault::Pause(1));
            world.restart([0], Aftermath::Kept);
            world.overhear();
            world.run_for(10_000)?;
            let nonce = |message| {
                if let Message::RecoveryRequest { nonce, .. } = message {
                    Some(nonce)
                } else {
                    None
                }
            };
            let nonce = world.overhear().into_iter().rev().find_map(nonce).unwrap();
            let (network, height) = (world.replica(0).unwrap().state().network(), world.height());
            let [requester, responder] = ["f0-1", "f1-1"].map(test_key);
            let forgotten = Envelope::sign(
                &network,
                &requester,
                height + 2,
                0,
                Statement::Accept(Value([0; 32])),
            );
            let response = RecoveryResponse {
                gaps: Vec::new(),
                responder: responder.public(),
                requester: requester.public(),
                nonce,
                height: Some(height),
                starting: false,
                heard: shows_a_forgotten_statement.then_some(forgotten),
                signature: Signature([0; 64]),
            };
            // All of it is taken in at one instant, so that no credit is earned in between.
            let pause = world.begin(Fault::Pause(0));
            (0..pings).for_each(|_| world.forge(1, &[0], Message::Ping(Default::default())));
            world.run_for(50)?;
            world.forge(
                1,
                &[0],
                Message::RecoveryResponse(Box::new(response.signed(&network, &responder))),
            );
            world.run_for(50)?;
            world.end(pause);
            world.run_for(500)?;
            votes = world.replica(0).unwrap().may_vote();
            Ok(())
        },
    );
    votes
}

#[test]
fn no_response_counts_while_the_statement_that_it_shows_goes_unread() {
    // Its messages wait from the 6,667th ping on, and work is broken off at twice that debt.
    let pings = (6_664..=6_670).chain(13_331..=13_337);
    assert!(
        votes_after(6_670, false) && !votes_after(13_331, false),
        "the credit ends elsewhere"
    );
    for pings in pings {
        assert!(!votes_after(pings, true), "after {pings} pings");
    }
}
