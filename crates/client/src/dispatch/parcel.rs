//! One append on its way to a ledger.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Hash, Payment};

use super::errand::{Errand, Why};
use super::limits::{
    APPENDS_PER_COPY, BATCHED_MS, LISTED_MS, MOST_BACKOFF_MS, RATIONED_SLACK_MS, RECHECK_MS,
    SAME_OFFER_MS,
};
use crate::api::Progress;

/// Ages count from when the packer got it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Watch {
    /// A lookout is to be asked at this age, and the slack.
    Due { age_ms: u64 },
    /// It was asked at this age.
    Asked { lookout: usize, age_ms: u64 },
    /// It was not seen in time.
    Over { lookout: Option<usize> },
}

const FIRST_LOOK: Watch = Watch::Due { age_ms: BATCHED_MS };

pub struct Parcel {
    pub id: Hash,
    payment: Payment,
    pub began_ms: u64,
    /// The first holder in this round, and since when.
    pub packer: Option<(usize, u64)>,
    /// The nodes that were offered it in this round and have not refused, and how many there should be.
    holders: BTreeSet<usize>,
    pub wanted: usize,
    pub watch: Watch,
    /// The most that there has been since its packer got it. It may stand in a queue that newer appends no longer meet.
    pub slack_ms: u64,
    /// How often each node has let a round go by with it.
    pub failures: BTreeMap<usize, u32>,
    /// When each node last refused it.
    refusals: BTreeMap<usize, u64>,
    /// The lookoutes that could not say.
    blind: BTreeSet<usize>,
    /// When it was last offered in this round, and how many rounds came before.
    pub round_ms: Option<u64>,
    pub rounds: u32,
}

impl Parcel {
    pub fn new(now_ms: u64, id: Hash, payment: Payment) -> Parcel {
        Parcel {
            id,
            payment,
            began_ms: now_ms,
            packer: None,
            holders: BTreeSet::new(),
            wanted: 1,
            watch: FIRST_LOOK,
            slack_ms: 0,
            failures: BTreeMap::new(),
            refusals: BTreeMap::new(),
            blind: BTreeSet::new(),
            round_ms: None,
            rounds: 0,
        }
    }

    /// Whether it lacks a holder, and one of so many `nodes` could be that.
    pub fn awaits_room(&self, nodes: usize) -> bool {
        self.holders.len() < self.wanted.min(nodes)
    }

    pub fn may_offer(&self, now_ms: u64, node: usize) -> bool {
        self.holders.len() < self.wanted
            && !self.holders.contains(&node)
            && (self.refusals.get(&node)).is_none_or(|it| it + SAME_OFFER_MS <= now_ms)
    }

    pub fn offer(&mut self, now_ms: u64, node: usize) -> Errand {
        let why = match (self.holders.len(), self.rounds) {
            (0, 0) => Why::First,
            (0, _) => Why::Again,
            _ => Why::Second,
        };
        self.holders.insert(node);
        self.packer.get_or_insert((node, now_ms));
        self.round_ms = Some(now_ms);
        let (id, payment) = (self.id, self.payment.clone());
        Errand::Offer {
            node,
            id,
            payment,
            why,
        }
    }

    pub fn on_refusal(&mut self, now_ms: u64, node: usize) {
        self.refusals.insert(node, now_ms);
        if self.holders.remove(&node) && self.holders.is_empty() {
            self.start_again();
        }
    }

    /// When to ask a lookout.
    pub fn look_ms(&self) -> Option<u64> {
        match (self.watch, self.packer) {
            (Watch::Due { age_ms }, Some((_, since_ms))) => Some(since_ms + age_ms + self.slack_ms),
            _ => None,
        }
    }

    pub fn may_ask(&self, node: usize) -> bool {
        !self.holders.contains(&node) && !self.blind.contains(&node)
    }

    pub fn ask(&mut self, now_ms: u64, lookout: usize) {
        let age_ms = self.packer.map_or(0, |(_, since_ms)| now_ms - since_ms);
        self.watch = Watch::Asked { lookout, age_ms };
    }

    /// Returns whether its packer is late.
    pub fn on_progress(&mut self, node: usize, seen: Option<Progress>) -> bool {
        let age_ms = match self.watch {
            Watch::Asked { lookout, age_ms } if lookout == node => {
                age_ms.saturating_sub(self.slack_ms)
            }
            _ => return false,
        };
        let due_ms = match seen {
            None => {
                self.blind.insert(node);
                age_ms
            }
            Some(Progress::Unseen) if age_ms < BATCHED_MS => BATCHED_MS,
            Some(Progress::Batched) if age_ms < LISTED_MS => LISTED_MS,
            Some(Progress::Listed) => LISTED_MS.max(age_ms + RECHECK_MS),
            Some(Progress::Unseen | Progress::Batched) => return true,
        };
        self.watch = Watch::Due { age_ms: due_ms };
        false
    }

    /// No lookout has seen it in time. In a slow network that is seldom the packer's fault, so a copy then takes `credit`.
    pub fn end_watch(&mut self, lookout: Option<usize>, credit: &mut u64) {
        self.watch = Watch::Over { lookout };
        if let Some(left) =
            credit.checked_sub(APPENDS_PER_COPY * u64::from(self.slack_ms >= RATIONED_SLACK_MS))
        {
            (*credit, self.wanted) = (left, 2);
        }
    }

    /// When this round is over, if the first would take `first_ms`.
    pub fn resend_ms(&self, first_ms: u64) -> Option<u64> {
        let doubled_ms = first_ms.saturating_mul(2u64.saturating_pow(self.rounds));
        Some(self.round_ms? + doubled_ms.min(MOST_BACKOFF_MS).max(first_ms))
    }

    /// Returns the holders of the last.
    pub fn begin_round(&mut self) -> BTreeSet<usize> {
        self.rounds += 1;
        self.start_again();
        for node in &self.holders {
            *self.failures.entry(*node).or_default() += 1;
        }
        std::mem::take(&mut self.holders)
    }

    fn start_again(&mut self) {
        (self.packer, self.round_ms) = (None, None);
        (self.watch, self.wanted, self.slack_ms) = (FIRST_LOOK, 1, 0);
        self.blind.clear();
    }
}
