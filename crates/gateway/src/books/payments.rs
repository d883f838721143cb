//! The firm's orders and trades, as the API shows them.

use trellis_books::records::{Answer, Destination, Order, Progress, Purpose, Status};
use trellis_books::rows::Answered;
use trellis_books::{Id, Money, Party, Text};
use trellis_ledger::AssetId;

use super::Books;
use crate::database::{Result, Session};
use crate::model::{IntentKind, Particulars, Payment, PaymentKind, PaymentStatus};
use crate::money::Assets;

/// The payee, if the record has it in the clear.
pub fn payee_in(to: &Destination) -> Option<String> {
    match to {
        Destination::Customer(payee) => Some(payee.customer.to_string()),
        Destination::Address(owner) | Destination::Freeze { owner, .. } => Some(owner.address()),
        Destination::Remittance { .. } | Destination::Refund { .. } => None,
    }
}

/// With the other firm, and the reference of the remittance that it refunds.
pub fn kind_of(
    to: &Destination,
) -> (
    PaymentKind,
    Option<&trellis_books::Text>,
    Option<&trellis_books::Id>,
) {
    match to {
        Destination::Customer(_) | Destination::Address(_) => (PaymentKind::Payment, None, None),
        Destination::Remittance { firm } => (PaymentKind::Remittance, Some(firm), None),
        Destination::Refund { firm, of } => (PaymentKind::Refund, Some(firm), Some(of)),
        Destination::Freeze { frozen: true, .. } => (PaymentKind::Freeze, None, None),
        Destination::Freeze { frozen: false, .. } => (PaymentKind::Thaw, None, None),
    }
}

/// Those that must be named to show it.
pub(super) fn assets_of(answer: &Answer) -> impl Iterator<Item = AssetId> {
    let both = match answer {
        Answer::Refused(_) | Answer::Intent(_) => None,
        Answer::Order(it, _) => Some([it.paid.asset, it.received.asset]),
        Answer::Keyless(it, _) => Some([it.paid.asset, it.received.asset]),
        Answer::Trade(it, _) => Some([it.gives.asset, it.gets.asset]),
    };
    both.into_iter().flatten()
}

impl Books {
    /// Refusals are left out.
    pub async fn show_payments(
        &self,
        session: &mut Session,
        answers: &[Answered],
    ) -> Result<Vec<Payment>> {
        let assets = answers.iter().flat_map(|it| assets_of(&it.answer));
        self.load_names(session, assets.collect()).await?;
        let hashes = answers.iter().filter_map(|it| it.answer.details());
        let details = self.details_of(session, hashes.collect()).await?;
        let show = |it: &Answered| {
            let told = it
                .answer
                .details()
                .and_then(|hash| details.get(hash).particulars());
            self.show_payment(it, told)
        };
        Ok(answers.iter().filter_map(show).collect())
    }

    /// `told` is what the order's details say, if those are at hand.
    pub fn show_payment(
        &self,
        Answered { id, answer, .. }: &Answered,
        told: Option<Particulars>,
    ) -> Option<Payment> {
        match answer {
            Answer::Refused(_) | Answer::Intent(_) => None,
            Answer::Order(order, progress) => {
                Some(show_order(self.assets(), order, progress, told))
            }
            Answer::Keyless(it, progress) => Some(Payment {
                kind: it
                    .firm
                    .as_ref()
                    .map_or(PaymentKind::Sweep, |_| PaymentKind::Exchange),
                to: it.to.to_string(),
                firm: it.firm.as_ref().map(Text::to_string),
                ..outline(
                    self.assets(),
                    *id,
                    &it.payer,
                    [it.paid, it.received],
                    progress,
                )
            }),
            Answer::Trade(trade, progress) => Some(Payment {
                kind: PaymentKind::Exchange,
                to: trade.firm.to_string(),
                firm: Some(trade.firm.to_string()),
                ..outline(
                    self.assets(),
                    *id,
                    &trade.customer,
                    [trade.gives, trade.gets],
                    progress,
                )
            }),
        }
    }
}

fn show_order(
    assets: &Assets,
    order: &Order,
    progress: &Progress,
    told: Option<Particulars>,
) -> Payment {
    let (kind, firm, refund_of) = kind_of(&order.to);
    let details_lost =
        order.details.is_some() && told.as_ref().is_none_or(|it| it.is_partly_erased);
    let mut told = told.unwrap_or_default();
    // The payee's firm may name the payee after the expiry has been reported, and that must not change what was said.
    if let (Status::Expired, Some(record)) = (progress.status, &mut told.ivms101) {
        record.beneficiary = None;
    }
    let mut payment = Payment {
        idempotency_key: Some(order.key.text.to_string()),
        kind,
        to: told.to.or_else(|| payee_in(&order.to)).unwrap_or_default(),
        firm: firm.map(Text::to_string),
        refund_of: refund_of.map(Id::to_string),
        fee: (order.paid.asset != order.received.asset)
            .then(|| assets.format(order.paid.asset, order.fee)),
        details: told.details,
        ivms101: told.ivms101,
        details_lost,
        account: order.payer.account().map(Text::to_string),
        to_account: (order.payee().and_then(Party::account)).map(Text::to_string),
        ..outline(
            assets,
            order.key.id,
            &order.payer.customer,
            [order.paid, order.received],
            progress,
        )
    };
    match order.purpose {
        Some(Purpose::Request(id)) => payment.payment_request = Some(IntentKind::Request.id(id)),
        Some(Purpose::Capture(id)) => {
            (payment.kind, payment.hold) = (PaymentKind::Capture, Some(IntentKind::Hold.id(id)))
        }
        Some(Purpose::Refund(of)) => {
            (payment.kind, payment.refund_of) = (PaymentKind::Refund, Some(format!("pay_{of}")))
        }
        Some(Purpose::Return(_)) | None => {}
    }
    payment
}

/// What orders and trades have in common.
fn outline(
    assets: &Assets,
    id: Id,
    payer: &Text,
    [paid, received]: [Money; 2],
    progress: &Progress,
) -> Payment {
    let (status, ledger) = match progress.status {
        Status::Pending => (PaymentStatus::Pending, None),
        Status::Confirmed { ledger } => (PaymentStatus::Confirmed, Some(ledger)),
        Status::Expired => (PaymentStatus::Expired, None),
    };
    Payment {
        id: format!("pay_{id}"),
        idempotency_key: None,
        kind: PaymentKind::Payment,
        status,
        from: payer.to_string(),
        account: None,
        to: String::new(),
        to_account: None,
        firm: None,
        amount: assets.format(paid.asset, paid.amount),
        asset: assets.code(paid.asset),
        received_amount: assets.format(received.asset, received.amount),
        received_asset: assets.code(received.asset),
        refund_of: None,
        payment_request: None,
        hold: None,
        ledger_payment: progress.ledger_payment,
        ledger,
        created_ms: progress.created_ms,
        expires_ms: progress.expires_ms,
        fee: None,
        details: Default::default(),
        ivms101: None,
        details_lost: false,
    }
}
