//! Blocks of customers that have been asked for and not posted. Twins share them in the database, so that a block which came
//! during a stall binds whichever twin pays when ledgers resume.
//!
//! Each exchange carries all that are owed here. So a restored database gets them back, and one that its reply lacks is over.

use trellis_books::{Block, OwedBlocks};

use crate::exchanges::Call;

#[derive(Default)]
pub struct Blocks {
    /// Those that the database had at the last exchange.
    shared: Vec<Block>,
    /// Those that were owed when the exchange under way began, and those that were over.
    sent: Vec<Block>,
    forgiven: Vec<Block>,
    /// The writer should be asked, even with no request.
    pub are_due: bool,
}

impl Blocks {
    pub fn owe(&mut self, block: Block, owed: &mut OwedBlocks) {
        owed.owe(block);
        self.are_due = true;
    }

    pub fn needs_exchange(&self, owed: &OwedBlocks) -> bool {
        owed.iter().any(|it| !self.shared.contains(it)) || self.over(owed).next().is_some()
    }

    fn over<'a>(&'a self, owed: &'a OwedBlocks) -> impl Iterator<Item = &'a Block> {
        self.shared.iter().filter(|it| !owed.contains(it))
    }

    pub fn send(&mut self, owed: &OwedBlocks, call: &mut Call) {
        self.sent = owed.iter().cloned().collect();
        self.forgiven = self.over(owed).cloned().collect();
        (call.owed, call.forgiven) = (self.sent.clone(), self.forgiven.clone());
    }

    pub fn take_shared(&mut self, now: Vec<Block>, owed: &mut OwedBlocks) {
        let over = self.sent.iter().filter(|it| !now.contains(it));
        over.for_each(|it| owed.forgive(it));
        let is_new = |it: &&Block| !self.sent.contains(it) && !self.forgiven.contains(it);
        for new in Vec::from_iter(now.iter().filter(is_new).cloned()) {
            self.owe(new, owed);
        }
        self.shared = now;
    }
}
