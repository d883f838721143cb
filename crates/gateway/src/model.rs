//! What the API takes and gives, and what webhooks carry. The OpenAPI document comes from these types.
//!
//! Amounts are decimal strings such as `"12.50"`, beside their asset's code. Times are milliseconds since 1970.

mod compliance;
mod core_ledger;
mod directory;
mod fields;
mod merchants;
mod payout_rows;
mod payouts;
mod recalls;
mod treasury;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use trellis_books::{Party, Text};
use trellis_client::api::Address;
use trellis_ledger::Hash;
use utoipa::ToSchema;

pub use self::compliance::*;
pub use self::core_ledger::*;
pub use self::directory::*;
pub use self::merchants::*;
pub use self::payout_rows::*;
pub use self::payouts::*;
pub use self::recalls::*;
pub use self::treasury::*;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::ivms101::{Ivms101, Person};
pub use crate::typed::is_phone;

const MAX_ID_BYTES: usize = 64;
const MAX_TEXT_CHARS: usize = 256;
/// As in IVMS101, so that a remittance can carry every name whole.
const MAX_NAME_CHARS: usize = 100;
const MAX_DETAILS: usize = 16;
/// For all their names and texts together. It keeps an announcement within what a partner reads.
const MAX_DETAILS_BYTES: usize = 8_192;

/// Facts about a remittance that IVMS101 has no place for, such as its `purpose`. They go to the payee's firm, and never on the ledger.
pub type Details = BTreeMap<String, String>;

/// A field that is absent stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CustomerDetails {
    /// In E.164 form. It stands for the customer wherever the id can. Null removes it.
    #[serde(default, deserialize_with = "fields::present")]
    #[schema(value_type = Option<String>, example = "+254700000001")]
    pub phone: Option<Option<String>>,
    /// Up to 100 characters, which are shown to partners that look the customer up. Null removes it.
    #[serde(default, deserialize_with = "fields::present")]
    #[schema(value_type = Option<String>)]
    pub name: Option<Option<String>>,
    /// If absent, it stays as it is, and is true for a new customer.
    pub accepts_remittances: Option<bool>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Customer {
    pub id: String,
    /// Whatever is paid to it is credited to the customer.
    pub address: Address,
    pub phone: Option<String>,
    pub name: Option<String>,
    pub accepts_remittances: bool,
    /// Present only if a restore has lost the phone number or the name. Send both again, with null for one that it should not have.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub details_lost: bool,
    #[serde(skip)]
    pub phone_lost: bool,
    #[serde(skip)]
    pub name_lost: bool,
    /// The ledger at which this was read.
    #[serde(skip)]
    pub as_of: u64,
}

/// For whatever goes by these, and so must wait for one that is lost.
impl Customer {
    pub fn known_name(&self) -> Reply<Option<&str>> {
        unless_lost(&self.name, self.name_lost, "name")
    }

    pub fn known_phone(&self) -> Reply<Option<&str>> {
        unless_lost(&self.phone, self.phone_lost, "phone number")
    }
}

impl Customer {
    /// One of this pool's accounts, with the name that the core has given. Its `id` is the party's key.
    pub fn for_account(&self, account: &Text, name: Option<String>) -> Customer {
        Customer {
            id: format!("{}/{account}", self.id),
            phone: None,
            name,
            accepts_remittances: true,
            details_lost: false,
            phone_lost: false,
            name_lost: false,
            ..*self
        }
    }

    /// Itself, or the account that `party` is.
    pub fn acting_for(self, party: &Party) -> Customer {
        match party.account() {
            Some(account) => self.for_account(account, None),
            None => self,
        }
    }

    pub fn party(&self) -> Reply<Party> {
        let (customer, account) = Party::split_key(&self.id);
        party_of(id_or_phone(customer)?, account)
    }
}

/// A partner may get the error, so it names no customer.
fn unless_lost<'a>(
    detail: &'a Option<String>,
    is_lost: bool,
    what: &str,
) -> Reply<Option<&'a str>> {
    match is_lost {
        true => Err(ErrorCode::TryLater.because(format!(
            "a restore has lost the customer's {what}; send the same request once its firm has put the customer again"
        ))),
        false => Ok(detail.as_deref()),
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct CustomerPage {
    pub customers: Vec<Customer>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Balances {
    pub balances: Vec<Balance>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Balance {
    pub asset: String,
    /// What the ledger shows, as far as seals have proved it.
    pub amount: String,
    /// The part that pending payments spend.
    pub held: String,
    /// The part of `amount` that holds and the locks of recalls have reserved, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub on_hold: Option<String>,
    /// The part that cannot be spent, because the credits that brought it wait for a review or were refused.
    pub under_review: String,
    /// Present only while the asset's issuer has frozen the customer, who then can spend none of it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub frozen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Deposit,
    Payment,
    /// From another customer of this firm.
    TransferReceived,
    RemittanceSent,
    RemittanceReceived,
    RefundSent,
    RefundReceived,
    /// One side of a trade that this firm's desk made.
    Exchange,
    /// The customer's key signed a payment that these books do not know: someone else has the seed, or the books are from
    /// a backup. The amount is positive for what the customer got back, such as a trade's price.
    UnknownSpend,
    /// Money reached or left the firm's account, and no record says whose it is. Its customer is `_suspense`.
    Suspense,
}

/// What one payment in the ledger did to one customer's balance of one asset.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Entry {
    /// Pass it to get the entries before this one.
    pub cursor: String,
    pub customer: String,
    /// The account in your core, if `customer` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    pub kind: EntryKind,
    pub asset: String,
    /// Negative if the balance fell.
    pub amount: String,
    pub ledger: u64,
    pub close_time_ms: u64,
    /// The payment's id on the ledger.
    pub ledger_payment: Hash,
    /// The payment's id at this gateway, if it was made here.
    pub payment: Option<String>,
    /// The payee as the request named it, the customer who made a transfer, or else the address of the payment's first signer.
    pub counterparty: Option<String>,
    /// The other firm of a remittance or an exchange.
    pub firm: Option<String>,
    /// In hexadecimal.
    pub reference: String,
    /// For a refund received, the id of the payment that it returns.
    pub refund_of: Option<String>,
    /// If this is not null, the credit cannot be spent unless that review has been allowed.
    pub review: Option<String>,
    /// Only in a webhook from before the upgrade to accounts, about a later part of a payment to several of the customer's addresses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<u32>,
    /// Only in a webhook from before that upgrade, about a deposit that restored books could not tell from a remittance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub may_be_remittance: Option<bool>,
    /// What the sender's firm said, for a remittance received.
    #[schema(value_type = BTreeMap<String, String>)]
    pub details: Details,
    /// The sender and the payee of a remittance received.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ivms101: Option<Ivms101>,
    /// Present only if a restore has lost `details`, `ivms101`, or `counterparty` as the request named it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub details_lost: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct HistoryPage {
    /// Newest first.
    pub entries: Vec<Entry>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    /// A customer's id or phone number.
    pub from: String,
    /// The account in your core that pays, if `from` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_account: Option<String>,
    /// A customer's id or phone number, or any address.
    pub to: String,
    /// The account that is paid, if `to` is the pool. The core is not asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_account: Option<String>,
    /// Needed for an account, and only then. No ledger that closes later pays it, and from then on it gets `too_late`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    #[schema(example = "12.50")]
    pub amount: String,
    #[schema(example = "USD")]
    pub asset: String,
    /// Up to 64 bytes for the payee. Those of a payment to a wallet go on the ledger, for anyone to read.
    pub reference: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RemittanceRequest {
    /// A customer's id or phone number.
    pub from: String,
    /// The account in your core that pays, if `from` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_account: Option<String>,
    /// Needed for an account, and only then. No ledger that closes later pays it, and from then on it gets `too_late`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// The payee's firm, by its name in the trust map.
    pub firm: String,
    /// The payee's id or phone number at that firm.
    pub to: String,
    /// From a look-up, for this `firm` and the number in `to`. If that is no longer the same person's, the remittance gets `payee_changed`.
    pub payee_token: Option<PayeeToken>,
    /// What the sender pays.
    pub amount: String,
    pub asset: String,
    /// What the payee is paid in. By default the same, which needs no desk.
    pub payee_asset: Option<String>,
    /// From `/v1/quotes`. Without one, the desk's present price is taken.
    pub quote: Option<String>,
    /// The firm that makes the exchange, if not the configured one.
    pub desk: Option<String>,
    /// Refuse to pay if the payee would get less.
    pub min_received: Option<String>,
    /// The sender, for the payee's firm alone. By default, the customer's name and a pseudonym. An account has no name here.
    pub originator: Option<Person>,
    /// The payee, as the sender knows it. The payee's firm declines if its customer has another name. By default, the name that the payee's firm has, and a pseudonym.
    pub beneficiary: Option<Person>,
    /// For the payee's firm alone. `sender_phone` is filled in from the customer if missing.
    #[serde(default, deserialize_with = "fields::each_once")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub details: Details,
    /// The payment request that `to` names. Only the gateway sets it.
    #[serde(skip)]
    pub pays_request: Option<trellis_books::Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentKind {
    Payment,
    Remittance,
    /// Returns all or part of a payment that was received.
    Refund,
    /// Pays money that a hold had reserved.
    Capture,
    /// Only in a review: it would reserve money, and pay none yet.
    Hold,
    /// The desk's side of another firm's remittance.
    Exchange,
    /// No longer given.
    Sweep,
    /// An issuer's order about the owner in `to`. It moves no money.
    Freeze,
    Thaw,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FreezeRequest {
    pub asset: String,
    /// Any address, or a customer's id or phone number.
    pub owner: String,
    /// `false` thaws.
    pub frozen: bool,
}

/// The data of `address.frozen` and `address.thawed`.
#[derive(Debug, Serialize, ToSchema)]
pub struct FreezeEvent {
    pub customer: String,
    pub address: Address,
    pub asset: String,
    pub ledger: u64,
    pub ledger_payment: Hash,
}

/// `confirmed` and `expired` are final, and seals have proved both. An expired payment moved no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    Pending,
    Confirmed,
    Expired,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Payment {
    pub id: String,
    pub idempotency_key: Option<String>,
    pub kind: PaymentKind,
    pub status: PaymentStatus,
    /// The id of the customer who pays.
    pub from: String,
    /// The account that pays, if `from` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    pub to: String,
    /// The account that is paid, if `to` is this firm's pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_account: Option<String>,
    /// The other firm of a remittance or an exchange.
    pub firm: Option<String>,
    pub amount: String,
    pub asset: String,
    /// What the payee gets; for an exchange, what the desk gets.
    pub received_amount: String,
    pub received_asset: String,
    /// For a refund, the reference of the remittance that it returns, or the id of the payment within the firm.
    pub refund_of: Option<String>,
    /// The id of the payment request that it pays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment_request: Option<String>,
    /// The id of the hold that it captures.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<String>,
    /// Its id on the ledger, by which any node gives a receipt.
    pub ledger_payment: Hash,
    /// The ledger that applied it.
    pub ledger: Option<u64>,
    pub created_ms: u64,
    pub expires_ms: u64,
    /// The part of a remittance's `amount` that a desk took as its fee.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee: Option<String>,
    /// What the payee's firm was told of a remittance.
    #[serde(skip_serializing_if = "Details::is_empty")]
    #[schema(value_type = BTreeMap<String, String>, required = false)]
    pub details: Details,
    /// A remittance's sender and payee. The payee's firm keeps the same record.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ivms101: Option<Ivms101>,
    /// Present only if a restore has lost `details`, `ivms101` and `to` as the request named it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub details_lost: bool,
}

/// The personal details of an order's review.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldRequest {
    pub kind: PaymentKind,
    pub request: serde_json::Value,
}

/// The personal details of an order, or of a remittance that was received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Particulars {
    /// The payee as the request named it, if the record does not say that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
    #[serde(skip_serializing_if = "Details::is_empty")]
    pub details: Details,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ivms101: Option<Ivms101>,
    #[serde(skip)]
    pub is_partly_erased: bool,
}

impl Particulars {
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("details have only strings for keys")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Payee {
    /// Null unless that firm tells yours whole names before a payment.
    pub name: Option<String>,
    /// For the sender to check before paying. Null if the firm has no name for its customer.
    #[schema(example = "Wa*** K***")]
    pub masked_name: Option<String>,
    /// For a phone number. Pass it with a remittance to this firm and number, which then pays this person or nobody.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payee_token: Option<PayeeToken>,
}

#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuoteRequest {
    /// What the sender pays, fee included. Give either this or `received_amount`.
    pub amount: Option<String>,
    /// What the payee must get, exactly.
    pub received_amount: Option<String>,
    pub asset: String,
    pub payee_asset: String,
    /// Without it, all the desks are asked, and the best quote is given.
    pub desk: Option<String>,
}

/// A price that the desk keeps for one remittance until it expires, whatever becomes of its rates.
#[derive(Debug, Serialize, ToSchema)]
pub struct Quote {
    /// Pass it with the remittance.
    pub quote: String,
    pub desk: String,
    /// What the sender pays, and so the remittance's `amount`. There is no other charge.
    pub amount: String,
    pub asset: String,
    /// The part of `amount` that the desk takes before it exchanges the rest.
    pub fee: String,
    /// What the payee gets for each whole unit of that rest. It is worked out from the amounts, so it includes their
    /// rounding. Null if it is too large to work out.
    pub rate: Option<String>,
    pub received_amount: String,
    pub received_asset: String,
    pub expires_ms: u64,
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RateRequest {
    /// How much the desk gives for each whole unit that it gets, with up to nine decimals. `"0"` ends the trade.
    #[schema(example = "129.25")]
    pub rate: String,
    /// What the desk takes from each trade before the rate applies, in the asset that it gets. If absent, it stays as it is, and is
    /// nothing for a new pair of assets.
    #[schema(example = "1.50")]
    pub fee: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Rates {
    pub rates: Vec<Rate>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Status {
    pub firm: String,
    pub network: Hash,
    /// The last ledger in the books.
    pub ledger: u64,
    pub close_time_ms: u64,
    /// Whether the gateway takes payments: that ledger is recent enough.
    pub in_sync: bool,
    /// Signs that someone else has a seed. `trellis gateway alarms` shows them.
    pub alarms: u64,
    /// No key needs a prefix. This is empty, unless the books drew one before their upgrade to accounts.
    pub key_prefix: String,
    pub pending_payments: u64,
    /// Outputs that were credited as deposits, and are yet to be swept into the firm's account.
    pub pending_deposits: u64,
    pub pending_webhooks: u64,
    /// The newest seed that this gateway has read. The first is 0.
    pub seed: u32,
    /// Those that are yet to be swept. Any that are frozen stay where they are.
    pub outputs_under_old_seeds: u64,
}

/// The body of a webhook.
#[derive(Debug, Serialize)]
pub struct Event<T> {
    #[serde(rename = "type")]
    pub kind: &'static str,
    pub timestamp: String,
    pub data: T,
}

/// A day in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]{4}-[0-9]{2}-[0-9]{2}$")]
pub struct Day(jiff::civil::Date);

impl Day {
    pub fn today() -> Day {
        Day::of(crate::clock::now_ms())
    }

    /// Its milliseconds since 1970.
    pub(crate) fn span_ms(self) -> std::ops::Range<u64> {
        let since = self.0.duration_since(jiff::civil::date(1970, 1, 1));
        let start = u64::try_from(since.as_millis()).unwrap_or_default();
        start..start + 86_400_000
    }

    pub(crate) fn of(time_ms: u64) -> Day {
        let time = i64::try_from(time_ms)
            .ok()
            .and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
        Day(jiff::tz::Offset::UTC
            .to_datetime(time.unwrap_or(jiff::Timestamp::MAX))
            .date())
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Day {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Day, Self::Err> {
        let day = text
            .parse()
            .map(Day)
            .ok()
            .filter(|day| day.to_string() == text);
        day.ok_or("a day is written like 2027-01-31")
    }
}

impl Serialize for Day {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Day {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Day, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map_err(serde::de::Error::custom)
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Reconciliation {
    pub day: Day,
    /// The last ledger in the books when the report was made.
    pub ledger: u64,
    /// Whether the books have passed the end of the day, and none of its deposits still waits.
    pub day_is_over: bool,
    /// Whether nothing was found wrong.
    pub balanced: bool,
    pub assets: Vec<AssetTotals>,
    /// How many customers were checked one by one.
    pub customers_checked: u64,
    /// Whether those were all that should have been.
    pub complete: bool,
    /// At most 1,000.
    pub differences: Vec<Difference>,
    /// Signs that someone else has a seed, which no operator has marked as seen. At most 1,000.
    pub alarms: Vec<String>,
}

/// All customers' money in one asset.
#[derive(Debug, Serialize, ToSchema)]
pub struct AssetTotals {
    pub asset: String,
    pub opening: String,
    pub credits: String,
    pub debits: String,
    /// The opening balance, with the day's entries.
    pub closing: String,
    /// What the firm's account and its unswept deposits held then.
    pub ledger_closing: String,
    pub entries: u64,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Difference {
    /// What was compared.
    pub what: String,
    /// Null for a total over all customers.
    pub customer: Option<String>,
    pub asset: String,
    pub books: String,
    pub ledger: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Positions {
    pub day: Day,
    pub positions: Vec<Position>,
}

/// What this firm's customers received from and sent to one other firm, in one asset.
#[derive(Debug, Serialize, ToSchema)]
pub struct Position {
    pub firm: String,
    pub asset: String,
    pub received: String,
    pub sent: String,
    pub net: String,
    pub entries: u64,
}

/// An id can be mistaken neither for a phone number nor for an address.
pub fn check_id(text: &str) -> Result<(), ApiError> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_.:-".contains(&byte);
    let starts_well =
        text.starts_with(|first: char| first.is_ascii_alphanumeric()) && !is_address(text);
    if starts_well && text.len() <= MAX_ID_BYTES && text.bytes().all(is_plain) {
        return Ok(());
    }
    Err(ErrorCode::BadRequest.because(format!(
        "{text:?} is no customer's id, which has up to {MAX_ID_BYTES} letters, digits and _.:- and begins with a \
         letter or digit, but not with trl1; a phone number is + and 7 to 15 digits"
    )))
}

/// Records keep it for good, so it must not be a number that names a person.
pub fn account_id(text: &str) -> Reply<Text> {
    check_id(text).map_err(|_| {
        ErrorCode::BadRequest.because(format!(
            "{text:?} is no account's id, which has up to {MAX_ID_BYTES} letters, digits and _.:- and begins with a \
             letter or digit, but not with trl1"
        ))
    })?;
    to_text("an id", text)
}

pub fn party_of(customer: Text, account: Option<&str>) -> Reply<Party> {
    Ok(Party::new(customer, account.map(account_id).transpose()?))
}

/// Whether it is meant as one, rightly typed or not.
pub fn is_address(text: &str) -> bool {
    text.get(..4)
        .is_some_and(|start| start.eq_ignore_ascii_case("trl1"))
}

pub fn check_phone(text: &str) -> Result<(), ApiError> {
    let why = || format!("{text:?} is no phone number, which is + and 7 to 15 digits");
    is_phone(text)
        .then_some(())
        .ok_or_else(|| ErrorCode::BadRequest.because(why()))
}

pub fn check_id_or_phone(text: &str) -> Result<(), ApiError> {
    if is_phone(text) {
        Ok(())
    } else {
        check_id(text)
    }
}

/// The same, for a record or a look-up.
pub fn id_or_phone(text: &str) -> Result<Text, ApiError> {
    check_id_or_phone(text)?;
    to_text("an id", text)
}

pub fn to_text(what: &str, text: &str) -> Result<Text, ApiError> {
    check_text(what, text)?;
    Text::new(text).map_err(|error| ErrorCode::BadRequest.because(format!("{what}: {error}")))
}

/// That of a variant in JSON.
pub fn name_of(variant: impl Serialize) -> String {
    serde_json::json!(variant)
        .as_str()
        .unwrap_or_default()
        .into()
}

/// PostgreSQL refuses a NUL in text, and would fail the whole batch that held one.
pub fn check_text(what: &str, text: &str) -> Result<(), ApiError> {
    check_length(what, text, MAX_TEXT_CHARS)
}

pub fn check_name(name: &str) -> Result<(), ApiError> {
    check_length("a name", name, MAX_NAME_CHARS)
}

fn check_length(what: &str, text: &str, most: usize) -> Result<(), ApiError> {
    if (1..=most).contains(&text.chars().count()) && !text.contains(char::is_control) {
        return Ok(());
    }
    Err(ErrorCode::BadRequest.because(format!(
        "{what} must have 1 to {most} characters, and no line breaks or other control characters"
    )))
}

pub fn check_details(details: &Details) -> Result<(), ApiError> {
    let texts = || details.keys().chain(details.values());
    let bytes: usize = texts().map(String::len).sum();
    if details.len() > MAX_DETAILS || bytes > MAX_DETAILS_BYTES {
        return Err(ErrorCode::BadRequest.because(format!(
            "there can be at most {MAX_DETAILS} details, with {MAX_DETAILS_BYTES} bytes in all, counting the \
             sender_phone that the gateway adds"
        )));
    }
    texts().try_for_each(|text| check_text("each detail", text))
}

impl CustomerDetails {
    pub fn check(&self) -> Result<(), ApiError> {
        self.phone
            .iter()
            .flatten()
            .try_for_each(|it| check_phone(it))?;
        (self.name.iter().flatten()).try_for_each(|name| check_name(name))
    }
}
