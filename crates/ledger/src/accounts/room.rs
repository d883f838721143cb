//! The bound on a ledger's events. An authorization of 73 bytes can settle a transfer of 600, and entries from many ledgers
//! can lapse in one, so the ceiling on batches alone would not keep a ledger small enough to send.

use super::account::Accounts;
use crate::trust::Roster;
use crate::{ACCOUNT_FORMAT, Charter, PaymentView};

const MOST_EVENT_BYTES: u64 = 16 << 20;
/// Of batches and events together. It is a little more than any charter allows the batches.
const MOST_BYTES: u64 = 49 << 20;
/// A lapse takes at most 298 bytes, so lapses leave more than two thirds of the room.
const ROOM_PER_LAPSE: u64 = 1024;

fn event_bytes(charter: &Charter) -> usize {
    let left = MOST_BYTES.saturating_sub(charter.max_ledger_bytes);
    left.min(MOST_EVENT_BYTES) as usize
}

pub(super) fn lapses_per_ledger(charter: &Charter) -> usize {
    event_bytes(charter) / ROOM_PER_LAPSE as usize
}

/// Half of the room goes to whoever comes first. The other half is kept for all firms' lanes in equal shares.
pub(crate) struct Room {
    bytes: usize,
    /// By the firm's place in the trust map.
    used: Vec<usize>,
}

impl Room {
    pub fn new(charter: &Charter, roster: &Roster) -> Room {
        Room {
            bytes: event_bytes(charter),
            used: vec![0; roster.map().firms.len()],
        }
    }

    /// Whether a ledger that has `written` bytes of events can take the payment from the firm's lanes. One that has nothing
    /// to do with accounts always fits.
    pub fn admits(
        &self,
        firm: usize,
        written: usize,
        payment: PaymentView,
        accounts: &Accounts,
    ) -> bool {
        let half = self.bytes / 2;
        written < half
            || written < self.bytes && self.used[firm] < half / self.used.len()
            || payment.format() != ACCOUNT_FORMAT
                && payment
                    .outputs()
                    .all(|it| accounts.get(&it.owner).is_none())
    }

    pub fn charge(&mut self, firm: usize, bytes: usize) {
        self.used[firm] += bytes;
    }
}
