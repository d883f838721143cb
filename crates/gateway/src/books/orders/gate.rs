//! The gate: the one place where a customer's money is cleared to leave.
//!
//! A signed payment cannot be recorded without a [`Cleared`], and only [`Gate::clear`] makes one. So payments,
//! remittances, refunds and the desk's trades all meet the same checks, in this order: an open review, blocks, daily
//! limits, screening, and the second approver. It runs in the transaction that signs, so none of those can change meanwhile.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use serde_json::json;
use trellis_ledger::AssetId;

use super::order::{Claim, Order, Stop};
use crate::books::Books;
use crate::books::compliance::controls;
use crate::books::compliance::reviews::{REVIEW_ID, ReviewRow};
use crate::books::policy::{Policy, limit_in};
use crate::books::rows::{Account, CustomerRow};
use crate::database::{self, Cell, Key, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::{Controls, Day, Direction, PaymentKind, Proposal, ReviewState, Verdict};
use crate::money::Money;

const SPENDER: Key = Key {
    table: "spending",
    column: "spender",
};

const REPLACE_SPENDING: &str =
    "ON CONFLICT (spender, asset) DO UPDATE SET day = excluded.day, amount = excluded.amount";

/// Money that is to leave a customer.
pub struct Spend<'a> {
    pub claim: &'a Claim,
    pub customer: &'a str,
    pub price: Money,
    /// The payee's id, if the request named a customer.
    pub payee: Option<&'a str>,
}

/// Proof that a spend may be signed.
pub struct Cleared {
    /// Whose daily limits it counts toward.
    spenders: Vec<String>,
    price: Money,
}

impl Cleared {
    /// For a sweep, whose money stays with its customer.
    pub fn to_keep(price: Money) -> Cleared {
        let spenders = Vec::new();
        Cleared { spenders, price }
    }
}

#[derive(Serialize, sqlx::FromRow)]
struct SpendingRow {
    spender: String,
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    day: Day,
    #[sqlx(try_from = "Cell")]
    amount: u64,
}

/// What the gate knows about one batch. Without a policy it is empty, and costs no query.
pub struct Gate<'a> {
    books: &'a Books,
    now_ms: u64,
    reviews: HashMap<String, ReviewRow>,
    controls: HashMap<String, Controls>,
    /// Only today's.
    spending: HashMap<(String, AssetId), SpendingRow>,
    changed_reviews: BTreeSet<String>,
    changed_spending: BTreeSet<(String, AssetId)>,
    /// Reviews that had been decided, and whose keys now have their final answer.
    finished: BTreeSet<String>,
}

fn customer_spender(id: &str) -> String {
    format!("customer {id}")
}

fn token_spender(name: &String) -> String {
    format!("token {name}")
}

impl<'a> Gate<'a> {
    pub async fn load(
        books: &'a Books,
        session: &mut Session,
        orders: &[&Order],
        customers: &HashMap<String, CustomerRow>,
        now_ms: u64,
    ) -> database::Result<Gate<'a>> {
        let empty = Gate {
            books,
            now_ms,
            reviews: HashMap::new(),
            controls: HashMap::new(),
            spending: HashMap::new(),
            changed_reviews: BTreeSet::new(),
            changed_spending: BTreeSet::new(),
            finished: BTreeSet::new(),
        };
        if books.policy.is_none() {
            return Ok(empty);
        }
        let ids = orders.iter().map(|order| order.payment_id()).collect();
        let reviews: Vec<ReviewRow> = session.select(REVIEW_ID, ids).await?;
        let customers = Vec::from_iter(customers.values().map(|row| &row.id));
        let tokens = orders
            .iter()
            .map(|order| order.claim()?.origin.token.as_ref());
        let tokens = tokens
            .chain(reviews.iter().map(|row| row.token.as_ref()))
            .flatten();
        let spenders = customers
            .iter()
            .map(|id| customer_spender(id))
            .chain(tokens.map(token_spender));
        let mut spending: Vec<SpendingRow> = session.select(SPENDER, spenders.collect()).await?;
        // Another gateway's clock may have passed midnight first.
        spending.retain(|row| row.day >= Day::of(now_ms));
        Ok(Gate {
            controls: controls::load(session, customers).await?,
            spending: spending
                .into_iter()
                .map(|row| ((row.spender.clone(), row.asset), row))
                .collect(),
            reviews: reviews
                .into_iter()
                .map(|row| (row.id.clone(), row))
                .collect(),
            ..empty
        })
    }

    /// Whether the claim's key belongs to another request, which has been held.
    pub fn is_taken(&self, claim: &Claim) -> bool {
        self.reviews
            .get(&claim.id)
            .is_some_and(|row| row.request_hash != Some(claim.request_hash))
    }

    /// The answer for a claim that waits for a person.
    pub fn hold_on(&self, claim: &Claim) -> Option<ApiError> {
        let review = self.reviews.get(&claim.id);
        (review.filter(|row| row.state == ReviewState::Held)).map(held)
    }

    /// Counts a payment that has been signed.
    pub fn count(&mut self, Cleared { spenders, price }: Cleared) {
        for spender in spenders {
            let key = (spender.clone(), price.asset);
            let new = SpendingRow {
                spender,
                asset: price.asset,
                day: Day::of(self.now_ms),
                amount: 0,
            };
            let row = self.spending.entry(key.clone()).or_insert(new);
            row.amount = row.amount.saturating_add(price.units);
            self.changed_spending.insert(key);
        }
    }

    /// The key `id` has its final answer, so its review needs nothing more.
    pub fn finish(&mut self, id: &str, refusal: Option<&ApiError>) {
        let Some(row) = self.reviews.get_mut(id) else {
            return;
        };
        if row.is_open() {
            row.decide(
                refusal.is_none(),
                None,
                refusal.map(ApiError::to_string),
                self.now_ms,
            );
            self.changed_reviews.insert(id.into());
        }
        self.finished.insert(id.into());
    }

    pub async fn write(self, session: &mut Session) -> database::Result<()> {
        let reviews = Vec::from_iter(self.changed_reviews.iter().map(|id| &self.reviews[id]));
        self.books.save_reviews(session, &reviews).await?;
        let finished = Vec::from_iter(self.finished.iter().map(|id| json!({ "id": id })));
        let finish = "UPDATE reviews SET due_ms = NULL FROM given WHERE reviews.id = given.id";
        session.execute_given("reviews", &finished, finish).await?;
        let spending = Vec::from_iter(self.changed_spending.iter().map(|key| &self.spending[key]));
        session
            .upsert("spending", &spending, REPLACE_SPENDING)
            .await
    }

    pub fn clear(&mut self, spend: &Spend) -> Result<Cleared, Stop> {
        let Spend {
            claim,
            customer,
            price,
            payee,
        } = *spend;
        let mut cleared = Cleared {
            spenders: Vec::new(),
            price,
        };
        let Some(policy) = &self.books.policy else {
            return Ok(cleared);
        };
        let (proposal, review) = (self.propose(spend), self.reviews.get(&claim.id));
        if let Some(row) = review {
            check_review(row, &proposal)?;
        }
        for id in std::iter::once(customer).chain(payee) {
            self.check_not_blocked(id)?;
        }
        // A customer that merges its outputs keeps its money.
        if payee == Some(customer) {
            return Ok(cleared);
        }
        let token = review
            .map_or(&claim.origin.token, |row| &row.token)
            .as_ref();
        self.check_customers_limit(policy, customer, price)?;
        cleared.spenders.push(customer_spender(customer));
        if let Some(name) = token {
            let limit = policy.token_limits.get(name).map_or(Ok(None), |limits| {
                limit_in(limits, price.asset, &self.books.assets)
            })?;
            self.check_limit(token_spender(name), limit, price)?;
            cleared.spenders.push(token_spender(name));
        }
        if review.is_some_and(|row| row.state == ReviewState::Allowed) {
            return Ok(cleared);
        }
        if policy.screens {
            match claim.origin.screening_of(&proposal) {
                None => return Err(Stop::Unscreened(proposal.into())),
                Some(None) => return Err(self.detain(claim, &proposal, None)),
                Some(Some(answer)) => match answer.verdict {
                    Verdict::Allow => {}
                    Verdict::Hold => {
                        return Err(self.detain(claim, &proposal, Some(answer.explain())));
                    }
                    Verdict::Refuse => {
                        return Err(ErrorCode::Declined
                            .because("the screening service refused it")
                            .into());
                    }
                },
            }
        }
        if let Some(reason) = self.needs_approval(policy, price)? {
            return Err(self.detain(claim, &proposal, Some(reason)));
        }
        Ok(cleared)
    }

    /// Whether the gate would stop the desk's trade whoever the sender is. It clears nothing, but lets the desk say no
    /// before a sender has signed, whose money would then wait for the payment to expire.
    pub fn foresee_trade(&self, desk: &str, gives: Money) -> Result<(), ApiError> {
        let Some(policy) = &self.books.policy else {
            return Ok(());
        };
        self.check_not_blocked(desk)?;
        self.check_customers_limit(policy, desk, gives)?;
        self.needs_approval(policy, gives)?
            .map_or(Ok(()), |reason| Err(ErrorCode::NoQuote.because(reason)))
    }

    fn propose(&self, spend: &Spend) -> Proposal {
        let (origin, assets) = (&spend.claim.origin, &self.books.assets);
        let field = |name: &str| origin.request[name].as_str();
        Proposal {
            direction: Direction::Out,
            kind: json!(origin.kind).as_str().unwrap_or_default().into(),
            customer: spend.customer.into(),
            amount: assets.format(spend.price.asset, spend.price.units),
            asset: assets.code(spend.price.asset),
            counterparty: spend.payee.or(field("to")).map(Into::into),
            firm: field("firm").map(Into::into),
            subject: origin.request.clone(),
        }
    }

    fn check_not_blocked(&self, customer: &str) -> Result<(), ApiError> {
        match self.controls.get(customer) {
            Some(controls) if controls.blocked => {
                Err(ErrorCode::Blocked.because(format!("{customer} is blocked")))
            }
            _ => Ok(()),
        }
    }

    fn check_customers_limit(
        &self,
        policy: &Policy,
        customer: &str,
        price: Money,
    ) -> Result<(), ApiError> {
        let (assets, controls) = (&self.books.assets, self.controls.get(customer));
        let code = assets.code(price.asset);
        let limit = match controls.and_then(|controls| controls.daily_limits.get(&code)) {
            Some(own) => Some(assets.parse_or_zero(own, &code)?.units),
            None => limit_in(&policy.customer_limits, price.asset, assets)?,
        };
        self.check_limit(customer_spender(customer), limit, price)
    }

    fn check_limit(
        &self,
        spender: String,
        limit: Option<u64>,
        price: Money,
    ) -> Result<(), ApiError> {
        let key = (spender, price.asset);
        let spent = self.spending.get(&key).map_or(0, |row| row.amount);
        match limit.map(|limit| limit.saturating_sub(spent)) {
            Some(left) if price.units > left => Err(ErrorCode::OverLimit.because(format!(
                "the {} may pay only {} more today",
                key.0,
                self.words(price.asset, left)
            ))),
            _ => Ok(()),
        }
    }

    fn needs_approval(&self, policy: &Policy, price: Money) -> Result<Option<String>, ApiError> {
        let most = limit_in(&policy.approval_above, price.asset, &self.books.assets)?;
        Ok(most.filter(|most| price.units > *most).map(|most| {
            let most = self.words(price.asset, most);
            format!("It is above {most}, so it needs a second approver.")
        }))
    }

    fn words(&self, asset: AssetId, units: u64) -> String {
        format!(
            "{} {}",
            self.books.assets.format(asset, units),
            self.books.assets.code(asset)
        )
    }

    /// Makes the payment wait for a person if there is a `reason`, and otherwise for the screening service.
    fn detain(&mut self, claim: &Claim, proposal: &Proposal, reason: Option<String>) -> Stop {
        // A trade cannot wait for a person, since its quote would expire. The sender asks again until it has.
        if claim.origin.kind == PaymentKind::Exchange {
            return ErrorCode::TryLater
                .because("it cannot make this trade now")
                .into();
        }
        if reason.is_some() || !self.reviews.contains_key(&claim.id) {
            self.changed_reviews.insert(claim.id.clone());
        }
        let open = || ReviewRow {
            token: claim.origin.token.clone(),
            idempotency_key: claim.idempotency_key.clone(),
            request_hash: Some(claim.request_hash),
            ..ReviewRow::open(claim.id.clone(), proposal, self.now_ms)
        };
        let row = self.reviews.entry(claim.id.clone()).or_insert_with(open);
        if let Some(reason) = reason {
            row.hold(reason);
        }
        held(row).into()
    }
}

impl Books {
    /// Counts toward the limits of `day` what the ledgers after `ledger` took from customers in payments that the books did
    /// not make. Nothing shows which token asked for those, so they count for each that has a limit. The caller holds the
    /// lock for signing.
    pub(in crate::books) async fn count_unknown_spends(
        &self,
        session: &mut Session,
        ledger: u64,
        day: Day,
    ) -> database::Result<()> {
        #[derive(sqlx::FromRow)]
        struct Debits {
            #[sqlx(flatten)]
            account: Account,
            #[sqlx(try_from = "Cell")]
            units: i128,
        }
        let Some(policy) = &self.policy else {
            return Ok(());
        };
        let debits = session.sum(session.either("amount < 0", "amount GLOB '-*'"));
        let sql = format!(
            "SELECT customer, asset, {debits} AS units FROM entries
             WHERE kind = 'unknown_spend' AND ledger > $1 AND day = $2 GROUP BY customer, asset"
        );
        let params = vec![ledger.into(), day.to_string().as_str().into()];
        let mut spent = HashMap::<(String, AssetId), u128>::new();
        for Debits { account, units } in session.query(&sql, params).await? {
            let tokens = policy.token_limits.keys().map(token_spender);
            for spender in tokens.chain([customer_spender(&account.customer)]) {
                *spent.entry((spender, account.asset)).or_default() += units.unsigned_abs();
            }
        }
        spent.retain(|_, units| *units > 0);
        let spenders = spent.keys().map(|(spender, _)| spender).collect();
        for row in session.select::<SpendingRow>(SPENDER, spenders).await? {
            let key = (row.spender, row.asset);
            if row.day > day {
                spent.remove(&key);
            } else if row.day == day {
                (spent.entry(key)).and_modify(|units| *units += u128::from(row.amount));
            }
        }
        let to_row = |((spender, asset), units): (_, u128)| SpendingRow {
            spender,
            asset,
            day,
            amount: units.try_into().unwrap_or(u64::MAX),
        };
        let rows = Vec::from_iter(spent.into_iter().map(to_row));
        session.upsert("spending", &rows, REPLACE_SPENDING).await
    }
}

/// What an earlier copy of the request has left.
fn check_review(row: &ReviewRow, proposal: &Proposal) -> Result<(), Stop> {
    let is_as_reviewed =
        serde_json::from_str(&row.proposal).is_ok_and(|seen: Proposal| seen == *proposal);
    let refusal = match row.state {
        ReviewState::Held => held(row),
        ReviewState::Refused => ErrorCode::Declined.because("it was refused in review"),
        _ if !is_as_reviewed => {
            ErrorCode::Declined.because("a phone number in it has changed hands since it was held")
        }
        ReviewState::Screening | ReviewState::Allowed => return Ok(()),
    };
    Err(refusal.into())
}

fn held(row: &ReviewRow) -> ApiError {
    ErrorCode::Held.because(format!(
        "it waits for the review {}; send the same request again once that is decided",
        row.id
    ))
}
