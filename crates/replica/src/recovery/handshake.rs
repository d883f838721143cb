//! The start-up handshake: a request with a fresh nonce goes out, and signed responses come back.
//!
//! Any ledger that we ever applied had a quorum accept its commit. That quorum shares an honest node with the one that
//! responds now, so the *height*, the least that some whole quorum has not gone beyond, is at or past that ledger.
//! Reads wait until we have applied as far. We sign only in the window after our tip, so whatever we have forgotten is at
//! most a window past the height: that is the *fence*. A liar who inflates its own height is simply not in that quorum.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, MAX_WINDOW, PublicKey, Signature};
use trellis_quorum::NodeSet;

use super::Recovery;
use super::limits::{ASK_AGAIN_MS, FAR_ASK_MS, LINKS_UP_MS, MAX_HANDSHAKE_WAIT_MS};
use crate::common::seal_book::SealBook;
use crate::context::{Context, View};
use crate::durable::vote_journal::VoteJournal;
use crate::{Envelope, Halt, JournalEntry, Message, Now, RecoveryResponse};

/// What we keep of a [`RecoveryResponse`].
struct Response {
    height: Option<u64>,
    gaps: Vec<u64>,
    starting: bool,
}

/// What the responses came to, and under which conditions that was worked out.
#[derive(Clone, Copy)]
struct CachedHeight {
    height: Option<u64>,
    map: Hash,
    has_waited: bool,
}

pub(super) struct Handshake {
    nonce: Hash,
    began_ms: u64,
    asked_ms: u64,
    responses: BTreeMap<PublicKey, Response>,
    cached: Option<CachedHeight>,
    /// A quorum has had its chance to show us a statement that we forgot.
    heard_quorum: bool,
    serving: bool,
    /// The process has been away since a quorum last responded, so its memory may be a snapshot's.
    is_in_doubt: bool,
    /// The highest slot in which we were shown such a statement.
    pub forgotten_slot: u64,
}

impl Handshake {
    pub fn new(nonce: Hash, now: Now) -> Handshake {
        Handshake {
            nonce,
            began_ms: now.steady_ms,
            asked_ms: now.steady_ms,
            responses: BTreeMap::new(),
            cached: None,
            heard_quorum: false,
            serving: false,
            is_in_doubt: false,
            forgotten_slot: 0,
        }
    }

    /// Responses that were given before we found out still bound what an old disk forgot. Once we have been running,
    /// though, the key may be in use elsewhere, so we ask afresh.
    pub fn found_amnesia(&mut self, slot: u64, nonce: Hash, now: Now) {
        if self.heard_quorum {
            *self = Handshake::new(nonce, now);
        }
        self.forgotten_slot = slot;
        self.reconsider();
    }

    pub fn reconsider(&mut self) {
        self.cached = None;
    }

    /// Once we serve, all that we ever signed is at most a window past our tip. A statement far beyond that is a forgery
    /// with our key. Keeping silent until its slot would protect nobody, and might mean for ever.
    ///
    /// An old disk that went unnoticed may be serving too, so this allows for every slot that could have closed since
    /// our tip did.
    pub fn is_impossible_slot(&self, view: &View, slot: u64) -> bool {
        self.serving && slot > view.chain.furthest_possible_slot(view.now)
    }

    fn is_asking(&self, journal: &VoteJournal) -> bool {
        !self.serving || self.is_in_doubt || journal.has_amnesia()
    }

    fn request(&self, view: &View, unreached: Vec<PublicKey>) -> Message {
        Message::RecoveryRequest {
            requester: view.key,
            nonce: self.nonce,
            unreached,
        }
    }

    /// The validators that say they have accepted a commit in `slot`, or with `accepted` false, that they have not.
    pub fn responders(&self, view: &View, slot: u64, accepted: bool) -> NodeSet {
        let has_accepted = |it: &Response| Some(it.height? >= slot && !it.gaps.contains(&slot));
        self.responses
            .iter()
            .filter(|(_, it)| has_accepted(it) == Some(accepted))
            .filter_map(|(key, _)| view.roster().validator(key))
            .collect()
    }

    /// Whether we have come as far as so many responders that our own word would complete a quorum.
    pub fn lacks_only_us(&self, view: &View) -> bool {
        let is_reached = |it: &Response| it.height.is_some_and(|height| height <= view.tip());
        let reached = self.responses.iter().filter(|(_, it)| is_reached(it));
        let reached = reached.filter_map(|(key, _)| view.roster().validator(key));
        (view.membership).is_quorum(&(NodeSet::from_iter(reached) | view.membership.only_me()))
    }

    /// The other validators that have not responded.
    fn unheard(&self, view: &View) -> NodeSet {
        let roster = view.roster();
        let heard: NodeSet = self
            .responses
            .keys()
            .filter_map(|key| roster.id(key))
            .collect();
        roster.validators() - heard - view.membership.only_me()
    }

    /// Asks those who may have something better to say by now, and has one peer ask those whom we cannot reach.
    fn ask_again(&mut self, cx: &mut Context) {
        self.asked_ms = cx.now.steady_ms;
        self.reconsider();
        cx.wake_at(cx.now.steady_ms + ASK_AGAIN_MS);
        // A height that no tip is near may be a lie, which should hold us up only for as long as it is repeated.
        let likely = cx.peers.highest().saturating_add(cx.window());
        let unsure = (self.responses.iter())
            .filter(|(_, it)| it.starting || it.height.is_none_or(|height| height > likely));
        let wanted = self.unheard(cx) | unsure.filter_map(|(key, _)| cx.roster().id(key)).collect();
        cx.send_to(wanted, self.request(cx, Vec::new()));
        let needed = wanted & cx.membership.closure;
        // The way to those may lead through any node that is no neighbour of ours. Our own key asks for such a way.
        let far = match (!self.heard_quorum || self.is_in_doubt)
            && cx.now.steady_ms >= self.began_ms + FAR_ASK_MS
        {
            true => cx.roster().fbas().nodes() - cx.neighbours(),
            false => NodeSet::EMPTY,
        };
        let linked: Vec<PublicKey> = cx.peers.keys_at_least(0).collect();
        if let Some(relay) = cx.rng.pick(&linked).filter(|_| !needed.is_empty()) {
            let unreached = (needed | far).iter().map(|node| cx.key_of(node)).collect();
            cx.send(relay, self.request(cx, unreached));
        }
    }

    /// `None` until a quorum has responded.
    fn height(&mut self, cx: &mut Context, journal: &VoteJournal) -> Option<u64> {
        let all_responded = (self.unheard(cx) & cx.peers.linked()).is_empty();
        let wait_ms = if all_responded {
            LINKS_UP_MS
        } else {
            MAX_HANDSHAKE_WAIT_MS
        };
        let (has_waited, roster) = (cx.is_due(self.began_ms + wait_ms), cx.roster());
        let map = roster.hash();
        if let Some(cached) = self
            .cached
            .filter(|it| it.map == map && it.has_waited == has_waited)
        {
            return cached.height;
        }
        let counted = self
            .responses
            .iter()
            .filter(|(_, it)| has_waited || !it.starting);
        let counted = counted.filter_map(|(key, it)| Some((it.height?, roster.validator(key)?)));
        let own = journal
            .height(cx.tip())
            .zip(cx.membership.validator())
            .filter(|_| has_waited);
        let mut heights: Vec<_> = counted.chain(own).collect();
        heights.sort_unstable();
        // Our slices may need ourselves, or colleagues that lost their disks with us. Any quorum of the others still meets
        // the one behind our last ledger, since no map is accepted without that.
        let membership = cx.membership;
        let excused = if has_waited && own.is_none() {
            membership.colleagues
        } else {
            NodeSet::EMPTY
        };
        let mut responders = NodeSet::EMPTY;
        let height = heights.into_iter().find_map(|(height, responder)| {
            responders.insert(responder);
            let is_enough = roster.holds_a_quorum(&responders)
                && membership.is_quorum(&membership.joined_by(&responders, excused));
            is_enough.then_some(height)
        });
        self.cached = Some(CachedHeight {
            height,
            map,
            has_waited,
        });
        height
    }

    /// The last slot in which we may have signed something that we forgot. We have applied the ledgers up to `height`.
    fn fence(&mut self, view: &View, journal: &VoteJournal, height: u64) -> Result<u64, Halt> {
        // A quorum of this map knows nothing of slots that ran under an earlier one.
        let same_map = view
            .chain
            .header(height)?
            .is_some_and(|header| header.trust_map == view.roster().hash());
        let height = if same_map { height } else { view.tip() };
        if self.is_impossible_slot(view, self.forgotten_slot) {
            let slot = std::mem::take(&mut self.forgotten_slot);
            tracing::error!(
                slot,
                "this node's key signed for a slot that no ledger is near; replace the key"
            );
        }
        Ok((height + view.window())
            .max(self.forgotten_slot)
            .max(journal.fence()))
    }

    fn keep(&mut self, response: &RecoveryResponse) {
        // Any sure response to our nonce is a bound, so we keep the one that holds us up least.
        let is_better = |held: &Response| match response.height {
            Some(_) if !response.starting => {
                held.starting || held.height.is_none() || response.height < held.height
            }
            Some(_) => held.height.is_none(),
            None => held.height.is_none() || held.starting,
        };
        if self
            .responses
            .get(&response.responder)
            .is_none_or(is_better)
        {
            let kept = Response {
                height: response.height,
                gaps: response
                    .gaps
                    .iter()
                    .copied()
                    .take(MAX_WINDOW as usize)
                    .collect(),
                starting: response.starting,
            };
            self.responses.insert(response.responder, kept);
            self.reconsider();
        }
    }
}

/// What we hear is saved only now and then, but the certificates behind our votes are saved with them.
fn newest_statement_of(view: &View, journal: &VoteJournal, key: PublicKey) -> Option<Envelope> {
    let heard = journal.heard().get(&key);
    let certified = (view.roster().validator(&key))
        .and_then(|node| journal.certified(key, node).max_by_key(Envelope::position))
        .filter(|it| Some(it.position()) > heard.map(Envelope::position))
        // Under an earlier map, that number may have been another node's.
        .filter(|it| it.is_signed(view.network));
    certified.or_else(|| heard.cloned())
}

impl Recovery {
    /// Whether clients may be shown anything. It is false until we are as far as we can ever have been before.
    pub fn is_serving(&self, view: &View) -> bool {
        self.handshake.serving && view.can_follow_slots()
    }

    /// Asks a quorum afresh how far it has come. Our votes go on meanwhile.
    pub fn doubt_memory(&mut self, cx: &mut Context) {
        let handshake = &mut self.handshake;
        (handshake.nonce, handshake.is_in_doubt) = (cx.rng.next_hash(), true);
        handshake.responses.clear();
        handshake.ask_again(cx);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.handshake.is_in_doubt
    }

    /// Until then we must not vote.
    pub fn has_heard_quorum(&self) -> bool {
        self.handshake.heard_quorum
    }

    /// Whether we have heard enough of our peers to vote in `slot`.
    pub fn lets_us_vote_in(&self, view: &View, seals: &SealBook, slot: u64) -> bool {
        self.has_heard_quorum()
            || self.has_heard_all_but(view, self.lockstep_sealers(view, seals, slot))
    }

    /// Whether a quorum lacks only the responses of `sealers`, who have closed a slot and may since have left for good.
    /// We may then vote in that slot: it is decided, and nodes that need us could not get past it otherwise.
    pub(super) fn has_heard_all_but(&self, view: &View, sealers: NodeSet) -> bool {
        let has_waited = view.now.steady_ms >= self.handshake.began_ms + MAX_HANDSHAKE_WAIT_MS;
        let (Some(me), true) = (view.membership.me, has_waited && !sealers.is_empty()) else {
            return false;
        };
        let heard = view.roster().validators() - self.handshake.unheard(view);
        view.roster()
            .fbas()
            .has_quorum_for(me, &(heard | sealers), &sealers)
    }

    /// Whether a quorum of our own has responded, and the rest have had their time. Those with amnesia give no height until
    /// they are past the slots that were decided, for which they may need our acceptance. But they could not expose an old
    /// disk of ours, so they count only if they are among the `acceptors` of the slot, which takes an override or a proof.
    pub fn has_responses(&self, view: &View, acceptors: NodeSet) -> bool {
        let heard = (self.handshake.responses.iter()).filter_map(|(key, response)| {
            let node = view.roster().validator(key)?;
            (response.height.is_some() || acceptors.contains(node)).then_some(node)
        });
        view.now.steady_ms >= self.handshake.began_ms + MAX_HANDSHAKE_WAIT_MS
            && (view.membership).is_quorum(&(NodeSet::from_iter(heard) | view.membership.only_me()))
    }

    /// Until we have heard a quorum: those whose response could help.
    pub(super) fn awaited_responders(&self, view: &View) -> Option<NodeSet> {
        (!self.has_heard_quorum()).then(|| self.handshake.unheard(view) & view.membership.closure)
    }

    /// Returns the fence for the journal, once that ends our amnesia.
    pub fn step_handshake(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
    ) -> Result<Option<JournalEntry>, Halt> {
        let handshake = &mut self.handshake;
        if !handshake.is_asking(journal) || cx.membership.me.is_none() {
            return Ok(None);
        }
        if cx.is_due(handshake.asked_ms + ASK_AGAIN_MS) {
            handshake.ask_again(cx);
        }
        let Some(height) = handshake.height(cx, journal) else {
            return Ok(None);
        };
        handshake.heard_quorum = true;
        // The height was worked out under the map of our tip. Had a ledger up to the height changed the map, we would
        // have met that ledger by now, and worked it out again.
        if cx.tip() < height {
            return Ok(None);
        }
        (handshake.serving, handshake.is_in_doubt) = (true, false);
        if !journal.has_amnesia() {
            return Ok(None);
        }
        let fence = handshake.fence(cx, journal, height)?;
        tracing::info!(
            fence,
            "caught up after amnesia; voting again above the fence"
        );
        Ok(Some(JournalEntry::Fence(fence)))
    }

    pub fn on_link_up(&self, cx: &mut Context, journal: &VoteJournal, peer: PublicKey) {
        if self.handshake.is_asking(journal) {
            cx.send(peer, self.handshake.request(cx, Vec::new()));
        }
    }

    /// Responds, and passes the request on to those whom the requester cannot reach.
    pub(super) fn on_request(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: PublicKey,
        requester: PublicKey,
        nonce: Hash,
        unreached: &[PublicKey],
    ) {
        (self.relaying).on_request(cx, from, requester, nonce, unreached);
        // A watcher responds too, since the requester may be at a map under which it is a validator.
        let response = RecoveryResponse {
            responder: cx.key,
            requester,
            nonce,
            height: journal.height(cx.tip()),
            gaps: journal.gaps(cx.tip()),
            starting: !self.has_heard_quorum(),
            heard: newest_statement_of(cx, journal, requester),
            signature: Signature([0; 64]),
        };
        let response = response.signed(cx.network, &cx.config.key);
        cx.send(from, Message::RecoveryResponse(Box::new(response)));
    }

    /// Returns entries for the journal if the response shows a statement that we have forgotten.
    pub(super) fn on_response(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: &PublicKey,
        response: RecoveryResponse,
    ) -> Vec<JournalEntry> {
        let is_direct = response.responder == *from;
        if response.requester != cx.key {
            self.relaying.on_response(cx, from, &response);
            return Vec::new();
        }
        // A response's cost covers this check, so that its height can never count while what it shows goes unread.
        let shown = response.heard.as_ref().filter(|shown| shown.node == cx.key);
        let entries = shown.map_or(Vec::new(), |shown| {
            self.on_own_statement(cx, journal, shown)
        });
        // A responder of a later map than ours is remembered only if it is on the link itself, which bounds their number.
        let is_vouched = is_direct
            || cx.roster().validator(&response.responder).is_some()
                && response.is_signed(cx.network);
        if is_vouched && response.nonce == self.handshake.nonce && response.responder != cx.key {
            self.handshake.keep(&response);
        }
        entries
    }
}
