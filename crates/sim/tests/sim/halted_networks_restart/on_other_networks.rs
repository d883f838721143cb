//! Restarts of `meridian.toml`, and of networks that a seed draws.

use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::{NamedQuorumSet, Roster};
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Broken, Conduct, Fault, FaultKind, Graph, Plan, SeededRng, World};

use super::{all_go_on, names, plan, sign_proved};
use crate::stage::{Scene, crash, play};

fn machines_of(roster: &Roster, firms: &[usize]) -> Vec<usize> {
    let nodes = firms.iter().flat_map(|firm| roster.nodes_of(*firm).iter());
    nodes.map(|node| node.index()).collect()
}

#[test]
fn meridian_goes_on_without_five_of_its_top_firms_which_then_return() {
    let network = Network::parse(include_str!("../../../../../networks/meridian.toml")).unwrap();
    let mut plan = Plan::calm(0, Graph::of_network(&network).unwrap());
    plan.charter.safety_margin = 2;
    play(plan, |world| {
        let (halted, lost) = (Roster::new(world.map().clone()), [1, 4, 6, 9, 12]);
        let away = machines_of(&halted, &lost);
        let cut = world.begin(Fault::partition(&away, world.machine_count(), true));
        world.run_for(2_000)?;
        let signed = sign_proved(world, &halted, 2, &lost);
        let staying = Vec::from_iter((0..world.machine_count()).filter(|at| !away.contains(at)));
        for at in &staying {
            world.install_restart(*at, &signed);
        }
        all_go_on(world, &halted, &staying)?;
        world.end(cut);
        world.close_ledgers(3)
    });
}

/// The seed draws the firms, the pace, a liar, who is lost and how, and faults while the operators install the restart.
/// It takes one of `cores`, each a number of firms and how many of them every firm needs.
fn drawn_restart(seed: u64, cores: [(usize, usize); 3]) {
    use FaultKind::*;
    let rng = &mut SeededRng::new(seed);
    let (core, need) = rng.one_of(cores);
    let trusts = NamedQuorumSet::of_firms(need as u32, names(0..core));
    let firms = (0..core + rng.count(0..=2)).map(|_| (rng.one_of([1, 1, 3]), trusts.clone()));
    let graph = Graph::new("a core and others", Vec::from_iter(firms));
    let mut plan = plan(seed, rng.one_of([1, 2, 5, 12]), &[]);
    plan.graph = graph.with_watcher(rng.count(0..=core - 1));
    plan.charter.ledger_ms = rng.one_of([0, 300]);
    plan.payment_gap_ms = Some(100);
    plan.snapshots = rng.percent(50).then_some(Schedule {
        ledgers: 12,
        outputs: u64::MAX,
        chunk_outputs: 50,
    });
    let halted = Roster::new(plan.graph.map.clone());
    let lost = rng.some_of(0..core, core - need + 1);
    let away = machines_of(&halted, &lost);
    let validators = Vec::from_iter(halted.validators().iter());
    let liar = rng.pick(&validators).copied().filter(|_| rng.percent(50));
    plan.liars = Vec::from_iter(liar.map(|node| (node, Conduct::Lies(rng.one_of(Lie::ALL)))));

    play(plan, |world| {
        let count = world.machine_count();
        world.run_for(rng.within(0..=1_500))?;
        let loss = world.begin(match rng.percent(50) {
            true => crash(away.clone(), Aftermath::Torn),
            false => Fault::partition(&away, count, rng.percent(50)),
        });
        world.run_for(rng.within(0..=4_000))?;
        let signed = sign_proved(world, &halted, 1, &lost);
        let staying = (0..count).filter(|at| !away.contains(at));
        let mut staying = rng.some_of(staying, count - away.len());
        let mut faults = Vec::from_iter(rng.percent(50).then_some(loss));
        for at in &staying {
            world.install_restart(*at, &signed);
            if rng.percent(25) {
                let kinds = [Kill, CrashInWrite, PowerCut, Pause, Partition, Lag, Deaf];
                faults.push(world.begin(rng.one_of(kinds).draw(rng, count)));
            }
            if !faults.is_empty() && rng.percent(25) {
                world.end(faults.swap_remove(rng.count(0..=faults.len() - 1)));
            }
            world.run_for(rng.within(0..=400))?;
        }
        world.run_for(rng.within(0..=2_000))?;
        faults.into_iter().for_each(|fault| world.end(fault));
        // A survivor's liar can hold the restart up, but nothing worse.
        let is_needed = |at: &usize| machines_of(&halted, &Vec::from_iter(0..core)).contains(at);
        let liar = liar.map(|node| node.index());
        if liar.is_some_and(|at| staying.contains(&at) && is_needed(&at)) {
            world.run_for(8_000)?;
            let liar = halted.firm_index(NodeId(liar.unwrap() as u16));
            return plan_again_without(world, &halted, &lost, liar);
        }
        staying.retain(|at| Some(*at) != liar);
        all_go_on(world, &halted, &staying)
    });
}

/// If the network is still halted, and enough survivors are left for a proof, they must get past what the liar did.
fn plan_again_without(
    world: &mut World,
    halted: &Roster,
    lost: &[usize],
    liar: usize,
) -> Result<(), Broken> {
    let (core, lost) = (halted.core_firms().len(), [lost, &[liar]].concat());
    if world.map() != halted.map() || core - lost.len() <= core.div_ceil(2) {
        return Ok(());
    }
    let away = machines_of(halted, &lost);
    world.begin(crash(machines_of(halted, &[liar]), Aftermath::Synced));
    let signed = sign_proved(world, halted, 1, &lost);
    for at in (0..world.machine_count()).filter(|at| !away.contains(at)) {
        world.install_restart(at, &signed);
    }
    // The first plan may have been in a ledger already, and then comes into force after all.
    world.wait_for("either restart", |world| world.map() != halted.map())
}

/// `RESTART_SEEDS=100..2000` tries others than `default`.
fn restart_seeds(default: &str) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("RESTART_SEEDS").unwrap_or(default.into());
    let (from, to) = seeds.split_once("..").unwrap();
    (from.parse().unwrap()..to.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn drawn_restarts_keep_every_promise() {
    restart_seeds("0..40").for_each(|seed| drawn_restart(seed, [(8, 6), (9, 7), (10, 7)]));
}

#[test]
fn drawn_restarts_with_a_survivor_to_spare_get_past_a_liar() {
    restart_seeds("0..12").for_each(|seed| drawn_restart(seed, [(8, 7), (9, 8), (10, 8)]));
}
