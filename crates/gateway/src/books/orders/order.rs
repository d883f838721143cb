//! What the books can be asked to sign or set aside, and what they decide.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use trellis_client::api::{Address, Amount};
use trellis_ledger::{AssetId, Freeze, Hash, Output, Payment, PublicKey};

use crate::books::coins::{MAX_CHANGE_OUTPUTS, MAX_INPUTS};
use crate::books::rows::{Account, CustomerRow, Holder, OutboxRow, PaymentRow, RefusalRow};
use crate::error::{ApiError, ErrorCode};
use crate::keys::Keys;
use crate::model::{PaymentKind, Proposal, Screening};
use crate::money::Money;

/// An idempotency key, with the request that uses it. The first final decision under a key stands for ever.
#[derive(Clone, Debug)]
pub struct Claim {
    /// The payment's id, which follows from the key.
    pub id: String,
    pub idempotency_key: Option<String>,
    pub request_hash: Hash,
    pub origin: Arc<Origin>,
}

impl Claim {
    /// For a token's request.
    pub fn new(keys: &Keys, key: &str, origin: Arc<Origin>) -> Claim {
        let (id, request_hash) = keys.identify(key, &origin.request);
        Claim {
            id,
            idempotency_key: Some(key.into()),
            request_hash,
            origin,
        }
    }

    /// The reference of the remittance that it returns.
    pub fn refund_of(&self) -> Option<&str> {
        self.origin.request["refund_of"].as_str()
    }
}

/// Who asked for a payment, and in which words. The orders of one request share it.
#[derive(Debug)]
pub struct Origin {
    /// A token's name. A desk's trade has none.
    pub token: Option<String>,
    pub kind: PaymentKind,
    pub request: Value,
    /// What the screening service was last asked for this request, and its answer if it gave one.
    screened: Mutex<Option<(Proposal, Option<Screening>)>>,
}

impl Origin {
    pub fn new(token: Option<&str>, kind: PaymentKind, request: Value) -> Arc<Origin> {
        Arc::new(Origin {
            token: token.map(Into::into),
            kind,
            request,
            screened: Mutex::default(),
        })
    }

    pub fn note_screening(&self, proposal: Proposal, answer: Option<Screening>) {
        *self.screened.lock() = Some((proposal, answer));
    }

    /// `None` unless the screening service has been asked about exactly this.
    pub(super) fn screening_of(&self, proposal: &Proposal) -> Option<Option<Screening>> {
        let (asked, answer) = self.screened.lock().clone()?;
        (asked == *proposal).then_some(answer)
    }
}

#[derive(Clone, Debug)]
pub enum Order {
    Reserve(Reserve),
    Pay(Pay),
    /// Records that a request was refused, so that a delayed copy of it cannot pay after the client was told so.
    Refuse(Claim, ApiError),
    Lease(Lease),
    Countersign(Countersign),
    Freeze(Freezing),
    Sweep(Sweep),
    /// Has the beacon pay that output to itself.
    Mark(Sweep),
}

/// An issuer's order about all the addresses of one owner.
#[derive(Clone, Debug)]
pub struct Freezing {
    pub claim: Claim,
    pub issuer: Holder,
    pub asset: AssetId,
    /// As the request named it.
    pub owner: String,
    pub freezes: Vec<Freeze>,
}

/// Brings up an output at an old address, so that the transaction sweeps it. Its decision is always `Blocked`.
#[derive(Clone, Debug)]
pub struct Sweep {
    pub customer: String,
    pub asset: AssetId,
    pub output: u64,
}

/// Sets a sender's outputs aside before any partner hears of the remittance. Otherwise one cent would be enough to start
/// any number of remittances at once, each of which would tie up some of the desk's money.
#[derive(Clone, Debug)]
pub struct Reserve {
    pub claim: Claim,
    /// A customer's id or phone number.
    pub from: String,
    pub price: Money,
    pub duration_ms: u64,
}

/// Like a lease, it can simply lapse. Its outputs are still its own if they are held until exactly `until_ms`.
#[derive(Clone, Debug)]
pub struct Reservation {
    pub sender: CustomerRow,
    pub(super) inputs: Vec<u64>,
    pub(super) made_ms: u64,
    pub(super) until_ms: u64,
    pub(super) had_to_wait: bool,
}

#[derive(Clone, Debug)]
pub struct Pay {
    pub claim: Claim,
    /// A customer's id or phone number.
    pub from: String,
    pub price: Money,
    pub recipient: Recipient,
    /// The payee as the request named it.
    pub payee: String,
    pub firm: Option<String>,
    pub reference: Vec<u8>,
    /// The expiry, if partners have been told one. Otherwise the payment's lifetime begins when it is signed, so that
    /// waiting for outputs or for the screening service uses none of it.
    pub agreed_expiry_ms: Option<u64>,
    pub exchange: Option<DeskLeg>,
    pub reservation: Option<Box<Reservation>>,
    /// A remittance's, encoded.
    pub particulars: Option<String>,
}

#[derive(Clone, Debug)]
pub enum Recipient {
    Address(PublicKey),
    /// The customer that `payee` names.
    Customer,
}

/// The desk's part in a payment that changes one asset for another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeskLeg {
    /// The quote, which the desk needs to see again before it signs.
    pub quote: String,
    /// What the payee gets.
    pub received: Money,
    pub address: Address,
    pub inputs: Vec<u64>,
    pub change: Vec<Amount>,
}

/// Sets some of the desk's outputs aside for a moment, while a sender writes them into a payment. Nothing is signed,
/// so the lease can simply lapse.
#[derive(Clone, Debug)]
pub struct Lease {
    /// The id that the desk's payment would have, which shows whether the quote has been used.
    pub payment: String,
    pub quote: String,
    pub customer: String,
    pub firm: String,
    pub gives: Money,
    pub duration_ms: u64,
}

/// Adds the desk's signature to a payment that its sender has signed, if the desk's part is exactly the one leased.
#[derive(Clone, Debug)]
pub struct Countersign {
    pub claim: Claim,
    pub customer: String,
    pub firm: String,
    pub gives: Money,
    pub gets: Money,
    pub payment: Payment,
}

#[derive(Clone, Debug)]
pub enum Decision {
    /// The payment under the order's key: a new one, or the one made before.
    Payment(Box<PaymentRow>),
    Reserved(Box<Reservation>),
    Leased(DeskLeg),
    Refused(ApiError),
    /// The key with this payment's id has a payment or a refusal, which nobody may be told of until the beacon has marked it.
    Withheld(String, Box<Decision>),
    /// Nothing was decided. The order may succeed once more ledgers have been posted.
    Blocked,
    /// Nothing was decided. The screening service must be asked this first.
    Unscreened(Box<Proposal>),
    /// Nothing was decided. This account must be [added up](crate::books::Books::add_up) first.
    Uncounted(Account),
}

/// Why an order leads to no payment.
pub enum Stop {
    Refused(ApiError),
    Blocked,
    Unscreened(Box<Proposal>),
    Uncounted(Account),
}

impl From<ApiError> for Stop {
    fn from(error: ApiError) -> Stop {
        Stop::Refused(error)
    }
}

pub struct Decided {
    /// One for each order.
    pub decisions: Vec<Decision>,
    /// The payments that were signed, and are now safe to send.
    pub signed: Vec<OutboxRow>,
}

impl Order {
    pub fn claim(&self) -> Option<&Claim> {
        match self {
            Order::Reserve(Reserve { claim, .. })
            | Order::Pay(Pay { claim, .. })
            | Order::Refuse(claim, _)
            | Order::Freeze(Freezing { claim, .. })
            | Order::Countersign(Countersign { claim, .. }) => Some(claim),
            Order::Lease(_) | Order::Sweep(_) | Order::Mark(_) => None,
        }
    }

    /// The id of the payment that it is about.
    pub(super) fn payment_id(&self) -> &str {
        match self {
            Order::Lease(lease) => &lease.payment,
            _ => self.claim().map_or("", |claim| &claim.id),
        }
    }
}

impl DeskLeg {
    pub(super) fn change_outputs(&self) -> impl Iterator<Item = Output> {
        let (owner, asset): (PublicKey, AssetId) = (self.address.0, self.received.asset);
        self.change.iter().map(move |amount| Output {
            owner,
            asset,
            amount: amount.0,
        })
    }

    /// Whether it fits in a payment beside the sender's part.
    pub fn is_within_bounds(&self) -> bool {
        self.inputs.len() <= MAX_INPUTS && self.change.len() as u64 <= MAX_CHANGE_OUTPUTS
    }
}

/// What was decided under a key before.
#[derive(Clone)]
pub enum Precedent {
    Paid(Box<PaymentRow>),
    Refused(RefusalRow),
}

impl Precedent {
    pub fn answer(&self, claim: &Claim) -> Decision {
        match self {
            Precedent::Paid(row) if row.request_hash == claim.request_hash => {
                Decision::Payment(row.clone())
            }
            Precedent::Refused(row) if row.request_hash == claim.request_hash => {
                Decision::Refused(ApiError {
                    unpaid: true,
                    ..row.code.because(&row.message)
                })
            }
            _ => Decision::Refused(key_reused()),
        }
    }
}

pub fn key_reused() -> ApiError {
    ErrorCode::KeyReused.because(
        "that idempotency key was used for a different request, which may have paid; send that one to find out",
    )
}
