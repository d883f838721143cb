//! A flooder says that it hears nobody, and asks for everything. It also contradicts itself, and then its word moves few messages.

use trellis_ledger::{Header, Seal};
use trellis_quorum::NodeId;
use trellis_replica::Message;
use trellis_sim::liars::{Lie, ask_for_everything};
use trellis_sim::network::test_key;
use trellis_sim::{Conduct, Graph, Plan, World};

const FIRMS: usize = 13;
const HONEST: usize = 9;

fn started(lie: Option<Lie>) -> World {
    let mut plan = Plan::calm(0, Graph::flat(HONEST, FIRMS));
    plan.graph.one_way_ms = vec![vec![120; FIRMS]; FIRMS];
    (plan.ledgers, plan.payment_gap_ms, plan.tuning.rest_ms) = (6_000, None, 0);
    let liars = (HONEST..FIRMS).filter_map(|it| Some((NodeId(it as u16), Conduct::Lies(lie?))));
    plan.liars = liars.collect();
    let mut world = World::new(plan);
    world.run_for(5_000).unwrap();
    world
}

/// By the honest nodes, in a second. It is timed over longer than one contradiction counts for.
fn messages_sent(lie: Option<Lie>) -> u64 {
    let mut world = started(lie);
    world.start_meter();
    world.run_for(40_000).unwrap();
    let readings = world.read_meter();
    let flows = (readings.traffic[..HONEST].iter()).flat_map(|it| it.sent.values());
    let sent = flows.map(|it| it.messages).sum::<u64>() / HONEST as u64;
    sent / 40
}

#[test]
fn in_a_flood_honest_nodes_send_at_most_a_tenth_more_than_usual() {
    let (calm, flood) = (messages_sent(None), messages_sent(Some(Lie::Flood)));
    assert!(
        10 * flood <= 11 * calm,
        "{calm} messages a second became {flood}"
    );
}

/// It may have been mended, and have a broken link.
#[test]
fn a_liar_that_has_stopped_has_words_carried_to_it_again() {
    let mut world = started(Some(Lie::BadHistory));
    let keys = Vec::from_iter(world.map().firms.iter().map(|firm| firm.nodes[0].key));
    let is_carried_for = |world: &mut World| {
        world.overhear();
        world.forge(HONEST, &[0], ask_for_everything(world.height() + 1, &keys));
        world.run_for(1_000).unwrap();
        let mut said = world.overhear().into_iter();
        said.any(|it| matches!(it, Message::Carrying { to, .. } if to == keys[HONEST]))
    };
    assert!(is_carried_for(&mut world));

    let (network, key) = (world.network(), test_key(&format!("f{HONEST}-1")));
    for close_time_ms in [1, 2] {
        let header = Header {
            close_time_ms,
            sequence: world.height() + 2,
            ..world.header(world.height()).clone()
        };
        let seals = vec![Seal::sign(&network, &key, &header)];
        world.forge(HONEST, &[0], Message::Seals { header, seals });
    }
    world.run_for(500).unwrap();
    assert_eq!(world.replica(0).unwrap().evidence().count(), 1);
    assert!(!is_carried_for(&mut world));
    world.run_for(30_000).unwrap();
    assert!(is_carried_for(&mut world));
}
