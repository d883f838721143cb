//! The bodies behind the hashes that SCP votes on.
//!
//! We vote for a value only when its proposal and every batch are in our log, and synced. So whatever a quorum votes
//! for, some honest node can still supply after any power cut.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, Hash, Ledger, Proposal, PublicKey, Value};

use super::OpenSlot;
use super::closing::LAST_LEDGERS;
use super::relays::UNHEARD_MS;
use crate::peers::Cost;
use crate::{Effect, Halt, HistoryRequest, Message, Now, Replica};

/// We wait to vote for a close time that is further ahead of our clock than this.
const MOST_AHEAD_MS: u64 = 1_000;
/// What is missing is usually on its way already, so the first request waits this long.
const GRACE_MS: u64 = 120;
const RETRY_MS: u64 = 400;
const LONGEST_RETRY_MS: u64 = 2_000;
const BATCHES_A_REQUEST: usize = 32;
/// A second proposal is enough to show that its proposer equivocates.
const PROPOSALS_A_PROPOSER: usize = 2;

pub(super) struct Body {
    pub proposal: Proposal,
    pub arrived_ms: u64,
    /// `None` until we hold all of it.
    valid: Option<bool>,
}

impl Body {
    pub fn is_valid(&self) -> bool {
        self.valid == Some(true)
    }
}

/// Our asking for what one value lacks.
pub(super) struct Fetch {
    next_ms: u64,
    attempts: u64,
    lacking: usize,
}

impl OpenSlot {
    pub(super) fn proposals_by(&self, proposer: &PublicKey) -> usize {
        self.bodies
            .values()
            .filter(|body| body.proposal.value.proposer == *proposer)
            .count()
    }

    /// What `proposer` has proposed on top of `parent`.
    pub(super) fn proposals_on(
        &self,
        proposer: PublicKey,
        parent: Hash,
    ) -> impl Iterator<Item = &Proposal> {
        let proposals = self.bodies.values().map(|body| &body.proposal);
        proposals.filter(move |proposal| {
            proposal.value.proposer == proposer && proposal.value.parent == parent
        })
    }

    /// Two values of each proposer that has shown us more than one on top of `parent`.
    pub(super) fn rival_proposals(&self, parent: &Hash) -> Vec<[Value; 2]> {
        let mut first_of = BTreeMap::new();
        let values = self
            .bodies
            .values()
            .map(|body| &body.proposal.value)
            .filter(|value| value.parent == *parent);
        values
            .filter_map(|value| {
                Some([
                    first_of.insert(value.proposer, value)?.clone(),
                    value.clone(),
                ])
            })
            .collect()
    }

    /// The batches of every proposal, whether it won or not.
    pub fn listed_batches(&self) -> impl Iterator<Item = &Hash> {
        self.bodies
            .values()
            .flat_map(|body| &body.proposal.manifest)
    }

    pub fn is_fetching(&self, value: &Value) -> bool {
        self.fetches.contains_key(&value.hash())
    }

    pub fn has_valid_body(&self) -> bool {
        self.bodies.values().any(Body::is_valid)
    }
}

impl Replica {
    pub(crate) fn on_proposal(&mut self, now: Now, from: &PublicKey, proposal: Proposal) {
        let (value, proposer) = (&proposal.value, proposal.value.proposer);
        let has_room = self.seat.roster.validator(&proposer).is_some()
            && self.open.proposals_by(&proposer) < PROPOSALS_A_PROPOSER;
        if proposer == *from && has_room && value.sequence >= self.open.sequence {
            self.relay_body(now, from, size_of_val(&proposal.manifest[..]), || {
                Message::Proposal(proposal.clone())
            });
        }
        if value.sequence > self.open.sequence
            && proposer == *from
            && self.seat.roster.validator(from).is_some()
        {
            self.early_proposals.insert(proposer, proposal);
        } else if has_room || self.open.is_fetching(value) {
            self.admit_proposal(now, proposal);
        }
    }

    /// A ledger from a peer's history, of which we take only the body that we are fetching.
    pub(crate) fn on_ledger_of_open_slot(
        &mut self,
        now: Now,
        from: &PublicKey,
        ledger: &Ledger,
    ) -> Result<(), Halt> {
        if !self.open.fetches.contains_key(&ledger.header.value) || ledger.check_body().is_err() {
            return Ok(());
        }
        self.take_body(now, from, ledger)
    }

    pub(crate) fn take_body(
        &mut self,
        now: Now,
        from: &PublicKey,
        ledger: &Ledger,
    ) -> Result<(), Halt> {
        self.admit_proposal(now, ledger.proposal.clone());
        if self.open.bodies.contains_key(&ledger.header.value) {
            self.open.missing.extend(&ledger.proposal.manifest);
            ledger
                .batches
                .iter()
                .try_for_each(|batch| self.on_batch(now, from, batch.clone()))?;
        }
        Ok(())
    }

    pub(crate) fn admit_proposal(&mut self, now: Now, proposal: Proposal) {
        let hash = proposal.value.hash();
        let is_new =
            proposal.value.sequence == self.open.sequence && !self.open.bodies.contains_key(&hash);
        // A wrong manifest says nothing about the value, which someone else may still supply whole.
        if !is_new || !proposal.is_whole() || !proposal.value.is_signed() {
            return;
        }
        let valid = self
            .state
            .check_value(&proposal.value)
            .is_err()
            .then_some(false);
        self.open.fetches.remove(&hash);
        self.open.bodies.insert(
            hash,
            Body {
                proposal,
                arrived_ms: now.steady_ms,
                valid,
            },
        );
    }

    /// Works on every body that SCP is waiting for. Returns whether one became valid.
    pub(super) fn gather_bodies(&mut self, now: Now) -> Result<bool, Halt> {
        let mut validated = false;
        for wanted in self.open.scp.wanted() {
            let value = Hash(wanted.0);
            let Some(body) = self.open.bodies.get(&value) else {
                self.fetch(now, value, Vec::new());
                continue;
            };
            if body.valid.is_some() {
                continue;
            }
            let (held, missing) = self.pool.sort_out(&body.proposal.manifest);
            let ahead_ms = body
                .proposal
                .value
                .close_time_ms
                .saturating_sub(now.wall_ms + MOST_AHEAD_MS);
            // A rule that some of the batches break, all of them break. Fetching on would let a leader fill our memory.
            if !missing.is_empty() && self.state.check_manifest(&self.genesis, &held).is_ok() {
                self.fetch(now, value, missing);
            } else if self.open.scp.externalized() == Some(wanted)
                || self.is_due(now, now.steady_ms.saturating_add(ahead_ms))
            {
                validated |= self.validate(&value)?;
            }
        }
        Ok(validated)
    }

    /// Settles whether a body is valid, once we hold all of it, or enough to see that it is not.
    pub(super) fn validate(&mut self, value: &Hash) -> Result<bool, Halt> {
        let Some(body) = self
            .open
            .bodies
            .get_mut(value)
            .filter(|body| body.valid.is_none())
        else {
            return Ok(false);
        };
        self.pool.authenticate(&self.network);
        let batches = self.pool.batches(&body.proposal.manifest);
        let valid = batches
            .is_some_and(|batches| self.state.check_manifest(&self.genesis, &batches).is_ok());
        body.valid = Some(valid);
        if valid {
            self.storage.keep_proposal(&body.proposal)?;
            self.must_sync_log |= self.seat.validator().is_some();
            self.open.scp.validated(trellis_scp::Value(value.0));
            // The signatures get checked while the votes go round.
            self.effects.extend(
                self.pool
                    .take_put_off(&body.proposal.manifest)
                    .into_iter()
                    .map(Effect::Check),
            );
            self.effects.push(Effect::HurryChecks);
        }
        Ok(valid)
    }

    /// Asks for the `missing` batches of `value`, or if there are none, for its proposal.
    fn fetch(&mut self, now: Now, value: Hash, missing: Vec<Hash>) {
        // Those who are this far ahead have the body in their history alone, and are not about to send it.
        let sequence = self.open.sequence;
        let is_past = self.has_missed_slot() || self.is_behind_by(LAST_LEDGERS as u64);
        let grace_ms = if is_past && !self.is_in_lockstep() {
            0
        } else {
            GRACE_MS
        };
        let first = Fetch {
            next_ms: now.steady_ms + grace_ms,
            attempts: 0,
            lacking: missing.len(),
        };
        let fetch = self.open.fetches.entry(value).or_insert(first);
        if missing.len() < std::mem::replace(&mut fetch.lacking, missing.len())
            && fetch.attempts > 0
        {
            // Answers are coming in, and asking again would only have them sent twice.
            fetch.next_ms = fetch.next_ms.max(now.steady_ms + RETRY_MS);
        }
        let due = fetch.next_ms <= now.steady_ms;
        if due {
            fetch.attempts += 1;
            fetch.next_ms = now.steady_ms + (fetch.attempts * RETRY_MS).min(LONGEST_RETRY_MS);
        }
        let (next_ms, attempts) = (fetch.next_ms, fetch.attempts);
        self.wake_at(next_ms);
        self.open.missing.extend(&missing);
        if !due {
            return;
        }
        // So has a nearer peer, if it has restarted since.
        let ahead_by = if attempts < 3 { LAST_LEDGERS as u64 } else { 0 };
        let ahead: Vec<PublicKey> = self.peers.keys_at_least(sequence + ahead_by).collect();
        if let Some(peer) = self.dice.pick(&ahead) {
            self.send(
                peer,
                Message::HistoryRequest(HistoryRequest::Ledgers {
                    from: sequence,
                    count: 1,
                }),
            );
        }
        let holders = self.holders(now, &value, attempts);
        let mut requests: Vec<Message> = missing
            .chunks(BATCHES_A_REQUEST)
            .map(|hashes| Message::WantBatches(hashes.to_vec()))
            .collect();
        if requests.is_empty() {
            // A proposal is small, so asking two makes up for a silent one cheaply.
            requests = vec![Message::WantProposal(value); 2];
        }
        for request in requests {
            if let Some(holder) = self.dice.pick(&holders) {
                self.send(holder, request);
            }
        }
    }

    /// Peers that should hold the body: those who voted for it, or have applied it. In case they all withhold it or
    /// are out of reach, every third attempt goes to anyone that we hear.
    fn holders(&self, now: Now, value: &Hash, attempt: u64) -> Vec<PublicKey> {
        let heard = self.memory.journal().heard.values();
        let voters = heard
            .filter(|envelope| {
                envelope.slot == self.open.sequence && self.peers.is_linked(&envelope.node)
            })
            .filter(|envelope| envelope.statement.values().any(|named| named.0 == value.0));
        let mut holders: Vec<PublicKey> = voters
            .map(|envelope| envelope.node)
            .chain(self.peers.keys_at_least(self.open.sequence))
            .collect();
        // While few have voted, they may all be liars but the proposer.
        let proposer = self
            .open
            .bodies
            .get(value)
            .map(|body| body.proposal.value.proposer);
        let known = holders
            .iter()
            .filter_map(|holder| self.seat.roster.id(holder))
            .collect();
        if let Some(proposer) = proposer.filter(|it| attempt == 1 && holders.contains(it))
            && !self.seat.is_blocking(&known)
        {
            holders = vec![proposer];
        }
        // A voter that we hear only through a relay cannot hear us either, though its link may look up.
        let heard = self
            .peers
            .heard_since(now.steady_ms.saturating_sub(UNHEARD_MS));
        holders.retain(|holder| {
            self.seat
                .roster
                .id(holder)
                .is_none_or(|node| heard.contains(node))
        });
        if holders.is_empty() || attempt.is_multiple_of(3) {
            holders = heard.iter().map(|node| self.key_of(node)).collect();
        }
        if holders.is_empty() {
            self.peers.keys_at_least(0).collect()
        } else {
            holders
        }
    }

    pub(crate) fn serve_proposal(&mut self, to: PublicKey, value: &Hash) {
        let open = self.open.bodies.get(value).map(|body| &body.proposal);
        let closed = || {
            self.last_ledgers
                .iter()
                .find(|ledger| ledger.header.value == *value)
                .map(|it| &it.proposal)
        };
        if let Some(proposal) = open.or_else(closed) {
            self.send(to, Message::Proposal(proposal.clone()));
        }
    }

    pub(crate) fn serve_batches(&mut self, now: Now, to: PublicKey, hashes: &[Hash]) {
        for hash in hashes.iter().take(BATCHES_A_REQUEST) {
            let mut closed = self.last_ledgers.iter().flat_map(|ledger| &ledger.batches);
            let batch: Option<Batch> = self
                .pool
                .get(hash)
                .or_else(|| closed.find(|it| it.hash() == *hash))
                .cloned();
            if let Some(batch) =
                batch.filter(|batch| self.peers.charge(now, &to, Cost::of_sending(batch.size())))
            {
                self.send(to, Message::Batch(batch));
            }
        }
    }
}
