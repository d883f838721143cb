//! What the copy in a gateway's folder must do.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::Text;
use trellis_ledger::Hash;

use crate::failure::Failure;
use crate::item::Sealed;
use crate::key::Epoch;
use crate::locker::Locker;
use crate::page::{Lineage, Page, PageName, Tips};

/// Only one [`Log`](crate::Log) writes to it. Others may read meanwhile.
#[expect(
    async_fn_in_trait,
    reason = "callers know its type, and so that it is `Send`"
)]
pub trait Folder {
    async fn summary(&self) -> Result<Summary, Failure>;

    /// Whether it has each of these pages.
    async fn has(&self, names: &[PageName]) -> Result<Vec<bool>, Failure>;

    /// The bytes of each of these pages, all of which it has.
    async fn pages(&self, names: &[PageName]) -> Result<Vec<Vec<u8>>, Failure>;

    /// The `most` highest pages up to `top`, in any order.
    async fn lineages(&self, top: PageName, most: usize) -> Result<Vec<Lineage>, Failure>;

    /// One for each customer. One that was never written is empty.
    async fn lockers(&self, customers: &[Text]) -> Result<Vec<Locker>, Failure>;

    /// For each name, all the items that have it, by the rising names of their pages.
    async fn items(&self, names: &[Hash]) -> Result<Vec<Vec<Sealed>>, Failure>;

    /// All of it or nothing, and durably. No key or phone number that a locker has lost may stay in the folder's files.
    async fn write(&self, write: FolderWrite) -> Result<Summary, Failure>;
}

pub struct FolderWrite {
    /// Each with its bytes. It has none of them yet.
    pub pages: Vec<(Page, Vec<u8>)>,
    pub lockers: Vec<(Text, Locker)>,
    pub tips: Tips,
    pub last_ending: Epoch,
    /// Pages that the ledger names, and that it lacks. It remembers each until that comes.
    pub lacked: Vec<PageName>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub tips: Tips,
    /// Of all the endings in its pages. Books from before this ledger may name contacts whose keys are gone.
    pub last_ending: Epoch,
    pub lacked_pages: u64,
    /// How many lockers [lack a contact](Locker::lacks_contact).
    pub lacked_contacts: u64,
}
