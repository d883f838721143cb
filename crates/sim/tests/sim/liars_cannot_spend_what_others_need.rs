//! One firm lies by hand, with all three of its validators, to use up the credit, the memory or the good name of the rest.

use trellis_ledger::trust::{Change, NamedQuorumSet, Node, Role};
use trellis_ledger::{
    Batch, Hash, Output, PaymentBuilder, Proposal, PublicKey, SecretKey, Signature,
};
use trellis_replica::{Envelope, Message, RecoveryResponse};
use trellis_scp::{Ballot, Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Plan, World};

use crate::stage::{
    Scene, WINDOW, crawling, never_resting, nodes, play, proposal_in, spaced, with_liars,
};

const HONEST: [usize; 5] = [0, 1, 2, 3, 4];
const LIARS: [usize; 3] = [5, 6, 7];

/// The liars' replicas behave, since nobody here asks for history.
fn plan() -> Plan {
    let trusts = NamedQuorumSet::of_firms(5, (0..6).map(|firm| format!("f{firm}")));
    let graph = Graph::new(
        "flat",
        [1, 1, 1, 1, 1, 3].map(|validators| (validators, trusts.clone())),
    );
    let mut plan = with_liars(0, graph, &LIARS.map(|liar| (liar as u16, Lie::BadHistory)));
    (plan.charter.max_firm_bytes, plan.charter.max_ledger_bytes) = (1 << 20, 4 << 20);
    plan
}

fn name(machine: usize) -> String {
    if machine < LIARS[0] {
        format!("f{machine}-1")
    } else {
        format!("f5-{}", machine - LIARS[0] + 1)
    }
}

fn key(machine: usize) -> SecretKey {
    test_key(&name(machine))
}

fn network(world: &World) -> Hash {
    world.replica(0).unwrap().state().network()
}

/// A batch of `count` payments of 10 KB that need no signature, and that no ledger will apply.
fn junk(world: &World, author: usize, number: u64, count: usize) -> Batch {
    let outputs = vec![
        Output {
            owner: PublicKey::default(),
            asset: 0,
            amount: 1
        };
        255
    ];
    let payment = PaymentBuilder {
        outputs,
        ..PaymentBuilder::default()
    }
    .with_signatures(&[])
    .unwrap();
    Batch::sign(
        &network(world),
        &key(author),
        (1 << 60) + number,
        Vec::new(),
        payment.bytes().repeat(count),
    )
    .unwrap()
}

/// Runs until the next slot is open everywhere, and gives its leader.
fn next_leader(world: &mut World) -> Result<usize, Broken> {
    world.close_ledgers(1)?;
    world.run_for(100)?;
    let leader = world.status(0).unwrap().slot.leader;
    Ok((0..8)
        .find(|machine| Some(name(*machine)) == leader)
        .unwrap())
}

fn until_a_liar_leads(world: &mut World) -> Result<usize, Broken> {
    let leader = next_leader(world)?;
    if LIARS.contains(&leader) {
        Ok(leader)
    } else {
        until_a_liar_leads(world)
    }
}

fn propose(world: &mut World, leader: usize, batches: &[Batch]) {
    let tip = world.status(0).unwrap().tip;
    let manifest = world.manifest(0, batches);
    let proposal = Proposal::sign(
        &key(leader),
        world.slot_after(&tip),
        tip.close_time_ms + 1,
        manifest,
    );
    let value = Value(proposal.value.hash().0);
    let vote = Envelope::sign(
        &network(world),
        &key(leader),
        tip.sequence + 1,
        0,
        Statement::Prepare(Ballot { round: 1, value }),
    );
    world.forge(leader, &HONEST, Message::Proposal(proposal));
    world.forge(leader, &HONEST, Message::Statement(vote));
}

fn passes_over(world: &World, machine: usize, other: usize) -> bool {
    world
        .status(machine)
        .unwrap()
        .passed_over
        .iter()
        .any(|(passed_over, _)| *passed_over == name(other))
}

fn batches_fetched(world: &World, machine: usize) -> u64 {
    world.status(machine).unwrap().counters.batches_fetched
}

#[test]
fn what_a_node_passes_on_for_liars_never_costs_it_its_own_batches() {
    let (victim, nonce) = (key(1).public(), Hash::default());
    let errands = |responder| {
        let (height, heard, signature) = (None, None, Signature([0; 64]));
        let response = RecoveryResponse {
            gaps: Vec::new(),
            responder,
            requester: victim,
            nonce,
            height,
            starting: false,
            heard,
            signature,
        };
        [
            Message::RecoveryResponse(Box::new(response)),
            Message::RecoveryRequest {
                requester: responder,
                nonce,
                unreached: vec![victim],
            },
        ]
    };
    let errands = LIARS.map(|liar| errands(key(liar).public()));
    for (kind, gap_ms) in [5, 7].into_iter().enumerate() {
        play(
            Plan {
                payment_gap_ms: Some(20),
                ..plan()
            },
            |world| {
                let before = batches_fetched(world, 1);
                for _ in 0..15_000 / gap_ms {
                    LIARS.iter().zip(&errands).for_each(|(liar, errands)| {
                        world.forge(*liar, &[0], errands[kind].clone())
                    });
                    world.run_for(gap_ms)?;
                }
                assert_eq!(
                    batches_fetched(world, 1),
                    before,
                    "after a flood of {:?}",
                    errands[0][kind]
                );
                Ok(())
            },
        );
    }
}

#[test]
fn a_leader_cannot_make_nodes_store_more_than_its_firms_share_by_listing_it() {
    for payment_gap_ms in [None, plan().payment_gap_ms] {
        list_too_much(5, payment_gap_ms);
        list_too_much(0, payment_gap_ms);
    }
}

/// The listed batches arrive `gap_ms` apart.
fn list_too_much(gap_ms: u64, payment_gap_ms: Option<u64>) {
    let plan = Plan {
        payment_gap_ms,
        ..plan()
    };
    play(plan, |world| {
        let mut leader = until_a_liar_leads(world)?;
        // Nobody fetches for a slot that a client's payment has already got under way.
        while world.status(0).unwrap().slot.phase != "nominate" {
            leader = until_a_liar_leads(world)?;
        }
        let author = LIARS.into_iter().find(|liar| *liar != leader).unwrap();
        let batches: Vec<Batch> = (0..60)
            .map(|number| junk(world, author, number, 20))
            .collect();
        propose(world, leader, &batches);
        world.run_for(50)?;
        let before = batches_fetched(world, 0);
        world.overhear();
        for batch in &batches {
            world.forge(leader, &[0], Message::Batch(batch.clone()));
            world.run_for(gap_ms)?;
        }
        world.run_for(50)?;
        // The counter also has the clients' batches that the node asked for meanwhile.
        let mut others = std::collections::BTreeSet::new();
        for message in world.overhear() {
            if let Message::WantBatches(hashes) = message {
                others.extend(hashes);
            }
        }
        others.retain(|hash| batches.iter().all(|batch| batch.hash() != *hash));
        let stored = (batches_fetched(world, 0) - before).saturating_sub(others.len() as u64);
        assert!(
            (1..=6).contains(&stored),
            "it took {stored} batches of 214 KB because the manifest listed them"
        );
        world.close_ledgers(2)
    });
}

#[test]
fn a_lane_that_is_kept_from_the_leader_alone_does_not_get_that_leader_passed_over() {
    play(plan(), |world| {
        for number in 0..8 {
            let leader = next_leader(world)?;
            let liar = LIARS[number % 3];
            let others = Vec::from_iter((0..8).filter(|it| ![leader, liar].contains(it)));
            world.forge(
                liar,
                &others,
                Message::Batch(junk(world, liar, number as u64, 2 << (number % 3))),
            );
            let framed: Vec<usize> = HONEST
                .into_iter()
                .filter(|other| passes_over(world, 0, *other))
                .collect();
            assert!(framed.is_empty(), "the honest {framed:?} are passed over");
        }
        Ok(())
    });
}

#[test]
fn a_leader_that_pads_its_ledger_and_leaves_out_everyone_else_costs_them_one_ledger() {
    play(
        Plan {
            payment_gap_ms: Some(50),
            ..crawling(spaced(plan(), 3_000))
        },
        |world| {
            let leader = until_a_liar_leads(world)?;
            world.run_for(3_400)?;
            let padding = junk(world, leader, 0, 20);
            world.forge(leader, &HONEST, Message::Batch(padding.clone()));
            propose(world, leader, &[padding]);
            world.close_ledgers(1)?;
            world.wait_for("its ledger", |it| it.tip_of(0) == Some(it.height()))?;
            assert_eq!(world.status(0).unwrap().tip.confirmed_count, 0);
            world.close_ledgers(1)?;
            assert!(world.header(world.height()).confirmed_count > 0);
            Ok(())
        },
    );
}

#[test]
fn empty_batches_cannot_crowd_a_manifest() {
    play(plan(), |world| {
        while LIARS.contains(&next_leader(world)?) {}
        world.overhear();
        for number in 0..1_000 {
            world.forge(
                LIARS[0],
                &HONEST,
                Message::Batch(junk(world, LIARS[0], number, 0)),
            );
        }
        world.close_ledgers(2 * WINDOW)?;
        let length = |message| Some(proposal_in(&message)?.batches.len());
        let longest = world
            .overhear()
            .into_iter()
            .filter_map(length)
            .max()
            .unwrap();
        assert!(longest < 300, "a manifest listed {longest} batches");
        Ok(())
    });
}

/// Every node stores a ledger for good. `max_firm_bytes` bounds each, and many close in a second.
#[test]
fn quicker_ledgers_let_a_firm_store_no_more_junk_than_its_ceiling_in_a_second() {
    let plan = Plan {
        payment_gap_ms: None,
        large_files: true,
        ..never_resting(plan())
    };
    let ceiling = plan.charter.max_firm_bytes;
    play(plan, |world| {
        let (first, began_ms) = (world.height() + 1, world.now_ms());
        for number in 0..100 {
            let batch = junk(world, LIARS[0], number, 24);
            world.forge(LIARS[0], &HONEST, Message::Batch(batch));
            world.run_for(50)?;
        }
        let stored: usize = (first..=world.height())
            .map(|it| world.batch_bytes_at(0, it))
            .sum();
        let per_second = stored as u64 * 1_000 / (world.now_ms() - began_ms);
        assert!(
            per_second <= ceiling * 3 / 2,
            "one firm's junk took {per_second} bytes of every disk each second"
        );
        Ok(())
    });
}

/// The honest nodes have neither an archive nor a budget, and their disks have room for twenty seconds at the ceiling.
/// For that many seconds, the liar sends five batches a second, each with that many payments of junk.
fn assert_the_disks_last(seconds: usize, junk_payments: usize) {
    let plan = Plan {
        payment_gap_ms: None,
        large_files: true,
        ..spaced(plan(), 1_000)
    };
    let room = 20 * plan.charter.max_firm_bytes;
    play(plan, |world| {
        for machine in HONEST {
            world.begin(Fault::FullDisk { machine, room });
        }
        for number in (0..).take(5 * seconds) {
            let batch = junk(world, LIARS[0], number, junk_payments);
            world.forge(LIARS[0], &HONEST, Message::Batch(batch));
            world.run_for(200)?;
            let have_room = HONEST.iter().all(|at| world.replica(*at).is_some());
            assert!(have_room, "one firm's junk has filled a disk");
        }
        Ok(())
    });
}

#[test]
fn a_liar_that_keeps_under_its_ceiling_fills_no_disk() {
    assert_the_disks_last(40, 16);
}

#[test]
#[should_panic(expected = "has filled a disk")] // Expected to fail: bug 58.
fn nor_does_the_trickle_that_it_is_left_with() {
    assert_the_disks_last(900, 16);
}

/// The control.
#[test]
fn those_disks_last_beside_a_firm_that_sends_little() {
    assert_the_disks_last(40, 1);
}

fn send_bad_signatures(world: &mut World, number: u64, count: usize) {
    let unsigned = PaymentBuilder {
        signers: vec![key(0).public()],
        ..PaymentBuilder::default()
    };
    let forged = unsigned.with_signatures(&[Signature([1; 64])]).unwrap();
    let batch = Batch::sign(
        &network(world),
        &key(LIARS[0]),
        (1 << 60) + number,
        Vec::new(),
        forged.bytes().repeat(count),
    );
    world.forge(LIARS[0], &HONEST, Message::Batch(batch.unwrap()));
}

#[test]
fn no_batch_with_a_bad_signature_is_listed_and_the_lanes_next_good_one_is() {
    let plan = Plan {
        payment_gap_ms: None,
        ..never_resting(plan())
    };
    play(plan, |world| {
        let listed = |world: &mut World| -> usize {
            world
                .overhear()
                .iter()
                .filter_map(proposal_in)
                .map(|it| it.batches.len())
                .sum()
        };
        world.overhear();
        for number in 0..20 * WINDOW {
            send_bad_signatures(world, number, [1, 65][number as usize % 2]);
            world.close_ledgers(1)?;
        }
        assert_eq!(listed(world), 0);
        let good = junk(world, LIARS[0], 20 * WINDOW, 0);
        world.forge(LIARS[0], &HONEST, Message::Batch(good));
        world.close_ledgers(WINDOW)?;
        assert!(listed(world) > 0);
        Ok(())
    });
}

#[test]
fn the_statements_of_retired_keys_do_not_pile_up_in_the_vote_journal() {
    let remembers = |world: &mut World, requester| {
        world.overhear();
        world.forge(
            LIARS[0],
            &[0],
            Message::RecoveryRequest {
                requester,
                nonce: Hash::default(),
                unreached: Vec::new(),
            },
        );
        world.run_for(50).unwrap();
        world
            .overhear()
            .iter()
            .any(|message| matches!(message, Message::RecoveryResponse(it) if it.heard.is_some()))
    };
    play(plan(), |world| {
        let keys = [0, 1, 2].map(|generation| test_key(&format!("generation {generation}")));
        for key in &keys {
            let node = Node::new("f5", "f5-4", Role::Validator, "simulated:1", key);
            let signed = world.sign_edit(5, Change::PutNode(node), 60_000);
            assert!(world.submit_edit(0, signed));
            world.close_ledgers(6 + WINDOW)?;
            let roster_at_0 = |world: &World| world.replica(0).unwrap().state().roster().clone();
            world.wait_for("the key", |it| roster_at_0(it).id(&key.public()).is_some())?;
            let said = Envelope::sign(
                &network(world),
                key,
                1,
                0,
                Statement::Accept(Value([0; 32])),
            );
            world.forge(LIARS[0], &[0], Message::Statement(said));
            world.run_for(50)?;
        }
        assert_eq!(
            keys.map(|key| remembers(world, key.public())),
            [false, true, true]
        );
        Ok(())
    });
}

/// Those who lack the batches ask those who have them, so honest nodes send each other thousands of messages.
#[test]
fn a_leader_that_lists_thousands_of_batches_gets_no_honest_node_taken_for_a_flooder() {
    for holders in 1..=4 {
        play(plan(), |world| {
            let leader = until_a_liar_leads(world)?;
            let batches = Vec::from_iter((0..4_500).map(|it| junk(world, leader, it, 0)));
            propose(world, leader, &batches);
            world.run_for(20)?;
            for (liar, third) in LIARS.into_iter().zip(batches.chunks(1_500)) {
                for batch in third {
                    world.forge(liar, &HONEST[..holders], Message::Batch(batch.clone()));
                }
            }
            for _ in 0..40 {
                world.run_for(100)?;
                for machine in HONEST {
                    let framed = world.held_back_by(machine) & nodes(0..5);
                    assert!(framed.is_empty(), "{framed:?}, with {holders} holders");
                }
            }
            Ok(())
        });
    }
}
