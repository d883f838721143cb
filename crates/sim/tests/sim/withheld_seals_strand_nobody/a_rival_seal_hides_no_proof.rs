//! The proof of a change of the map may need a liar's seal. That liar can also seal another header, for a newcomer alone.
//! Nor may a power cut part the ledger from that seal.

use trellis_ledger::trust::{Change, Follower, Node, Role};
use trellis_ledger::{Hash, Header, Seal};
use trellis_replica::{MapHistory, Message};
use trellis_scp::{Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Graph, Plan, Topic, World};

use crate::stage::{
    Scene, WINDOW, crash, declare, name_of, never_resting, play, slow_disks, with_liars,
};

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

/// Plays the edit once, to find out which ledger will make the change.
fn rehearse() -> u64 {
    let mut change = 0;
    play(plan(), |world| {
        replace_a_lost_key(world)?;
        world.wait_for("the edit", |it| it.map_changes().len() > 1)?;
        change = world.map_changes()[1];
        Ok(())
    });
    change
}

fn have_closed(world: &World, last: u64) -> [bool; 3] {
    OTHERS.map(|at| world.tip_of(at) >= Some(last))
}

/// Only one honest node gets the certificate. The others then lack the liars' attestations. Returns what keeps the
/// certificate from them.
fn leave_the_others_short(world: &mut World, change: u64) -> Result<[FaultId; 2], Broken> {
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
    world.run_for(300)?;
    assert_eq!(have_closed(world, change), [false; 3]);
    Ok(losses)
}

/// The holder is lost. The others close the change with the liars' seals, in the place of their attestations.
fn assert_the_newcomer_gets_past_the_change(gets_rival_seals: bool) {
    let change = rehearse();
    play(plan(), |world| {
        let unused = replace_a_lost_key(world)?;
        let losses = leave_the_others_short(world, change)?;
        let header = world.header(change).clone();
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

#[test]
fn a_power_cut_in_mid_write_never_keeps_a_change_without_the_seals_that_prove_it() {
    let (change, mut kept) = (rehearse(), 0);
    for delay_ms in (0..60).map(|it| 40 * it) {
        play(plan(), |world| {
            replace_a_lost_key(world)?;
            leave_the_others_short(world, change)?;
            world.run_for(delay_ms)?;
            let slow = world.begin(slow_disks(OTHERS, 1_000, 1_000));
            liars_seal(world, &OTHERS, &world.header(change).clone());
            world.wait_for("the change, in memory", |it| {
                (OTHERS.iter()).all(|at| it.replica(*at).unwrap().state().tip().sequence == change)
            })?;
            world.run_for(20)?;
            let machines = Vec::from_iter(0..world.machine_count());
            let pairs = (OTHERS.iter())
                .flat_map(|at| machines.iter().map(|from| (*from, *at)))
                .collect();
            let noticed = true;
            world.begin(Fault::Cut { pairs, noticed });
            let power_cut = world.begin(crash(OTHERS, Aftermath::Torn));
            [power_cut, slow].into_iter().for_each(|it| world.end(it));
            world.run_for(2_000)?;
            for history in OTHERS.map(|at| world.history(at).unwrap()) {
                if history.tip() == change {
                    kept += 1;
                    let mut client = Follower::from_genesis(&history.genesis(), "f4");
                    let listed = MapHistory::new(history).changes(0, change, 2).unwrap();
                    listed.iter().for_each(|it| _ = client.follow(it));
                    assert_eq!(client.sequence, change, "no proof, {delay_ms} ms later");
                }
            }
            Ok(())
        });
    }
    assert!(kept >= 10, "only {kept} disks kept the ledger");
}
