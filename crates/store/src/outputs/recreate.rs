//! Making lost outputs again from the ledger that created them.

use trellis_ledger::{OUTPUT_BYTES, Output};
use trellis_replica::{History, StorageError};

/// All the outputs of one ledger.
pub(crate) struct Recreated {
    pub first: u64,
    pub outputs: Vec<u8>,
}

/// The ledger without which an output cannot be made again.
pub(crate) struct Lacking {
    pub ledger: u64,
}

impl Recreated {
    pub fn get(&self, number: u64) -> Option<Output> {
        let position = usize::try_from(number.checked_sub(self.first)?).ok()?;
        self.outputs
            .as_chunks::<OUTPUT_BYTES>()
            .0
            .get(position)
            .map(Output::from_bytes)
    }
}

/// `number` must have been created by a ledger that is durable.
pub(crate) fn recreate(
    history: &dyn History,
    number: u64,
) -> Result<Result<Recreated, Lacking>, StorageError> {
    let (mut low, mut high) = (1, history.tip());
    while low < high {
        let middle = low.midpoint(high);
        match history.header(middle)? {
            Some(header) if header.output_count > number => high = middle,
            Some(_) => low = middle + 1,
            None => return Ok(Err(Lacking { ledger: middle })),
        }
    }
    let Some(ledger) = history.ledger(low)? else {
        return Ok(Err(Lacking { ledger: low }));
    };
    let outputs: Vec<u8> = ledger
        .applied()
        .flat_map(|(payment, _)| payment.output_bytes())
        .copied()
        .collect();
    Ok(Ok(Recreated {
        first: ledger.header.output_count - (outputs.len() / OUTPUT_BYTES) as u64,
        outputs,
    }))
}
