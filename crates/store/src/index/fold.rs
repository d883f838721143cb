//! Folding: forgetting what happened up to some ledger, but not what it left each owner.
//!
//! The tables are copied, in one pass, beside the ones in use. The ids and references of the old ledgers are left out.
//! An owner's old entries become *folded* ones, which count as ledger 0. They list its outputs that were still unspent,
//! and the outputs of the genesis that it had spent.

use std::ops::Range;

use super::IndexError;
use super::entries::{self, OwnedOutput};
use super::holdings::Holdings;
use super::keys::{Key, Tag, When, owner_key};

/// A folded entry has no more inputs or outputs than this, so that a search for one output reads few others.
const FOLDED_ENTRY_NUMBERS: usize = u8::MAX as usize;

pub(super) struct Fold<W> {
    /// The ledgers before these are forgotten. Those after them are left for the feed to add again.
    kept: Range<u64>,
    genesis_outputs: u64,
    write: W,
    owner: Option<Folded>,
}

/// What the old entries of one owner come to.
struct Folded {
    tag: Tag,
    holdings: Holdings,
    spent_first_outputs: Vec<u64>,
}

impl<W: FnMut(&[u8], &[u8]) -> Result<(), IndexError>> Fold<W> {
    pub fn new(kept: Range<u64>, genesis_outputs: u64, write: W) -> Fold<W> {
        Fold {
            kept,
            genesis_outputs,
            write,
            owner: None,
        }
    }

    /// Takes every entry, by rising key. The last must be one that is kept, as the marker is.
    pub fn take(&mut self, key: &[u8], value: &[u8]) -> Result<(), IndexError> {
        let is_kept = match Key::parse(key)? {
            Key::Id => self.kept.contains(&entries::place(value)?.ledger),
            Key::Owner(tag, when) if when.ledger < self.kept.start => {
                return self.fold(tag, key, value);
            }
            Key::Owner(_, When { ledger, .. }) | Key::Run { ledger } => self.kept.contains(&ledger),
            Key::Other => true,
        };
        if is_kept {
            self.write_owner()?;
            (self.write)(key, value)?;
        }
        Ok(())
    }

    fn fold(&mut self, tag: Tag, key: &[u8], value: &[u8]) -> Result<(), IndexError> {
        if self.owner.as_ref().is_some_and(|owner| owner.tag != tag) {
            self.write_owner()?;
        }
        let owner = self.owner.get_or_insert_with(|| Folded {
            tag,
            holdings: Holdings::default(),
            spent_first_outputs: Vec::new(),
        });
        for posting in entries::postings(key, value)? {
            owner.holdings.apply(&posting);
            let first = posting
                .inputs
                .iter()
                .filter(|it| **it < self.genesis_outputs);
            owner.spent_first_outputs.extend(first);
        }
        Ok(())
    }

    fn write_owner(&mut self) -> Result<(), IndexError> {
        let Some(mut owner) = self.owner.take() else {
            return Ok(());
        };
        owner.spent_first_outputs.sort_unstable();
        owner.spent_first_outputs.dedup();
        let held: Vec<OwnedOutput> = owner.holdings.from(0).collect();
        write_folded(
            &owner.tag,
            &owner.spent_first_outputs,
            &held,
            &mut self.write,
        )
    }
}

/// Writes the folded entries for some of an owner's spent first outputs, and some that it holds. Both lists rise.
///
/// Each entry's key ends just above its last number. So they are in order, and before the owner's later entries.
pub(super) fn write_folded(
    owner: &Tag,
    spent_first_outputs: &[u64],
    held: &[OwnedOutput],
    mut write: impl FnMut(&[u8], &[u8]) -> Result<(), IndexError>,
) -> Result<(), IndexError> {
    let key = |last: u64| {
        owner_key(
            owner,
            When {
                end: last + 1,
                ledger: 0,
            },
        )
    };
    for inputs in spent_first_outputs.chunks(FOLDED_ENTRY_NUMBERS) {
        write(&key(inputs[inputs.len() - 1]), &entries::of_inputs(inputs))?;
    }
    for outputs in held.chunks(FOLDED_ENTRY_NUMBERS) {
        let last = outputs[outputs.len() - 1].number;
        write(&key(last), &entries::of_outputs(outputs, last + 1))?;
    }
    Ok(())
}
