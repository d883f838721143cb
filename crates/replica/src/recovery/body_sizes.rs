//! Guessing the size of a body from its header, which gives only a count of payments. An append can have 60 KiB.

use trellis_ledger::Header;

use super::limits::{BYTES_PER_PAYMENT, REQUEST_BYTES};

#[derive(Default)]
pub(super) struct BodySizes {
    /// By how much each ledger of the last reply was larger than ordinary payments would have made it.
    surplus: u64,
}

fn ordinary(header: &Header) -> u64 {
    BYTES_PER_PAYMENT * u64::from(header.confirmed_count)
}

impl BodySizes {
    pub fn guess(&self, header: &Header) -> u64 {
        ordinary(header) + self.surplus
    }

    /// Takes the headers and sizes of the proved ledgers of one reply. Only a large error is worth smaller requests.
    pub fn learn<'a>(&mut self, reply: impl Iterator<Item = (&'a Header, usize)>) {
        let (mut count, mut expected, mut found) = (0, 0, 0);
        for (header, size) in reply {
            count += 1;
            expected += ordinary(header);
            found += size as u64;
        }
        let Some(surplus) = found.saturating_sub(expected).checked_div(count) else {
            return;
        };
        if found >= REQUEST_BYTES.max(2 * expected) || surplus < self.surplus {
            self.surplus = surplus.min(REQUEST_BYTES);
        }
    }
}
