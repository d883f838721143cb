//! Turning ledgers into entries, and reading those back.
//!
//! A payment's inputs are only numbers, and looking up their owners would cost a read each. But each input's owner is
//! among the signers, or a joint address or account that they speak for. So the entry of each of those lists all the inputs, and a
//! reader picks out those that it owns. An output that goes to an account's balance is never held, and has no entry.

use std::ops::Range;

use trellis_ledger::{AssetId, Hash, Ledger, Output, PaymentView};

use super::IndexError;
use super::keys::{
    Fields, Place, RUN_PAYMENTS, Salt, Tag, When, garbled, id_key, owner_key, put_number, run_key,
    when_of,
};

/// The entries of some consecutive ledgers, on their way into one table.
#[derive(Default)]
pub(super) struct Draft {
    ids: Vec<(Tag, Place)>,
    pieces: Vec<Piece>,
    /// The pieces' bytes.
    bytes: Vec<u8>,
    ledgers: Vec<When>,
    runs: Vec<Run>,
}

/// The entry for the ids and references of up to [`RUN_PAYMENTS`] consecutive payments.
struct Run {
    key: Vec<u8>,
    value: Vec<u8>,
}

/// One payment's inputs, or one output, for one owner's entry.
struct Piece {
    owner: Tag,
    /// Its place in `Draft::ledgers`.
    ledger: u32,
    bytes: Range<u32>,
}

impl Draft {
    pub fn payments(&self) -> usize {
        self.ids.len()
    }

    /// A plain payment adds some tens, but one with many inputs, signers and joint addresses tens of thousands.
    pub fn owners_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn add(&mut self, network: &Hash, salt: &Salt, ledger: &Ledger) {
        let (when, born_spent) = (When::from(&ledger.header), ledger.born_spent());
        let applied = Vec::from_iter(ledger.applied());
        let ids = PaymentView::ids(network, applied.iter().map(|it| it.0));
        for ((index, (payment, first_output)), id) in (0..).zip(applied).zip(ids) {
            self.ids.push((
                salt.of_id(&id),
                Place {
                    ledger: when.ledger,
                    first_output,
                },
            ));
            if index % RUN_PAYMENTS == 0 {
                self.runs.push(Run {
                    key: run_key(when.ledger, index / RUN_PAYMENTS),
                    value: Vec::new(),
                });
            }
            if let Some(Run { value: run, .. }) = self.runs.last_mut() {
                run.extend(id.0);
                put_number(run, payment.reference().len() as u64);
                run.extend(payment.reference());
            }
            self.add_inputs(salt, index.into(), payment);
            for (number, output) in (first_output..).zip(payment.outputs()) {
                if born_spent.binary_search(&number).is_err() {
                    self.add_output(salt, index.into(), output, when.end - number);
                }
            }
        }
        self.ledgers.push(when);
    }

    fn add_inputs(&mut self, salt: &Salt, index: u64, payment: PaymentView) {
        let mut keyless = payment.joint_owners();
        keyless.extend(payment.account().filter(|_| payment.inputs().len() > 0));
        let spenders = || payment.signers().chain(keyless.iter().copied());
        for (place, spender) in spenders().enumerate() {
            if !spenders().take(place).any(|earlier| earlier == spender) {
                let head = [2 * index, payment.inputs().len() as u64];
                self.add_piece(
                    salt.of_owner(&spender),
                    head.into_iter().chain(payment.inputs()),
                );
            }
        }
    }

    /// An output's number is written as its distance from the ledger's end, which is shorter.
    fn add_output(&mut self, salt: &Salt, index: u64, output: Output, distance: u64) {
        let numbers = [2 * index + 1, distance, output.asset.into(), output.amount];
        self.add_piece(salt.of_owner(&output.owner), numbers);
    }

    fn add_piece(&mut self, owner: Tag, numbers: impl IntoIterator<Item = u64>) {
        let start = self.bytes.len() as u32;
        numbers
            .into_iter()
            .for_each(|number| put_number(&mut self.bytes, number));
        self.pieces.push(Piece {
            owner,
            ledger: self.ledgers.len() as u32,
            bytes: start..self.bytes.len() as u32,
        });
    }

    /// Gives `write` every entry, by rising key.
    pub fn write<E>(
        mut self,
        mut write: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut value = Vec::new();
        self.ids.sort_unstable_by_key(|(tag, _)| rank(tag, 0));
        self.ids.dedup_by_key(|(tag, _)| *tag);
        for (tag, place) in &self.ids {
            value.clear();
            put_number(&mut value, place.ledger);
            put_number(&mut value, place.first_output);
            write(&id_key(tag), &value)?;
        }
        self.pieces
            .sort_unstable_by_key(|piece| rank(&piece.owner, piece.bytes.start));
        for pieces in self
            .pieces
            .chunk_by(|a, b| (a.owner, a.ledger) == (b.owner, b.ledger))
        {
            value.clear();
            for Piece { bytes, .. } in pieces {
                value.extend(&self.bytes[bytes.start as usize..bytes.end as usize]);
            }
            write(
                &owner_key(&pieces[0].owner, self.ledgers[pieces[0].ledger as usize]),
                &value,
            )?;
        }
        self.runs
            .iter()
            .try_for_each(|run| write(&run.key, &run.value))
    }
}

/// Sorts by tag and then by `tie`, in one comparison.
fn rank(tag: &Tag, tie: u32) -> u128 {
    let mut bytes = [0; 16];
    bytes[..12].copy_from_slice(tag);
    u128::from_be_bytes(bytes) | u128::from(tie)
}

/// What one payment has to do with one owner.
#[derive(Clone, Debug, Default)]
pub(super) struct Posting {
    pub ledger: u64,
    /// The payment's place among those that the ledger applied.
    pub index: u32,
    /// All the payment's inputs if the owner signed it, whoever owned them.
    pub inputs: Vec<u64>,
    /// The owner's new outputs.
    pub outputs: Vec<OwnedOutput>,
}

/// An output whose owner is known from the context.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnedOutput {
    pub number: u64,
    pub asset: AssetId,
    pub amount: u64,
}

/// The postings in one of an owner's entries, in ledger order.
pub(super) fn postings(key: &[u8], value: &[u8]) -> Result<Vec<Posting>, IndexError> {
    let (when, mut fields, mut postings) = (when_of(key)?, Fields(value), Vec::<Posting>::new());
    while !fields.0.is_empty() {
        let head: u32 = fields.number()?;
        let index = head / 2;
        let mut posting =
            (postings.pop_if(|posting| posting.index == index)).unwrap_or_else(|| Posting {
                ledger: when.ledger,
                index,
                ..Posting::default()
            });
        if head.is_multiple_of(2) {
            posting.inputs = (0..fields.number::<u8>()?)
                .map(|_| fields.number())
                .collect::<Result<_, _>>()?;
        } else {
            let number = when.end.checked_sub(fields.number()?).ok_or_else(garbled)?;
            posting.outputs.push(OwnedOutput {
                number,
                asset: fields.number()?,
                amount: fields.number()?,
            });
        }
        postings.push(posting);
    }
    Ok(postings)
}

/// The value of an entry whose one posting has these inputs, which are at most 255.
pub(super) fn of_inputs(inputs: &[u64]) -> Vec<u8> {
    numbers(
        [0, inputs.len() as u64]
            .into_iter()
            .chain(inputs.iter().copied()),
    )
}

/// The value of an entry whose one posting has these outputs, and whose key has this `end`.
pub(super) fn of_outputs(outputs: &[OwnedOutput], end: u64) -> Vec<u8> {
    numbers(
        outputs
            .iter()
            .flat_map(|it| [1, end - it.number, it.asset.into(), it.amount]),
    )
}

fn numbers(numbers: impl Iterator<Item = u64>) -> Vec<u8> {
    let mut bytes = Vec::new();
    numbers.for_each(|number| put_number(&mut bytes, number));
    bytes
}

pub(super) fn place(value: &[u8]) -> Result<Place, IndexError> {
    let mut fields = Fields(value);
    Ok(Place {
        ledger: fields.number()?,
        first_output: fields.number()?,
    })
}

/// The id and reference of the payment at `index`, from the run that holds it.
pub(super) fn id_and_reference(run: &[u8], index: u32) -> Result<(Hash, Vec<u8>), IndexError> {
    let mut fields = Fields(run);
    let mut next = || -> Result<(&[u8], &[u8]), IndexError> {
        let (id, length) = (fields.bytes(32)?, fields.number()?);
        Ok((id, fields.bytes(length)?))
    };
    for _ in 0..index % RUN_PAYMENTS {
        next()?;
    }
    let (id, reference) = next()?;
    Ok((
        Hash(id.try_into().map_err(|_| garbled())?),
        reference.into(),
    ))
}
