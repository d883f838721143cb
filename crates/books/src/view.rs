//! The file that a firm gives to a supervisor.

use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, PublicKey};

use crate::keys::ViewKey;
use crate::reader::Reader;

/// All that it takes to read one account's log. It signs nothing.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountView {
    pub network: Hash,
    pub account: PublicKey,
    /// One for each seed and version of the records.
    pub view_keys: Vec<ViewKey>,
}

impl AccountView {
    /// With `room` for that many customers' addresses.
    pub fn reader(&self, room: usize) -> Reader {
        Reader::new(self.network, self.account, self.view_keys.clone(), room)
    }
}
