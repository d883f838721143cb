//! What a page says of decisions that wait for a ledger. In a stall, a colleague who saw only the old state would decide otherwise.

use maud::{Markup, html};
use trellis_books::records::{
    CaseAction, CaseState, PayoutAction, Purpose, Record, ReviewState, Setting, TreasuryKind,
    TreasuryState,
};

use crate::api::layout::{money, words};
use crate::api::state::Api;
use crate::error::Reply;
use crate::model::IntentKind;

pub struct Waiting<'a> {
    api: &'a Api,
    records: Vec<Record>,
}

fn notice(decision: &str) -> Markup {
    html! { p.verdict role="status" { strong { "A decision to " (decision) " waits for a ledger," } " and may still take effect." } }
}

impl<'a> Waiting<'a> {
    /// Ask before reading what the page shows, so that a decision which is recorded meanwhile is in one of the two.
    pub async fn now(api: &'a Api) -> Reply<Waiting<'a>> {
        let records = api.books.records_in_flight().await?;
        Ok(Waiting { api, records })
    }

    fn first(&self, describe: impl Fn(&Record) -> Option<&'static str>) -> Option<Markup> {
        self.records.iter().find_map(describe).map(notice)
    }

    pub fn on_controls(&self, customer: &str, is_blocked: bool) -> Option<Markup> {
        self.first(|record| match record {
            Record::Controls(it) if it.customer.as_str() == customer => {
                match (is_blocked, it.blocked) {
                    (true, false) => Some("unblock them"),
                    // A block holds from the moment it is asked for, and the page says so.
                    (false, true) => None,
                    _ => Some("change their limits"),
                }
            }
            _ => None,
        })
    }

    pub fn on_review(&self, id: &str) -> Option<Markup> {
        self.first(|record| match record {
            Record::Verdict(it) if self.api.books.is_verdict_on(it, id) => match it.state {
                ReviewState::Allowed => Some("allow it"),
                ReviewState::Refused => Some("refuse it"),
                ReviewState::Screening | ReviewState::Held => None,
            },
            _ => None,
        })
    }

    pub fn on_payout(&self, id: &str) -> Option<Markup> {
        self.first(|record| match record {
            Record::Steering(it) if id.ends_with(&it.payout.to_string()) => match it.action {
                PayoutAction::Approve => Some("approve it"),
                PayoutAction::Pause(_) => Some("pause it"),
                PayoutAction::Resume => Some("resume it"),
                PayoutAction::Cancel => Some("cancel it"),
                PayoutAction::Retry => Some("retry its failed rows"),
                PayoutAction::Fence => None,
            },
            _ => None,
        })
    }

    pub fn on_intent(&self, kind: IntentKind, id: &str) -> Option<Markup> {
        self.first(|record| match record {
            Record::Ending(it) if it.by.is_some() && kind.id(it.intent) == id => Some("end it"),
            Record::Deal(deal) => match (deal.order.as_ref()?.purpose?, kind) {
                (Purpose::Capture(it), IntentKind::Hold) if kind.id(it) == id => Some("capture it"),
                (Purpose::Request(it), IntentKind::Request) if kind.id(it) == id => Some("pay it"),
                _ => None,
            },
            _ => None,
        })
    }

    pub fn on_treasury_order(&self, id: &str) -> Option<Markup> {
        use TreasuryState::{Cancelled, Completed, Paying, Rejected};
        self.first(|record| match record {
            Record::Treasury(it) if id.ends_with(&it.id.to_string()) => {
                match (&it.state, it.kind, &it.key) {
                    (Completed, ..) | (Paying { .. }, TreasuryKind::Funding, None) => {
                        Some("complete it")
                    }
                    (Rejected, ..) | (Paying { .. }, TreasuryKind::Redemption, None) => {
                        Some("reject it")
                    }
                    (Cancelled, ..) => Some("cancel it"),
                    _ => None,
                }
            }
            _ => None,
        })
    }

    pub fn on_recall(&self, id: &str) -> Option<Markup> {
        self.first(|record| match record {
            Record::CaseStep(it) if id.ends_with(&it.case.to_string()) => match it.action {
                CaseAction::Lock { .. } => Some("lock its money"),
                CaseAction::Extend => Some("extend it"),
                CaseAction::Become(CaseState::Refused(_)) => Some("refuse it"),
                CaseAction::Become(CaseState::Withdrawing | CaseState::Withdrawn) => {
                    Some("withdraw it")
                }
                _ => None,
            },
            Record::Deal(deal) => (id.ends_with(&deal.order.as_ref()?.case()?.to_string()))
                .then_some("return its money"),
            _ => None,
        })
    }

    pub fn on_thresholds(&self) -> Option<Markup> {
        self.first(|record| {
            matches!(record, Record::Setting(Setting::Thresholds(_)))
                .then_some("change a threshold")
        })
    }

    /// Those that this firm has placed, and that no list has yet.
    pub fn new_treasury_orders(&self) -> Markup {
        let placed = self.records.iter().filter_map(|record| match record {
            Record::Treasury(it) if it.version == 0 && it.key.is_some() => {
                Some(self.api.books.show_treasury_order(it))
            }
            _ => None,
        });
        html! { @for it in placed { p.verdict role="status" {
            "A " (words(it.kind)) " of " (money(&it.amount, &it.asset)) " with the bank reference " bdi { (it.bank_reference) }
            " is not decided yet, and may still be placed."
        } } }
    }
}
