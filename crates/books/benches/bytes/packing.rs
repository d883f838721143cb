//! What an append would take if a link gave accounts numbers, and sent a repeated expiry or reference once.

use trellis_ledger::accounts::{Append, Step};

/// Flags, the expiry, the basis's hash, the records' root and the signature.
const FIXED_BYTES: usize = 1 + 6 + 32 + 32 + 64;
/// The distance from the last one, for a step whose expiry differs from that of the last of its kind.
const EXPIRY_BYTES: usize = 3;

fn varint(number: u64) -> usize {
    number.max(1).ilog2() as usize / 7 + 1
}

pub fn length(append: &Append, expiry_ms: u64, firms: usize) -> usize {
    let account = varint(firms as u64);
    let (mut expiries, mut last_reference) = ([expiry_ms; 2], &[][..]);
    let mut expiry = |kind: usize, it| {
        EXPIRY_BYTES * usize::from(std::mem::replace(&mut expiries[kind], it) != it)
    };
    let steps = append.steps.iter().map(|step| match step {
        Step::Initiate(terms) => {
            let moves = (terms.moves.iter())
                .map(|it| account + varint(it.asset.into()) + varint(it.amount));
            let is_new =
                std::mem::replace(&mut last_reference, &terms.reference) != terms.reference;
            1 + moves.sum::<usize>()
                + expiry(0, terms.expiry_ms)
                + usize::from(is_new) * terms.reference.len()
        }
        Step::Authorize { expiry_ms, .. } => 1 + 32 + account + expiry(1, *expiry_ms),
        other => unreachable!("the traffic has no {other:?}"),
    });
    let counts = [append.names.len(), append.steps.len(), append.records.len()];
    let counts =
        counts.map(|it| varint(it as u64)).iter().sum::<usize>() + varint(append.basis.count);
    FIXED_BYTES
        + account
        + counts
        + 8 * append.names.len()
        + steps.sum::<usize>()
        + append.records.len()
}
