//! The part of an exchange desk: quoting a price, and making the trade within the sender's own payment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use trellis_ledger::{Hash, Payment};

use crate::books::{Books, Claim, Countersign, Decision, DeskLeg, Lease, Order, Origin, RateRow};
use crate::clock::{millis, now_ms};
use crate::error::{ApiError, ErrorCode};
use crate::intake::Intake;
use crate::keys::Keys;
use crate::model::PaymentKind;
use crate::money::Money;
use crate::partners::{DeskQuote, LEASE_TIME, Wanted};

const QUOTE_TIME: Duration = Duration::from_secs(60);
/// How long a partner's request may wait for free outputs, or for this gateway to see the sender's.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Desk {
    firm: String,
    /// Whose money it trades with.
    customer: String,
    books: Arc<Books>,
    keys: Arc<Keys>,
    intake: Intake,
}

impl Desk {
    pub fn new(
        firm: &str,
        customer: &str,
        books: Arc<Books>,
        keys: Arc<Keys>,
        intake: Intake,
    ) -> Desk {
        Desk {
            firm: firm.into(),
            customer: customer.into(),
            books,
            keys,
            intake,
        }
    }

    pub(super) async fn quote(&self, firm: &str, wanted: Wanted) -> Result<DeskQuote, ApiError> {
        self.books.check_ready(now_ms()).await?;
        let (buys, sells) = match wanted {
            Wanted::ToPay { price, payee_asset } => (price.asset, payee_asset),
            Wanted::ToReceive { asset, received } => (asset, received.asset),
        };
        let rate = self.books.rate(buys, sells).await?;
        let rate =
            rate.ok_or_else(|| ErrorCode::NoQuote.because("it does not make that exchange"))?;
        let (price, received) = self
            .amounts(wanted, rate)
            .ok_or_else(|| ErrorCode::NoQuote.because("the amount is too small or too large"))?;
        let mut quote = DeskQuote {
            nonce: Hash(rand::random()),
            desk: self.firm.clone(),
            firm: firm.into(),
            price,
            fee: rate.fee,
            received,
            expires_ms: now_ms() + millis(QUOTE_TIME).min(self.books.lifetime_ms()),
            tag: Hash::default(),
        };
        quote.tag = self.tag(&quote);
        Ok(quote)
    }

    /// What the sender pays and what the payee gets. The side that is not fixed is rounded in the desk's favour.
    fn amounts(&self, wanted: Wanted, terms: RateRow) -> Option<(Money, Money)> {
        let assets = self.books.assets();
        match wanted {
            Wanted::ToPay { price, payee_asset } => {
                let units = price.units.checked_sub(terms.fee)?;
                let received = assets.convert(Money { units, ..price }, payee_asset, terms.rate)?;
                Some((price, received))
            }
            Wanted::ToReceive { asset, received } => {
                let cost = assets.cost(assets.check(received).ok()?, asset, terms.rate)?;
                let units = cost.checked_add(terms.fee)?;
                Some((Money { asset, units }, received))
            }
        }
    }

    pub(super) async fn lease(&self, firm: &str, text: String) -> Result<DeskLeg, ApiError> {
        let quote = self.recognize(firm, &text)?;
        let order = Order::Lease(Lease {
            payment: self.payment_id(&quote),
            quote: text,
            customer: self.customer.clone(),
            firm: firm.into(),
            gives: quote.received,
            duration_ms: millis(LEASE_TIME),
        });
        match self.intake.decide(order, PATIENCE).await? {
            Decision::Leased(leg) => Ok(leg),
            Decision::Refused(error) if error.retry || error.code == ErrorCode::QuoteUsed => {
                Err(error)
            }
            // How much the desk has is its own business.
            Decision::Refused(_) => {
                Err(ErrorCode::NoQuote.because("it cannot make a trade of that size now"))
            }
            _ => Err(ErrorCode::FundsInUse.because("its outputs are in use")),
        }
    }

    /// Asking again with the same payment is harmless.
    pub(super) async fn settle(
        &self,
        firm: &str,
        quote: &str,
        payment: Payment,
    ) -> Result<(), ApiError> {
        let (quote, view) = (self.recognize(firm, quote)?, payment.view());
        let id = view.id(&self.books.network());
        let sender = view.signers().zip(view.signatures()).next();
        // A refund may have a second signer before the desk.
        let count = if view.signers().len() > 2 { 2 } else { 1 };
        let is_signed = (view.signers().zip(view.signatures()).take(count))
            .all(|(key, signature)| key.verifies(&id, &signature));
        if view.expiry_ms() > quote.expires_ms || sender.is_none() || !is_signed {
            return Err(ErrorCode::BadRequest
                .because("the payment outlasts the quote, or its sender has not signed it"));
        }
        let gets_it = view
            .outputs()
            .filter(|output| output.asset == quote.received.asset);
        let owners = BTreeSet::from_iter(gets_it.map(|output| output.owner.address()));
        let trade = json!({ "firm": firm, "to": sender.map(|(key, _)| key.address()), "paid_addresses": owners });
        let order = Order::Countersign(Countersign {
            claim: Claim {
                id: self.payment_id(&quote),
                idempotency_key: None,
                request_hash: id,
                origin: Origin::new(None, PaymentKind::Exchange, trade),
            },
            customer: self.customer.clone(),
            firm: firm.into(),
            gives: quote.received,
            gets: quote.price,
            payment,
        });
        match self.intake.decide(order, PATIENCE).await? {
            // Only the ledger tells the sender whether it was made.
            Decision::Payment(_) | Decision::Withheld(..) => Ok(()),
            // Nor are its limits, blocks and freezes a partner's business.
            Decision::Refused(error)
                if matches!(
                    error.code,
                    ErrorCode::Blocked
                        | ErrorCode::Frozen
                        | ErrorCode::OverLimit
                        | ErrorCode::Declined
                ) =>
            {
                Err(ErrorCode::NoQuote.because("it cannot make this trade"))
            }
            Decision::Refused(error) => Err(error),
            _ => Err(ErrorCode::TryLater.because("it has not seen the inputs")),
        }
    }

    /// The quote, if this desk gave it to that firm and it still holds.
    fn recognize(&self, firm: &str, text: &str) -> Result<DeskQuote, ApiError> {
        let quote = DeskQuote::decode(text)?;
        // Comparing tags of the tags keeps the time taken from telling how much of a guess was right.
        let blind = |tag: Hash| self.keys.tag("comparison", &tag.0);
        if blind(quote.tag) != blind(self.tag(&quote)) || quote.firm != firm {
            Err(ErrorCode::NoQuote.because("it did not give that quote to this firm"))
        } else if quote.expires_ms < now_ms() {
            Err(ErrorCode::QuoteExpired.because("the quote has expired; get another"))
        } else {
            Ok(quote)
        }
    }

    fn tag(&self, quote: &DeskQuote) -> Hash {
        self.keys.tag(
            "quote",
            DeskQuote {
                tag: Hash::default(),
                ..quote.clone()
            }
            .encode()
            .as_bytes(),
        )
    }

    /// A quote is the idempotency key of the desk's payment, so it buys at most one trade.
    fn payment_id(&self, quote: &DeskQuote) -> String {
        self.keys.id("pay", "trade", &quote.nonce.0)
    }
}
