//! Payments after which the customer has all that it had: sweeps from its old addresses, the beacon's marks, and an
//! issuer's freezes.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, Output, Payment, PaymentBuilder, SecretKey};

use super::Batch;
use crate::books::coins::{Account, MAX_INPUTS, sum};
use crate::books::fingerprint::Fingerprint;
use crate::books::orders::gate::{Cleared, Spend};
use crate::books::orders::order::{Decision, Freezing, Stop};
use crate::books::rows::{CustomerRow, OutputRow, PaymentRow};
use crate::error::ErrorCode;
use crate::model::{PaymentKind, PaymentStatus};
use crate::money::Money;

/// A sweep merges this many outputs into one, so a busy account keeps several.
const SWEPT_TOGETHER: usize = MAX_INPUTS / 8;

impl Batch<'_> {
    /// Sweeps each free output at an old address that the orders have brought up. So a customer who wants to pay waits one
    /// ledger for its money, and not for its turn among all the others.
    pub fn sweep(&mut self) {
        let named = self.named.values().filter(|row| row.review.is_none());
        let named =
            named.filter(|row| row.held_until_ms <= self.now_ms && self.coins.is_left_behind(row));
        let mut rows = BTreeMap::from_iter(named.map(|row| (row.number, row.clone())));
        rows.extend(
            self.coins
                .take_left_behind()
                .into_iter()
                .map(|row| (row.number, row)),
        );
        if self.standing.readiness.is_err() {
            return;
        }
        let mut rows = Vec::from_iter(rows.into_values());
        let group = |row: &OutputRow| (row.customer.clone(), row.asset, row.seed);
        rows.sort_by_cached_key(group);
        for same in rows.chunk_by(|left, right| group(left) == group(right)) {
            for rows in in_sweeps(same, self.coins.least(same[0].asset)) {
                // One that cannot be made now is brought up again.
                let _ = self.sweep_together(rows, None);
            }
        }
    }

    pub(super) fn mark(&mut self, output: u64) -> Result<Decision, Stop> {
        let is_free = (self.held_until_ms(&output)).is_some_and(|until_ms| until_ms <= self.now_ms);
        let row = (self.named.get(&output)).filter(|row| is_free && row.review.is_none());
        let row = row.ok_or(Stop::Blocked)?.clone();
        self.coins.withdraw(&row);
        let decision = self.sweep_together(vec![row], self.carried)?;
        if let Decision::Payment(row) = &decision {
            self.writes.mark = Some(row.id.clone());
        }
        Ok(decision)
    }

    fn sweep_together(
        &mut self,
        mut rows: Vec<OutputRow>,
        carried: Option<(Fingerprint, Hash)>,
    ) -> Result<Decision, Stop> {
        let (owner, asset) = (self.customer(&rows[0].customer)?.clone(), rows[0].asset);
        // The new key signs too, so no money goes to a seed that the gateway lacks.
        let mut keys = vec![self.key(rows[0].seed, &owner.id)?];
        if rows[0].seed != owner.seed {
            keys.push(self.key(owner.seed, &owner.id)?);
        }
        let account = Account::new(&owner.id, asset);
        let units = self
            .coins
            .make_up(&account, &mut rows)
            .ok_or(Stop::Blocked)?;
        let (inputs, money) = (
            Vec::from_iter(rows.iter().map(|row| row.number)),
            Money { asset, units },
        );
        let mut draft = self.returning(&owner, &inputs, money);
        if let Some(carried) = carried {
            draft.reference = self.books.beacons_reference(carried, &draft);
        }
        let signed = self.sign(draft, &keys)?;
        let row = self.row_of(&owner, money, &signed);
        Ok(self.record(Cleared::to_keep(money), row, signed, &inputs, None))
    }

    /// The order travels in a payment that spends one of the issuer's outputs, and gives it back.
    pub(super) fn freeze(&mut self, order: &Freezing) -> Result<Decision, Stop> {
        let (issuer, claim) = (self.customer(&order.issuer.id)?.clone(), &order.claim);
        let mut keys = vec![self.key(issuer.seed, &issuer.id)?];
        if order.issuer.seed != issuer.seed {
            keys.push(self.key(order.issuer.seed, &issuer.id)?);
        }
        let (asset, customer) = (order.asset, &issuer.id);
        let price = Money {
            asset,
            units: self.coins.least(asset).max(1),
        };
        let cleared = self.clear(&Spend {
            claim,
            customer,
            price,
            payee: Some(customer),
        })?;
        let selection = self.select(customer, price)?;
        let whole = Money {
            asset,
            units: selection.amount(),
        };
        let draft = PaymentBuilder {
            freezes: order.freezes.clone(),
            ..self.returning(&issuer, &selection.inputs, whole)
        };
        let signed = self.sign(draft, &keys)?;
        let row = PaymentRow {
            id: claim.id.clone(),
            idempotency_key: claim.idempotency_key.clone(),
            request_hash: claim.request_hash,
            kind: claim.origin.kind,
            payee: order.owner.clone(),
            ..self.row_of(&issuer, price, &signed)
        };
        Ok(self.record(cleared, row, signed, &selection.inputs, None))
    }

    fn returning(&self, owner: &CustomerRow, inputs: &[u64], money: Money) -> PaymentBuilder {
        PaymentBuilder {
            expiry_ms: self.now_ms + self.books.lifetime_ms(),
            inputs: inputs.into(),
            outputs: vec![Output {
                owner: owner.address.0,
                asset: money.asset,
                amount: money.units,
            }],
            ..PaymentBuilder::default()
        }
    }

    fn sign(&self, draft: PaymentBuilder, keys: &[SecretKey]) -> Result<Payment, Stop> {
        let signed = draft.sign(&self.books.network, &Vec::from_iter(keys));
        Ok(signed.map_err(|error| ErrorCode::Declined.because(error))?)
    }

    /// As for a sweep, which nobody has asked for.
    fn row_of(&self, owner: &CustomerRow, money: Money, signed: &Payment) -> PaymentRow {
        let ledger_payment = signed.view().id(&self.books.network);
        PaymentRow {
            id: self.books.keys.id("pay", "sweep", &ledger_payment.0),
            idempotency_key: None,
            request_hash: ledger_payment,
            kind: PaymentKind::Sweep,
            status: PaymentStatus::Pending,
            customer: owner.id.clone(),
            asset: money.asset,
            amount: money.units,
            payee: owner.id.clone(),
            firm: None,
            refund_of: None,
            particulars: None,
            received_asset: money.asset,
            received_amount: money.units,
            ledger_payment,
            created_ms: self.now_ms,
            expires_ms: signed.view().expiry_ms(),
            ledger: None,
        }
    }
}

/// Divides one address's outputs among sweeps. Small ones may be from before the network had a `least` amount, so a
/// sweep takes more than usual until it has that much. Too little for a sweep of its own joins the one before.
fn in_sweeps(rows: &[OutputRow], least: u64) -> Vec<Vec<OutputRow>> {
    let is_enough = |rows: &[OutputRow]| sum(rows) >= least.into();
    let mut sweeps: Vec<Vec<OutputRow>> = Vec::new();
    for row in rows {
        let takes_more = |rows: &&mut Vec<OutputRow>| {
            rows.len() < SWEPT_TOGETHER || (rows.len() < MAX_INPUTS && !is_enough(rows))
        };
        match sweeps.last_mut().filter(takes_more) {
            Some(rows) => rows.push(row.clone()),
            None => sweeps.push(vec![row.clone()]),
        }
    }
    if let [.., before, last] = &mut sweeps[..]
        && !is_enough(last)
        && before.len() + last.len() <= MAX_INPUTS
    {
        before.append(last);
        sweeps.pop();
    }
    sweeps
}
