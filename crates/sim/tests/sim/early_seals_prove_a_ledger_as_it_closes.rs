//! A reader believes a ledger as soon as its node has closed it, and believes no other.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::trust::Roster;
use trellis_ledger::{EARLY_SEALS_PROTOCOL, EarlySeal, Seal};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::Sealed;
use trellis_scp::Kind;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, TWO_SEEDS, far_apart, play, with_liars};

type Shown = Vec<(u64, usize, Sealed)>;

fn under(protocol: u16, mut plan: Plan) -> Plan {
    plan.charter.protocol = protocol;
    plan
}

fn small(protocol: u16) -> Plan {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let plan = Plan {
        payment_gap_ms: Some(20),
        ..Plan::calm(0, Graph::of_network(&network).unwrap())
    };
    under(protocol, plan)
}

/// Closes that many ledgers, and a few more for their seals to arrive. Returns what nodes had for clients on the former.
fn watch(world: &mut World, ledgers: u64) -> Shown {
    world.take_sealed();
    let first = world.height() + 13;
    world.close_ledgers(13 + ledgers + 24).unwrap();
    let mut shown = world.take_sealed();
    shown.retain(|(_, _, it)| (first..first + ledgers).contains(&it.sequence));
    shown
}

/// For each ledger that the validator `at` sealed: how long after that it could convince a reader who relies on its firm.
fn waits_ms(world: &World, shown: &Shown, at: usize) -> Vec<u64> {
    let (roster, me) = (Roster::new(world.map().clone()), NodeId(at as u16));
    let (network, firm) = (
        world.slot_after(world.header(0)).network,
        &roster.firm(me).name,
    );
    let own = || shown.iter().filter(|it| it.1 == at);
    let closings = own().filter(|it| it.2.signer == roster.key(me));
    let wait_ms = |(closed_ms, _, Sealed { sequence, .. }): &(u64, usize, Sealed)| {
        let (header, mut seals, mut early) = (world.header(*sequence), Vec::new(), Vec::new());
        let mut on_it = own().filter(|it| it.2.header == header.hash());
        let proof = on_it.find(|(_, _, it)| {
            let (signer, signature) = (it.signer, it.signature);
            match it.is_early {
                true => early.push(EarlySeal { signer, signature }),
                false => seals.push(Seal { signer, signature }),
            }
            roster.proves_early(&network, firm, header, &seals, &early)
        });
        proof.map_or(u64::MAX, |it| it.0.saturating_sub(*closed_ms))
    };
    let mut waits_ms = Vec::from_iter(closings.map(wait_ms));
    waits_ms.sort_unstable();
    waits_ms
}

/// The machines whose early seals on `sequence` have reached any peer.
fn early_signers(world: &World, shown: &Shown, sequence: u64) -> BTreeSet<usize> {
    let roster = Roster::new(world.map().clone());
    let early = (shown.iter()).filter(|(_, _, it)| it.is_early && it.sequence == sequence);
    BTreeSet::from_iter(early.map(|(_, _, it)| roster.id(&it.signer).unwrap().index()))
}

#[test]
fn in_every_firm_the_proof_is_there_when_the_ledger_closes() {
    play(small(EARLY_SEALS_PROTOCOL), |world| {
        let shown = watch(world, 30);
        for at in Roster::new(world.map().clone()).validators().iter() {
            let waits_ms = waits_ms(world, &shown, at.index());
            assert!(
                waits_ms.len() == 30 && waits_ms[15] <= 25,
                "{at:?}: {waits_ms:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn under_an_earlier_protocol_none_is_sent_and_the_proof_takes_another_delay() {
    play(small(EARLY_SEALS_PROTOCOL - 1), |world| {
        let shown = watch(world, 30);
        assert!(shown.iter().all(|(_, _, it)| !it.is_early));
        assert!((50..1_000).contains(&waits_ms(world, &shown, 0)[15]));
        Ok(())
    });
}

#[test]
fn a_liars_early_seals_prove_nothing_and_spoil_no_proof() {
    for (seed, lie) in (0..).zip([
        Lie::FalseSeal,
        Lie::SpoilProofs,
        Lie::HoardSeals,
        Lie::Equivocate,
    ]) {
        let plan = far_apart(with_liars(seed, Graph::flat(3, 4), &[(3, lie)]));
        play(under(EARLY_SEALS_PROTOCOL, plan), |world| {
            world.restart([1], Aftermath::Kept);
            let (shown, roster) = (watch(world, 20), Roster::new(world.map().clone()));
            let mut rivals = BTreeMap::<_, NodeSet>::new();
            for (_, _, it) in &shown {
                if it.header != world.header(it.sequence).hash() {
                    let signer = roster.id(&it.signer).unwrap();
                    rivals.entry(it.header).or_default().insert(signer);
                }
            }
            assert!(
                lie != Lie::FalseSeal
                    || shown
                        .iter()
                        .any(|(_, _, it)| it.is_early && rivals.contains_key(&it.header))
            );
            assert!(rivals.values().all(|it| !roster.holds_a_quorum(it)));
            let waits_ms = waits_ms(world, &shown, 0);
            assert!(
                waits_ms.len() == 20 && waits_ms[19] < u64::MAX,
                "{lie:?}: {waits_ms:?}"
            );
            Ok(())
        });
    }
}

fn deaf<const N: usize>(world: &mut World, topics: [Topic; N]) -> impl FnOnce(&mut World) + use<N> {
    let machines = vec![0];
    let faults = topics.map(|to| {
        world.begin(Fault::Deaf {
            machines: machines.clone(),
            to,
        })
    });
    move |world| faults.into_iter().for_each(|it| world.end(it))
}

/// A node that went by the proposal of that slot could sign the header of a ledger that never closes.
#[test]
fn a_slot_without_an_acceptance_stops_the_early_seals_after_it() {
    for seed in TWO_SEEDS {
        let plan = far_apart(Plan::calm(seed, Graph::flat(3, 4)));
        play(under(EARLY_SEALS_PROTOCOL, plan), |world| {
            let gap = world.height() + 13;
            let heal = deaf(world, [Topic::Slot(gap), Topic::Decision(gap)]);
            world.take_sealed();
            world.wait_for("a later acceptance", |it| {
                it.said(0, gap + 2, Kind::Accept).is_some()
            })?;
            world.run_for(1_000)?;
            let shown = world.take_sealed();
            assert!(early_signers(world, &shown, gap - 1).contains(&0));
            for sequence in gap..=gap + 2 {
                let signers = early_signers(world, &shown, sequence);
                assert!(!signers.is_empty() && !signers.contains(&0), "{signers:?}");
            }
            heal(world);
            world.wait_for("its return", |it| it.tip_of(0) > Some(gap + 12))
        });
    }
}

/// Payments in the later ones spend what the earlier ones made, which is on no disk of this node's.
#[test]
fn a_node_that_hears_no_acceptances_seals_a_whole_window_early_and_then_closes_those_ledgers() {
    for seed in 0..4 {
        let plan = far_apart(Plan::calm(seed, Graph::flat(3, 4)));
        play(under(EARLY_SEALS_PROTOCOL, plan), |world| {
            world.close_ledgers(20)?;
            let heal = deaf(
                world,
                [Topic::AcceptedCommits, Topic::Seals, Topic::History],
            );
            world.take_sealed();
            world.close_ledgers(14)?;
            let (tip, shown) = (world.tip_of(0).unwrap(), world.take_sealed());
            assert!(early_signers(world, &shown, tip + 12).contains(&0));
            assert!(!early_signers(world, &shown, tip + 13).contains(&0));
            heal(world);
            world.wait_for("its return", |it| it.tip_of(0) > Some(tip + 24))
        });
    }
}
