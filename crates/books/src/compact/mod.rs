//! How version 2 lays out an append's records. They decode to what was encoded, so posting and receipts know nothing of this.
//!
//! ```text
//! the time of its deals | the count | the records | zeros
//! ```
//! A record's first byte says what follows:
//!
//! | | |
//! | --- | --- |
//! | `0x00` to `0x7f` | It is the tag of a [`Record`] in Borsh. So a new kind, setting or reason needs no code here |
//! | `0x80` to `0xbf` | A deal, with five flags and one to spare |
//! | `0xc0`, `0xc1` | A refusal, a shortfall |
//! | `0xc2` to `0xff` | Nothing yet |
//!
//! Anyone can see an append's length, so **this is no compression.** What a customer's id, a key or a reference takes depends on
//! that text alone, and a number that the ledger does not show has a fixed width.

mod deals;
mod fields;
mod keys;
#[cfg(test)]
mod tests;
mod texts;

use trellis_ledger::accounts::Step;

use self::fields::{Decoder, Encoder, Placed};
use crate::records::Record;

const DEAL: u8 = 0x80;
const REFUSAL: u8 = 0xc0;
const SHORTFALL: u8 = 0xc1;

/// The most that an append takes beside its records: two numbers, and the padding.
pub(crate) const MOST_FIXED_BYTES: usize = 2 * 10 + fields::ORDER_TEXT_BYTES;

/// `steps` are those of the same append.
pub(crate) fn encode(records: &[Record], steps: &[Step]) -> Vec<u8> {
    let mut out = Encoder::new(records.iter().find_map(decided_ms).unwrap_or(0));
    out.varint(out.decided_ms);
    out.varint(records.len() as u64);
    let mut steps = of_deals(steps).peekable();
    for record in records {
        if out.record(record, steps.peek().copied()) {
            steps.next();
        }
    }
    out.padded()
}

/// `None` unless the bytes are all of an append's.
pub(crate) fn decode(bytes: &[u8], steps: &[Step]) -> Option<Vec<Record>> {
    let (mut input, mut steps) = (Decoder::new(bytes), of_deals(steps));
    input.decided_ms = input.varint()?;
    let records = (0..input.varint()?).map(|_| input.record(&mut steps));
    let records = records.collect::<Option<_>>()?;
    (input.rest.iter().all(|byte| *byte == 0)).then_some(records)
}

/// The most that a record takes in any append, if it is a deal of that append's time and `step` is its own.
pub(crate) fn most_bytes(record: &Record, step: Option<Placed>) -> usize {
    let mut alone = Encoder::new(decided_ms(record).unwrap_or(0));
    alone.record(record, step);
    alone.bytes.len()
}

fn decided_ms(record: &Record) -> Option<u64> {
    match record {
        Record::Deal(deal) => Some(deal.decided_ms),
        _ => None,
    }
}

/// The n-th deal that has a transfer goes with the n-th of these.
fn of_deals(steps: &[Step]) -> impl Iterator<Item = Placed<'_>> {
    let placed = (0..=u16::MAX).zip(steps);
    placed.filter(|(_, step)| matches!(step, Step::Initiate(_) | Step::Authorize { .. }))
}

impl Encoder {
    /// Returns whether it has used up the `next` step.
    fn record(&mut self, record: &Record, next: Option<Placed>) -> bool {
        match record {
            Record::Deal(deal) if self.can_shorten(deal, next) => return self.deal(deal, next),
            Record::Refusal(refusal) => self.refusal(REFUSAL, refusal),
            Record::Shortfall(refusal) => self.refusal(SHORTFALL, refusal),
            other => self.plain(other),
        }
        false
    }
}

impl Decoder<'_> {
    fn record<'s>(&mut self, steps: &mut impl Iterator<Item = Placed<'s>>) -> Option<Record> {
        if *self.rest.first()? < DEAL {
            return self.plain();
        }
        match self.plain()? {
            head @ DEAL..REFUSAL => Some(Record::Deal(self.deal(head, steps)?.into())),
            REFUSAL => self.refusal().map(Record::Refusal),
            SHORTFALL => self.refusal().map(Record::Shortfall),
            _ => None,
        }
    }
}
