//! Starting the indexes from a snapshot. The result is what [folding](super::fold) at the snapshot's ledger would leave.

use trellis_ledger::snapshot::{Manifest, Part};
use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, OUTPUT_BYTES, Output, State};
use trellis_replica::History;

use super::IndexError;
use super::entries::OwnedOutput;
use super::fold::write_folded;
use super::keys::Tag;
use super::tables::Tables;

/// This many outputs are sorted in memory, at 40 bytes each, and written as one table.
const TABLE_OUTPUTS: usize = 1 << 20;

struct Seeder<'a> {
    tables: &'a Tables,
    genesis_outputs: u64,
    /// Outputs of the genesis that are spent, and later ones that are not.
    unwritten: Vec<(Tag, OwnedOutput)>,
}

/// Fills empty `tables`. It fails if the node drops the snapshot meanwhile, or once `keep_going` is false.
pub(super) fn seed(
    tables: &Tables,
    history: &dyn History,
    sequence: u64,
    keep_going: impl Fn() -> bool,
) -> Result<(), IndexError> {
    let required =
        |bytes: Option<Vec<u8>>| bytes.filter(|_| keep_going()).ok_or(IndexError::Behind);
    let part = |part| required(history.snapshot_part(sequence, part)?);
    let manifest: Manifest = borsh::from_slice(&part(Part::Manifest)?)?;
    let pieces = (0..manifest.pieces.len() as u32).map(|index| part(Part::Piece(index)));
    let state: State = borsh::from_slice(&pieces.collect::<Result<Vec<_>, _>>()?.concat())?;
    let (spent, genesis) = (state.spent(), history.genesis());
    let mut seeder = Seeder {
        tables,
        genesis_outputs: genesis.output_count,
        unwritten: Vec::new(),
    };
    for (index, chunk) in (0..).zip(manifest.chunks) {
        let bytes = part(Part::Chunk(index))?;
        seeder.add(spent.unspent_in(chunk.numbers).zip(outputs(&bytes)))?;
    }
    for index in 0..genesis.chunks.len() as u64 {
        let bytes = required(history.genesis_chunk(index)?)?;
        let numbered = (index * GENESIS_CHUNK_OUTPUTS..).zip(outputs(&bytes));
        seeder.add(numbered.filter(|(number, _)| spent.is_spent(*number)))?;
    }
    seeder.write()?;
    tables.mark_as_folded_at(state.tip())
}

fn outputs(bytes: &[u8]) -> impl Iterator<Item = Output> {
    (bytes.as_chunks::<OUTPUT_BYTES>().0.iter()).map(Output::from_bytes)
}

impl Seeder<'_> {
    fn add(&mut self, outputs: impl Iterator<Item = (u64, Output)>) -> Result<(), IndexError> {
        for (
            number,
            Output {
                owner,
                asset,
                amount,
            },
        ) in outputs
        {
            let output = OwnedOutput {
                number,
                asset,
                amount,
            };
            self.unwritten
                .push((self.tables.salt.of_owner(&owner), output));
        }
        if self.unwritten.len() >= TABLE_OUTPUTS {
            self.write()?;
        }
        Ok(())
    }

    fn write(&mut self) -> Result<(), IndexError> {
        (self.unwritten).sort_unstable_by_key(|(owner, output)| (*owner, output.number));
        while !self.tables.wait_for_merges()? {}
        self.tables.add_table(|write| {
            for owned in self.unwritten.chunk_by(|a, b| a.0 == b.0) {
                let outputs: Vec<OwnedOutput> = owned.iter().map(|(_, output)| *output).collect();
                let (spent, held) = outputs
                    .split_at(outputs.partition_point(|it| it.number < self.genesis_outputs));
                let spent: Vec<u64> = spent.iter().map(|output| output.number).collect();
                write_folded(&owned[0].0, &spent, held, &mut *write)?;
            }
            Ok(())
        })?;
        self.unwritten.clear();
        Ok(())
    }
}
