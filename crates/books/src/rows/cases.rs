//! What has become of a recall.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::records::{CaseAction, CaseOpening, CaseState, Claim};
use crate::table::Row;
use crate::values::{Id, Text};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Case {
    /// Without its statement.
    pub opening: CaseOpening,
    pub created_ms: u64,
    pub due_ms: u64,
    pub is_extended: bool,
    pub state: CaseState,
    /// How much of the payee's balance only a return can spend.
    pub locked: u64,
    /// A lock has been asked for while the credit's review had the money. It gets that when the review is allowed.
    pub awaits_review: bool,
    /// The amount of the return whose transfer is open, or 0.
    pub returning: u64,
    /// By the returns and refunds that have settled while it was open.
    pub returned: u64,
    /// The id of this firm's confirmed return.
    pub payment: Option<Id>,
    /// What the other firm has signed, oldest first.
    pub statements: Vec<String>,
    pub changed: u64,
}

/// How many open cases there are of some kind.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CaseCount {
    pub of: Counted,
    pub count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Counted {
    From(Text),
    /// While there are none, a verdict on a credit need not look for its case.
    AwaitingReview,
}

impl Row for Case {
    type Key = Id;
    fn key(&self) -> Id {
        self.opening.id()
    }
}

impl Row for CaseCount {
    type Key = Counted;
    fn key(&self) -> Counted {
        self.of.clone()
    }
}

impl CaseOpening {
    /// What the refunds and returns of its remittance use up.
    pub fn claim(&self) -> Claim {
        match self.is_own() {
            true => Claim::RefundReceived(self.senders_id),
            false => Claim::RefundSent(self.reference),
        }
    }
}

impl Case {
    /// Of what was asked for.
    pub fn unreturned(&self) -> u64 {
        self.opening.money.amount.saturating_sub(self.returned)
    }

    /// Its part of the balance's `on_hold`. What an open return would pay is `held` instead.
    pub(crate) fn on_hold(&self) -> u64 {
        self.locked.saturating_sub(self.returning)
    }

    pub(crate) fn counts(&self) -> impl Iterator<Item = Counted> + use<> {
        let is_taken = !self.opening.is_own() && !self.state.is_final();
        let from = is_taken.then(|| Counted::From(self.opening.partner.clone()));
        (from.into_iter()).chain(self.awaits_review.then_some(Counted::AwaitingReview))
    }

    /// Whether that would change it, and is this firm's to do. The sender's firm believes in a return only from its own books.
    pub fn admits(&self, action: CaseAction) -> bool {
        use CaseState::{Expired, Open, Refused, Returned, Unsent, Withdrawing, Withdrawn};
        let is_own = self.opening.is_own();
        !self.state.is_final()
            && match action {
                CaseAction::Lock { .. } => !is_own && !self.opening.customer.is_account(),
                CaseAction::Extend => !is_own && !self.is_extended,
                CaseAction::Hear { is_extended, .. } => {
                    is_own && (self.state == Unsent || is_extended && !self.is_extended)
                }
                CaseAction::Become(Unsent | Open) => false,
                CaseAction::Become(Withdrawing) => is_own && self.state != Withdrawing,
                CaseAction::Become(Returned) => is_own && self.returned > 0,
                CaseAction::Become(Withdrawn) => !is_own || self.state == Withdrawing,
                CaseAction::Become(Refused(_) | Expired) => true,
            }
    }
}
