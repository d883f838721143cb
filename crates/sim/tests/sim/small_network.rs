//! `small.toml` on machines that fill, with clients that pay only at honest nodes.

use std::ops::Range;

use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Conduct, Fault, Graph, Hardware, Load, Plan, World};

pub struct Run {
    pub world: World,
    pub load: Load,
    pub honest: Vec<usize>,
    pub waits_ms: Vec<(u64, u64)>,
    /// How often clients were sent away, or gave up waiting.
    pub retries: u64,
}

impl Run {
    /// After five seconds without payments, and five with `rate` a second. It has outputs for `seconds` in all.
    /// The lies of the firm `liar` are forged by hand.
    pub fn start(hardware: Hardware, rate: u64, seconds: u64, liar: Option<usize>) -> Run {
        Run::seeded(1, hardware, rate, seconds, liar)
    }

    pub fn seeded(
        seed: u64,
        hardware: Hardware,
        rate: u64,
        seconds: u64,
        liar: Option<usize>,
    ) -> Run {
        let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
        let liars = Vec::from_iter(liar.into_iter().flat_map(|firm| network.nodes_of(firm)));
        let lies = |node: &usize| (NodeId(*node as u16), Conduct::Lies(Lie::BadHistory));
        let world = World::new(Plan {
            charter: network.staged_charter(),
            hardware: Some(Hardware {
                packet_bytes: 60_000,
                ..hardware
            }),
            liars: liars.iter().map(lies).collect(),
            payment_gap_ms: None,
            spare_outputs: (rate * seconds) as usize,
            large_files: true,
            work_ms: 1,
            ..Plan::calm(seed, Graph::of_network(&network).unwrap())
        });
        let shares = (0..).zip(network.shares_of_load());
        let shares = shares.map(|(node, share)| share * u64::from(!liars.contains(&node)));
        let mut run = Run {
            world,
            load: Load::new(1, 0, shares),
            honest: Vec::from_iter((0..network.nodes.len()).filter(|it| !liars.contains(it))),
            waits_ms: Vec::new(),
            retries: 0,
        };
        run.pass(5);
        run.load.rate = rate;
        run.pass(5);
        run
    }

    /// Returns the time that it took, by the simulator's clock.
    pub fn pass(&mut self, seconds: u64) -> Range<u64> {
        let from_ms = self.world.now_ms();
        self.pass_ms(seconds * 1_000);
        from_ms..self.world.now_ms()
    }

    pub fn pass_ms(&mut self, ms: u64) {
        self.load.run(&mut self.world, ms).unwrap();
        let outcome = self.load.take_outcome();
        self.waits_ms.extend(outcome.waits_ms);
        self.retries += outcome.retries;
    }

    pub fn suffer(&mut self, fault: Fault, seconds: u64) {
        let fault = self.world.begin(fault);
        self.pass(seconds);
        self.world.end(fault);
    }

    pub fn machines(&self) -> Range<usize> {
        0..self.world.machine_count()
    }

    /// Of the payments that were first sent in `due_ms`. Those that still wait count at their age.
    pub fn p99_ms(&self, due_ms: Range<u64>) -> u64 {
        let waiting = self.load.waiting_since_ms();
        let waiting = waiting.map(|since_ms| (since_ms, self.world.now_ms() - since_ms));
        let all = self.waits_ms.iter().copied().chain(waiting);
        let of_then = all.filter(|(since_ms, _)| due_ms.contains(since_ms));
        let mut waits_ms = Vec::from_iter(of_then.map(|(_, ms)| ms));
        waits_ms.sort_unstable();
        waits_ms[waits_ms.len() * 99 / 100]
    }
}
