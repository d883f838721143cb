//! An output on disk: its bytes, and a checksum that also covers its number, so that neither a flipped bit nor a
//! write to the wrong place can pass for it.

use trellis_ledger::{OUTPUT_BYTES, Output};

pub(crate) const RECORD_BYTES: usize = OUTPUT_BYTES + 4;

fn checksum(number: u64, output: &[u8; OUTPUT_BYTES]) -> [u8; 4] {
    let mut bytes = [0; 8 + OUTPUT_BYTES];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    bytes[8..].copy_from_slice(output);
    crc32fast::hash(&bytes).to_le_bytes()
}

/// Appends the records of `outputs`, which are laid end to end and numbered from `first`.
pub(crate) fn encode(first: u64, outputs: &[u8], records: &mut Vec<u8>) {
    records.reserve(outputs.len() / OUTPUT_BYTES * RECORD_BYTES);
    for (number, output) in (first..).zip(outputs.as_chunks().0) {
        records.extend_from_slice(output);
        records.extend_from_slice(&checksum(number, output));
    }
}

pub(crate) fn decode(number: u64, record: &[u8]) -> Option<Output> {
    let (output, check) = record.split_first_chunk()?;
    (checksum(number, output) == check).then(|| Output::from_bytes(output))
}
