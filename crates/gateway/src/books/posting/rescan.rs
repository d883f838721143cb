//! Posting what the books missed in ledgers that they have passed.
//!
//! The follower credits only the customers that the books have at the time. So a customer who is created again after a
//! restore lacks whatever was paid to its address in between. So does one whose address under a new seed the books learned
//! late. A rescan reads those ledgers once more.
//!
//! It needs no seals. Each header names the hash of the one before, so the ledgers are proved once they reach the one
//! that the books are at. Until then, nothing is written.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use trellis_ledger::{Hash, PublicKey};

use super::{Applied, AppliedLedger, Movement, Posting, customers_outputs, holders_of};
use crate::books::rows::{EntryRow, Holder, OutputRow};
use crate::books::{Books, lock_for_posting};
use crate::database::{DatabaseError, Result, Session};
use crate::model::Entry;

/// What has been found so far.
pub struct Rescan {
    /// The last ledger that was read.
    ledger: u64,
    hash: Option<Hash>,
    /// Customers' outputs that the books never had, and those of them that have been spent.
    missed: HashMap<u64, OutputRow>,
    spent: HashMap<u64, OutputRow>,
    /// Those that a sweep made, which the books took for money that left.
    swept: HashSet<u64>,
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
            ledger,
            hash: None,
            missed: HashMap::new(),
            spent: HashMap::new(),
            swept: HashSet::new(),
            payments: Vec::new(),
        }
    }

    pub fn ledger(&self) -> u64 {
        self.ledger
    }

    /// `outputs` are the customers' outputs in the payment's ledger, `signers` their keys that signed in it, and `entered` says whom the books have entries for, with an amount.
    fn examine(
        &mut self,
        applied: Applied,
        outputs: &HashMap<u64, OutputRow>,
        signers: &HashMap<PublicKey, Holder>,
        entered: &HashMap<EntryKey, i128>,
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
        // All that it spends goes to its second signer.
        let is_sweep = payment.outputs().len() == 1
            && (payment.outputs().map(|it| it.owner)).eq(payment.signers().skip(1))
            && payment.supply_changes().len() == 0;
        let mut is_of_interest = !spent.is_empty();
        for number in applied.outputs() {
            let Some(row) = outputs.get(&number) else {
                continue;
            };
            // A payment that the books made from a customer to itself leaves no entry, though they saw it.
            let is_own = is_signer(&row.customer)
                && spent.iter().all(|input| input.customer != row.customer);
            let amount = entered.get(&EntryKey::of(row, &applied));
            // A sweep lowers no balance, unless the books did not know the new address.
            let is_swept = is_sweep && amount.is_some_and(|amount| *amount < 0);
            self.swept.extend(is_swept.then_some(number));
            if is_swept || (!is_own && amount.is_none()) {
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

impl EntryKey {
    fn of(row: &OutputRow, applied: &Applied) -> EntryKey {
        EntryKey {
            customer: row.customer.clone(),
            ledger: applied.ledger,
            place: applied.place,
        }
    }
}

impl Books {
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
        for applied in payments {
            rescan.examine(applied, &outputs, &signers, &entered);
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
        for applied in &rescan.payments {
            // If the books knew the customer by then, they entered the change of a missed output without the output.
            let inputs = applied
                .payment
                .view()
                .inputs()
                .filter_map(|number| rescan.spent.get(&number));
            // And they entered a sweep without its output.
            let swept = applied.outputs().filter(|it| rescan.swept.contains(it));
            let rows = inputs.chain(swept.map(|number| &rescan.missed[&number]));
            let keys = Vec::from_iter(rows.map(|row| EntryKey::of(row, applied)));
            let partial =
                entries_at(&mut session, &keys, "DELETE FROM entries", "RETURNING *").await?;
            let partial = partial.into_iter().map(
                |EntryRow {
                     customer,
                     asset,
                     amount,
                     ..
                 }| Movement {
                    customer,
                    asset,
                    amount,
                },
            );
            posting.enter(applied, partial.collect());
        }
        let unspent = rescan
            .missed
            .values()
            .filter(|row| !rescan.spent.contains_key(&row.number));
        session.insert("outputs", &Vec::from_iter(unspent)).await?;
        let entries = posting.entries.iter();
        let shown = Vec::from_iter(entries.map(|row| row.show(&self.assets, None)));
        posting.write_entries(&mut session).await?;
        session.commit().await?;
        Ok(Some(shown))
    }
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
