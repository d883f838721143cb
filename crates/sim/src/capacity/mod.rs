//! Processors and links that fill.
//!
//! Where work takes no time and links carry any amount, a node can answer trouble with any number of messages and never
//! suffer for it. On real machines those messages make the next slot late too, and the network can collapse. So a plan
//! may give its machines [`Hardware`]. Each then pays simulated time for what it does, and its messages queue:
//!
//! ```text
//! turn -> outbox -> socket -> uplink -> distance -> downlink -> socket -> next turn
//! ```
//!
//! Prices are fixed numbers, and never a reading of the clock, so a seed still decides the whole run.

pub mod cost;

mod connections;
mod pipe;
mod processor;

#[cfg(test)]
mod tests;

pub use connections::{Connections, Place, Route, Write};
pub use pipe::{Direction, Pipe};
pub use processor::{Processor, Work};

/// What each machine has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hardware {
    /// In thousandths of a core. Less than a whole one stands for a share of a machine that others keep busy.
    pub millicores: u64,
    /// Of the uplink, and of the downlink.
    pub kbit_s: u64,
    pub packet_bytes: u64,
    /// What the API takes to refuse a payment without checking it.
    pub refusal_us: u64,
}

impl Default for Hardware {
    fn default() -> Hardware {
        Hardware {
            millicores: 2_000,
            kbit_s: 1_000_000,
            packet_bytes: 1_500,
            refusal_us: 2,
        }
    }
}

pub struct Capacity {
    pub hardware: Hardware,
    /// By machine.
    pub processors: Vec<Processor>,
    /// By machine, and then by [`Direction`].
    pipes: Vec<[Pipe; 2]>,
    pub connections: Connections,
}

impl Capacity {
    pub fn new(hardware: Hardware, machines: usize) -> Capacity {
        let pipes = |_| [(); 2].map(|()| Pipe::new(hardware.kbit_s));
        Capacity {
            hardware,
            processors: vec![Processor::new(hardware.millicores); machines],
            pipes: (0..machines).map(pipes).collect(),
            connections: Connections::new(machines),
        }
    }

    pub fn pipe(&mut self, machine: usize, direction: Direction) -> &mut Pipe {
        &mut self.pipes[machine][direction as usize]
    }
}
