//! Times one node's work in a good slot, on 45 firms of three validators around a top tier of 13. The node runs the
//! rules after every single statement, which is the worst case.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_quorum::{Fbas, NodeId, QuorumSet};
use trellis_scp::{Config, Slot, Statement, Timing, Value};

const VALUE: Value = Value([1; 32]);
const TIMING: Timing = Timing {
    led_rounds: 0,
    first_round_ms: 600,
    round_increment_ms: 0,
    first_ballot_ms: 1000,
    ballot_increment_ms: 0,
    max_ms: 1000,
};

fn start(fbas: &Arc<Fbas>, node: NodeId, led_rounds: u32) -> Slot {
    let mut slot = Slot::new(
        Config {
            fbas: fbas.clone(),
            node,
            voting: true,
            timing: Timing {
                led_rounds,
                ..TIMING
            },
        },
        0,
    );
    slot.set_leaders(fbas.nodes().iter().collect(), 0);
    slot.propose(VALUE);
    slot
}

/// All that the network says in a good slot, step by step, each step in a random order.
fn transcript(fbas: &Arc<Fbas>, led_rounds: u32, rng: &mut ChaCha8Rng) -> Vec<(NodeId, Statement)> {
    let mut slots: Vec<_> = fbas
        .nodes()
        .iter()
        .map(|node| (node, start(fbas, node, led_rounds)))
        .collect();
    let mut transcript = Vec::new();
    while slots.iter().any(|(_, slot)| slot.externalized().is_none()) {
        slots.shuffle(rng);
        let heard = transcript.len();
        for (node, slot) in &mut slots {
            transcript[..heard]
                .iter()
                .for_each(|(from, statement)| slot.receive(*from, statement).unwrap());
            slot.advance(0);
            transcript.extend(slot.take_statement().map(|saved| (*node, saved.statement)));
        }
    }
    transcript
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let voice = |firm: u16| QuorumSet::flat(2, (3 * firm..3 * firm + 3).map(NodeId));
    // Each firm also names the next, so that every node's statements count.
    let firms = (0..45).flat_map(|own| {
        let trusted: Vec<_> = (0..45)
            .filter(|firm| *firm < 13 || *firm == own + 1 || rng.random_bool(0.1))
            .map(voice)
            .collect();
        vec![QuorumSet::nested((trusted.len() * 7).div_ceil(10), trusted); 3]
    });
    let fbas = Arc::new(Fbas::new(firms.collect()));
    for led_rounds in [6, 0] {
        let transcript = transcript(&fbas, led_rounds, &mut rng);
        let started = Instant::now();
        for node in fbas.nodes().iter() {
            let mut slot = start(&fbas, node, led_rounds);
            for (from, statement) in &transcript {
                slot.receive(*from, statement).unwrap();
                slot.advance(0);
                black_box((
                    slot.take_statement(),
                    slot.wanted(),
                    slot.wants_proposal(),
                    slot.next_deadline(),
                ));
            }
            assert!(slot.decided_on_first_ballot());
        }
        let each = started.elapsed() / fbas.node_count() as u32;
        println!(
            "{led_rounds} led rounds: {} statements, {each:.2?} a slot",
            transcript.len()
        );
    }
}
