//! The notice that comes before a recovery, so that a holder who still has its key can object.
//!
//! A notice is an empty append that the admins of a quorum sign. It leaves an entry whose id follows from the log as it then
//! stands. So any later append voids it, and so does a replacement of the key.

use super::account::Account;
use super::entries::{Entry, Key};
use crate::{Domain, Hash};

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// How long an account must be silent after a notice.
pub const NOTICE_MS: u64 = 30 * DAY_MS;
/// How long the firms then have for the recovery.
const RIPE_MS: u64 = 30 * DAY_MS;
const NOTICE: Domain = Domain::new("trellis/account-notice");

impl Account {
    /// The close time from which its notice allows a recovery, if it has one at `now_ms`.
    pub(crate) fn recoverable_from_ms(&self, now_ms: u64) -> Option<u64> {
        let entry = self.entries.get(&Key::of(&self.notice_id()))?;
        // An authorization with that id would have to be in the very log whose hash it names.
        (entry.deadline >= self.deadline(now_ms))
            .then(|| entry.deadline.expiry_ms.saturating_sub(RIPE_MS))
    }

    pub(super) fn give_notice(&mut self, now_ms: u64) {
        let entry = Entry {
            id: self.notice_id(),
            deadline: self.deadline(now_ms.saturating_add(NOTICE_MS + RIPE_MS)),
            initiated: None,
        };
        self.entries.insert(Key::of(&entry.id), entry);
    }

    fn notice_id(&self) -> Hash {
        NOTICE.hash_of(&self.basis())
    }
}
