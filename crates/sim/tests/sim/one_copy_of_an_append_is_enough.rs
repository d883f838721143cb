//! A gateway's dispatcher against real replicas: each append goes to node 0, and node 1 is its lookout.

use trellis_client::api::Progress;
use trellis_client::dispatch::{Dispatcher, Errand, Offered};
use trellis_ledger::Hash;
use trellis_quorum::NodeId;
use trellis_replica::{self as replica, Answer};
use trellis_sim::liars::Lie;
use trellis_sim::{Broken, Conduct, Fault, Graph, Plan, World, Writer};

const APPENDS: usize = 100;
const GAP_MS: u64 = 50;
const STEP_MS: u64 = 5;
const LIFE_MS: u64 = 140_000;

#[derive(Debug)]
struct Tally {
    /// In rising order.
    waits_ms: Vec<u64>,
    offers: usize,
}

impl Tally {
    fn worst_ms(&self) -> u64 {
        self.waits_ms[APPENDS - 1]
    }
}

/// Seven firms that each need five. They are 60 ms apart, but for the gateway's three.
fn network(seed: u64, lie: Option<Lie>) -> (World, Writer) {
    let mut plan = Plan::calm(seed, Graph::flat(5, 7));
    let one_way_ms = |from, to| if from < 3 && to < 3 { 3 } else { 60 };
    plan.graph.one_way_ms =
        Vec::from_iter((0..7).map(|from| (0..7).map(|to| one_way_ms(from, to)).collect()));
    (plan.charter.protocol, plan.ledgers, plan.payment_gap_ms) = (2, 6_000, Some(200));
    plan.liars = lie
        .map(|it| (NodeId(0), Conduct::Lies(it)))
        .into_iter()
        .collect();
    let mut world = World::new(plan);
    world.run_for(4_000).unwrap();
    let writer = Writer::new(world.network(), "f1", 0, "f1");
    let opening = writer.opening(&world.admin_of("f1"), world.ledger_time_ms() + LIFE_MS);
    world.submit(1, opening);
    assert!(
        world
            .run_until(20_000, |it| it.accounts().get(&writer.address).is_some())
            .unwrap()
    );
    world.run_for(1_000).unwrap();
    (world, writer)
}

fn progress(world: &mut World, node: usize, ids: &[Hash]) -> Vec<Progress> {
    Vec::from_iter(world.progress(node, ids).into_iter().map(|it| match it {
        replica::Progress::Unseen => Progress::Unseen,
        replica::Progress::Batched => Progress::Batched,
        replica::Progress::Listed => Progress::Listed,
    }))
}

/// Every node says that it has taken each append on, whatever has become of it.
fn write(world: &mut World, mut writer: Writer, nodes: [usize; 3]) -> Result<Tally, Broken> {
    let (mut dispatcher, mut flights) = (Dispatcher::new(3), Vec::new());
    let (began_ms, mut waits_ms, mut offers) = (world.now_ms(), Vec::new(), 0);
    while waits_ms.len() < APPENDS {
        let now_ms = world.now_ms();
        assert!(
            now_ms < began_ms + 60_000,
            "{}some appends never landed",
            world.account()
        );
        let signed = waits_ms.len() + flights.len();
        if signed < APPENDS && now_ms >= began_ms + signed as u64 * GAP_MS {
            let payment = writer.append(Vec::new(), world.ledger_time_ms() + LIFE_MS);
            let id = payment.view().id(&world.network());
            dispatcher.send(now_ms, id, payment);
            flights.push((id, now_ms));
        }
        let has_closed = |id: &Hash| {
            let answer = world.replica(2).unwrap().payment(id);
            matches!(answer, Answer::Confirmed { .. })
        };
        for (id, signed_ms) in flights.extract_if(.., |(id, _)| has_closed(id)) {
            dispatcher.end(now_ms, &id, true);
            waits_ms.push(now_ms - signed_ms);
        }
        for errand in dispatcher.poll(now_ms) {
            match errand {
                Errand::Offer {
                    node, id, payment, ..
                } => {
                    offers += 1;
                    world.submit(nodes[node], payment);
                    dispatcher.on_offer(now_ms, node, &id, Offered::Taken);
                }
                Errand::Ask { node, ids } => {
                    let seen = progress(world, nodes[node], &ids);
                    dispatcher.on_progress(now_ms, node, &ids, &seen);
                }
            }
        }
        world.run_for(STEP_MS)?;
    }
    waits_ms.sort_unstable();
    Ok(Tally { waits_ms, offers })
}

fn run(seed: u64, lie: Option<Lie>, fault: Option<Fault>, nodes: [usize; 3]) -> Tally {
    let (mut world, writer) = network(seed, lie);
    if let Some(fault) = fault {
        world.begin(fault);
    }
    write(&mut world, writer, nodes).unwrap_or_else(|broken| panic!("{}{broken}", world.account()))
}

#[test]
fn among_honest_nodes_no_append_needs_a_second_copy() {
    for seed in 0..4 {
        let tally = run(seed, None, None, [0, 1, 2]);
        assert_eq!(tally.offers, APPENDS, "seed {seed}");
    }
}

/// A faulty validator slows the slots that it leads, whoever is sent to. So its cost is counted against a gateway that prefers it least.
fn assert_cost(lie: Option<Lie>, fault: Option<Fault>, most_ms: u64) {
    for seed in 0..2 {
        let [first, last] = [[0, 1, 2], [1, 2, 0]].map(|it| run(seed, lie, fault.clone(), it));
        let cost_ms = first.worst_ms().saturating_sub(last.worst_ms());
        assert!(
            cost_ms <= most_ms,
            "{lie:?}, {fault:?} cost {cost_ms} ms with seed {seed}"
        );
    }
}

#[test]
fn a_packer_that_hangs_costs_a_quarter_of_a_second_at_most() {
    assert_cost(None, Some(Fault::Pause(0)), 250);
}

#[test]
fn a_packer_whose_batches_reach_only_the_lookout_costs_under_a_second() {
    let (pairs, noticed) = (Vec::from_iter((2..7).map(|to| (0, to))), false);
    assert_cost(None, Some(Fault::Cut { pairs, noticed }), 999);
}

#[test]
fn a_packer_that_lies_costs_under_a_second() {
    for lie in [
        Lie::Withhold,
        Lie::ForkLane,
        Lie::Equivocate,
        Lie::Invalid,
        Lie::Garble,
        Lie::Stuff,
    ] {
        assert_cost(Some(lie), None, 999);
    }
}

#[test]
fn a_lookout_sees_an_append_in_a_batch_and_then_in_a_proposal_and_never_one_that_was_not_sent() {
    let (mut world, mut writer) = network(0, None);
    let [sent, unsent] =
        [(); 2].map(|()| writer.append(Vec::new(), world.ledger_time_ms() + LIFE_MS));
    let ids = [&sent, &unsent].map(|it| it.view().id(&world.network()));
    world.submit(0, sent);
    let mut seen = Vec::new();
    for _ in 0..2_000 {
        seen.push(progress(&mut world, 1, &ids));
        world.run_for(1).unwrap();
    }
    seen.dedup();
    let stages = [Progress::Unseen, Progress::Batched, Progress::Listed];
    assert_eq!(seen, stages.map(|it| [it, Progress::Unseen]));
    assert!(world.confirmation(&ids[0]).is_some());
}
