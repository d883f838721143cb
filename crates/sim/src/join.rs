//! A process whose disk lacks even the genesis. It fetches that, and then starts anew as any other.

use std::sync::Arc;

use trellis_replica::{Effect, Input, Joining};

use super::event::{Event, Life};
use super::fault::Aftermath;
use super::world::World;

const ASK_GAP_MS: u64 = 250;

impl World {
    pub(super) fn begin_joining(&mut self, at: usize) {
        self.story.tell(
            self.now_ms,
            format_args!("node {at} starts without a genesis"),
        );
        let machine = &mut self.machines[at];
        (machine.lives, machine.joining) =
            (machine.lives + 1, Some(Joining::new(self.books.network)));
        self.reset_links(at);
        self.ask_for_genesis(self.life(at));
    }

    pub(super) fn ask_for_genesis(&mut self, life: Life) {
        let machine = &mut self.machines[life.machine];
        let (now, is_alive) = (machine.clock(self.now_ms, 0), machine.lives == life.number);
        let Some(joining) = machine.joining.as_mut().filter(|_| is_alive) else {
            return;
        };
        if let Some(Effect::Send { to, message }) = joining.advance(now) {
            self.send(life, to, message);
        }
        self.agenda.add(self.now_ms + ASK_GAP_MS, Event::Join(life));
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
            .trouble
            .fused
            .filter(|_| written.is_err())
            .unwrap_or(Aftermath::Kept);
        self.tally.reach(super::Rarity::GenesisFetched);
        self.crash(at, aftermath);
        self.start_soon(at, 20);
    }
}
