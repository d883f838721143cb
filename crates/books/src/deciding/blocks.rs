//! Blocks that have been asked for, and that the posted books do not have yet.
//!
//! A block must act at once, also if no ledger closes before whoever asked for it gives up. So the writer owes it, and puts it
//! ahead of all else in every append until it is posted. No earlier change of the customer's controls can cancel that debt.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::Hash;

use super::Writer;
use super::draft::Draft;
use super::request::{Change, Request};
use crate::books::Books;
use crate::records::Controls;
use crate::rows::Customer;
use crate::values::Text;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    controls: Controls,
    /// The books' last ledger when it was asked for.
    pub since: u64,
}

#[derive(Clone)]
pub struct Owed {
    pub block: Block,
    /// The appends that have it. Books that lag may post one of those together with a later end of the block.
    pub carriers: Vec<Hash>,
}

impl Request {
    /// The block that it asks for, if any.
    pub fn block(&self) -> Option<Block> {
        match self {
            Request::Change {
                change: Change::Controls(controls),
                since,
            } if controls.blocked => Some(Block {
                controls: controls.clone(),
                since: *since,
            }),
            _ => None,
        }
    }
}

impl Block {
    pub fn customer(&self) -> &Text {
        &self.controls.customer
    }

    /// Whether its customer has been blocked since it was asked for.
    pub fn is_met_by(&self, row: &Customer) -> bool {
        row.controls.blocked && row.controls_changed > self.since
    }

    /// The limits that came with it give way to any that have been posted since.
    pub(super) fn request(&self, draft: &mut Draft) -> Request {
        let row = draft.books.tables.customers.get(self.customer());
        let later = row.filter(|it| it.controls_changed > self.since);
        Request::Change {
            change: Change::Controls(Controls {
                blocked: true,
                ..later.map_or(&self.controls, |it| &it.controls).clone()
            }),
            since: draft.books.head.last.sequence,
        }
    }
}

impl Writer {
    pub fn owe(&mut self, block: Block) {
        if !self.owed_blocks().any(|it| *it == block) {
            let carriers = Vec::new();
            self.blocks.push(Owed { block, carriers });
        }
    }

    /// For a block that another process has seen posted.
    pub fn forgive(&mut self, block: &Block) {
        self.blocks.retain(|it| it.block != *block);
    }

    pub fn owed_blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().map(|it| &it.block)
    }

    /// Whether [`Writer::decide`] may have something to record even without a request.
    pub fn owes_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub(super) fn forget_posted_blocks(&mut self, Books { head, tables }: &mut Books) {
        let is_posted = |id: &Hash| head.account.as_ref().is_some_and(|it| it.has_accepted(id));
        self.blocks.retain(|Owed { block, carriers }| {
            let row = tables.customers.get(block.customer());
            !row.is_some_and(|it| block.is_met_by(it)) && !carriers.iter().any(is_posted)
        });
    }
}
