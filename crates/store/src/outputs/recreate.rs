//! Making lost outputs again from the ledger that created them.

use trellis_ledger::{Ledger, OUTPUT_BYTES, Output};
use trellis_replica::{History, StorageError};

use crate::search::first_reached;

/// All the outputs of one ledger.
pub(crate) struct Recreated {
    pub first: u64,
    pub outputs: Vec<u8>,
}

/// The next ledger to fetch so that an output can be made again. It is the output's own, or a later one that leads to it.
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

/// Where headers and ledgers are looked for.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    Folder,
    FolderAndArchive,
}

/// `number` must have been created by a ledger that is durable.
pub(crate) fn recreate(
    history: &dyn History,
    reach: Reach,
    number: u64,
) -> Result<Result<Recreated, Lacking>, StorageError> {
    let header = |sequence| match reach {
        Reach::Folder => history.header_at_hand(sequence),
        Reach::FolderAndArchive => history.header(sequence),
    };
    let ledger = |sequence| match reach {
        Reach::Folder => history.ledger_at_hand(sequence),
        Reach::FolderAndArchive => history.ledger(sequence),
    };
    // Headers that are lacking come back from the newest on. So the search ends just after any that it needed.
    let has_made_it = |sequence| -> Result<bool, StorageError> {
        Ok(header(sequence)?.is_some_and(|header| header.output_count > number))
    };
    let (mut low, mut high) = (1, history.tip());
    for gap in history.gaps() {
        if has_made_it(gap.start() - 1)? {
            high = gap.start() - 1;
            break;
        }
        low = gap.end() + 1;
        if has_made_it(*gap.end())? {
            return Ok(Err(Lacking { ledger: low - 1 }));
        }
        if has_made_it(low)? {
            high = low;
            break;
        }
    }
    let found = first_reached(low..high, has_made_it)?;
    let Some(recreated) = ledger(found)?.as_ref().map(Recreated::of) else {
        return Ok(Err(Lacking { ledger: found }));
    };
    Ok(match recreated.first <= number {
        true => Ok(recreated),
        false => Err(Lacking { ledger: found - 1 }),
    })
}
