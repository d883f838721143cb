//! What the firm's database must do. Twins meet nowhere else.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::{Block, Flight};
use trellis_ledger::Hash;

use crate::failure::Failure;
use crate::key::{Epoch, Key};
use crate::page::{Lineage, Page, PageName, Tips};

/// All that a call changes, it changes in one statement, which commits by itself. So a gateway that freezes holds no lock.
///
/// **To insert an [`Entry`]** that it does not have yet, it:
///
/// 1. stores the page and its flights, and [adds it to the tips](Lineage::add_to);
/// 2. stores the page's endings, and deletes the keys that they [end](crate::Scope::ends);
/// 3. stores those of its keys that no stored ending ends;
/// 4. stores the blocks that it owes, and the ids of those that it forgives.
///
/// A call with an [`Incarnation`] fails unless the database still has that one.
#[expect(
    async_fn_in_trait,
    reason = "callers know its type, and so that it is `Send`"
)]
pub trait Database {
    async fn call(&self, call: &Call) -> Result<Answer, Failure>;

    /// The `most` highest pages up to `top`, in any order.
    async fn lineages(
        &self,
        of: Incarnation,
        top: PageName,
        most: usize,
    ) -> Result<Vec<Lineage>, Failure>;

    /// By rising names.
    async fn pages(&self, of: Incarnation, names: &[PageName]) -> Result<Vec<Stored>, Failure>;

    /// Inserts them in their order, whatever its tips are, and whoever has the turn.
    async fn put_back(&self, into: Incarnation, entries: &[Entry]) -> Result<(), Failure>;
}

/// It changes whenever the database may have lost a commit, as in a failover or a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnation(pub u128);

/// One run of one gateway, drawn at random. It is never a folder's, since folders get copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Process(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub incarnation: Incarnation,
    /// How many pages it has. Within one incarnation that only rises.
    pub pages: u64,
}

impl Version {
    pub fn includes(self, other: Version) -> bool {
        self.incarnation == other.incarnation && self.pages >= other.pages
    }
}

#[derive(Clone)]
pub struct Entry {
    pub page: Page,
    pub bytes: Vec<u8>,
    pub keys: Vec<Key>,
    /// The appends of its turn, with their author. They name phone numbers, and so are no part of the page.
    pub flights: Vec<(Process, Flight)>,
}

#[derive(Clone)]
pub struct Call {
    pub process: Process,
    /// The last version of which the caller's folder had every page. Its twins see this.
    pub in_step: Option<Version>,
    /// It is inserted if its parents are the tips, and no other process has reserved the turn. That ends the reservation.
    pub entry: Option<Entry>,
    /// Unless its entry is inserted or a reservation is in force, this reserves the turn for [`Call::RESERVATION_MS`]. So a busy
    /// twin cannot keep out a quiet one, and a frozen one keeps out nobody for long. A call that does not want the turn gives up
    /// its own reservation.
    pub wants_turn: bool,
    /// The caller may answer from this ledger as soon as the call is over. The stored promise rises to it.
    pub promise: Epoch,
    /// These are deleted.
    pub ended_flights: Vec<Hash>,
    /// Unless its entry is inserted, it is given up to `most_pages` with higher names than this, the lowest first.
    pub newest: Option<PageName>,
    pub most_pages: usize,
    pub wants_all_flights: bool,
}

impl Call {
    pub const RESERVATION_MS: u64 = 100;
}

/// All as the call has left it.
#[derive(Clone)]
pub struct Answer {
    pub version: Version,
    pub tips: Tips,
    pub is_inserted: bool,
    /// No other process has reserved the turn.
    pub may_write: bool,
    pub promise: Epoch,
    pub pages: Vec<Stored>,
    /// If all were wanted.
    pub flights: Vec<(Process, Flight)>,
    /// Those that are owed, and not forgiven.
    pub blocks: Vec<Block>,
    /// The other processes that have called lately.
    pub twins: Vec<Twin>,
}

#[derive(Clone)]
pub struct Stored {
    pub bytes: Vec<u8>,
    /// Of the keys that came with it, and have not ended.
    pub secrets: Vec<Hash>,
    pub flights: Vec<(Process, Flight)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Twin {
    pub process: Process,
    /// Since its last call, by the database's clock.
    pub silent_ms: u64,
    pub in_step: Option<Version>,
}
