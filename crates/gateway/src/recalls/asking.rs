//! The sender's firm's side of a case.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;
use trellis_books::records::{
    Answer, CASE_LIFETIME_MS, CASE_OPENING_MS, CASES_PER_REMITTANCE, CaseAction, CaseOpening,
    CaseState, Claim, Destination, Key, Order, Reason, Status,
};
use trellis_books::rows::Case;
use trellis_books::{Credential, Decision, Id, Money, RecordsVersion, Row, Text};

use super::Recalls;
use super::answering::already_decided;
use crate::error::{ErrorCode, Reply};
use crate::model::{NewRecall, PaymentKind, Recall, check_text, read_id};
use crate::orders::unrecorded;

/// How long a reply waits for the other firm's report.
const REPORT_TIME: Duration = Duration::from_secs(4);

/// A confirmed remittance to another firm.
struct Sent {
    order: Order,
    firm: Text,
    reference: Id,
    ledger: u64,
    age_ms: u64,
    unrefunded: u64,
    cases: Vec<Case>,
}

impl Recalls {
    /// The `key` tells apart the cases of one remittance.
    pub async fn open(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        payment: &str,
        request: &NewRecall,
    ) -> Reply<Recall> {
        (request.note.iter()).try_for_each(|it| check_text("a note", it))?;
        let lifetime_ms = lifetime_ms(request.expires_in_s)?;
        let subject = json!({ "recall_of": payment, "request": request });
        let it = (self.orders).begin(token, key, PaymentKind::Payment, &subject, Duration::ZERO)?;
        // No refusal here is recorded, so none may come from books that are behind.
        self.books.await_the_present().await?;
        let sent = self.find_sent(payment).await?;
        let has_key = |case: &&Case| (case.opening.key.iter()).any(|key| key.id == it.key.id);
        let case = match sent.cases.iter().find(has_key) {
            Some(case) => case.clone(),
            None => {
                let opening = self.draft(sent, &it.key, request, lifetime_ms).await?;
                self.orders.open_case(opening, &it.grounds).await?
            }
        };
        match &case.opening.key {
            Some(key) if key.id != it.key.id => Err(unrecorded(Decision::Overtaken)),
            Some(key) if key.is_for(it.key.request) => self.once_told(case).await,
            _ => Err(ErrorCode::KeyReused
                .because("that idempotency key was used for a different recall of this payment")),
        }
    }

    /// The case is `withdrawing` until the other firm has ended it.
    pub async fn withdraw(self: &Arc<Self>, token: &Credential, id: &str) -> Reply<Recall> {
        let case = self.books.find_case(id).await?;
        if !case.opening.is_own() {
            let why = "only the firm that has opened a recall can withdraw it; refuse it";
            return Err(ErrorCode::BadRequest.because(why));
        }
        let action = CaseAction::Become(CaseState::Withdrawing);
        let case = (self.orders.step_case(case.key(), action, Some(token), None)).await?;
        match case.state {
            CaseState::Withdrawing | CaseState::Withdrawn => self.once_told(case).await,
            _ => Err(already_decided(&case)),
        }
    }

    async fn once_told(self: &Arc<Self>, case: Case) -> Reply<Recall> {
        let (own, id) = (self.clone(), case.key());
        let telling = tokio::spawn(async move { own.advance(id).await });
        let _ = timeout(REPORT_TIME, telling).await;
        let case = self.books.case(id).await?.unwrap_or(case);
        self.books.show_case_with_note(&case).await
    }

    async fn find_sent(&self, payment: &str) -> Reply<Sent> {
        let id = read_id("pay_", payment);
        let found = self.books.look(move |rows| {
            let tables = &mut rows.tables;
            let Answer::Order(order, progress) = tables.answers.get(&id?)?.answer.clone() else {
                return None;
            };
            let (Destination::Remittance { firm }, Status::Confirmed { ledger }) =
                (order.to.clone(), progress.status)
            else {
                return None;
            };
            let reference = Id::of(progress.ledger_payment);
            Some(Sent {
                unrefunded: tables.left_of(Claim::RefundReceived(order.key.id)),
                cases: tables.cases_of(reference),
                age_ms: rows.head.close_time_ms.saturating_sub(progress.created_ms),
                order,
                firm,
                reference,
                ledger,
            })
        });
        let found = found.await?;
        (found.filter(|it| it.firm.as_str() != self.books.firm())).ok_or_else(|| {
            ErrorCode::NotFound.because(
                "there is no confirmed remittance to another firm with that id; refund a payment within the firm",
            )
        })
    }

    async fn draft(
        &self,
        sent: Sent,
        key: &Key,
        request: &NewRecall,
        lifetime_ms: u64,
    ) -> Reply<CaseOpening> {
        let (assets, asset) = (self.books.assets(), sent.order.received.asset);
        let amount = match &request.amount {
            Some(amount) => assets.parse(amount, &assets.code(asset))?.units,
            None => sent.unrefunded,
        };
        self.check(&sent, amount)?;
        let customer = sent.order.payer;
        let details = match request.note.clone() {
            Some(note) => Some(self.books.keep_details(customer.key(), note).await?),
            None => None,
        };
        Ok(CaseOpening {
            reference: sent.reference,
            number: sent.cases.len() as u8,
            senders_id: sent.order.key.id,
            ledger: sent.ledger,
            key: Some(key.clone()),
            partner: sent.firm,
            customer,
            money: Money { asset, amount },
            reason: request.reason,
            lifetime_ms,
            details,
            statement: None,
        })
    }

    fn check(&self, sent: &Sent, amount: u64) -> Reply<()> {
        let declined = |why: &str| Err(ErrorCode::Declined.because(why));
        if self.policy.records_version() < RecordsVersion::Two {
            declined("recalls need version 2 of the records; see docs/operating/upgrades.md")
        } else if sent.unrefunded == 0 {
            Err(Reason::AlreadyRefunded.into())
        } else if amount > sent.unrefunded {
            let why = "that is more than the payee got, less what has been refunded";
            Err(ErrorCode::WrongAmount.because(why))
        } else if let Some(open) = sent.cases.iter().find(|it| !it.state.is_final()) {
            declined(&format!("its recall rec_{} has not ended", open.key()))
        } else if sent.cases.len() >= CASES_PER_REMITTANCE.into() {
            declined("it has been recalled twice, and cannot be again")
        } else if sent.age_ms > CASE_OPENING_MS {
            declined("it is more than 80 days old")
        } else {
            Ok(())
        }
    }
}

fn lifetime_ms(expires_in_s: Option<u64>) -> Reply<u64> {
    let lifetime_ms = expires_in_s.map_or(CASE_LIFETIME_MS, |it| it.saturating_mul(1_000));
    let why = "expires_in_s must be from 1 to 604800, which is 7 days";
    ((1..=CASE_LIFETIME_MS)
        .contains(&lifetime_ms)
        .then_some(lifetime_ms))
    .ok_or_else(|| ErrorCode::BadRequest.because(why))
}
