//! The values that have been proposed in the open slots, and our own turn to propose.

use trellis_ledger::{Advice, Hash, Value};
use trellis_scp::QUICK_ROUNDS;

use super::Consensus;
use super::limits::LAST_CHECKS_MS;
use super::open_slot::OpenSlot;
use super::pacing::proposed_ms;
use crate::chain::LAST_WINDOWS;
use crate::common::bodies::{BodyEvent, ProposalRequest, Want};
use crate::context::{Context, View};

pub(super) struct Proposed {
    pub value: Value,
    pub arrived_ms: u64,
    /// When it was made, by our steady clock.
    pub proposed_ms: u64,
    /// Whether its body is here, and valid.
    pub is_available: bool,
    /// Whether we have checked its payments, or need not wait for that, since enough voters have.
    is_checked: bool,
    has_right_outcome: bool,
    /// Whether its ledger changes the map, and has the header that it names. We find that out once we have accepted it.
    pub names_its_change: Option<bool>,
}

impl Proposed {
    /// Whether we may be among the first to vote for it, once its body is here.
    pub fn is_fit(&self, view: &View) -> bool {
        view.is_timely(&self.value) && self.has_right_outcome && self.is_checked
    }
}

impl OpenSlot {
    /// When the first leader or the present one proposed, if we know that either has.
    pub(super) fn first_proposal_ms(&self, view: &View) -> Option<u64> {
        let leaders = [self.scp.leader_of(1), self.leader()].map(|it| view.key_of(it));
        let own = (self.proposals.values()).filter(|it| leaders.contains(&it.value.proposer));
        own.min_by_key(|it| it.arrived_ms).map(|it| it.proposed_ms)
    }

    pub(super) fn has_valid_body(&self) -> bool {
        self.proposals.values().any(|it| it.is_available)
    }

    pub(super) fn available(&self, value: &Hash) -> Option<&Proposed> {
        self.proposals.get(value).filter(|it| it.is_available)
    }

    /// A lying leader could list seconds of unchecked payments, and every later ledger would wait for them. So our vote waits
    /// for their checks, and such a round fails instead. But we hold up no value that enough others have voted for.
    pub(super) fn waive_checks(&mut self, view: &View) {
        let (federation, me) = (&view.membership.federation, view.membership.me);
        for (hash, it) in self.proposals.iter_mut().filter(|it| !it.1.is_checked) {
            let voters = self.scp.voters_for(trellis_scp::Value(hash.0));
            it.is_checked = me.is_some_and(|me| federation.convinces(me, &voters));
        }
    }

    /// Asks for a turn at the moment when our clock will allow the nominated value.
    pub(super) fn await_close_time(&self, cx: &mut Context) {
        let nominated = self.scp.nominated();
        if let Some(it) = nominated.and_then(|value| self.available(&Hash(value.0))) {
            let latest_ms = cx.chain.clock().latest_acceptable_ms(cx.now);
            let too_early_ms = it.value.close_time_ms.saturating_sub(latest_ms);
            cx.is_due(cx.now.steady_ms.saturating_add(too_early_ms));
        }
    }
}

impl Consensus {
    pub fn on_body_event(&mut self, view: &View, event: BodyEvent) {
        match event {
            BodyEvent::Proposed { value, arrived_ms } => {
                self.pacer.want(view, value.sequence);
                if let Some(open) = self.find_mut(value.sequence) {
                    open.proposals.entry(value.hash()).or_insert(Proposed {
                        proposed_ms: proposed_ms(view, &value),
                        value,
                        arrived_ms,
                        is_available: false,
                        is_checked: false,
                        has_right_outcome: false,
                        names_its_change: None,
                    });
                }
            }
            BodyEvent::Available {
                slot,
                hash,
                supplied_ms,
            } => {
                if let Some(open) = self.find_mut(slot)
                    && let Some(it) = open.proposals.get_mut(&hash)
                {
                    if open.scp.nominated().is_some() {
                        open.prepared_ms = view.now.steady_ms;
                    }
                    if it.value.proposer == view.key_of(open.scp.leader_of(1)) {
                        open.supplied_ms = supplied_ms;
                    }
                    it.is_available = true;
                    it.has_right_outcome |= !view.may_change_map_in(slot)
                        && !view.has_restart_of_the_map()
                        && view.has_ordinary_outcome(&it.value);
                }
            }
            BodyEvent::Checked { slot, hash } => {
                let open = self.find_mut(slot);
                if let Some(it) = open.and_then(|it| it.proposals.get_mut(&hash)) {
                    it.is_checked = true;
                }
            }
            BodyEvent::RightOutcome { slot, hash } => {
                let open = self.find_mut(slot);
                if let Some(it) = open.and_then(|it| it.proposals.get_mut(&hash)) {
                    it.has_right_outcome = true;
                }
            }
        }
    }

    /// The bodies that SCP is waiting for in `slot`.
    pub fn wants(&self, view: &View, slot: u64) -> Vec<Want> {
        let open = self.slot(slot);
        let mut wanted = open.scp.wanted();
        wanted.retain(|value| open.available(&Hash(value.0)).is_none());
        let want = |value: trellis_scp::Value| Want {
            slot,
            value: Hash(value.0),
            holders: open.scp.voters_for(value),
            // Those who are this far ahead have the body in their history alone, and are not about to send it.
            is_past: self.behind.has_missed(slot) || view.is_behind_by(LAST_WINDOWS),
        };
        wanted.into_iter().map(want).collect()
    }

    /// What to propose in `slot`, if it is time. [`Consensus::on_own_proposal`] must follow.
    pub fn proposal_request(&self, view: &View, slot: u64) -> Option<ProposalRequest> {
        let open = self.slot(slot);
        // One proposal serves for all our turns, unless our clock has been put back since. Nobody could vote for it then.
        let own = open.proposed.and_then(|value| open.proposals.get(&value));
        let is_time = open.scp.wants_proposal()
            && open
                .scp
                .has_started(view.now.steady_ms, &self.timing(view, slot))
            && own.is_none_or(|it| !view.is_timely(&it.value));
        is_time.then(|| {
            let voters = view.membership.federation.voters();
            let failing = self.reputation.avoided(view, self.absent(view, voters));
            let avoided = failing | self.placement.remote(view, voters - failing);
            ProposalRequest {
                slot,
                close_time_ms: match open.scp.round() > QUICK_ROUNDS {
                    true => view.chain.clock().cautious_ms(view.now),
                    false => view.chain.clock().now_ms(view.now),
                },
                early_after_ms: match self.congestion.are_links_full() {
                    true => u64::MAX,
                    false => (view.now.steady_ms).saturating_sub(self.congestion.latency_ms()),
                },
                latest_ms: open.schedule.due_ms + LAST_CHECKS_MS,
                // A voter that has come by a snapshot may lack that header, so later rounds do without.
                earlier_outcome: (view.earlier_outcome(slot)).filter(|_| open.scp.round() == 1),
                advice: Advice {
                    interval_ms: self.congestion.aim_ms(view) as u32,
                    avoid: avoided.iter().map(|node| node.0).collect(),
                },
            }
        })
    }

    pub fn on_own_proposal(&mut self, slot: u64, value: Hash) {
        let open = self.slot_mut(slot);
        open.proposed = Some(value);
        open.scp.propose(trellis_scp::Value(value.0));
    }
}
