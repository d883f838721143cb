//! The network between machines: how long a message takes, if it arrives, and which links are up.

use trellis_replica::{Channel, Message};

use super::fault::{Fault, Topic};
use super::rng::SeededRng;

/// Linux waits this much longer than the round trip before it sends a packet again.
const RETRANSMISSION_MARGIN_MS: u64 = 200;
const MAX_RETRANSMISSIONS: u32 = 15;

pub struct Links {
    machine_count: usize,
    /// By sender, then receiver.
    links: Vec<Link>,
}

#[derive(Clone, Default)]
pub struct Link {
    one_way_ms: u64,
    /// How many faults drop all that is sent this way, and how many of those have taken the link down.
    cuts: u32,
    noticed_cuts: u32,
    /// Counts the times that the link broke.
    connection: u64,
    /// The connection that the sender believes to be up.
    pub known: Option<u64>,
    /// By channel, when a packet that was lost will be sent for the last time.
    stalled_until_ms: [u64; Channel::ALL.len()],
}

impl Links {
    pub fn new(machine_count: usize, one_way_ms: impl Fn(usize, usize) -> u64) -> Links {
        let link = |at| Link {
            one_way_ms: one_way_ms(at / machine_count, at % machine_count),
            ..Link::default()
        };
        Links {
            machine_count,
            links: (0..machine_count * machine_count).map(link).collect(),
        }
    }

    pub fn link(&mut self, from: usize, to: usize) -> &mut Link {
        &mut self.links[from * self.machine_count + to]
    }

    /// Whether what is sent this way now gets through.
    pub fn is_open(&self, from: usize, to: usize) -> bool {
        let link = &self.links[from * self.machine_count + to];
        link.cuts == 0 && link.known == Some(link.connection)
    }

    /// Whatever connection there is between the two is over. Each has yet to learn of that.
    pub fn reset(&mut self, a: usize, b: usize) {
        self.link(a, b).connection += 1;
        self.link(b, a).connection += 1;
    }

    pub fn cut(&mut self, from: usize, to: usize, noticed: bool) {
        let link = self.link(from, to);
        link.cuts += 1;
        link.noticed_cuts += u32::from(noticed);
    }

    pub fn mend(&mut self, from: usize, to: usize, noticed: bool) {
        let link = self.link(from, to);
        link.cuts -= 1;
        link.noticed_cuts -= u32::from(noticed);
    }

    /// After how long each copy of a message arrives. There are none, one or two.
    pub fn delays<'a>(
        &mut self,
        rng: &mut SeededRng,
        faults: impl Iterator<Item = &'a Fault>,
        (from, to): (usize, usize),
        message: &Message,
        now_ms: u64,
    ) -> [Option<u64>; 2] {
        if !self.is_open(from, to) {
            return [None; 2];
        }
        let link = self.link(from, to);
        let mut delays = [
            Some(link.one_way_ms + rng.within(0..=link.most_jitter_ms())),
            None,
        ];
        for fault in faults {
            match fault {
                _ if fault.deafens(to, message) => return [None; 2],
                Fault::Delay { machines, ms } if machines.contains(&from) => {
                    delays.iter_mut().flatten().for_each(|delay| *delay += ms);
                }
                Fault::LosePackets { machines, percent } if machines.contains(&to) => {
                    let timeout_ms = 2 * link.one_way_ms + RETRANSMISSION_MARGIN_MS;
                    let until_ms = &mut link.stalled_until_ms[message.channel() as usize];
                    // What is sent at one instant, or during a stall, shares a packet.
                    if *until_ms < now_ms {
                        let losses = (0..MAX_RETRANSMISSIONS).take_while(|_| rng.percent(*percent));
                        *until_ms = now_ms + losses.map(|it| timeout_ms << it).sum::<u64>();
                    }
                    delays
                        .iter_mut()
                        .flatten()
                        .for_each(|delay| *delay += *until_ms - now_ms);
                }
                Fault::Dawdle { machines, ms }
                    if machines.contains(&from) && Topic::Proposals.covers(message) =>
                {
                    delays.iter_mut().flatten().for_each(|delay| *delay += ms);
                }
                Fault::Lag {
                    machines,
                    most_delay_ms,
                    loss_percent,
                    repeat_percent,
                } if machines.contains(&from) => {
                    if rng.percent(*loss_percent) {
                        return [None; 2];
                    }
                    if rng.percent(*repeat_percent) {
                        delays[1] = delays[0];
                    }
                    delays
                        .iter_mut()
                        .flatten()
                        .for_each(|delay| *delay += rng.spread(1..=*most_delay_ms));
                }
                _ => {}
            }
        }
        delays
    }
}

impl Link {
    fn most_jitter_ms(&self) -> u64 {
        self.one_way_ms / 8 + 1
    }

    pub fn one_way_ms(&self) -> u64 {
        self.one_way_ms
    }

    /// The connection that is up, if both ends are running.
    pub fn connection(&self) -> Option<u64> {
        (self.noticed_cuts == 0).then_some(self.connection)
    }
}
