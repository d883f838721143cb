//! Posting what the books missed in ledgers that they have passed.
//!
//! The follower credits only the customers that the books have at the time. So a customer who is created again after a
//! restore lacks whatever was paid to its address in between. So does one whose address under a new seed the books learned
//! late. A rescan reads those ledgers once more. One that begins at the genesis also credits its outputs.
//!
//! It needs no seals. Each header names the hash of the one before, so the ledgers are proved once they reach the one
//! that the books are at. Until then, nothing is written.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;
use serde_json::json;
use trellis_ledger::{AssetId, GENESIS_CHUNK_OUTPUTS, Hash, Output, PublicKey};

use super::freezes::save_freezes;
use super::{Applied, AppliedLedger, Posting, customers_outputs, holders_of};
use crate::books::freezes::note_all_known;
use crate::books::rows::{EntryRow, Holder, OutputRow};
use crate::books::{Books, doubts, lock_for_posting};
use crate::database::{DatabaseError, Key, Result, Session};
use crate::model::{Day, Entry, EntryKind};

pub(super) const FIRST_OUTPUT_NUMBER: Key = Key {
    table: "first_outputs",
    column: "number",
};
const FORMER_ID: Key = Key {
    table: "former_addresses",
    column: "id",
};
/// Entries begin with ledger 1, so the outputs of the genesis are entered there, at places beyond any payment's.
const GENESIS_PLACE: u64 = 1 << 32;

/// What has been found so far.
pub struct Rescan {
    /// The last ledger that it leaves out.
    after: u64,
    /// How many rescans the books owed when it began.
    owed: Option<u64>,
    /// How many they had posted by then.
    posted_before: u64,
    /// The last ledger that was read.
    ledger: u64,
    hash: Option<Hash>,
    /// Customers' outputs that the books never had, and those of them that have been spent.
    missed: HashMap<u64, OutputRow>,
    spent: HashMap<u64, OutputRow>,
    /// Those at addresses that the books learned late, in payments of which they may have entered the rest.
    late: HashSet<u64>,
    /// The last order about each asset and owner. Books that began after it do not know it.
    freezes: BTreeMap<(AssetId, PublicKey), bool>,
    /// The payments that created or spent one.
    payments: Vec<Applied>,
}

/// Stands for the entries that one payment made for one customer.
#[derive(Serialize, PartialEq, Eq, Hash)]
struct EntryKey {
    customer: String,
    ledger: u64,
    place: u64,
}

impl Rescan {
    pub fn after(ledger: u64) -> Rescan {
        Rescan {
            after: ledger,
            owed: None,
            posted_before: 0,
            ledger,
            hash: None,
            missed: HashMap::new(),
            spent: HashMap::new(),
            late: HashSet::new(),
            freezes: BTreeMap::new(),
            payments: Vec::new(),
        }
    }

    pub fn ledger(&self) -> u64 {
        self.ledger
    }

    async fn begin(&mut self, session: &mut Session) -> Result<()> {
        if self.owed.is_none() {
            let (posted,): (i64,) = session.one("SELECT rescans FROM progress", vec![]).await?;
            self.posted_before = posted.unsigned_abs();
            self.owed = Some(doubts::read(session).await?.owed_rescans);
        }
        Ok(())
    }

    /// What it has found is no longer missing if another was posted meanwhile.
    async fn count(&self, session: &mut Session) -> Result<()> {
        let sql = "UPDATE progress SET rescans = rescans + 1 WHERE rescans = $1 RETURNING 1";
        let counted = session.first(sql, vec![self.posted_before.into()]).await?;
        counted.ok_or(DatabaseError::OtherRescan)
    }

    /// `outputs` are the customers' outputs in the payment's ledger, `signers` their keys that signed in it, and `entered` says whom the books have entries for, with an amount.
    /// `unknown` are the customers and seeds whose addresses the books lacked when they posted that ledger.
    fn examine(
        &mut self,
        applied: Applied,
        outputs: &HashMap<u64, OutputRow>,
        signers: &HashMap<PublicKey, Holder>,
        entered: &HashMap<EntryKey, i128>,
        unknown: &HashSet<(String, u32)>,
    ) {
        let payment = applied.payment.view();
        let spent = Vec::from_iter(
            payment
                .inputs()
                .filter_map(|number| self.missed.get(&number).cloned()),
        );
        let is_signer = |customer: &str| {
            let mut holders = payment.signers().filter_map(|key| signers.get(&key));
            holders.any(|holder| holder.id == customer)
        };
        let orders = payment.freezes().into_iter();
        (self.freezes).extend(orders.map(|it| ((it.asset, it.owner), it.frozen)));
        let is_sweep = applied.sweep_target().is_some();
        let mut is_of_interest = !spent.is_empty();
        for number in applied.outputs() {
            let Some(row) = outputs.get(&number) else {
                continue;
            };
            // A payment that the books made from a customer to itself leaves no entry, though they saw it.
            let is_own = is_signer(&row.customer)
                && spent.iter().all(|input| input.customer != row.customer);
            let amount = entered.get(&EntryKey::of(row, &applied));
            // A sweep lowers no balance, unless the books did not know the new address. That tells even books which
            // changed their seed before they kept `left_at`.
            let is_swept = is_sweep && amount.is_some_and(|amount| *amount < 0);
            let is_late = is_swept || unknown.contains(&(row.customer.clone(), row.seed));
            self.late.extend(is_late.then_some(number));
            if is_late || (!is_own && amount.is_none()) {
                self.missed.insert(number, row.clone());
                is_of_interest = true;
            }
        }
        self.spent
            .extend(spent.into_iter().map(|row| (row.number, row)));
        if is_of_interest {
            self.payments.push(applied);
        }
    }
}

impl Posting<'_> {
    /// An output of the genesis is a deposit, which has the hash of the genesis in the place of a payment's id.
    pub(super) fn enter_first_output(&mut self, row: &OutputRow) {
        let EntryKey {
            customer,
            ledger,
            place,
        } = EntryKey::of_first_output(row);
        let close_time_ms = self.books.genesis.close_time_ms;
        let mut entry = EntryRow {
            customer,
            ledger,
            place,
            asset: row.asset,
            amount: row.amount.into(),
            kind: EntryKind::Deposit,
            day: Day::of(close_time_ms),
            close_time_ms,
            ledger_payment: self.books.network,
            payment: None,
            review: None,
            counterparty: None,
            firm: None,
            reference: String::new(),
            may_be_remittance: 0,
        };
        *self.days.entry((entry.day, row.asset)).or_default() += entry.amount;
        (self.quarantine).examine(self.books, &mut entry, [row].into_iter(), None, None);
        self.report_entry(&entry, None);
        self.entries.push(entry);
    }
}

impl EntryKey {
    fn of_first_output(row: &OutputRow) -> EntryKey {
        EntryKey {
            customer: row.customer.clone(),
            ledger: 1,
            place: GENESIS_PLACE + row.number,
        }
    }

    fn of(row: &OutputRow, applied: &Applied) -> EntryKey {
        EntryKey {
            customer: row.customer.clone(),
            ledger: applied.ledger,
            place: applied.place,
        }
    }
}

impl Books {
    /// How many chunks the outputs of the genesis come in.
    pub fn genesis_chunks(&self) -> u64 {
        self.genesis.chunks.len() as u64
    }

    /// Reads a chunk of the outputs of the genesis, for a rescan that will go on with ledger 1.
    pub async fn rescan_genesis(
        &self,
        rescan: &mut Rescan,
        index: u64,
        bytes: &[u8],
    ) -> Result<()> {
        if rescan.ledger > 0 || !self.is_chunk(index, bytes) {
            return Err(not_the_same(0));
        }
        let mut session = self.database.read().await?;
        rescan.begin(&mut session).await?;
        let outputs = bytes.as_chunks().0.iter().map(Output::from_bytes);
        let holders =
            holders_of(&mut session, outputs.clone().map(|it| it.owner).collect()).await?;
        let numbered = (index * GENESIS_CHUNK_OUTPUTS..).zip(outputs);
        let rows = Vec::from_iter(numbered.filter_map(|(number, output)| {
            let Holder { id, seed, .. } = holders.get(&output.owner)?.clone();
            Some(OutputRow::free(number, (id, seed), output))
        }));
        let entered = entered_first_outputs(&mut session, &rows).await?;
        let missed = rows
            .into_iter()
            .filter(|row| !entered.contains(&row.number));
        rescan.missed.extend(missed.map(|row| (row.number, row)));
        Ok(())
    }

    /// Reads the rescan's next ledger, which the books must have posted.
    pub async fn rescan(&self, rescan: &mut Rescan, ledger: AppliedLedger) -> Result<()> {
        let AppliedLedger { header, payments } = ledger;
        if header.sequence != rescan.ledger + 1
            || rescan.hash.is_some_and(|hash| hash != header.parent)
        {
            return Err(not_the_same(header.sequence));
        }
        (rescan.ledger, rescan.hash) = (header.sequence, Some(header.hash()));
        // A deposit that waits has no entry yet, and would seem to have been missed.
        self.credit_deferred(header.sequence).await?;
        let mut session = self.database.read().await?;
        rescan.begin(&mut session).await?;
        let outputs = customers_outputs(&mut session, &Vec::from_iter(&payments)).await?;
        let outputs = HashMap::from_iter(outputs.into_iter().map(|row| (row.number, row)));
        let keys = payments.iter().flat_map(|applied| {
            let rows = applied.outputs().filter_map(|number| outputs.get(&number));
            Vec::from_iter(rows.map(|row| EntryKey::of(row, applied)))
        });
        let keys = Vec::from_iter(keys);
        let entered = entries_at(&mut session, &keys, "SELECT * FROM entries", "").await?;
        let entered = entered.into_iter().map(|row| {
            let key = EntryKey {
                customer: row.customer,
                ledger: row.ledger,
                place: row.place,
            };
            (key, row.amount)
        });
        let entered = HashMap::from_iter(entered);
        let signers = payments.iter().flat_map(|it| it.payment.view().signers());
        let signers = holders_of(&mut session, signers.collect()).await?;
        let unknown = unknown_addresses(&mut session, &outputs, header.sequence).await?;
        for applied in payments {
            rescan.examine(applied, &outputs, &signers, &entered, &unknown);
        }
        Ok(())
    }

    /// Posts what the rescan found, and returns the new entries; or `None` if the books have gone further meanwhile.
    pub async fn finish_rescan(&self, rescan: &Rescan) -> Result<Option<Vec<Entry>>> {
        let mut session = self.database.transaction().await?;
        let progress = lock_for_posting(&mut session).await?;
        if progress.ledger > rescan.ledger {
            return Ok(None);
        } else if rescan.hash.is_none() || progress.hash != rescan.hash {
            return Err(not_the_same(rescan.ledger));
        }
        rescan.count(&mut session).await?;
        self.reload_assets(&mut session).await?;
        let rows = |found: &HashMap<u64, OutputRow>| found.values().cloned().collect();
        let mut posting = Posting::new(
            self,
            &mut session,
            rows(&rescan.missed),
            rows(&rescan.spent),
        )
        .await?;
        posting.quarantine.distrust_all(self);
        let signers = rescan
            .payments
            .iter()
            .flat_map(|it| it.payment.view().signers());
        posting.other_signers = holders_of(&mut session, signers.collect()).await?;
        let first = (rescan.missed.values()).filter(|row| row.number < self.genesis.output_count);
        let numbers = Vec::from_iter(first.clone().map(|row| row.number));
        session.delete(FIRST_OUTPUT_NUMBER, numbers).await?;
        first.for_each(|row| posting.enter_first_output(row));
        for applied in &rescan.payments {
            // If the books knew the customer by then, they entered the change of a missed output without the output.
            let inputs = applied
                .payment
                .view()
                .inputs()
                .filter_map(|number| rescan.spent.get(&number));
            // And they entered a payment without its outputs at the addresses that they lacked.
            let late = applied.outputs().filter(|it| rescan.late.contains(it));
            let rows = inputs.chain(late.map(|number| &rescan.missed[&number]));
            let keys = Vec::from_iter(rows.map(|row| EntryKey::of(row, applied)));
            let partial =
                entries_at(&mut session, &keys, "DELETE FROM entries", "RETURNING *").await?;
            posting.load_reviewed_parts(&mut session, &partial).await?;
            posting.take_withheld(&mut session, &partial).await?;
            posting.enter(applied, partial);
        }
        let unspent = rescan
            .missed
            .values()
            .filter(|row| !rescan.spent.contains_key(&row.number));
        session.insert("outputs", &Vec::from_iter(unspent)).await?;
        let entries = posting.entries.iter();
        let shown = Vec::from_iter(entries.map(|row| row.show(&self.assets, None)));
        posting.write_entries(&mut session).await?;
        save_freezes(&mut session, &rescan.freezes).await?;
        if rescan.after == 0 {
            note_all_known(&mut session).await?;
        }
        note_late_outputs_found(&mut session, rescan).await?;
        doubts::note_rescan(&mut session, rescan.after, rescan.owed.unwrap_or(0)).await?;
        session.commit().await?;
        Ok(Some(shown))
    }
}

/// The customers and seeds, among those of `outputs`, whose addresses the books lacked when they posted `ledger`.
async fn unknown_addresses(
    session: &mut Session,
    outputs: &HashMap<u64, OutputRow>,
    ledger: u64,
) -> Result<HashSet<(String, u32)>> {
    let moved = outputs.values().filter(|row| row.seed > 0);
    let customers = moved.map(|row| &row.customer).collect();
    let tail = format!("AND left_at >= {ledger}");
    let left: Vec<Holder> = session
        .query_by("SELECT *", FORMER_ID, customers, &tail)
        .await?;
    Ok(left.into_iter().map(|row| (row.id, row.seed + 1)).collect())
}

/// So that no other rescan of the same ledgers finds them again.
async fn note_late_outputs_found(session: &mut Session, rescan: &Rescan) -> Result<()> {
    let rows = rescan.late.iter().map(|number| &rescan.missed[number]);
    let left = rows.filter_map(|row| Some((&row.customer, row.seed.checked_sub(1)?)));
    let left = left.map(|(id, seed)| json!({ "id": id, "seed": seed, "left_at": rescan.after }));
    let sql = "UPDATE former_addresses SET left_at = given.left_at FROM given
        WHERE former_addresses.id = given.id AND former_addresses.seed = given.seed AND former_addresses.left_at > given.left_at";
    session
        .execute_given("former_addresses", &Vec::from_iter(left), sql)
        .await
}

/// The numbers of those of these outputs of the genesis that have been credited.
pub(super) async fn entered_first_outputs(
    session: &mut Session,
    rows: &[OutputRow],
) -> Result<HashSet<u64>> {
    let keys = Vec::from_iter(rows.iter().map(EntryKey::of_first_output));
    let entered = entries_at(session, &keys, "SELECT * FROM entries", "").await?;
    Ok(entered
        .iter()
        .map(|row| row.place - GENESIS_PLACE)
        .collect())
}

async fn entries_at(
    session: &mut Session,
    keys: &[EntryKey],
    head: &str,
    tail: &str,
) -> Result<Vec<EntryRow>> {
    let sql = format!(
        "{head} WHERE (customer, ledger, place) IN (SELECT customer, ledger, place FROM given) {tail}"
    );
    session.query_given("entries", keys, &sql, vec![]).await
}

fn not_the_same(ledger: u64) -> DatabaseError {
    DatabaseError::Unexpected(format!(
        "the node's ledger {ledger} is not in the chain that the books followed"
    ))
}
