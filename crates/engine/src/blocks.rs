//! Blocks of customers that have been asked for and not posted. Twins share them through the private log, so that a block which
//! came during a stall binds whichever twin pays when ledgers resume.

use trellis_books::{Block, OwedBlocks};
use trellis_pages::Turn;

use crate::interface::{Output, Ticket};
use crate::outbox::Outbox;

#[derive(Default)]
pub struct Blocks {
    unwritten: Vec<(Ticket, Block)>,
    /// How many of those are in the turn that is being committed.
    in_turn: usize,
    /// Those that the database had at the last exchange.
    shared: Vec<Block>,
    /// The writer should be asked, even with no request.
    pub are_due: bool,
}

impl Blocks {
    pub fn owe(&mut self, ticket: Ticket, block: Block, owed: &mut OwedBlocks) {
        owed.owe(block.clone());
        self.unwritten.push((ticket, block));
        self.are_due = true;
    }

    pub fn needs_turn(&self, owed: &OwedBlocks) -> bool {
        !self.unwritten.is_empty() || self.over(owed).next().is_some()
    }

    /// Call it after deciding, when the writer has dropped those that are over.
    pub fn write(&mut self, owed: &OwedBlocks, turn: &mut Turn) {
        turn.owed = self.unwritten.iter().map(|(_, it)| it.clone()).collect();
        turn.forgiven = self.over(owed).map(Block::id).collect();
        self.in_turn = self.unwritten.len();
    }

    fn over<'a>(&'a self, owed: &'a OwedBlocks) -> impl Iterator<Item = &'a Block> {
        self.shared.iter().filter(|it| !owed.contains(it))
    }

    pub fn note_commit(&mut self, out: &mut Outbox) {
        let written = self.unwritten.drain(..self.in_turn);
        written.for_each(|(ticket, _)| out.push(Output::Owed(ticket)));
    }

    pub fn take_shared(&mut self, now: Vec<Block>, owed: &mut OwedBlocks) {
        let forgiven = self.shared.iter().filter(|it| !now.contains(it));
        forgiven.for_each(|it| owed.forgive(it));
        for new in now.iter().filter(|it| !self.shared.contains(it)) {
            owed.owe(new.clone());
            self.are_due = true;
        }
        self.shared = now;
    }
}
