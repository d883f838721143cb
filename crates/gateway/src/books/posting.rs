//! The transaction that applies ledgers to the books.
//!
//! Outputs, entries, payments' outcomes, webhook events and the follower's cursor all change together. So a ledger is
//! posted exactly once, whichever gateway gets to it first and whenever that one dies. Bulk deposits may be
//! [`deferred`] by that transaction, and are then credited by another, which also removes them from their queue.

mod deferred;
mod freezes;
mod genesis;
mod parts;
mod quarantine;
mod recall;
mod remittances;
mod rescan;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;

use serde::Serialize;
use trellis_client::api::Address;
use trellis_ledger::{AssetId, Hash, Header, Ledger, Output, Payment, PublicKey};

pub use self::genesis::OtherBooks;
pub(super) use self::genesis::claim_first_outputs;
use self::quarantine::Quarantine;
pub use self::recall::Unannounced;
pub use self::rescan::Rescan;
use super::compliance::reviews::Part;
use super::fingerprint::{self, Fingerprint};
use super::forgotten::ForgottenRow;
use super::freezes::note_all_known;
use super::rows::*;
use super::withheld::{IS_RELEASED, withhold_unmarked};
use super::{Books, Trust, alarms, doubts, lock_for_posting, refunds, save_trust, witness};
use crate::clock::timestamp;
use crate::database::{Cell, DatabaseError, Result, Session};
use crate::model::{Day, EntryKind, PaymentKind, PaymentStatus};

/// A posting works through its payments in parts, so that no statement is huge and none is long in coming.
const PART_PAYMENTS: usize = 4_096;

/// A header, with the payments that its ledger applied.
#[derive(Clone)]
pub struct AppliedLedger {
    pub header: Header,
    pub payments: Vec<Applied>,
}

impl AppliedLedger {
    pub fn of(ledger: Ledger, network: &Hash) -> AppliedLedger {
        let placed = (0..).zip(ledger.applied());
        let payments = placed.map(|(place, (payment, first_output))| Applied {
            id: payment.id(network),
            payment: payment.to_payment(),
            first_output,
            ledger: ledger.header.sequence,
            place,
            close_time_ms: ledger.header.close_time_ms,
        });
        AppliedLedger {
            payments: payments.collect(),
            header: ledger.header,
        }
    }
}

#[derive(Clone)]
pub struct Applied {
    pub id: Hash,
    pub payment: Payment,
    pub first_output: u64,
    pub ledger: u64,
    /// Among the payments that its ledger applied.
    pub place: u64,
    pub close_time_ms: u64,
}

impl Applied {
    /// Where it takes the money, if it has a sweep's shape: all that it spends goes to its second signer.
    fn sweep_target(&self) -> Option<PublicKey> {
        let payment = self.payment.view();
        let is_sweep = payment.outputs().len() == 1
            && (payment.outputs().map(|it| it.owner)).eq(payment.signers().skip(1))
            && payment.supply_changes().len() == 0;
        payment.signers().nth(1).filter(|_| is_sweep)
    }

    /// The numbers of its outputs.
    fn outputs(&self) -> Range<u64> {
        self.first_output..self.first_output + self.payment.view().outputs().len() as u64
    }
}

#[derive(Serialize, sqlx::FromRow)]
struct LedgerDay {
    #[sqlx(try_from = "Cell")]
    day: Day,
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    amount: i128,
}

/// What a run of ledgers does to the books.
struct Posting<'a> {
    books: &'a Books,
    /// Customers' outputs that the run creates, and those that it spends.
    created: HashMap<u64, OutputRow>,
    spent: HashMap<u64, OutputRow>,
    /// The pending payments that held those which it spends, by id.
    pending: HashMap<String, PaymentRow>,
    announcements: HashMap<String, AnnouncementRow>,
    /// This firm's remittances for which a refund has been received, among those that the announcements would return.
    refunded: Vec<String>,
    quarantine: Quarantine,
    /// For a rescan, which sees only some of a payment's outputs: the customers who signed.
    other_signers: HashMap<PublicKey, Holder>,
    /// For a rescan: the parts that the reviews which it opens anew have had, by their ids.
    reviewed_parts: HashMap<String, Vec<Part>>,
    last_inherited: u32,
    /// Whether the books were in doubt before this posting.
    was_in_doubt: bool,
    /// The places in `events` of the credits that an inherited seed could add to, if the books lacked one.
    growing: Vec<usize>,
    /// For a rescan: the events that were withheld of the entries which it makes anew, by their ids.
    withheld: HashMap<String, EventRow>,
    entries: Vec<EntryRow>,
    settled: Vec<PaymentRow>,
    events: Vec<EventRow>,
    alarms: Vec<String>,
    /// Where unknown spends that look like sweeps took the money.
    sweep_targets: Vec<Address>,
    forgotten: Vec<ForgottenRow>,
    /// From the last payment of the beacon that the books did not make.
    lost_fingerprint: Option<Fingerprint>,
    /// The first ledger with a mark at an address that the books lack.
    stray_mark: Option<u64>,
    days: BTreeMap<(Day, AssetId), i128>,
}

/// What one payment does to one customer's balance of one asset.
struct Movement {
    customer: String,
    asset: AssetId,
    amount: i128,
}

impl Books {
    /// Posts those of the consecutive, proven ledgers in `run` that the books lack. `trust` is the map that the last one leaves,
    /// if it differs from the one before. Returns how far the books have come, which is further if another gateway leads.
    pub async fn post(&self, run: &[AppliedLedger], trust: Option<&Trust>) -> Result<Progress> {
        let mut session = self.database.transaction().await?;
        let before = lock_for_posting(&mut session).await?;
        self.check_not_moved(&mut session).await?;
        let run = &run[run.partition_point(|ledger| ledger.header.sequence <= before.ledger)..];
        let (Some(first), Some(last)) = (run.first(), run.last()) else {
            session.commit().await?;
            self.note_progress(&before);
            return Ok(before);
        };
        if first.header.sequence != before.ledger + 1
            || before.hash.is_some_and(|hash| hash != first.header.parent)
        {
            let (next, last) = (first.header.sequence, before.ledger);
            return Err(DatabaseError::Unexpected(format!(
                "ledger {next} does not follow its ledger {last}"
            )));
        }
        self.note_posting(&mut session, last.header.sequence)
            .await?;
        if (run.iter()).any(|ledger| ledger.header.rulebook != before.rulebook) {
            self.doubt_the_beacon(&mut session).await?;
        }
        if before.ledger == 0 {
            note_all_known(&mut session).await?;
        }
        let mut payments = Vec::from_iter(run.iter().flat_map(|ledger| &ledger.payments));
        self.post_freezes(&mut session, &payments).await?;
        let mut created = customers_outputs(&mut session, &payments).await?;
        self.defer(&mut session, &mut payments, &mut created)
            .await?;
        let mut parts = VecDeque::from_iter(payments.chunks(PART_PAYMENTS));
        // Ledgers without any payments can still make some expire.
        parts.resize(parts.len().max(1), &[]);
        while let Some(part) = parts.pop_front() {
            let next = parts.front().map_or(u64::MAX, |next| next[0].first_output);
            let outputs = created.drain(..created.partition_point(|row| row.number < next));
            let mut posting =
                Posting::move_outputs(self, &mut session, part, outputs.collect()).await?;
            for applied in part {
                posting.notice_stray_mark(applied);
                posting.enter(applied, Vec::new());
            }
            let last = parts.is_empty().then_some(&last.header);
            posting.write(&mut session, last).await?;
        }
        let all = run.iter().flat_map(|ledger| &ledger.payments);
        let timed = all.clone().map(|it| (it.close_time_ms, &it.payment));
        self.doubt_older_refunds(&mut session, timed.collect())
            .await?;
        refunds::note_forgotten(
            &mut session,
            &self.keys,
            all.map(|it| &it.payment).collect(),
        )
        .await?;
        if let Some(trust) = trust {
            save_trust(&mut session, trust).await?;
        }
        let progress = save_progress(&mut session, &last.header).await?;
        session.commit().await?;
        self.note_progress(&progress);
        Ok(progress)
    }
}

impl<'a> Posting<'a> {
    async fn new(
        books: &'a Books,
        session: &mut Session,
        created: Vec<OutputRow>,
        spent: Vec<OutputRow>,
    ) -> Result<Posting<'a>> {
        let by_number =
            |rows: Vec<OutputRow>| rows.into_iter().map(|row| (row.number, row)).collect();
        let quarantine = Quarantine::load(books, session, &created).await?;
        Ok(Posting {
            books,
            refunded: Vec::new(),
            was_in_doubt: quarantine.is_in_doubt,
            growing: Vec::new(),
            withheld: HashMap::new(),
            quarantine,
            last_inherited: Posting::read_last_inherited(session, &created).await?,
            reviewed_parts: HashMap::new(),
            created: by_number(created),
            spent: by_number(spent),
            pending: HashMap::new(),
            announcements: HashMap::new(),
            other_signers: HashMap::new(),
            entries: Vec::new(),
            settled: Vec::new(),
            events: Vec::new(),
            alarms: Vec::new(),
            sweep_targets: Vec::new(),
            forgotten: Vec::new(),
            lost_fingerprint: None,
            stray_mark: None,
            days: BTreeMap::new(),
        })
    }

    /// Adds the outputs that `payments` give to customers, removes those that they spend, and loads what they refer to.
    async fn move_outputs(
        books: &'a Books,
        session: &mut Session,
        payments: &[&Applied],
        created: Vec<OutputRow>,
    ) -> Result<Posting<'a>> {
        session.insert("outputs", &created).await?;
        let inputs = Vec::from_iter(
            payments
                .iter()
                .flat_map(|applied| applied.payment.view().inputs()),
        );
        let spent: Vec<OutputRow> = session.take(OUTPUT_NUMBER, inputs).await?;

        let holders = Vec::from_iter(spent.iter().filter_map(|row| row.held_by.as_ref()));
        let pending: Vec<PaymentRow> = session.select(PAYMENT_ID, holders).await?;
        let announcements = unpaid_announcements(session, payments).await?;
        let returned = announcements
            .iter()
            .filter_map(|row| row.refund_of.as_ref());
        let refunded = refunds::refunded(session, returned.collect()).await?;
        let unpaid = announcements.into_iter();
        Ok(Posting {
            pending: pending
                .into_iter()
                .map(|row| (row.id.clone(), row))
                .collect(),
            announcements: unpaid.map(|row| (row.reference.clone(), row)).collect(),
            refunded,
            ..Posting::new(books, session, created, spent).await?
        })
    }

    /// `partial` is what the books had entered of the payment before. Only a rescan finds any.
    fn enter(&mut self, applied: &Applied, partial: Vec<EntryRow>) {
        let (own, signers) = (self.confirm_own(applied), self.signers(applied));
        let payment = applied.payment.view();
        for Movement {
            customer,
            asset,
            amount,
        } in self.movements(applied, &partial)
        {
            let own = own.iter().find(|row| row.customer == customer);
            let kind = entry_kind(own, signers.contains(&customer));
            // An unknown spend may also have taken outputs that the books lack, so it is entered even if it seems to
            // change nothing. A rescan goes by that entry to tell that the books have its change.
            if amount == 0 && kind != EntryKind::UnknownSpend {
                continue;
            }
            let earlier = (partial.iter()).find(|it| it.customer == customer && it.asset == asset);
            // A rescan has added to the customer's credit in another asset. This one keeps its kind and its review.
            if let Some(same) =
                earlier.filter(|it| kind == EntryKind::Deposit && it.amount == amount)
            {
                self.entries.push(same.clone());
                continue;
            }
            if kind == EntryKind::UnknownSpend {
                self.quarantine.distrust_all(self.books);
                self.sweep_targets
                    .extend(applied.sweep_target().map(Address));
            }
            let mut entry = EntryRow {
                customer,
                ledger: applied.ledger,
                place: applied.place,
                asset,
                amount,
                kind,
                day: Day::of(applied.close_time_ms),
                close_time_ms: applied.close_time_ms,
                ledger_payment: applied.id,
                payment: own.map(|row| row.id.clone()),
                review: None,
                counterparty: match own {
                    Some(row) => Some(row.payee.clone()),
                    None => payment
                        .signers()
                        .next()
                        .filter(|_| amount > 0)
                        .map(|signer| signer.address()),
                },
                firm: own.and_then(|row| row.firm.clone()),
                reference: hex::encode(payment.reference()),
                may_be_remittance: 0,
            };
            if let (EntryKind::Deposit, Some(payer)) = (kind, self.payer(applied, &signers)) {
                (entry.kind, entry.counterparty) = (EntryKind::TransferReceived, Some(payer));
            }
            self.match_announcement(&mut entry, applied);
            if amount > 0 {
                let outputs = applied
                    .outputs()
                    .filter_map(|number| self.created.get(&number));
                let announcement = self.announcements.get(&entry.reference);
                self.quarantine
                    .examine(self.books, &mut entry, outputs, own, announcement);
            }
            if kind == EntryKind::Deposit {
                let parts = self.new_parts(&entry, applied, earlier.is_none());
                if let Some(reviewed) = self.parts_of_review(&entry, &parts) {
                    self.quarantine.divide_last(&reviewed);
                }
                let parts = self.join_withheld(earlier, parts);
                let (may_grow, told) = (self.may_grow(&entry, applied, &parts), self.events.len());
                for part in parts {
                    let amount = part.units;
                    self.report_entry(
                        &EntryRow {
                            amount,
                            ..entry.clone()
                        },
                        part.seed,
                    );
                }
                if may_grow && told < self.events.len() {
                    self.growing.push(told);
                }
            } else if kind == EntryKind::UnknownSpend {
                self.remember(&entry, applied);
                self.report_entry(&entry, None);
            }
            self.entries.push(entry);
        }
    }

    /// Lost books may have marked under a seed that these lack. That touches no output of theirs, and so makes no entry.
    fn notice_stray_mark(&mut self, applied: &Applied) {
        let payment = applied.payment.view();
        let found = self.books.fingerprint_if_mark(payment);
        if found.is_none() || !self.signers(applied).is_empty() {
            return;
        }
        self.lost_fingerprint = found;
        self.stray_mark.get_or_insert(applied.ledger);
        self.quarantine.distrust_all(self.books);
        let known = self.books.seeds.addresses(witness::BEACON);
        for owner in payment.outputs().map(|output| output.owner) {
            if !known.contains(&owner) {
                self.sweep_targets.push(Address(owner));
            }
            self.alarms.push(format!(
                "Other books have made a payment of {} at {}, an address that these books lack.",
                witness::BEACON,
                owner.address()
            ));
        }
    }

    /// Keeps what an unknown spend says of the books that made it.
    fn remember(&mut self, entry: &EntryRow, applied: &Applied) {
        let payment = applied.payment.view();
        let is_beacons = entry.customer == witness::BEACON;
        match is_beacons
            .then(|| self.books.fingerprint_in(payment))
            .flatten()
        {
            Some(found) => self.lost_fingerprint = Some(found),
            None => self.forgotten.extend(ForgottenRow::of(entry, payment)),
        }
    }

    /// The customers whose keys signed the payment, among those whose balances it touches.
    fn signers(&self, applied: &Applied) -> BTreeSet<String> {
        let payment = applied.payment.view();
        let spent = payment.inputs().map(|number| self.spent.get(&number));
        let returned = (applied.outputs().zip(payment.outputs()))
            .filter(|(_, output)| payment.lists_signer(&output.owner))
            .map(|(number, _)| self.created.get(&number));
        let rows = spent.chain(returned).flatten();
        rows.map(|row| row.customer.clone()).collect()
    }

    /// The customer who alone signed the payment. It goes by the ledger and not by the books' own payments, so that
    /// restored books report a transfer in the same words.
    fn payer(&self, applied: &Applied, signers: &BTreeSet<String>) -> Option<String> {
        let mut keys = applied.payment.view().signers();
        let key = keys.next().filter(|_| keys.next().is_none())?;
        let other = self.other_signers.get(&key).map(|holder| &holder.id);
        signers.first().or(other).cloned()
    }

    /// Settles the pending payments that this is. There are two if this firm is both the sender's and the desk.
    fn confirm_own(&mut self, applied: &Applied) -> Vec<PaymentRow> {
        let inputs = applied.payment.view().inputs();
        let holders =
            Vec::from_iter(inputs.filter_map(|number| self.spent.get(&number)?.held_by.clone()));
        let mut own = Vec::new();
        for id in holders {
            // If another payment spent the input, ours stays pending until it expires.
            if self
                .pending
                .get(&id)
                .is_some_and(|row| row.ledger_payment == applied.id)
            {
                own.extend(self.pending.remove(&id));
            }
        }
        for row in &mut own {
            (row.status, row.ledger) = (PaymentStatus::Confirmed, Some(applied.ledger));
            self.settle(row.clone(), "payment.confirmed", applied.close_time_ms);
        }
        own
    }

    fn movements(&mut self, applied: &Applied, partial: &[EntryRow]) -> Vec<Movement> {
        let payment = applied.payment.view();
        let created = applied
            .outputs()
            .filter_map(|number| self.created.get(&number))
            .map(|row| (row, 1));
        let spent = payment
            .inputs()
            .filter_map(|number| self.spent.get(&number))
            .map(|row| (row, -1));
        let mut nets = BTreeMap::<(&str, AssetId), i128>::new();
        nets.extend(
            partial
                .iter()
                .map(|part| ((&*part.customer, part.asset), part.amount)),
        );
        for (row, sign) in created.chain(spent) {
            let amount = sign * i128::from(row.amount);
            *nets.entry((&row.customer, row.asset)).or_default() += amount;
            *self
                .days
                .entry((Day::of(applied.close_time_ms), row.asset))
                .or_default() += amount;
        }
        nets.into_iter()
            .map(|((customer, asset), amount)| Movement {
                customer: customer.into(),
                asset,
                amount,
            })
            .collect()
    }

    /// `later_seed` is that of the address, if the entry is a part of a credit, and not its first.
    fn report_entry(&mut self, entry: &EntryRow, later_seed: Option<u32>) {
        let kind = match entry.kind {
            EntryKind::Deposit => "deposit.received",
            EntryKind::TransferReceived => "transfer.received",
            EntryKind::RemittanceReceived => "remittance.received",
            EntryKind::RefundReceived => "refund.received",
            EntryKind::UnknownSpend => "spend.unknown",
            EntryKind::Payment
            | EntryKind::RemittanceSent
            | EntryKind::RefundSent
            | EntryKind::Exchange => return,
        };
        let mut shown = entry.show(&self.books.assets, self.announcements.get(&entry.reference));
        shown.part = later_seed;
        if entry.kind == EntryKind::UnknownSpend {
            self.alarms.push(format!(
                "At {}, ledger {} changed the balance of {} by {} {}, in the payment {}, which these books did not make.",
                timestamp(entry.close_time_ms), entry.ledger, entry.customer, shown.amount, shown.asset, entry.ledger_payment
            ));
        }
        // Only what the ledger says goes into the id. Books that have lost an announcement take a remittance for a
        // deposit, and it must still be the same event.
        let mut subject = subject_of(entry);
        subject.extend(later_seed.map(|seed| format!(" {seed}")));
        self.report(kind, &subject, entry.close_time_ms, shown);
    }

    fn settle(&mut self, row: PaymentRow, event: &'static str, time_ms: u64) {
        let subject = format!("{event} {} {}", row.id, row.ledger_payment);
        if row.kind != PaymentKind::Sweep {
            self.report(event, &subject, time_ms, row.show(&self.books.assets));
        }
        self.settled.push(row);
    }

    fn report(&mut self, kind: &'static str, subject: &str, time_ms: u64, data: impl Serialize) {
        self.events
            .extend(self.books.event(kind, subject, time_ms, data));
    }

    /// `last` is the run's last header, unless another part of the run follows.
    async fn write(mut self, session: &mut Session, last: Option<&Header>) -> Result<()> {
        session
            .delete(OUTBOX_ID, self.settled.iter().map(|row| &row.id).collect())
            .await?;
        if let Some(last) = last {
            self.expire(session, last).await?;
        }
        let outcome = |row: &PaymentRow| serde_json::json!({ "id": row.id, "status": row.status, "ledger": row.ledger });
        let settle = "UPDATE payments SET status = given.status, ledger = given.ledger
            FROM given WHERE payments.id = given.id";
        session
            .execute_given(
                "payments",
                &Vec::from_iter(self.settled.iter().map(outcome)),
                settle,
            )
            .await?;

        self.end_agreements(session).await?;
        if let Some(last) = last {
            self.forget_lapsed(session, last).await?;
        }
        self.write_entries(session).await
    }

    /// With their events, alarms and totals. A rescan may make an event again that is still waiting.
    async fn write_entries(mut self, session: &mut Session) -> Result<()> {
        // An unknown spend in this very posting may be the first sign of a restore.
        if self.was_in_doubt || !self.alarms.is_empty() {
            for place in self.growing {
                self.events[place].due_ms = WITHHELD;
            }
        }
        self.events.extend(self.withheld.into_values());
        session.insert("entries", &self.entries).await?;
        self.quarantine.write(self.books, session).await?;
        session
            .upsert("events", &self.events, "ON CONFLICT DO NOTHING")
            .await?;
        let unknown = (self.entries.iter()).filter(|row| row.kind == EntryKind::UnknownSpend);
        if let Some(first) = unknown.map(|row| row.ledger).chain(self.stray_mark).min() {
            doubts::note_spend_after(session, first - 1).await?;
        }
        doubts::note_targets(session, &self.sweep_targets).await?;
        (session.upsert("forgotten", &self.forgotten, "ON CONFLICT DO NOTHING")).await?;
        if let Some(found) = self.lost_fingerprint {
            fingerprint::note_lost(session, found).await?;
        }
        alarms::raise(session, self.alarms).await?;
        add_to_days(session, self.days).await
    }

    /// Every ledger up to `last` has been posted, and no later one can apply a payment that expired before it closed.
    /// So those that are still in the outbox have failed for good, and their inputs are free again. One that is
    /// withheld must wait, since other books may have paid its key.
    async fn expire(&mut self, session: &mut Session, last: &Header) -> Result<()> {
        withhold_unmarked(session, last).await?;
        let sql = format!("DELETE FROM outbox WHERE expires_ms < $1 AND {IS_RELEASED} RETURNING *");
        let expired: Vec<OutboxRow> = session.query(&sql, vec![last.close_time_ms.into()]).await?;
        free_inputs(session, &expired, last.output_count).await?;
        let rows: Vec<PaymentRow> = session
            .select(PAYMENT_ID, expired.iter().map(|row| &row.id).collect())
            .await?;
        // That a key has expired is as final as a refusal, and leaves as little on the ledger.
        if rows.iter().any(|row| row.idempotency_key.is_some()) {
            self.books.count_if_sure(session).await?;
        }
        for row in rows {
            // Not the time of `last`, which would differ if the same ledgers were posted again in other runs.
            let expired_ms = row.expires_ms;
            self.settle(
                PaymentRow {
                    status: PaymentStatus::Expired,
                    ..row
                },
                "payment.expired",
                expired_ms,
            );
        }
        Ok(())
    }
}

/// What the id of an entry's event is made from.
fn subject_of(entry: &EntryRow) -> String {
    format!("{} {} {}", entry.cursor(), entry.customer, entry.amount)
}

/// The announcements that `payments` may pay. Anyone can copy the reference of one that has been paid.
async fn unpaid_announcements(
    session: &mut Session,
    payments: &[&Applied],
) -> Result<Vec<AnnouncementRow>> {
    let all = payments.iter().map(|it| it.payment.view().reference());
    let references = Vec::from_iter(all.filter(|bytes| !bytes.is_empty()).map(hex::encode));
    // In this form no planner reads all that are unpaid, by their own index.
    let is_unpaid = "AND COALESCE(ledger, 0) = 0";
    session
        .query_by("SELECT *", ANNOUNCEMENT_REFERENCE, references, is_unpaid)
        .await
}

/// What a signer gets is its change or a trade's price, and so no deposit.
fn entry_kind(own: Option<&PaymentRow>, has_signed: bool) -> EntryKind {
    match own.map(|row| row.kind) {
        // All but the first leave every balance as it was, and so make no entry.
        Some(
            PaymentKind::Payment | PaymentKind::Sweep | PaymentKind::Freeze | PaymentKind::Thaw,
        ) => EntryKind::Payment,
        Some(PaymentKind::Remittance) => EntryKind::RemittanceSent,
        Some(PaymentKind::Refund) => EntryKind::RefundSent,
        Some(PaymentKind::Exchange) => EntryKind::Exchange,
        None if has_signed => EntryKind::UnknownSpend,
        None => EntryKind::Deposit,
    }
}

/// The outputs that `payments` give to customers.
async fn customers_outputs(session: &mut Session, payments: &[&Applied]) -> Result<Vec<OutputRow>> {
    let outputs = payments
        .iter()
        .flat_map(|applied| (applied.first_output..).zip(applied.payment.view().outputs()));
    let outputs = Vec::from_iter(outputs);
    let owners = outputs.iter().map(|(_, output)| output.owner);
    let holders = holders_of(session, owners.collect()).await?;
    let to_row = |(number, output): (u64, Output)| {
        let Holder { id, seed, .. } = holders.get(&output.owner)?.clone();
        Some(OutputRow::free(number, (id, seed), output))
    };
    Ok(outputs.into_iter().filter_map(to_row).collect())
}

/// The customers among `keys`.
async fn holders_of(
    session: &mut Session,
    keys: BTreeSet<PublicKey>,
) -> Result<HashMap<PublicKey, Holder>> {
    let addresses = Vec::from_iter(keys.into_iter().map(Address));
    let holders: Vec<Holder> = session.select(ADDRESS, addresses).await?;
    let by_key = |row: Holder| (row.address.0, row);
    Ok(holders.into_iter().map(by_key).collect())
}

async fn add_to_days(
    session: &mut Session,
    mut days: BTreeMap<(Day, AssetId), i128>,
) -> Result<()> {
    let before: Vec<LedgerDay> = session
        .select(LEDGER_DAY, days.keys().map(|(day, _)| *day).collect())
        .await?;
    for row in before {
        days.entry((row.day, row.asset))
            .and_modify(|net| *net += row.amount);
    }
    let rows = Vec::from_iter(days.into_iter().map(|((day, asset), amount)| LedgerDay {
        day,
        asset,
        amount,
    }));
    session
        .upsert(
            "ledger_days",
            &rows,
            "ON CONFLICT (day, asset) DO UPDATE SET amount = excluded.amount",
        )
        .await
}

async fn save_progress(session: &mut Session, header: &Header) -> Result<Progress> {
    let progress = Progress::at(header);
    let sql =
        "UPDATE progress SET ledger = given.ledger, hash = given.hash, rulebook = given.rulebook,
        close_time_ms = given.close_time_ms, output_count = given.output_count FROM given";
    session.execute_given("progress", &[progress], sql).await?;
    Ok(progress)
}
