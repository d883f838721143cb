//! The old books' reviews, and those of the credits that came since.

use std::collections::HashSet;

use serde_json::json;
use trellis_books::records::{self, Carried, Key, Reviewed, Verdict};
use trellis_client::api::Address;

use super::export::Export;
use super::rows::{self, Announcement, Entry, all, id, label, text, unexpected};
use super::tail::Tail;
use crate::books::{BLOCKED, FOUND_AGAIN, UNSCREENED};
use crate::database::{Result, Session};
use crate::model::{self, Direction, EntryKind, Proposal, ReviewState, name_of};

impl Tail<'_> {
    /// Opens a credit's review, if it needs one.
    pub fn quarantine(&mut self, entry: &mut Entry, announced: Option<&Announcement>) {
        let until_ms = self.blocked_until_ms.get(&entry.customer);
        let config = self.upgrade.network.config;
        let may_have_been_held = self.has_lost && config.compliance.is_some();
        let screens = config.screens() && entry.kind != EntryKind::Exchange;
        let (state, reason) = match until_ms {
            _ if entry.amount < 0 => return,
            Some(until_ms) if entry.close_time_ms <= until_ms.unsigned_abs() => {
                (ReviewState::Held, BLOCKED)
            }
            _ if screens || may_have_been_held => (ReviewState::Screening, UNSCREENED),
            _ => return,
        };
        let id = match entry.kind {
            EntryKind::RemittanceReceived => format!("in_{}", entry.reference),
            _ => format!(
                "in_{}-{}-{}-{}",
                entry.ledger, entry.place, entry.asset, entry.customer
            ),
        };
        entry.review = Some(id.clone());
        self.locked.insert(id.clone());
        let shown = self.show_entry(entry, announced);
        let proposal = Proposal {
            direction: Direction::In,
            kind: name_of(shown.kind),
            subject: json!(shown),
            customer: shown.customer,
            amount: shown.amount,
            asset: shown.asset,
            counterparty: shown.counterparty,
            firm: shown.firm,
        };
        let opened_ms = entry.close_time_ms;
        let review = model::Review {
            id,
            state,
            reason: reason.into(),
            found_again: false,
            proposal,
            token: None,
            idempotency_key: None,
            opened_ms,
            decided_by: None,
            decided_ms: None,
            note: None,
        };
        if state == ReviewState::Held {
            self.report(
                "review.held",
                &json!(review).to_string(),
                opened_ms,
                &review,
            );
        }
        self.added.reviews.push(review);
    }
}

impl Export<'_> {
    pub async fn add_reviews(&mut self, session: &mut Session) -> Result<()> {
        let tail = self.tail;
        let customers = HashSet::from_iter(tail.holders.values().map(|it| it.id.as_str()));
        for row in all::<rows::Review>(session, "SELECT * FROM old_reviews").await? {
            let review = model::Review {
                id: row.id,
                state: row.state,
                reason: row.reason,
                found_again: false,
                proposal: serde_json::from_str(&row.proposal)?,
                token: row.token,
                idempotency_key: row.idempotency_key,
                opened_ms: row.opened_ms,
                decided_by: row.decided_by,
                decided_ms: row.decided_ms,
                note: row.note,
            };
            let Some(request) = row.request_hash else {
                self.add_credit(review)?;
                continue;
            };
            let of = self.held_order(&review, request, row.resends == 0, &customers)?;
            self.add_review(&review, of)?;
        }
        tail.added
            .reviews
            .iter()
            .try_for_each(|it| self.add_credit(it.clone()))
    }

    fn add_credit(&mut self, mut review: model::Review) -> Result<()> {
        let of = self.credit(&review)?;
        if self.losses.are_any
            && (review.state == ReviewState::Screening || self.losses.void.contains(&review.id))
        {
            (review.state, review.reason) = (ReviewState::Held, FOUND_AGAIN.into());
            (review.decided_by, review.decided_ms, review.note) = (None, None, None);
        }
        self.add_review(&review, of)
    }

    fn add_review(&mut self, old: &model::Review, of: Reviewed) -> Result<()> {
        let (id, customer, state) = (
            text(&old.id)?,
            text(&old.proposal.customer)?,
            state_of(old.state),
        );
        let verdict = Verdict {
            review: id.clone(),
            state,
            by: old.decided_by.as_deref().map(|it| label(Some(it))),
            details: old
                .note
                .clone()
                .map(|note| self.keep(&customer, note, None)),
        };
        let review = records::Review {
            id,
            money: self.tail.money(&old.proposal.amount, &old.proposal.asset)?,
            of,
            state,
            opened_ms: old.opened_ms,
            reason: (![UNSCREENED, BLOCKED].contains(&&*old.reason))
                .then(|| self.keep(&customer, old.reason.clone(), None)),
            verdict: old.decided_ms.map(|ms| (verdict, ms)),
            customer: customer.into(),
        };
        self.items.push(Carried::Review(review.into()));
        Ok(())
    }

    fn held_order(
        &mut self,
        old: &model::Review,
        request: trellis_ledger::Hash,
        awaits_back_end: bool,
        customers: &HashSet<&str>,
    ) -> Result<Reviewed> {
        let proposal = &old.proposal;
        let named = proposal
            .counterparty
            .as_deref()
            .filter(|_| proposal.firm.is_none());
        let holder = named.and_then(|it| self.tail.holders.get(&it.parse::<Address>().ok()?.0));
        let payee = holder
            .map(|it| it.id.as_str())
            .or(named.filter(|it| customers.contains(it)));
        let held = json!({ "kind": proposal.kind, "request": proposal.subject, "awaits_back_end": awaits_back_end });
        Ok(Reviewed::Order {
            key: Key {
                id: id(&old.id)?,
                text: label(old.idempotency_key.as_deref()),
                request,
                token: label(old.token.as_deref()),
            },
            payee: payee.map(text).transpose()?,
            details: self.keep(&text(&proposal.customer)?, held.to_string(), None),
        })
    }

    fn credit(&self, old: &model::Review) -> Result<Reviewed> {
        let cursor = old.proposal.subject["cursor"].as_str().unwrap_or_default();
        let mut numbers = cursor.split('-').map_while(|it| it.parse::<u64>().ok());
        let (ledger, place) = numbers
            .next()
            .zip(numbers.next())
            .ok_or_else(|| unexpected(format!("the cursor {cursor:?}")))?;
        Ok(Reviewed::Credit {
            ledger,
            place: place as u32,
            came_while_blocked: old.reason == BLOCKED,
            is_returned: old.state != ReviewState::Allowed && !self.tail.locked.contains(&old.id),
        })
    }
}

fn state_of(state: ReviewState) -> records::ReviewState {
    match state {
        ReviewState::Screening => records::ReviewState::Screening,
        ReviewState::Held => records::ReviewState::Held,
        ReviewState::Allowed => records::ReviewState::Allowed,
        ReviewState::Refused => records::ReviewState::Refused,
    }
}
