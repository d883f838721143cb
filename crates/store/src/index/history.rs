//! What each payment did to an owner: a page at a time, or as a statement for a period.

use std::collections::BTreeMap;
use std::ops::Range;

use trellis_ledger::{AssetId, Hash, PublicKey};

use super::entries::{OwnedOutput, Posting};
use super::keys::{Tag, When};
use super::reader::BEGINNING;
use super::{Holdings, IndexError, Reader};
use crate::search::first_reached;

/// Each input on a page costs a search, so a page ends early once it has this many.
const FULL_PAGE_INPUTS: usize = 4_096;

/// A payment's ledger, and its place among those that the ledger applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub ledger: u64,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    OldestFirst,
    NewestFirst,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub cursor: Cursor,
    pub close_time_ms: u64,
    /// `None` for what the genesis gave.
    pub payment: Option<Hash>,
    pub reference: Vec<u8>,
    pub movements: BTreeMap<AssetId, Movement>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub output: OwnedOutput,
    /// The payment that made it, or `None` if the genesis did.
    pub payment: Option<Hash>,
}

/// Totals of the owner's outputs of one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Movement {
    pub spent: u64,
    pub received: u64,
}

/// The two balances are sums of unspent outputs, not of the entries, so a reader can check them against the entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    pub opening: BTreeMap<AssetId, u64>,
    pub entries: Vec<Entry>,
    pub closing: BTreeMap<AssetId, u64>,
}

impl Posting {
    fn cursor(&self) -> Cursor {
        Cursor {
            ledger: self.ledger,
            index: self.index,
        }
    }
}

impl Reader<'_> {
    /// At most `limit` entries that follow `after` in the given order, and whether there are more.
    pub fn history(
        &self,
        owner: &PublicKey,
        order: Order,
        after: Option<Cursor>,
        limit: usize,
    ) -> Result<(Vec<Entry>, bool), IndexError> {
        let (tag, founding) = (self.tables.salt.of_owner(owner), self.founding(owner)?);
        if order == Order::OldestFirst {
            self.check_remembers(after.map_or(0, |cursor| cursor.ledger))?;
        }
        let resume = after
            .map(|cursor| self.header(cursor.ledger.min(self.as_of.ledger)))
            .transpose()?;
        let resume = resume.as_ref().map(When::from);
        let founded = (!founding.outputs.is_empty() && self.forgotten().is_none())
            .then(|| Ok(vec![founding.clone()]))
            .into_iter();
        let ledgers: Box<dyn Iterator<Item = Result<Vec<Posting>, IndexError>>> = match order {
            Order::OldestFirst => Box::new(founded.chain(self.tables.postings(
                &tag,
                resume.unwrap_or(BEGINNING),
                self.as_of,
            ))),
            Order::NewestFirst => Box::new(
                founded
                    .chain(
                        self.tables
                            .postings(&tag, BEGINNING, resume.unwrap_or(self.as_of)),
                    )
                    .rev(),
            ),
        };
        let (mut entries, mut inputs) = (Vec::new(), 0);
        'ledgers: for postings in ledgers {
            let mut postings = postings?;
            if order == Order::NewestFirst {
                postings.retain(|posting| after.is_none_or(|after| posting.cursor() < after));
                postings.reverse();
            } else {
                postings.retain(|posting| after.is_none_or(|after| posting.cursor() > after));
            }
            for posting in postings {
                if self.check_remembers(posting.ledger).is_err() {
                    break 'ledgers;
                }
                if entries.len() >= limit || inputs >= FULL_PAGE_INPUTS {
                    return Ok((entries, true));
                }
                inputs += posting.inputs.len();
                let owned = posting
                    .inputs
                    .iter()
                    .filter_map(|input| self.owned(&tag, &founding, *input).transpose())
                    .map(|found| found.map(|(output, _)| output));
                entries.push(self.entry(&posting, owned.collect::<Result<_, _>>()?)?);
            }
        }
        // Going back, there may be more among the forgotten ledgers. The page that would begin there says so.
        let is_cut_short = order == Order::NewestFirst && self.forgotten().is_some();
        if is_cut_short && entries.is_empty() {
            self.check_remembers(0)?;
        }
        Ok((entries, is_cut_short))
    }

    /// For the ledgers that closed within `period_ms`. `None` if it would have more than `limit` entries.
    pub fn statement(
        &self,
        owner: &PublicKey,
        period_ms: Range<u64>,
        limit: usize,
    ) -> Result<Option<Statement>, IndexError> {
        let ledgers =
            self.first_closed_from(period_ms.start)?..self.first_closed_from(period_ms.end)?;
        self.check_remembers(ledgers.start)?;
        let totals = |held: &Holdings| {
            held.balances()
                .into_iter()
                .map(|(asset, balance)| (asset, balance.amount))
                .collect()
        };
        let (mut holdings, mut opening, mut entries) = (Holdings::default(), None, Vec::new());
        let founded = Some(self.founding(owner)?).filter(|founding| !founding.outputs.is_empty());
        let later = self
            .tables
            .postings(&self.tables.salt.of_owner(owner), BEGINNING, self.as_of);
        'ledgers: for postings in founded
            .map(|founding| Ok(vec![founding]))
            .into_iter()
            .chain(later)
        {
            for posting in postings? {
                if posting.ledger < ledgers.start {
                    holdings.apply(&posting);
                } else if posting.ledger >= ledgers.end {
                    break 'ledgers;
                } else if entries.len() >= limit {
                    return Ok(None);
                } else {
                    opening.get_or_insert_with(|| totals(&holdings));
                    entries.push(self.entry(&posting, holdings.apply(&posting))?);
                }
            }
        }
        let closing: BTreeMap<AssetId, u64> = totals(&holdings);
        Ok(Some(Statement {
            opening: opening.unwrap_or_else(|| closing.clone()),
            entries,
            closing,
        }))
    }

    /// The first ledger that closed at `time_ms` or later, or else the one that is yet to close. The last that is
    /// forgotten stands for all before it.
    fn first_closed_from(&self, time_ms: u64) -> Result<u64, IndexError> {
        first_reached(self.tables.forgotten..self.as_of.ledger + 1, |ledger| {
            Ok(self.header(ledger)?.close_time_ms >= time_ms)
        })
    }

    /// Those of the outputs `numbers` that were ever the owner's, spent or not, and where each came from.
    pub fn origins(&self, owner: &PublicKey, numbers: &[u64]) -> Result<Vec<Origin>, IndexError> {
        let (tag, founding) = (self.tables.salt.of_owner(owner), self.founding(owner)?);
        let mut origins = Vec::new();
        for number in numbers {
            if let Some((output, made)) = self.owned(&tag, &founding, *number)? {
                if *number >= self.history.genesis().output_count {
                    self.check_remembers(made.ledger)?;
                }
                let named = (made.ledger > 0)
                    .then(|| self.tables.id_and_reference(made.ledger, made.index));
                origins.push(Origin {
                    output,
                    payment: named.transpose()?.map(|(id, _)| id),
                });
            }
        }
        Ok(origins)
    }

    /// Output `number`, if it was ever the owner's, and the place of the payment that made it.
    fn owned(
        &self,
        owner: &Tag,
        founding: &Posting,
        number: u64,
    ) -> Result<Option<(OwnedOutput, Cursor)>, IndexError> {
        let among = |posting: &Posting| {
            let place = posting
                .outputs
                .binary_search_by_key(&number, |output| output.number)
                .ok()?;
            Some((posting.outputs[place], posting.cursor()))
        };
        if let Some(found) = among(founding) {
            return Ok(Some(found));
        }
        // If the owner has an entry for the ledger that created it, that is its first entry that ends above it.
        let mut above = self.tables.postings(
            owner,
            When {
                end: number.saturating_add(1),
                ledger: 0,
            },
            self.as_of,
        );
        Ok(above
            .next()
            .transpose()?
            .and_then(|postings| postings.iter().find_map(among)))
    }

    fn entry(&self, posting: &Posting, spent: Vec<OwnedOutput>) -> Result<Entry, IndexError> {
        // Neither sum can exceed a supply. They saturate only so that a damaged entry cannot stop the node.
        let mut movements = BTreeMap::<AssetId, Movement>::new();
        for OwnedOutput { asset, amount, .. } in spent {
            let total = &mut movements.entry(asset).or_default().spent;
            *total = total.saturating_add(amount);
        }
        for OwnedOutput { asset, amount, .. } in &posting.outputs {
            let total = &mut movements.entry(*asset).or_default().received;
            *total = total.saturating_add(*amount);
        }
        let named = (posting.ledger > 0)
            .then(|| self.tables.id_and_reference(posting.ledger, posting.index));
        let (payment, reference) = named.transpose()?.unzip();
        let close_time_ms = self.header(posting.ledger)?.close_time_ms;
        Ok(Entry {
            cursor: posting.cursor(),
            close_time_ms,
            payment,
            reference: reference.unwrap_or_default(),
            movements,
        })
    }
}
