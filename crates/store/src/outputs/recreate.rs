//! Making lost outputs again from the ledger that created them.

use trellis_ledger::{Ledger, OUTPUT_BYTES, Output};
use trellis_replica::{History, StorageError};

use crate::search::first_reached;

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
    fn of(ledger: &Ledger) -> Recreated {
        let applied = ledger.applied();
        let outputs: Vec<u8> = applied
            .flat_map(|(payment, _)| payment.output_bytes())
            .copied()
            .collect();
        Recreated {
            first: ledger.header.output_count - (outputs.len() / OUTPUT_BYTES) as u64,
            outputs,
        }
    }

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
    for gap in history.gaps() {
        // The header before a gap is there unless it is damaged, or is the end of another gap.
        let before = history.header(gap.start() - 1)?;
        if before.is_some_and(|header| header.output_count > number) {
            high = gap.start() - 1;
            break;
        }
        match outputs_before(history, gap.end() + 1)? {
            Some(count) if count <= number => low = gap.end() + 1,
            _ => {
                return Ok(Err(Lacking {
                    ledger: *gap.start(),
                }));
            }
        }
    }
    let has_made_it = |ledger| match history.header(ledger) {
        Ok(Some(header)) => Ok(header.output_count > number),
        Ok(None) => Err(Ok(Lacking { ledger })),
        Err(error) => Err(Err(error)),
    };
    let low = match first_reached(low..high, has_made_it) {
        Ok(found) => found,
        Err(lacking) => return lacking.map(Err),
    };
    let Some(ledger) = history.ledger(low)? else {
        return Ok(Err(Lacking { ledger: low }));
    };
    Ok(Ok(Recreated::of(&ledger)))
}

/// How many outputs there were before ledger `sequence`, whose parent is the end of a gap.
fn outputs_before(history: &dyn History, sequence: u64) -> Result<Option<u64>, StorageError> {
    Ok(match history.header(sequence - 1)? {
        Some(parent) => Some(parent.output_count),
        None => history
            .ledger(sequence)?
            .map(|ledger| Recreated::of(&ledger).first),
    })
}
