//! Blocks that have been asked for, and that the posted books do not have yet.
//!
//! A block must act at once, also if no ledger closes before whoever asked for it gives up. So the writer owes it, and puts it
//! ahead of all else in every append until it is posted. No earlier change of the customer's controls can cancel that debt.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::Hash;

use super::draft::Draft;
use super::grounds::{Asked, Authority, Credential, Grounds};
use super::presence::Stamp;
use super::request::{Change, Request};
use crate::books::{Books, Tables};
use crate::records::Controls;
use crate::rows::{Customer, Head};
use crate::values::Text;

/// The one that lets a token block customers.
const SCOPE: &str = "review";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    controls: Controls,
    /// The books' last ledger when it was asked for.
    since: u64,
    /// The name and the secret's hash of the token that asked for it. Books that lag may have let a revoked one in.
    by: Option<(Text, Hash)>,
}

#[derive(Clone, Default)]
pub struct OwedBlocks(Vec<Owed>);

#[derive(Clone)]
struct Owed {
    block: Block,
    /// The appends that have it. Books that lag may post one of those together with a later end of the block.
    carriers: Vec<Hash>,
}

impl Request {
    pub fn is_block(&self) -> bool {
        matches!(self, Request::Change { change: Change::Controls(it), .. } if it.blocked)
    }
}

impl Asked {
    /// The block that it asks for, if any.
    pub fn block(&self) -> Option<Block> {
        let Request::Change {
            change: Change::Controls(controls),
            since,
        } = &self.request
        else {
            return None;
        };
        controls.blocked.then(|| Block {
            controls: controls.clone(),
            since: *since,
            by: match &self.grounds.authority {
                Authority::Token(it) => it.secret.map(|secret| (it.name.clone(), secret)),
                _ => None,
            },
        })
    }
}

impl Block {
    pub fn customer(&self) -> &Text {
        &self.controls.customer
    }

    /// Blocks with the same id are posted, or given up, together.
    pub fn id(&self) -> String {
        let secret = self.by.as_ref().map_or_else(Hash::default, |it| it.1);
        format!("{} {secret} {}", self.since, self.customer())
    }

    fn credential(&self) -> Option<Credential> {
        let ((name, secret), scope) = (self.by.clone()?, Text::new(SCOPE).ok()?);
        Some(Credential {
            name,
            secret: Some(secret),
            scopes: [scope].into(),
        })
    }

    fn is_revoked(&self, head: &Head, tables: &mut Tables) -> bool {
        let token = self
            .credential()
            .filter(|_| head.last.sequence >= self.since);
        token.is_some_and(|it| {
            tables
                .policy()
                .is_some_and(|policy| it.check_against(policy).is_err())
        })
    }

    /// Whether its customer has been blocked since it was asked for.
    pub fn is_met_by(&self, row: &Customer) -> bool {
        row.controls.blocked && row.controls_changed > self.since
    }

    /// The limits that came with it give way to any that have been posted since.
    pub(super) fn asked(&self, draft: &mut Draft) -> Asked {
        let row = draft.books.tables.customers.get(self.customer());
        let later = row.filter(|it| it.controls_changed > self.since);
        let request = Request::Change {
            change: Change::Controls(Controls {
                blocked: true,
                ..later.map_or(&self.controls, |it| &it.controls).clone()
            }),
            since: draft.books.head.last.sequence,
        };
        let grounds = Grounds::new(self.credential().as_ref().into(), Stamp::default());
        Asked { request, grounds }
    }
}

impl OwedBlocks {
    pub fn owe(&mut self, block: Block) {
        if !self.contains(&block) {
            let carriers = Vec::new();
            self.0.push(Owed { block, carriers });
        }
    }

    /// For a block that another process has seen posted.
    pub fn forgive(&mut self, block: &Block) {
        self.0.retain(|it| it.block != *block);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Block> {
        self.0.iter().map(|it| &it.block)
    }

    pub fn contains(&self, block: &Block) -> bool {
        self.iter().any(|it| it == block)
    }

    /// That append has a block for each of the `blocked` customers.
    pub(super) fn note_carrier(&mut self, append: Hash, blocked: &BTreeSet<Text>) {
        let carried = self
            .0
            .iter_mut()
            .filter(|it| blocked.contains(it.block.customer()));
        carried.for_each(|it| it.carriers.push(append));
    }

    /// Those that are posted, and those whose tokens have been revoked.
    pub(super) fn forget_ended(&mut self, Books { head, tables }: &mut Books) {
        let is_posted = |id: &Hash| head.account.as_ref().is_some_and(|it| it.has_accepted(id));
        self.0.retain(|it| !it.block.is_revoked(head, tables));
        self.0.retain(|Owed { block, carriers }| {
            let row = tables.customers.get(block.customer());
            !row.is_some_and(|it| block.is_met_by(it)) && !carriers.iter().any(is_posted)
        });
    }
}
