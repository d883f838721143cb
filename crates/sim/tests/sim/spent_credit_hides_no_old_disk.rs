//! A liar can have a responder pass on so much that its credit with a starting node is nearly spent. Whatever is left
//! then, a response that counts towards the height must also have been read for the statement that it shows, and
//! after the seal that came before it.

use trellis_ledger::{Seal, Signature};
use trellis_replica::{Envelope, Message, RecoveryResponse};
use trellis_scp::{Statement, Value};
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Plan};

use crate::stage::{Scene, WINDOW, crash, play};

/// What the responder has of node 0 that node 0 has forgotten.
#[derive(Clone, Copy, PartialEq)]
enum Shown {
    Nothing,
    Statement,
    Seal,
}

/// Whether node 0 is ever free to vote after the one response that it lacks, which comes behind `pings` pings.
fn votes_after(pings: usize, shown: Shown) -> bool {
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
                heard: (shown == Shown::Statement).then_some(forgotten),
                signature: Signature([0; 64]),
            };
            // All of it is taken in at one instant, so that no credit is earned in between.
            let pause = world.begin(Fault::Pause(0));
            (0..pings).for_each(|_| world.forge(1, &[0], Message::Ping(Default::default())));
            world.run_for(50)?;
            if shown == Shown::Seal {
                let mut header = world.header(height).clone();
                header.sequence += 2 * WINDOW;
                let seals = vec![Seal::sign(&network, &requester, &header)];
                world.waive_promises();
                world.forge(1, &[0], Message::Seals { header, seals });
                world.run_for(50)?;
            }
            world.forge(
                1,
                &[0],
                Message::RecoveryResponse(Box::new(response.signed(&network, &responder))),
            );
            world.run_for(50)?;
            world.end(pause);
            votes = world.run_until(3_000, |it| it.replica(0).unwrap().may_vote())?;
            Ok(())
        },
    );
    votes
}

/// A peer's votes wait from its 6,667th ping on. Work would be broken off at twice that debt.
fn assert_is_read_first(shown: Shown) {
    for pings in (6_664..=6_670).chain(13_331..=13_337) {
        assert!(votes_after(pings, Shown::Nothing), "it is not read at all");
        assert!(!votes_after(pings, shown), "after {pings} pings");
    }
}

#[test]
fn no_response_counts_while_the_statement_that_it_shows_goes_unread() {
    assert_is_read_first(Shown::Statement);
}

/// The two wait in different queues.
#[test]
fn no_response_overtakes_the_seal_that_came_before_it() {
    assert_is_read_first(Shown::Seal);
}
