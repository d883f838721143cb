//! All of a write but its pages' bytes and its lockers.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_pages::{Epoch, PageName, Tips};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// Counts the writes that have changed lockers.
    pub number: u64,
    pub pages: Vec<PageName>,
    pub tips: Tips,
    pub last_ending: Epoch,
    pub lacked: Vec<PageName>,
    pub lacked_contacts: u64,
}
