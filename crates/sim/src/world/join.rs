//! A process whose disk lacks even the genesis. It fetches that, and then starts anew as any other.

use std::sync::Arc;

use trellis_replica::{Effect, Input, Joining};

use super::World;
use crate::event::Event;
use crate::fault::Aftermath;
use crate::incarnation::Incarnation;

const ASK_GAP_MS: u64 = 250;

impl World {
    pub(super) fn begin_joining(&mut self, at: usize) {
        self.log.record(
            self.now_ms,
            format_args!("node {at} starts without a genesis"),
        );
        let machine = &mut self.machines[at];
        (machine.incarnations, machine.joining) = (
            machine.incarnations + 1,
            Some(Joining::new(self.chain.network)),
        );
        self.reset_links(at);
        self.ask_for_genesis(self.incarnation(at));
    }

    pub(super) fn ask_for_genesis(&mut self, incarnation: Incarnation) {
        let machine = &mut self.machines[incarnation.machine];
        let (now, is_alive) = (
            machine.clock(self.now_ms, 0),
            machine.incarnations == incarnation.number,
        );
        let Some(joining) = machine.joining.as_mut().filter(|_| is_alive) else {
            return;
        };
        if let Some(Effect::Send { to, message }) = joining.advance(now) {
            self.send(incarnation, to, message);
        }
        self.events
            .add(self.now_ms + ASK_GAP_MS, Event::Join(incarnation));
    }

    pub(super) fn input_while_joining(&mut self, at: usize, input: Input) {
        let machine = &mut self.machines[at];
        let Some(genesis) = machine
            .joining
            .as_mut()
            .and_then(|joining| joining.handle(input))
        else {
            return;
        };
        // If the disk is full or the machine crashes, the next start finds no genesis and asks again.
        let written = trellis_store::write_genesis(Arc::new(machine.disk.clone()), &genesis, &[]);
        let aftermath = machine
            .fault_state
            .fused
            .filter(|_| written.is_err())
            .unwrap_or(Aftermath::Kept);
        self.tally.reach(crate::RarePath::GenesisFetched);
        self.crash(at, aftermath);
        self.start_soon(at, 20);
    }
}
