//! An output on disk: its bytes, and a checksum that also covers its number, so that neither a flipped bit nor a
//! write to the wrong place can pass for it.

use trellis_ledger::{OUTPUT_BYTES, Output};

pub(crate) const RECORD_BYTES: usize = OUTPUT_BYTES + 4;

/// How many outputs are laid out before the first is checksummed. Reading bytes in other pieces than they were just
/// written in stalls the processor, for longer than the checksum takes.
const RUN_OUTPUTS: usize = 64;

/// What the checksum covers.
fn numbered(number: u64, output: &[u8; OUTPUT_BYTES]) -> [u8; 8 + OUTPUT_BYTES] {
    let mut bytes = [0; _];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    bytes[8..].copy_from_slice(output);
    bytes
}

fn checksum(numbered: &[u8; 8 + OUTPUT_BYTES]) -> [u8; 4] {
    crc32fast::hash(numbered).to_le_bytes()
}

/// Appends the records of `outputs`, which are laid end to end and numbered from `first`.
pub(crate) fn encode(first: u64, outputs: &[u8], records: &mut Vec<u8>) {
    records.reserve(outputs.len() / OUTPUT_BYTES * RECORD_BYTES);
    let (mut laid_out, mut numbers) = ([[0; _]; RUN_OUTPUTS], first..);
    for run in outputs.as_chunks().0.chunks(RUN_OUTPUTS) {
        for ((output, bytes), number) in run.iter().zip(&mut laid_out).zip(&mut numbers) {
            *bytes = numbered(number, output);
        }
        for (output, bytes) in run.iter().zip(&laid_out) {
            records.extend_from_slice(output);
            records.extend_from_slice(&checksum(bytes));
        }
    }
}

pub(crate) fn encode_one(number: u64, output: &[u8; OUTPUT_BYTES], records: &mut Vec<u8>) {
    records.extend_from_slice(output);
    records.extend_from_slice(&checksum(&numbered(number, output)));
}

pub(crate) fn decode(number: u64, record: &[u8]) -> Option<Output> {
    let (output, check) = record.split_first_chunk()?;
    (checksum(&numbered(number, output)) == check).then(|| Output::from_bytes(output))
}
