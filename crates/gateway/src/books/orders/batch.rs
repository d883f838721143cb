//! Deciding a batch of orders in memory, each in the light of those before it.

mod desk;
mod keeping;

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;
use trellis_client::api::Address;
use trellis_ledger::{
    AssetId, Hash, Output, Payment, PaymentBuilder, PublicKey, SecretKey, Signature,
};

use super::gate::{Cleared, Gate, Spend};
use super::leases::{Leases, must_be_free};
use super::order::{
    Claim, Countersign, Decision, Freezing, Lease, Order, Pay, Precedent, Recipient, Reservation,
    Reserve, Stop, Sweep, key_reused,
};
use super::refunds::Refunds;
use crate::books::coins::{Account, Coins, Selection, Shortage};
use crate::books::fingerprint::Fingerprint;
use crate::books::forgotten::NewKey;
use crate::books::refunds::second_signer;
use crate::books::rows::*;
use crate::books::withheld::{WITHHELD_ID, WithheldRow, note_mark};
use crate::books::{Books, Standing};
use crate::database::{self, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::{PaymentKind, PaymentStatus, is_phone};
use crate::money::Money;
use crate::salted::SaltedKey;

#[derive(Serialize)]
struct Hold {
    number: u64,
    held_by: Option<String>,
    held_until_ms: u64,
}

pub struct Batch<'a> {
    books: &'a Books,
    standing: Standing,
    now_ms: u64,
    precedents: HashMap<String, Precedent>,
    /// The answers for keys that paid in books which have been lost, by their payments' ids.
    forgotten: HashMap<String, ApiError>,
    /// If the beacon is to pay: the books' fingerprint, and the digest of what they withhold.
    carried: Option<(Fingerprint, Hash)>,
    /// Whether new decisions are withheld.
    has_beacon: bool,
    /// The ids of the precedents that are.
    withheld: HashSet<String>,
    /// By id, and by phone number.
    customers: HashMap<String, CustomerRow>,
    coins: Coins,
    /// The unspent outputs of the orders' reservations and leases.
    named: HashMap<u64, OutputRow>,
    leases: Leases,
    gate: Gate<'a>,
    refunds: Refunds,
    writes: Writes,
}

#[derive(Default)]
struct Writes {
    holds: BTreeMap<u64, Hold>,
    payments: Vec<PaymentRow>,
    outbox: Vec<OutboxRow>,
    refusals: Vec<RefusalRow>,
    withheld: Vec<WithheldRow>,
    /// The id of the beacon's payment.
    mark: Option<String>,
}

impl<'a> Batch<'a> {
    pub async fn load(
        books: &'a Books,
        session: &mut Session,
        orders: &[&Order],
        standing: Standing,
        has_beacon: bool,
        now_ms: u64,
    ) -> database::Result<Batch<'a>> {
        let customers = load_customers(session, orders).await?;
        let mut wanted = HashMap::<Account, u128>::new();
        for (name, asset, units) in orders.iter().filter_map(|order| spending(order)) {
            if let Some(customer) = customers.get(name) {
                *wanted.entry(Account::new(&customer.id, asset)).or_default() += units;
            }
        }
        let leases = Leases::load(session, orders, now_ms).await?;
        let reserved = orders.iter().flat_map(|order| reserved_inputs(order));
        let numbers = Vec::from_iter(reserved.chain(leases.inputs()));
        let named: Vec<OutputRow> = session.select(OUTPUT_NUMBER, numbers).await?;
        let mut forgotten = HashMap::new();
        if standing.has_forgotten {
            let keys = orders
                .iter()
                .filter_map(|it| new_key(books, it, &customers));
            forgotten = books.recognise(session, &Vec::from_iter(keys)).await?;
        }
        let mut carried = None;
        if orders.iter().any(|order| matches!(order, Order::Mark(_))) {
            let fingerprint = books.own_fingerprint(session).await?;
            carried = Some((fingerprint, books.digest_withheld(session).await?));
        }
        let precedents = load_precedents(session, orders).await?;
        Ok(Batch {
            books,
            forgotten,
            carried,
            has_beacon,
            withheld: load_withheld(session, &precedents).await?,
            standing,
            now_ms,
            precedents,
            gate: Gate::load(books, session, orders, &customers, now_ms).await?,
            refunds: Refunds::load(session, orders).await?,
            coins: Coins::load(
                &books.totals,
                books.genesis_chunks(),
                session,
                &wanted,
                &customers,
                now_ms,
            )
            .await?,
            customers,
            named: named.into_iter().map(|row| (row.number, row)).collect(),
            leases,
            writes: Writes::default(),
        })
    }

    pub fn decide(&mut self, order: &Order, had_to_wait: bool) -> Decision {
        let (decision, id) = (
            self.decide_in_private(order, had_to_wait),
            order.payment_id(),
        );
        let tells_its_fate = match &decision {
            Decision::Refused(error) => error.unpaid,
            decision => matches!(decision, Decision::Payment(_)),
        };
        if !tells_its_fate || !self.withheld.contains(id) {
            return decision;
        }
        match &self.standing.readiness {
            Ok(()) => Decision::Withheld(id.into(), decision.into()),
            // No mark is signed meanwhile, and this says why.
            Err(error) => Decision::Refused(error.clone()),
        }
    }

    fn withhold(&mut self, row: WithheldRow) {
        self.withheld.insert(row.id.clone());
        self.writes.withheld.push(row);
    }

    fn decide_in_private(&mut self, order: &Order, mut had_to_wait: bool) -> Decision {
        if let Order::Pay(Pay {
            reservation: Some(reservation),
            ..
        }) = order
        {
            self.end_reservation(reservation);
            had_to_wait |= reservation.had_to_wait;
        }
        let precedent = self.precedents.get(order.payment_id());
        // A key that has been used gets its answer whatever state the books are in. Nothing new is decided on doubtful
        // books, not even a refusal: it would say that a key never paid, which they may have forgotten.
        if let (None, Err(error)) = (precedent, &self.standing.readiness) {
            return Decision::Refused(error.clone());
        }
        if let (None, Some(error)) = (precedent, self.forgotten.get(order.payment_id())) {
            return Decision::Refused(error.clone());
        }
        if order.claim().is_some_and(|claim| self.gate.is_taken(claim)) {
            return Decision::Refused(key_reused());
        }
        if let (None, Err(error)) = (precedent, self.check_new_key(order)) {
            return Decision::Refused(error);
        }
        let decided = match (order, precedent) {
            (
                Order::Reserve(Reserve { claim, .. })
                | Order::Pay(Pay { claim, .. })
                | Order::Freeze(Freezing { claim, .. })
                | Order::Refuse(claim, _),
                Some(precedent),
            ) => Ok(precedent.answer(claim)),
            (Order::Reserve(reserve), None) => {
                let decided = self.reserve(reserve, had_to_wait);
                self.remember(&reserve.claim, decided)
            }
            (Order::Pay(pay), None) => {
                let decided = self.pay(pay, had_to_wait);
                self.remember(&pay.claim, decided)
            }
            (Order::Freeze(order), None) => {
                let decided = self.freeze(order);
                self.remember(&order.claim, decided)
            }
            (Order::Sweep(_), _) => Err(Stop::Blocked),
            (Order::Mark(mark), _) => self.mark(mark.output),
            (Order::Refuse(claim, error), None) => {
                // If another refund was paid meanwhile, that is why the partner declined this one.
                let cause = self.refunds.check(claim).err().filter(|cause| !cause.retry);
                Ok(self.refuse(claim, cause.as_ref().unwrap_or(error)))
            }
            (Order::Lease(lease), None) => self.lease(lease),
            (Order::Countersign(order), None) => self.countersign(order),
            (Order::Countersign(order), Some(Precedent::Paid(row)))
                if row.request_hash == order.claim.request_hash =>
            {
                Ok(Decision::Payment(row.clone()))
            }
            (Order::Lease(_) | Order::Countersign(_), Some(_)) => Err(ErrorCode::QuoteUsed
                .because("that quote has been used; get another")
                .into()),
        };
        decided.unwrap_or_else(|stop| match stop {
            Stop::Refused(error) => Decision::Refused(error),
            Stop::Blocked => Decision::Blocked,
            Stop::Unscreened(proposal) => Decision::Unscreened(proposal),
            Stop::Uncounted(account) => Decision::Uncounted(account),
        })
    }

    /// A key that lost books may have answered is neither paid nor called unpaid. A desk's quotes have expired by then.
    fn check_new_key(&self, order: &Order) -> Result<(), ApiError> {
        let (Some(claim), false) = (order.claim(), matches!(order, Order::Countersign(_))) else {
            return Ok(());
        };
        let key = claim.idempotency_key.as_deref().unwrap_or_default();
        let checked = (self.books).check_new_key(key, self.standing.key_prefix.as_deref());
        checked.map_err(|stale| self.gate.hold_on(claim).unwrap_or(stale))
    }

    /// Returns the payments that were signed, and are not withheld.
    pub async fn write(self, session: &mut Session) -> database::Result<Vec<OutboxRow>> {
        let Writes {
            holds,
            payments,
            mut outbox,
            refusals,
            withheld,
            mark,
        } = self.writes;
        session.insert("payments", &payments).await?;
        let hold = "UPDATE outputs SET held_by = given.held_by, held_until_ms = given.held_until_ms
            FROM given WHERE outputs.number = given.number";
        session
            .execute_given("outputs", &Vec::from_iter(holds.into_values()), hold)
            .await?;
        session.insert("outbox", &outbox).await?;
        session.insert("refusals", &refusals).await?;
        if let Some(mark) = mark {
            note_mark(session, &mark).await?;
        }
        session.insert("withheld", &withheld).await?;
        outbox.retain(|row| !self.withheld.contains(&row.id));
        self.leases.write(session).await?;
        self.gate.write(session).await?;
        Ok(outbox)
    }

    fn reserve(&mut self, order: &Reserve, had_to_wait: bool) -> Result<Decision, Stop> {
        let mut sender = self.customer(&order.from)?.clone();
        // Partners hear nothing of a remittance that would not be cleared. It passes the gate again to be signed.
        self.refunds.check(&order.claim)?;
        self.clear(&Spend {
            claim: &order.claim,
            customer: &sender.id,
            price: order.price,
            payee: None,
        })?;
        let Selection { inputs, seed, .. } =
            self.select_for(&order.claim, &sender.id, order.price)?;
        // Only a refused remittance goes back from an old address, and the payee's firm must be told that one.
        if seed != sender.seed {
            (sender.address, sender.seed) = (Address(self.key(seed, &sender.id)?.public()), seed);
        }
        let until_ms = self.now_ms + order.duration_ms;
        self.hold(&inputs, None, until_ms);
        Ok(Decision::Reserved(Box::new(Reservation {
            sender,
            inputs,
            made_ms: self.now_ms,
            until_ms,
            had_to_wait,
        })))
    }

    fn end_reservation(&mut self, reservation: &Reservation) {
        for number in &reservation.inputs {
            if self.held_until_ms(number) == Some(reservation.until_ms) {
                self.coins.restore(&self.named[number]);
                self.hold(&[*number], None, 0);
            }
        }
    }

    /// For an output of a reservation or a lease. `None` if it has been spent.
    fn held_until_ms(&self, number: &u64) -> Option<u64> {
        let (row, hold) = (self.named.get(number)?, self.writes.holds.get(number));
        Some(hold.map_or(row.held_until_ms, |hold| hold.held_until_ms))
    }

    fn pay(&mut self, order: &Pay, had_to_wait: bool) -> Result<Decision, Stop> {
        let payer = self.customer(&order.from)?.clone();
        let (payee, payees_id) = match order.recipient {
            Recipient::Address(address) => (address, None),
            Recipient::Customer => self
                .customer(&order.payee)
                .map(|row| (row.address.0, Some(row.id.clone())))?,
        };
        self.refunds.check(&order.claim)?;
        // A remittance's expiry was fixed when it was quoted and announced. Whoever has hung since has used that time up,
        // and a payment that never had a chance would spend the key.
        if let (Some(reservation), Some(expires_ms)) = (&order.reservation, order.agreed_expiry_ms)
            && self.now_ms > reservation.made_ms.midpoint(expires_ms).min(expires_ms)
        {
            let why = "it took too long to agree it with the partners; send the same request again";
            return Err(ErrorCode::PartnerUnavailable.because(why).into());
        }
        let cleared = self.clear(&Spend {
            claim: &order.claim,
            customer: &payer.id,
            price: order.price,
            payee: payees_id.as_deref(),
        })?;
        let selection = self.select_for(&order.claim, &payer.id, order.price)?;
        if (order.reservation.as_ref()).is_some_and(|it| it.sender.seed != selection.seed) {
            let why = "the sender has a new address since the payee's firm was told; send the same request again";
            return Err(ErrorCode::TryLater.because(why).into());
        }
        let key = self.key(selection.seed, &payer.id)?;
        let expires_ms = (order.agreed_expiry_ms).unwrap_or(self.now_ms + self.books.lifetime_ms());
        let mut draft = PaymentBuilder {
            expiry_ms: expires_ms,
            ..draft(order, key.public(), payee, &selection, had_to_wait)
        };
        let needs_second = order.claim.refund_of().is_some() && selection.seed > 0;
        let second = needs_second.then(|| second_signer(&self.books.keys, &order.reference));
        let second = second.flatten();
        if let Some(second) = &second {
            draft.signers.insert(1, second.public());
            if !draft.spans.is_empty() {
                draft.spans.insert(1, draft.spans[0].clone());
            }
        }
        // In a plain payment the firm names the payee, so a customer may pay itself, as it does to merge its outputs.
        if order.claim.origin.kind != PaymentKind::Payment {
            let outputs = draft.outputs.iter().copied();
            self.check_price_leaves(&payer, order.price, selection.amount(), outputs)?;
        }
        // The request was well formed, so the fault is in what a partner has added.
        let malformed = |error| ErrorCode::Declined.because(error);
        let ledger_payment = draft.id(&self.books.network).map_err(malformed)?;
        let mut signatures = vec![SaltedKey::of(&key).sign(&order.claim.id, &ledger_payment)];
        signatures.extend(second.map(|second| second.sign(&ledger_payment)));
        // The desk fills in its own.
        signatures.extend(order.exchange.as_ref().map(|_| Signature([0; 64])));
        let signed = draft.with_signatures(&signatures).map_err(malformed)?;

        let received = order
            .exchange
            .as_ref()
            .map_or(order.price, |leg| leg.received);
        let row = PaymentRow {
            id: order.claim.id.clone(),
            idempotency_key: order.claim.idempotency_key.clone(),
            request_hash: order.claim.request_hash,
            kind: order.claim.origin.kind,
            status: PaymentStatus::Pending,
            customer: payer.id,
            asset: order.price.asset,
            amount: order.price.units,
            payee: order.payee.clone(),
            firm: order.firm.clone(),
            refund_of: order.claim.refund_of().map(Into::into),
            received_asset: received.asset,
            received_amount: received.units,
            ledger_payment,
            created_ms: self.now_ms,
            expires_ms,
            ledger: None,
            particulars: order.particulars.clone(),
        };
        let quote = order.exchange.as_ref().map(|leg| leg.quote.clone());
        Ok(self.record(cleared, row, signed, &selection.inputs, quote))
    }

    /// Whichever outputs it would take, a spend must pass the gate, and its customer must not be frozen.
    fn clear(&mut self, spend: &Spend) -> Result<Cleared, Stop> {
        let (cleared, customer, price) = (self.gate.clear(spend)?, spend.customer, spend.price);
        if self.coins.is_frozen(&Account::new(customer, price.asset)) {
            return Err(self.stop_for(&Shortage::Frozen, customer, price));
        }
        Ok(cleared)
    }

    /// A payment in which a partner names an address must lower the payer's balance by the whole price. What came back
    /// to one of the payer's addresses would raise no balance, and so pass no quarantine. `spent` is the sum of its inputs.
    fn check_price_leaves(
        &self,
        payer: &CustomerRow,
        price: Money,
        spent: u64,
        outputs: impl Iterator<Item = Output>,
    ) -> Result<(), ApiError> {
        let others = (0..).zip(self.books.seeds.all());
        let others = others.filter(|(seed, _)| *seed != payer.seed);
        let others = others.map(|(_, keys)| keys.customer(&payer.id).public());
        let own = Vec::from_iter(others.chain([payer.address.0]));
        let kept = outputs.filter(|it| it.asset == price.asset && own.contains(&it.owner));
        let kept: u128 = kept.map(|it| u128::from(it.amount)).sum();
        if kept + u128::from(price.units) > u128::from(spent) {
            let why = "some of the money would come back to the customer who pays it";
            return Err(ErrorCode::Declined.because(why));
        }
        Ok(())
    }

    /// A final refusal stands for ever, like a payment.
    fn remember(
        &mut self,
        claim: &Claim,
        decided: Result<Decision, Stop>,
    ) -> Result<Decision, Stop> {
        match decided {
            Err(Stop::Refused(error)) if !error.retry => Ok(self.refuse(claim, &error)),
            decided => decided,
        }
    }

    fn refuse(&mut self, claim: &Claim, error: &ApiError) -> Decision {
        let row = RefusalRow {
            id: claim.id.clone(),
            request_hash: claim.request_hash,
            code: error.code,
            message: error.message.clone(),
        };
        let precedent = Precedent::Refused(row.clone());
        let answer = precedent.answer(claim);
        self.precedents.insert(row.id.clone(), precedent);
        self.gate.finish(&row.id, Some(error));
        if self.has_beacon {
            self.withhold(WithheldRow::of_refusal(&row));
        }
        self.writes.refusals.push(row);
        answer
    }

    fn record(
        &mut self,
        cleared: Cleared,
        row: PaymentRow,
        signed: Payment,
        inputs: &[u64],
        quote: Option<String>,
    ) -> Decision {
        self.gate.count(cleared);
        self.gate.finish(&row.id, None);
        self.refunds.note(&row);
        // A sweep has no key, and leaves every balance as it was.
        if self.has_beacon && row.kind != PaymentKind::Sweep {
            self.withhold(WithheldRow::of_payment(&row));
        }
        self.hold(inputs, Some(&row.id), FOR_EVER);
        let (id, created_ms, expires_ms) = (row.id.clone(), row.created_ms, row.expires_ms);
        self.precedents
            .insert(id.clone(), Precedent::Paid(row.clone().into()));
        self.writes.outbox.push(OutboxRow {
            id,
            signed,
            quote,
            created_ms,
            expires_ms,
        });
        self.writes.payments.push(row.clone());
        Decision::Payment(row.into())
    }

    fn hold(&mut self, numbers: &[u64], payment: Option<&str>, held_until_ms: u64) {
        for &number in numbers {
            self.writes.holds.insert(
                number,
                Hold {
                    number,
                    held_by: payment.map(Into::into),
                    held_until_ms,
                },
            );
        }
    }

    fn customer(&self, name: &str) -> Result<&CustomerRow, ApiError> {
        let unknown = || ErrorCode::UnknownCustomer.because(format!("there is no customer {name}"));
        self.customers.get(name).ok_or_else(unknown)
    }

    /// An order waits until this gateway has read its customer's present seed, even to spend from an earlier one. Until
    /// then it cannot tell which addresses are the customer's own.
    fn key(&self, seed: u32, customer: &str) -> Result<SecretKey, Stop> {
        let seeds = &self.books.seeds;
        if self.customer(customer)?.seed > seeds.newest() {
            return Err(Stop::Blocked);
        }
        seeds.key(seed, customer).ok_or(Stop::Blocked)
    }

    /// The outputs that pay for `claim`. A remittance that was refused goes back in its own.
    fn select_for(
        &mut self,
        claim: &Claim,
        customer: &str,
        price: Money,
    ) -> Result<Selection, Stop> {
        let Some(outputs) = self.refunds.refused_outputs(claim) else {
            return self.select(customer, price);
        };
        let is_free = |row: &OutputRow| {
            let hold = self.writes.holds.get(&row.number);
            hold.map_or(row.held_until_ms, |hold| hold.held_until_ms) <= self.now_ms
        };
        if !outputs.iter().all(is_free) {
            return Err(Stop::Blocked);
        }
        let spent = || {
            ErrorCode::InsufficientFunds
                .because("the money of that remittance has been spent")
                .into()
        };
        Selection::exactly(outputs, price).ok_or_else(spent)
    }

    fn select(&mut self, customer: &str, price: Money) -> Result<Selection, Stop> {
        let selected = self.coins.select(customer, price);
        selected.map_err(|shortage| self.stop_for(&shortage, customer, price))
    }

    fn stop_for(&self, shortage: &Shortage, customer: &str, price: Money) -> Stop {
        if *shortage == Shortage::Uncounted {
            return Stop::Uncounted(Account::new(customer, price.asset));
        }
        let refusal = shortage.refusal(&self.books.assets, customer, price);
        refusal.map_or(Stop::Blocked, Stop::Refused)
    }
}

fn draft(
    order: &Pay,
    payer: PublicKey,
    payee: PublicKey,
    selection: &Selection,
    had_to_wait: bool,
) -> PaymentBuilder {
    let output = |owner, money: Money| Output {
        owner,
        asset: money.asset,
        amount: money.units,
    };
    let mut draft = PaymentBuilder {
        inputs: selection.inputs.clone(),
        signers: vec![payer],
        reference: order.reference.clone(),
        ..PaymentBuilder::default()
    };
    match &order.exchange {
        None => draft.outputs.push(output(payee, order.price)),
        Some(leg) => {
            // The payer signs only for the inputs that were selected here, whatever the desk has listed as its own.
            // A count that does not fit is refused when the payment is encoded.
            let chosen = draft.inputs.len() as u8;
            draft.inputs.extend(&leg.inputs);
            draft.spans = vec![0..chosen, chosen..draft.inputs.len() as u8];
            draft.outputs.extend([
                output(payee, leg.received),
                output(leg.address.0, order.price),
            ]);
            draft.outputs.extend(leg.change_outputs());
            draft.signers.push(leg.address.0);
        }
    }
    draft.outputs.extend(selection.change(payer, had_to_wait));
    draft
}

/// Who chooses outputs, in which asset, and how many units must be free for it.
fn spending(order: &Order) -> Option<(&str, AssetId, u128)> {
    match order {
        Order::Reserve(Reserve { from, price, .. }) | Order::Pay(Pay { from, price, .. }) => {
            Some((from, price.asset, price.units.into()))
        }
        Order::Lease(Lease {
            customer, gives, ..
        })
        | Order::Countersign(Countersign {
            customer, gives, ..
        }) => Some((customer, gives.asset, must_be_free(*gives))),
        Order::Freeze(order) => Some((&order.issuer.id, order.asset, 1)),
        Order::Sweep(sweep) | Order::Mark(sweep) => Some((&sweep.customer, sweep.asset, 0)),
        Order::Refuse(..) => None,
    }
}

/// What a payment under the order's key would have looked like, if lost books had made it.
fn new_key<'a>(
    books: &Books,
    order: &'a Order,
    customers: &'a HashMap<String, CustomerRow>,
) -> Option<NewKey<'a>> {
    let (Order::Reserve(Reserve { from, price, .. }) | Order::Pay(Pay { from, price, .. })) = order
    else {
        return None;
    };
    let customer = &customers.get(from)?.id;
    let is_to_itself = match order {
        Order::Pay(pay) => match pay.recipient {
            Recipient::Customer => customers
                .get(&pay.payee)
                .is_some_and(|it| it.id == *customer),
            Recipient::Address(address) => books.seeds.addresses(customer).contains(&address),
        },
        _ => false,
    };
    Some(NewKey {
        id: order.payment_id(),
        customer,
        price: if is_to_itself { 0 } else { price.units },
    })
}

fn reserved_inputs(order: &Order) -> &[u64] {
    match order {
        Order::Pay(Pay {
            reservation: Some(reservation),
            ..
        }) => &reservation.inputs,
        Order::Sweep(sweep) | Order::Mark(sweep) => std::slice::from_ref(&sweep.output),
        _ => &[],
    }
}

async fn load_customers(
    session: &mut Session,
    orders: &[&Order],
) -> database::Result<HashMap<String, CustomerRow>> {
    let names = orders.iter().flat_map(|order| match order {
        Order::Pay(
            pay @ Pay {
                recipient: Recipient::Customer,
                ..
            },
        ) => vec![&pay.from, &pay.payee],
        Order::Reserve(Reserve { from: customer, .. })
        | Order::Pay(Pay { from: customer, .. })
        | Order::Lease(Lease { customer, .. })
        | Order::Sweep(Sweep { customer, .. })
        | Order::Mark(Sweep { customer, .. })
        | Order::Countersign(Countersign { customer, .. }) => vec![customer],
        Order::Freeze(order) => vec![&order.issuer.id],
        Order::Refuse(..) => vec![],
    });
    let (phones, ids): (Vec<&String>, Vec<&String>) = names.partition(|name| is_phone(name));
    let by_id: Vec<CustomerRow> = session.select(CUSTOMER_ID, ids).await?;
    let by_phone: Vec<CustomerRow> = session.select(CUSTOMER_PHONE, phones).await?;
    let mut customers = HashMap::from_iter(by_id.into_iter().map(|row| (row.id.clone(), row)));
    for row in by_phone {
        customers.extend(row.phone.clone().map(|phone| (phone, row.clone())));
        customers.insert(row.id.clone(), row);
    }
    Ok(customers)
}

/// A payment that a ledger has applied is no secret, whichever books sent it.
async fn load_withheld(
    session: &mut Session,
    precedents: &HashMap<String, Precedent>,
) -> database::Result<HashSet<String>> {
    let is_applied = |it: &Precedent| matches!(it, Precedent::Paid(row) if row.ledger.is_some());
    let ids = precedents.iter().filter(|(_, it)| !is_applied(it));
    let ids = ids.map(|(id, _)| id).collect();
    let found: Vec<(String,)> = session.query_by("SELECT id", WITHHELD_ID, ids, "").await?;
    Ok(found.into_iter().map(|(id,)| id).collect())
}

async fn load_precedents(
    session: &mut Session,
    orders: &[&Order],
) -> database::Result<HashMap<String, Precedent>> {
    let ids = Vec::from_iter(orders.iter().map(|order| order.payment_id()));
    // A void payment's key lacks the books' prefix, so it is not decided again. A trade has no such key.
    let stands = "AND (is_void = 0 OR kind = 'exchange')";
    let paid: Vec<PaymentRow> = session
        .query_by("SELECT *", PAYMENT_ID, ids.clone(), stands)
        .await?;
    let refused: Vec<RefusalRow> = session.select(REFUSAL_ID, ids).await?;
    let paid = paid
        .into_iter()
        .map(|row| (row.id.clone(), Precedent::Paid(row.into())));
    Ok(paid
        .chain(
            refused
                .into_iter()
                .map(|row| (row.id.clone(), Precedent::Refused(row))),
        )
        .collect())
}
