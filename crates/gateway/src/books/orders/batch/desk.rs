//! The desk's decisions. Its money is shared by all partners, and a partner need not complete a trade that it starts.
//!
//! 1. The desk chooses its own inputs and change, records them under the quote, and signs for no others. So a partner
//!    cannot cut its money up, and asking twice holds nothing more.
//! 2. A partner's open trades must leave as much free as they tie up (the dynamic threshold by which network switches
//!    share a buffer). So one partner gets about half of the desk, and two get a third each.

use trellis_client::api::Amount;
use trellis_ledger::{JOINT_FORMAT, Output, Payment};

use super::Batch;
use crate::books::coins::{Account, MAX_CHANGE_OUTPUTS};
use crate::books::orders::gate::Spend;
use crate::books::orders::leases::{LeaseRow, must_be_free};
use crate::books::orders::order::{Countersign, Decision, DeskLeg, Lease, Stop};
use crate::books::rows::{FOR_EVER, PaymentRow};
use crate::error::{ApiError, ErrorCode};
use crate::model::{PaymentKind, PaymentStatus};
use crate::money::Money;

impl Batch<'_> {
    pub(super) fn lease(&mut self, order: &Lease) -> Result<Decision, Stop> {
        if let Some((row, leg)) = self.leases.get(&order.payment)
            && row.until_ms > self.now_ms
        {
            return Ok(Decision::Leased(leg));
        }
        let address = self.customer(&order.customer)?.address;
        self.gate.foresee_trade(&order.customer, order.gives)?;
        self.check_share(&order.customer, &order.firm, order.gives)?;
        let selection = self.select(&order.customer, order.gives)?;
        // Not only when a trade has had to wait, for a desk whose money is in one output cannot share it.
        let needs_more = !self.coins.has_plenty(&order.customer, order.gives);
        let change = selection.change(address.0, needs_more);
        let leg = DeskLeg {
            quote: order.quote.clone(),
            received: order.gives,
            address,
            inputs: selection.inputs.clone(),
            change: change.iter().map(|output| Amount(output.amount)).collect(),
        };
        let row = LeaseRow {
            id: order.payment.clone(),
            firm: order.firm.clone(),
            asset: order.gives.asset,
            amount: selection.amount(),
            leg: serde_json::json!(leg).to_string(),
            until_ms: self.now_ms + order.duration_ms,
        };
        self.hold(&leg.inputs, None, row.until_ms);
        self.leases.put(row, leg.clone());
        Ok(Decision::Leased(leg))
    }

    /// A sender whose lease has lapsed is still served, if a new lease could have those outputs.
    pub(super) fn countersign(&mut self, order: &Countersign) -> Result<Decision, Stop> {
        let (payment, desk) = (
            order.payment.view(),
            self.customer(&order.customer)?.clone(),
        );
        let unleased = || ErrorCode::BadRequest.because("that quote has no lease");
        let (lease, leg) = self.leases.get(&order.claim.id).ok_or_else(unleased)?;
        check_leg(order, &leg)?;
        self.check_price_leaves(&desk, order.gives, lease.amount, payment.outputs())?;
        // No ledger could take the payment yet, and it would hold the desk's outputs until its expiry.
        if payment
            .inputs()
            .any(|number| number >= self.standing.progress.output_count)
        {
            return Err(Stop::Blocked);
        }
        // Any later hold ends later than this lease.
        let ours_until_ms = lease.until_ms.max(self.now_ms);
        let is_ours = |number| {
            self.held_until_ms(number)
                .is_some_and(|ms| ms <= ours_until_ms)
        };
        if !leg.inputs.iter().all(is_ours) {
            return Err(ErrorCode::FundsInUse
                .because("the lease lapsed, and another trade took its outputs")
                .into());
        }
        if lease.until_ms <= self.now_ms {
            self.check_share(&desk.id, &order.firm, order.gives)?;
        }
        let cleared = self.clear(&Spend {
            claim: &order.claim,
            customer: &desk.id,
            price: order.gives,
            payee: None,
        })?;
        // The lease may be from before a change of seed.
        let key = self.key(self.named[&leg.inputs[0]].seed, &desk.id)?;
        for number in &leg.inputs {
            self.coins.withdraw(&self.named[number]);
        }
        self.leases.put(
            LeaseRow {
                until_ms: FOR_EVER,
                ..lease
            },
            leg.clone(),
        );

        let ledger_payment = payment.id(&self.books.network);
        let signature = key.sign(&ledger_payment);
        // `check_leg` has found the desk to be the last signer.
        let unsigned = &payment.bytes()[..payment.bytes().len() - signature.0.len()];
        let signed = Payment::parse([unsigned, &signature.0].concat());
        let row = PaymentRow {
            id: order.claim.id.clone(),
            idempotency_key: None,
            request_hash: order.claim.request_hash,
            kind: PaymentKind::Exchange,
            status: PaymentStatus::Pending,
            customer: desk.id,
            asset: order.gives.asset,
            amount: order.gives.units,
            payee: payment.signers().next().unwrap_or_default().address(),
            firm: Some(order.firm.clone()),
            refund_of: None,
            received_asset: order.gets.asset,
            received_amount: order.gets.units,
            ledger_payment,
            created_ms: self.now_ms,
            expires_ms: payment.expiry_ms(),
            ledger: None,
            particulars: None,
        };
        Ok(self.record(
            cleared,
            row,
            signed.map_err(|error| ErrorCode::BadRequest.because(error))?,
            &leg.inputs,
            None,
        ))
    }

    fn check_share(&self, desk: &str, firm: &str, gives: Money) -> Result<(), Stop> {
        let tied_up = self.leases.tied_up_by(firm, gives.asset, self.now_ms);
        let account = Account::new(desk, gives.asset);
        let checked = self
            .coins
            .check_free(&account, must_be_free(gives), tied_up);
        checked.map_err(|shortage| self.stop_for(&shortage, desk, gives))
    }
}

/// That the desk's signature is for the leased inputs and nothing else, and that it gets the price and its change.
/// The payment must have no extension, whose meaning a later protocol may define. Nor may it have more outputs than
/// the payee and the sender's change need, since the desk submits it, and its own firm answers for their growth.
/// The desk signs last, after the sender and a refund's second signer.
fn check_leg(order: &Countersign, leg: &DeskLeg) -> Result<(), ApiError> {
    let (payment, desk) = (order.payment.view(), leg.address.0);
    let price = Output {
        owner: desk,
        asset: order.gets.asset,
        amount: order.gets.units,
    };
    let to_desk = payment.outputs().filter(|output| output.owner == desk);
    let to_others = payment.outputs().filter(|output| output.owner != desk);
    let is_as_leased = payment.supply_changes().len() == 0
        && to_others.count() as u64 <= 1 + MAX_CHANGE_OUTPUTS
        && payment.format() < JOINT_FORMAT
        && matches!(payment.signers().len(), 2 | 3)
        && payment.signers().position(|key| key == desk) == Some(payment.signers().len() - 1)
        && payment.inputs_of(desk).eq(leg.inputs.iter().copied())
        && to_desk.eq(std::iter::once(price).chain(leg.change_outputs()));
    if is_as_leased {
        return Ok(());
    }
    Err(ErrorCode::BadRequest
        .because("the desk's part in the payment is not the one that it leased"))
}
