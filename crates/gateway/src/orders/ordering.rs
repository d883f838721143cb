//! The one path of every request that has an idempotency key.

use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use trellis_books::records::{
    Attempt, Destination, Key, Order, Purpose, Reason, Referral, Refusal, Review,
};
use trellis_books::rows::Answered;
use trellis_books::{
    Authority, Credential, Decision, Grounds, Money, Party, Placement, Request, Text,
};
use trellis_ledger::Hash;

use super::{Orders, PATIENCE, unrecorded};
use crate::books::show_customer;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::intake::{Outcome, SentTransfer, grounds, undecided};
use crate::model::{
    Customer, HeldRequest, PaymentKind, Verdict, account_id, id_or_phone, is_phone, to_text,
};

/// However long screening has taken, the reply waits this long for a ledger.
const TIME_AFTER_SCREENING: Duration = Duration::from_secs(3);

/// A request with an idempotency key.
pub struct Ordering {
    pub key: Key,
    /// Add to its premises whatever the order, or its refusal, goes by.
    pub grounds: Grounds,
    /// Until when its reply waits for a payment that is pending.
    pub deadline: Instant,
    /// From before the `grounds` were made.
    pub came: Instant,
    /// Unless the look that cleared it has shown that it has had no review, and is no payout's row.
    pub may_have_waited: bool,
    /// What its order settles, if the gate must know that from the start.
    pub purpose: Option<Purpose>,
    pub(super) asked: HeldRequest,
    /// Once it is known.
    attempt: Option<Attempt>,
    /// The account that pays, and the last close time at which it may.
    account: Option<Text>,
    deadline_ms: Option<u64>,
}

pub enum Cleared {
    /// The key had an answer, or has now been refused.
    Answered(Box<Answered>),
    /// With the sender.
    Go(Box<Placement>, Customer),
}

impl Ordering {
    pub fn id(&self) -> String {
        format!("pay_{}", self.key.id)
    }

    /// A core reserves an account's money before it orders, and only a deadline lets it release that while a partner is silent.
    /// A payout's rows need none, since the payout can be cancelled.
    pub fn pay_from(&mut self, account: Option<&str>, deadline_ms: Option<u64>) -> Reply<()> {
        let why = match (account, deadline_ms) {
            (None, Some(_)) => "only an account's order takes deadline_ms",
            (Some(_), None) if self.key.payout_row().is_none() => {
                "an account's order or refund needs deadline_ms"
            }
            _ => {
                self.account = account.map(account_id).transpose()?;
                self.deadline_ms = deadline_ms;
                return Ok(());
            }
        };
        Err(ErrorCode::BadRequest.because(why))
    }

    /// An order whose payee gets what is paid.
    pub(super) fn placement(&mut self, payer: Text, paid: Money, to: Destination) -> Placement {
        let payer = Party::new(payer, self.account.clone());
        self.attempt = Some(Attempt {
            customer: payer.clone(),
            money: paid,
            reference: Vec::new(),
        });
        let order = Order {
            key: self.key.clone(),
            payer,
            paid,
            to,
            received: paid,
            fee: 0,
            quote: None,
            reference: Vec::new(),
            details: None,
            purpose: self.purpose,
        };
        Placement {
            deadline_ms: self.deadline_ms,
            ..Placement::new(order)
        }
    }

    pub(super) fn patience(&self) -> Instant {
        self.deadline.max(Instant::now() + PATIENCE)
    }
}

/// Customers, as a request names them.
pub(super) struct Named<const N: usize> {
    /// A number that nobody has stands for itself, and is no customer's id.
    pub ids: [Text; N],
    pub phones: Vec<(Text, Option<Text>)>,
}

impl Orders {
    pub fn begin(
        &self,
        token: &Credential,
        key: &str,
        kind: PaymentKind,
        request: &impl Serialize,
        wait: Duration,
    ) -> Reply<Ordering> {
        // Without its absent fields, so that adding an optional one to the API changes no old request's hash.
        let mut request = json!(request);
        if let Some(fields) = request.as_object_mut() {
            fields.retain(|_, value| !value.is_null());
        }
        let (keys, text) = (self.books.keys(), serde_json::to_vec(&request));
        Ok(Ordering {
            key: Key {
                id: keys.id_of_key(key),
                text: to_text("the header Idempotency-Key", key)?,
                request: keys.tag("request", &text.expect("a value has only strings for keys")),
                token: token.name.clone(),
            },
            came: Instant::now(),
            grounds: grounds(token),
            deadline: Instant::now() + wait,
            asked: HeldRequest { kind, request },
            attempt: None,
            account: None,
            deadline_ms: None,
            may_have_waited: true,
            purpose: None,
        })
    }

    /// Takes an order through the gate before any partner hears of it. `from` is an id or a phone number. It sets nothing
    /// aside, and the order passes the gate again when it is placed.
    pub async fn clear(
        &self,
        it: &mut Ordering,
        from: &str,
        paid: Money,
        to: Destination,
    ) -> Reply<Cleared> {
        let Named {
            ids: [payer],
            phones,
        } = self.resolve([id_or_phone(from)?]).await?;
        let mut placement = Placement {
            named: phones,
            ..it.placement(payer, paid, to)
        };
        let cleared = self
            .sender_if_clear(placement.clone(), it.grounds.clone())
            .await;
        it.may_have_waited = cleared.as_ref().is_none_or(|(_, has_review)| *has_review)
            || it.key.payout_row().is_some();
        if let Some((sender, _)) = cleared {
            let sender = sender.acting_for(&placement.order.payer);
            return Ok(Cleared::Go(placement.into(), sender));
        }
        if let Some(answered) = self.pass(it, &mut placement, Request::Clear, None).await? {
            return Ok(Cleared::Answered(answered.into()));
        }
        let sender = self.books.customer_of(&placement.order.payer).await?;
        Ok(Cleared::Go(
            placement.into(),
            sender.ok_or_else(|| unrecorded(Decision::Overtaken))?,
        ))
    }

    /// Spares the usual order a turn of the writer. It also says whether the order has had a review.
    async fn sender_if_clear(
        &self,
        placement: Placement,
        grounds: Grounds,
    ) -> Option<(Customer, bool)> {
        self.books.check_recent(&self.books.working.head()).ok()?;
        let network = self.books.network();
        let found = self.books.look(move |rows| {
            let is_clear = placement.is_clear(rows, network, &grounds);
            let review = Review::id_of_order(placement.order.key.id);
            let has_review = rows.tables.reviews.get(&review).is_some();
            let row = rows.tables.customers.get(&placement.order.payer.customer)?;
            is_clear.then(|| (row.profile.clone(), rows.head.last.sequence, has_review))
        });
        let (profile, ledger, has_review) = found.await.ok()??;
        let contact = self.books.contact(profile.details).await.ok()?;
        Some((show_customer(&profile, contact, ledger), has_review))
    }

    /// Returns once the books have an answer under the key. `transfers` gets each that is sent for it meanwhile.
    pub async fn place(
        &self,
        it: &Ordering,
        mut placement: Placement,
        transfers: Option<mpsc::UnboundedSender<SentTransfer>>,
    ) -> Reply<Answered> {
        let answered = self
            .pass(it, &mut placement, Request::Order, transfers)
            .await?;
        Ok(answered.expect("an order is never just cleared"))
    }

    /// Records a final error under the key, so that a delayed copy of the request cannot pay after the client was told so.
    /// Another copy may have paid first.
    pub async fn refuse(&self, it: &Ordering, error: ApiError) -> Reply<Answered> {
        // A key that has waited in a review is bound to its request, which therefore needs a final answer.
        let is_bound =
            error.code == ErrorCode::BadRequest && self.books.review_row(&it.id()).await.is_ok();
        let Some(reason) = error.code.reason().or(is_bound.then_some(Reason::Declined)) else {
            return Err(error);
        };
        let payer =
            (it.attempt.as_ref()).map_or_else(|| Text::suspense().into(), |it| it.customer.clone());
        let details = Some(self.books.keep_details(payer.key(), error.message).await?);
        let refusal = Refusal {
            key: it.key.clone(),
            reason,
            details,
            attempt: it.attempt.clone(),
        };
        // Stored work must be able to end after its token has been revoked.
        let mut grounds = it.grounds.clone();
        if let Authority::Token(Credential { secret: None, .. }) = grounds.authority {
            grounds.authority = Authority::Gateway;
        }
        match self
            .intake
            .ask(Request::Refuse { refusal, payer }, &grounds, it.patience())
            .await?
        {
            Outcome {
                answer: Some(answered),
                ..
            } => Ok(answered),
            Outcome { decision, .. } => Err(unrecorded(decision)),
        }
    }

    /// Asks the writer, and does what that says must come first. `None` means that the order is cleared.
    pub(super) async fn pass(
        &self,
        it: &Ordering,
        placement: &mut Placement,
        request: impl Fn(Box<Placement>) -> Request,
        transfers: Option<mpsc::UnboundedSender<SentTransfer>>,
    ) -> Reply<Option<Answered>> {
        let mut reply_by = None;
        loop {
            let request = request(placement.clone().into());
            let Outcome { decision, answer } = match transfers.clone() {
                Some(transfers) => {
                    self.intake
                        .ask_telling(request, &it.grounds, it.patience(), transfers)
                        .await?
                }
                None => self.ask_until(reply_by, it, request).await?,
            };
            let order = &placement.order;
            let first = match decision {
                Decision::Done => return answer.map(Some).ok_or_else(ApiError::withdrawn),
                Decision::Cleared => return Ok(None),
                Decision::Held => return Err(self.held(it, order).await?),
                // One with a trade of the firm's own desk must begin again, so that the trade is screened too.
                Decision::Unscreened if placement.trade.is_none() => {
                    let first = self.screen(it, order).await?;
                    let latest = it.deadline.max(it.came + PATIENCE);
                    reply_by = Some(latest.max(Instant::now() + TIME_AFTER_SCREENING));
                    first
                }
                Decision::NeedsApproval { above } => {
                    let reason = self.approval_reason(Money {
                        amount: above,
                        ..order.paid
                    });
                    Some(self.refer(it, order, Some(reason)).await?)
                }
                decision => return Err(unrecorded(decision)),
            };
            let Some(first) = first else {
                placement.is_screened = true;
                continue;
            };
            match self.ask_until(reply_by, it, first).await?.decision {
                Decision::Done | Decision::Held => {}
                decision => return Err(unrecorded(decision)),
            }
        }
    }

    /// Only the reply ends at `reply_by`. The request goes on, or one that is slow to screen would never be decided.
    async fn ask_until(
        &self,
        reply_by: Option<Instant>,
        it: &Ordering,
        request: Request,
    ) -> Reply<Outcome> {
        let Some(reply_by) = reply_by else {
            return self.intake.ask(request, &it.grounds, it.patience()).await;
        };
        let (intake, grounds, patience) = (self.intake.clone(), it.grounds.clone(), it.patience());
        let asking = tokio::spawn(async move { intake.ask(request, &grounds, patience).await });
        let asked = timeout_at(reply_by, asking)
            .await
            .map_err(|_| undecided())?;
        asked.expect("asking does not panic")
    }

    /// What must be recorded in place of the order, unless the screening service allows it.
    async fn screen(&self, it: &Ordering, order: &Order) -> Reply<Option<Request>> {
        let proposal = (self.books).propose_order(
            &order.payer,
            order.paid,
            order.payee().map(|it| &it.customer),
            Some(it.asked.clone()),
        );
        let answer = self.question(&it.id(), &proposal).await;
        Ok(match answer.as_ref().map(|it| it.verdict) {
            Some(Verdict::Allow) => None,
            Some(Verdict::Refuse) => Some(Request::Refuse {
                refusal: Refusal::of(order, Reason::RefusedByScreening),
                payer: order.payer.clone(),
            }),
            Some(Verdict::Hold) | None => {
                Some(self.refer(it, order, answer.map(|it| it.explain())).await?)
            }
        })
    }

    /// The order waits for a person if there is a `reason`, and otherwise for the screening service.
    async fn refer(&self, it: &Ordering, order: &Order, reason: Option<String>) -> Reply<Request> {
        Ok(Request::Refer(Referral {
            key: it.key.clone(),
            customer: order.payer.clone(),
            money: order.paid,
            payee: order.payee().map(|it| it.customer.clone()),
            reason: self.keep_any(&order.payer, reason).await?,
            details: self.keep_of_request(it, &order.payer, &it.asked).await?,
        }))
    }

    async fn held(&self, it: &Ordering, order: &Order) -> Reply<ApiError> {
        // A restore may have lost it.
        self.keep_of_request(it, &order.payer, &it.asked).await?;
        let review = match order.to {
            Destination::Refund { .. } => "its review, or for that of its remittance".into(),
            _ => format!("the review {}", it.id()),
        };
        Ok(ErrorCode::Held.because(format!(
            "it waits for {review}; send the same request again once that is decided"
        )))
    }

    /// Keeps details that say nothing but what the request does. Their salt follows from it, so each copy of the request puts
    /// back the same row. That gives away no more than the key's own hash of the request.
    pub(super) async fn keep_of_request(
        &self,
        it: &Ordering,
        party: &Party,
        details: &impl Serialize,
    ) -> Reply<Hash> {
        let salt = self
            .books
            .keys()
            .tag("salt", &[&it.key.id.0[..], &it.key.request.0].concat());
        self.books
            .keep_salted(party.key(), salt, json!(details).to_string())
            .await
    }

    pub(super) async fn keep_any(
        &self,
        party: &Party,
        text: Option<String>,
    ) -> Reply<Option<Hash>> {
        match text {
            Some(text) => self.books.keep_details(party.key(), text).await.map(Some),
            None => Ok(None),
        }
    }

    /// Ids need no read.
    pub(super) async fn resolve<const N: usize>(&self, names: [Text; N]) -> Reply<Named<N>> {
        if !names.iter().any(|it| is_phone(it.as_str())) {
            return Ok(Named {
                ids: names,
                phones: Vec::new(),
            });
        }
        let named = self.books.look(move |rows| {
            let (mut ids, mut phones) = (names.clone(), Vec::new());
            for name in ids.iter_mut().filter(|it| is_phone(it.as_str())) {
                let holder = rows.tables.holder_of(name);
                phones.push((name.clone(), holder.clone()));
                *name = holder.unwrap_or_else(|| name.clone());
            }
            Named { ids, phones }
        });
        named.await
    }
}
