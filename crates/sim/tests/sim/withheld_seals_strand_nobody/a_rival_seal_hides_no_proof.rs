//! The proof of a change of the map may need a liar's seal. That liar can also seal another header, for a newcomer alone.

use trellis_ledger::trust::{Change, Node, Role};
use trellis_ledger::{Hash, Header, Seal};
use trellis_replica::Message;
use trellis_scp::{Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, crash, declare, name_of, never_resting, play, with_liars};

const LIARS: [usize; 2] = [0, 1];
const HOLDER: usize = 2;
const LOST: usize = 3;
const NEWCOMER: usize = 4;
const OTHERS: [usize; 3] = [5, 6, 7];

/// Seven firms each need five, and two lie.
fn plan() -> Plan {
    let liars = LIARS.map(|liar| (liar as u16, Lie::HoardSeals));
    let mut plan = with_liars(0, Graph::flat(5, 7).with_watcher(3), &liars);
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (2, 2);
    (plan.payment_gap_ms, plan.large_files) = (None, true);
    (plan.graph.one_way_ms.iter_mut()).for_each(|from| from.fill(100));
    never_resting(plan)
}

/// Sends the edit that puts the newcomer in the place of a lost validator. Returns what keeps the newcomer down.
fn replace_a_lost_key(world: &mut World) -> Result<FaultId, Broken> {
    // The simulator has only the machines of the genesis, so the newcomer first leaves the map.
    let edit = world.sign_edit(3, Change::RetireNode("f3-w1".into()), 600_000);
    assert!(world.submit_edit(HOLDER, edit));
    world.wait_for("the first edit", |it| !it.map_changes().is_empty())?;
    world.close_ledgers(1)?;
    world.begin(crash([LOST], Aftermath::Synced));
    let unused = world.begin(crash([NEWCOMER], Aftermath::Synced));
    let key = test_key("f3-w1");
    let node = Node::new("f3", "f3-1", Role::Validator, "simulated:1", &key);
    let edit = world.sign_edit(3, Change::PutNode(node), 600_000);
    assert!(world.submit_edit(HOLDER, edit));
    Ok(unused)
}

fn liars_seal(world: &mut World, to: &[usize], header: &Header) {
    let network = world.slot_after(world.header(0)).network;
    for liar in LIARS {
        let key = test_key(&name_of(world, liar));
        let (seals, header) = (vec![Seal::sign(&network, &key, header)], header.clone());
        world.forge(liar, to, Message::Seals { header, seals });
    }
}

/// Only one honest node gets the certificate, and is then lost. The others close the change with the liars' seals, in the
/// place of their attestations.
fn assert_the_newcomer_gets_past_the_change(gets_rival_seals: bool) {
    let mut change = 0;
    play(plan(), |world| {
        replace_a_lost_key(world)?;
        world.wait_for("the edit", |it| it.map_changes().len() > 1)?;
        change = world.map_changes()[1];
        Ok(())
    });
    play(plan(), |world| {
        let unused = replace_a_lost_key(world)?;
        let have_closed = |it: &World, last| OTHERS.map(|at| it.tip_of(at) >= Some(last));
        world.wait_for("the ledger before", |it| {
            have_closed(it, change - 1).contains(&true)
        })?;
        let losses = [Topic::CertificatesUpTo(change), Topic::CommitVotesAlone].map(|to| {
            let machines = OTHERS.into();
            world.begin(Fault::Deaf { machines, to })
        });
        for liar in LIARS {
            let useless = Statement::Attest(Value([7; 32]));
            declare(world, liar, &OTHERS, change, useless);
        }
        world.wait_for("the holder", |it| it.tip_of(HOLDER) >= Some(change))?;
        assert_eq!(world.map_changes()[1], change);
        let header = world.header(change).clone();
        world.run_for(300)?;
        assert_eq!(have_closed(world, change), [false; 3]);
        liars_seal(world, &OTHERS, &header);
        world.wait_for("the change", |it| have_closed(it, change) == [true; 3])?;
        world.begin(Fault::Depart(HOLDER));
        world.run_for(500)?;
        losses.into_iter().for_each(|fault| world.end(fault));
        world.close_ledgers(WINDOW)?;

        let rival = Header {
            parent: Hash([7; 32]),
            ..header
        };
        world.end(unused);
        for _ in 0..6_000 {
            if gets_rival_seals {
                liars_seal(world, &[NEWCOMER], &rival);
            }
            world.run_for(10)?;
            if world.tip_of(NEWCOMER) > Some(change) {
                return Ok(());
            }
        }
        let tip = world.tip_of(NEWCOMER);
        panic!("after a minute the newcomer is at {tip:?}, and ledger {change} is the change");
    });
}

#[test]
fn a_newcomer_counts_a_liars_true_seal_though_it_got_a_rival_first() {
    assert_the_newcomer_gets_past_the_change(true);
}

/// The control.
#[test]
fn it_counts_that_seal_where_there_is_no_rival() {
    assert_the_newcomer_gets_past_the_change(false);
}
