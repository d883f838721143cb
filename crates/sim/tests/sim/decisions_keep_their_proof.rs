//! Two of three firms make a quorum. Two close ledgers while the third is cut off, and then one of them leaves for good.
//!
//! The survivor's seal alone convinces nobody, so the third firm needs each slot's commit certificate. The survivor must
//! still have it, however long ago the slot was, and whenever it lost power.

use trellis_scp::Kind;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Graph, Hardware, Plan, Topic, World};

use crate::stage::{Scene, apart, crash, never_resting, nodes, play, spaced};

fn two_of_three() -> Plan {
    let mut plan = Plan::calm(0, Graph::flat(2, 3));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (0, 1);
    plan.payment_gap_ms = None;
    plan
}

fn deaf(machine: usize, to: Topic) -> Fault {
    let machines = vec![machine];
    Fault::Deaf { machines, to }
}

fn first_firm_leaves(world: &mut World, faults: &[FaultId]) -> Result<(), Broken> {
    world.begin(Fault::Depart(0));
    faults.iter().for_each(|fault| world.end(*fault));
    assert!(world.demand_progress(nodes([1, 2]))?);
    Ok(())
}

#[test]
fn a_laggard_gets_the_certificates_of_slots_that_have_left_the_vote_journal() {
    play(never_resting(two_of_three()), |world| {
        let faults = [apart(2, [0, 1], true), deaf(1, Topic::Seals)].map(|it| world.begin(it));
        world.close_ledgers(100)?;
        first_firm_leaves(world, &faults)
    });
}

/// The survivor reads the last vote to commit together with the acceptance, so one turn both decides and closes.
#[test]
fn no_power_cut_leaves_a_node_with_a_ledger_but_without_its_certificate() {
    for fuse in 0..8 {
        play(two_of_three(), |world| {
            let slot = world.await_slot_led_by(|leaders| leaders[0] == 0)?;
            world.rest_before(slot)?;
            let faults = [apart(2, [0, 1], true), deaf(1, Topic::Seals)].map(|it| world.begin(it));
            world.wait_for("its vote", |it| it.said(1, slot, Kind::Commit).is_some())?;
            let pause = world.begin(Fault::Pause(1));
            world.run_for(100)?;
            assert!(world.said(0, slot, Kind::Accept).is_some());
            let power_cut = world.begin(Fault::Crash {
                machines: vec![1],
                fuse: Some(fuse),
                disk: Aftermath::Synced,
            });
            world.end(pause);
            world.wait_for("the power cut", |it| it.replica(1).is_none())?;
            first_firm_leaves(world, &[faults[0], faults[1], power_cut])
        });
    }
}

/// The survivor's record of one ledger rots, and it fetches that ledger again, which comes without a certificate.
/// A later slot's certificate must then do.
fn laggard_follows_a_survivor(is_damaged: bool) {
    play(never_resting(spaced(two_of_three(), 500)), |world| {
        let faults = [apart(2, [0, 1], true), deaf(1, Topic::Seals)].map(|it| world.begin(it));
        world.close_ledgers(20)?;
        let slot = world.height() - 5;
        world.close_ledgers(100)?;
        world.run_for(200)?;
        let certificate = |world: &World| world.history(1)?.certificate(slot).unwrap();
        let vote = certificate(world).unwrap().statements().next().unwrap();
        let down = world.begin(crash([1], Aftermath::Synced));
        if is_damaged {
            assert!(world.damage_copies_of(1, &vote.signature.0) > 0);
        }
        world.end(down);
        world.close_ledgers(100)?;
        world.wait_for("the ledger", |it| it.header_at(1, slot).is_some())?;
        assert_eq!(certificate(world).is_none(), is_damaged);
        world.begin(Fault::Depart(0));
        faults.into_iter().for_each(|fault| world.end(fault));
        let height = world.height();
        let is_level = world.run_until(120_000, |it| it.tip_of(2) >= Some(height))?;
        assert!(is_level, "the laggard is stranded before ledger {slot}");
        Ok(())
    });
}

/// The control for the next.
#[test]
fn a_laggard_follows_a_survivor_that_has_started_again() {
    laggard_follows_a_survivor(false);
}

#[test]
fn a_laggard_follows_a_survivor_whose_certificate_of_one_slot_has_rotted() {
    laggard_follows_a_survivor(true);
}

/// No simulated node prunes, so the laggard is deaf to the old certificates instead. They reach further than a run of headers.
fn laggard_follows_past_pruned_certificates(kbit_s: Option<u64>) {
    let plan = Plan {
        hardware: kbit_s.map(|_| Hardware::default()),
        ..never_resting(two_of_three())
    };
    play(plan, |world| {
        let faults = [apart(2, [0, 1], true), deaf(1, Topic::Seals)].map(|it| world.begin(it));
        for _ in 0..43 {
            world.close_ledgers(100)?;
        }
        world.begin(deaf(2, Topic::CertificatesUpTo(world.height() - 50)));
        world.begin(Fault::Depart(0));
        if let Some(kbit_s) = kbit_s {
            let machines = vec![2];
            world.begin(Fault::Throttle { machines, kbit_s });
        }
        faults.into_iter().for_each(|fault| world.end(fault));
        let (height, limit_ms) = (world.height(), kbit_s.map_or(120_000, |_| 600_000));
        let is_level = world.run_until(limit_ms, |it| it.tip_of(2) > Some(height))?;
        assert!(is_level, "the laggard is stranded at {:?}", world.tip_of(2));
        Ok(())
    });
}

#[test]
fn a_laggard_follows_a_survivor_that_has_pruned_thousands_of_certificates() {
    laggard_follows_past_pruned_certificates(None);
}

/// Each reply of headers takes longer than a peer is usually given.
#[test]
fn it_does_so_over_a_thin_link_too() {
    for kbit_s in [400, 1_500] {
        laggard_follows_past_pruned_certificates(Some(kbit_s));
    }
}
