//! Restarts, mostly among ten firms that each need seven, with a safety margin of one. When four are lost the rest have no
//! quorum, and are just enough for a proof. Machine `n` is the validator of firm `fn`.
//!
//! The oracles hold the lost firms to the promises too, so a restart that dropped a ledger of theirs would fail here.

mod every_node_must_opt_in;
mod last_slots_outlast_the_halt;
mod latecomers_cross_one;
mod liars_cannot_fork_one;
mod on_other_networks;
mod survivors_go_on;
mod unfinished_ones_halt_nobody;
mod void_ones_stay_void;

use std::ops::Range;

use trellis_ledger::Charter;
use trellis_ledger::trust::{Restart, RestartVerdict, Roster, SignedEdit};
use trellis_sim::liars::Lie;
use trellis_sim::{Broken, Fault, Graph, Plan, World};

use crate::stage::{Scene, WINDOW, with_liars};

const SURVIVORS: Range<usize> = 0..6;
const LOST: Range<usize> = 6..10;
const WINDOWS: [u32; 2] = [WINDOW as u32, 1];

fn plan(seed: u64, window: u32, liars: &[(u16, Lie)]) -> Plan {
    let mut plan = with_liars(seed, Graph::flat(7, 10), liars);
    plan.charter = Charter {
        max_open_slots: window,
        safety_margin: 1,
        ..plan.charter
    };
    plan.payment_gap_ms = Some(30);
    plan
}

fn names(machines: impl IntoIterator<Item = usize>) -> Vec<String> {
    machines.into_iter().map(|at| format!("f{at}")).collect()
}

/// Leaves out all firms but the survivors.
fn propose(world: &World, survivors: Range<usize>) -> (SignedEdit, RestartVerdict) {
    let halted = Roster::new(world.map().clone());
    let gone = (0..world.machine_count()).filter(|at| !survivors.contains(at));
    let restart = Restart::propose(&halted, 1, names(survivors.clone()), names(gone), &|| true);
    let verdict = restart.judge(&halted, &|| true).unwrap();
    (world.sign_restart(restart), verdict)
}

fn install_proved(world: &mut World, survivors: Range<usize>) -> SignedEdit {
    let (signed, verdict) = propose(world, survivors.clone());
    assert_eq!(verdict, RestartVerdict::Proved);
    survivors.for_each(|at| world.install_restart(at, &signed));
    signed
}

fn has_restarted(world: &World, at: usize) -> bool {
    let firms = world
        .replica(at)
        .filter(|replica| world.tip_of(at) == Some(replica.state().tip().sequence))
        .map(|replica| replica.state().roster().map().firms.len());
    firms.is_some_and(|firms| firms < world.machine_count())
}

fn see_it_through(world: &mut World, machines: Range<usize>) -> Result<(), Broken> {
    world.wait_for("the restart", |world| {
        machines.clone().all(|at| has_restarted(world, at))
    })?;
    let confirmed = world.tally().payments_confirmed;
    for _ in 0..100 {
        if world.tally().payments_confirmed > confirmed {
            return Ok(());
        }
        world.close_ledgers(1)?;
    }
    panic!(
        "{}no payment was confirmed after the restart",
        world.account()
    );
}

fn cut_off(world: &mut World, side: Range<usize>) -> trellis_sim::FaultId {
    world.begin(Fault::partition(
        &Vec::from_iter(side),
        world.machine_count(),
        true,
    ))
}

/// Leaves out the `lost` firms, on the word of the other core firms.
fn sign_proved(world: &World, halted: &Roster, margin: u32, lost: &[usize]) -> SignedEdit {
    let name = |firm: &usize| halted.map().firms[*firm].name.clone();
    let (gone, mut survivors) = (Vec::from_iter(lost.iter().map(name)), halted.core_firms());
    survivors.retain(|firm| !gone.contains(firm));
    let restart = Restart::propose(halted, margin, survivors, gone, &|| true);
    assert_eq!(restart.judge(halted, &|| true), Ok(RestartVerdict::Proved));
    world.sign_restart(restart)
}

/// Requires that the machines cross the restart, and that payments are then confirmed.
fn all_go_on(world: &mut World, halted: &Roster, machines: &[usize]) -> Result<(), Broken> {
    let has_crossed = |world: &World, at: &usize| {
        let map = world.replica(*at).map(|it| it.state().roster().hash());
        map.is_some_and(|map| map != halted.hash())
    };
    world.wait_for("the restart", |world| {
        machines.iter().all(|at| has_crossed(world, at))
    })?;
    see_it_through(world, 0..0)
}
