use trellis_ledger::{Amendment, Batch, BatchRef, Ceilings, Hash, MAX_BATCH_BYTES, Proposal};
use trellis_quorum::NodeSet;

use super::Availability;
use super::limits::{
    BASE_SHARE_BYTES, DRAINED_MS, LATE_MS, MAX_FETCH_WAIT_MS, MOST_SHARE_BYTES,
    MOST_UNCHECKED_BYTES, SHARE_LEDGERS,
};
use super::pool::Held;
use crate::common::bodies::{BodyEvent, Want};
use crate::test_node::{ALL_FIVE, PEERS, TestNode, WINDOW, key, network_file, secret};
use crate::{Effect, HistoryRequest, Message, Outline};

/// Availability at the genesis.
struct Holder {
    node: TestNode,
    availability: Availability,
}

impl Holder {
    fn new() -> Holder {
        Holder::of(TestNode::new())
    }

    fn of(mut node: TestNode) -> Holder {
        let availability = Availability::new(&mut node.cx(), Vec::new(), Vec::new());
        Holder { node, availability }
    }

    fn batch(&self, input: u64) -> Batch {
        self.node
            .batch(PEERS[1], Vec::new(), &[&self.node.payment(input, "bob")])
    }

    /// The first peer's proposal of `batch` in the next slot.
    fn proposal(&self, batch: &Batch) -> Proposal {
        let view = self.node.view();
        let manifest = view.state.refer_to(batch).into_iter().collect();
        Proposal::sign(
            &secret(PEERS[0]),
            view.state.slot(view.tip() + 1),
            view.now.wall_ms,
            manifest,
        )
    }

    fn hear(&mut self, from: &str, message: Message) {
        self.availability
            .on_message(&mut self.node.cx(), key(from), message)
            .unwrap();
    }

    /// Takes a turn in which all peers have voted for `value` in the next slot. Returns whether its body became available.
    fn want(&mut self, value: Hash) -> bool {
        let events = self.events_of_wanting(value);
        (events.iter()).any(|it| matches!(it, BodyEvent::Available { .. }))
    }

    fn events_of_wanting(&mut self, value: Hash) -> Vec<BodyEvent> {
        let cx = &mut self.node.cx();
        let want = Want {
            slot: cx.tip() + 1,
            value,
            holders: cx.peers.linked(),
            is_past: false,
        };
        self.availability.forget_missing(cx);
        self.availability.gather(cx, &[want], false).unwrap();
        self.availability.take_events(cx)
    }
}

/// More than the base share.
const LARGE_BYTES: u64 = 150 << 10;

/// For the early share of the second peer's firm.
impl Holder {
    fn large_batch(&self, place: u64) -> Batch {
        let payment = self.node.payment(0, "bob");
        let bytes = (payment.bytes()).repeat(LARGE_BYTES as usize / payment.bytes().len());
        let number = self.node.view().state.lane_tip(&key(PEERS[1])) + 1 + place;
        Batch::sign(
            &self.node.network(),
            &secret(PEERS[1]),
            number,
            Vec::new(),
            bytes,
        )
        .unwrap()
    }

    fn share_after(&mut self, ledgers: usize, large_batches: u64) -> u64 {
        for _ in 0..ledgers {
            let batches = (0..large_batches).map(|it| self.large_batch(it)).collect();
            self.node.close(batches);
            self.availability.on_ledger(&mut self.node.cx());
            self.node.wait(100);
        }
        (self.availability.shares).of(&self.node.view(), &key(PEERS[1]))
    }
}

#[test]
fn a_steady_flow_earns_a_larger_early_share_up_to_a_bound_and_a_burst_earns_none() {
    let mut it = Holder::new();
    assert_eq!(it.share_after(SHARE_LEDGERS / 2, 3), BASE_SHARE_BYTES);
    assert!(it.share_after(1, 1).abs_diff(2 * LARGE_BYTES) < 1_000);
    assert_eq!(it.share_after(1, 3), MOST_SHARE_BYTES);
    assert_eq!(it.share_after(SHARE_LEDGERS, 0), BASE_SHARE_BYTES);
}

#[test]
fn a_voter_that_had_to_ask_for_more_than_a_base_share_grants_no_more_for_a_while() {
    // Its author cannot mend that by sending it late.
    for (from, late_ms, is_cut) in [(1, 0, false), (1, LATE_MS, true), (0, LATE_MS, true)] {
        let mut it = Holder::new();
        let (earned, batch) = (it.share_after(SHARE_LEDGERS, 1), it.large_batch(0));
        let proposal = it.proposal(&batch);
        let value = proposal.value.hash();
        it.hear(PEERS[0], Message::Proposal(proposal));
        assert!(!it.want(value));
        it.node.wait(late_ms);
        assert!(!it.want(value));
        it.hear(PEERS[from], Message::Batch(batch));
        assert!(it.want(value));
        assert_eq!(it.share_after(1, 1) == BASE_SHARE_BYTES, is_cut);
        assert_eq!(it.share_after(16, 1), earned);
    }
}

#[test]
fn a_decided_body_is_checked_first_and_a_forgotten_batch_not_at_all() {
    let mut it = Holder::new();
    let batch = it.batch(0);
    let (proposal, only) = (it.proposal(&batch), [batch.hash()].into());
    let value = proposal.value.hash();
    it.hear(PEERS[1], Message::Batch(batch.clone()));
    it.hear(PEERS[0], Message::Proposal(proposal));
    assert!(it.want(value));
    it.availability.decided_body(&mut it.node.cx(), &value);
    let is_first = |effect: &Effect| matches!(effect, Effect::CheckFirst(it) if *it == only);
    assert!(it.node.effects().iter().any(is_first));
    it.node.close(vec![batch]);
    it.availability.on_ledger(&mut it.node.cx());
    let is_dropped = |effect: &Effect| matches!(effect, Effect::DropChecks(it) if *it == only);
    assert!(it.node.effects().iter().any(is_dropped));
}

#[test]
fn a_missing_batch_is_fetched_and_its_body_is_not_available_until_it_will_be_on_disk() {
    let mut it = Holder::new();
    let batch = it.batch(0);
    let proposal = it.proposal(&batch);
    let value = proposal.value.hash();
    it.hear(PEERS[0], Message::Proposal(proposal));
    assert!(!it.want(value));
    it.node.wait(LATE_MS);
    assert!(!it.want(value));
    let request = Message::WantBatches(vec![batch.hash()]);
    assert!(it.node.sent().iter().any(|sent| sent.message == request));

    it.hear(PEERS[2], Message::Batch(batch));
    assert!(it.want(value));
    assert!(it.node.cx().disk.will_sync());
}

/// A restore gives a node the proposals of the ledgers that it could not prove, which may be more than a window.
#[test]
fn a_leader_cannot_push_out_a_proposal_that_the_log_holds_for_a_slot_past_the_window() {
    let (mut it, slot) = (Holder::new(), WINDOW + 1);
    let [logged, later] = [1, 2].map(|close_time_ms| {
        let slot = it.node.view().state.slot(slot);
        Proposal::sign(&secret(PEERS[0]), slot, close_time_ms, Vec::new())
    });
    let value = logged.value.hash();
    it.availability = Availability::new(&mut it.node.cx(), Vec::new(), vec![logged]);
    it.hear(PEERS[0], Message::Proposal(later));
    it.node.close(Vec::new());
    it.availability.on_ledger(&mut it.node.cx());
    assert!(it.availability.body(slot, &value).is_some());
}

/// When links are full, everything that every slot lists looks lost.
#[test]
fn requests_that_go_unanswered_back_off_and_soon_only_the_oldest_slot_makes_any() {
    let mut it = Holder::new();
    let value_in = |slot| Hash([slot as u8; 32]);
    let mut requests_in_ten_seconds = || {
        for _ in 0..1_000 {
            it.node.wait(10);
            let cx = &mut it.node.cx();
            let wants = (1..=WINDOW).map(|slot| Want {
                slot,
                value: value_in(slot),
                holders: cx.peers.linked(),
                is_past: false,
            });
            let wants = Vec::from_iter(wants);
            it.availability.gather(cx, &wants, false).unwrap();
        }
        Vec::from_iter(it.node.sent().into_iter().map(|sent| sent.message))
    };
    let mut requests = Vec::new();
    for _ in 0..20 {
        requests = requests_in_ten_seconds();
    }
    assert_eq!(requests, vec![Message::WantProposal(value_in(1)); 5]);
}

#[test]
fn late_batches_lengthen_our_waits_only_if_a_blocking_set_sends_them_and_only_while_they_come() {
    let mut it = Holder::new();
    let (network, cut_ms) = (it.node.network(), it.node.view().now.wall_ms);
    it.node.wait(3_000);
    let is_waiting = |it: &mut Holder| it.availability.extra_wait_ms(&mut it.node.cx()) > 0;
    for (lane, expected) in [(PEERS[0], false), (PEERS[1], true)] {
        let batch = Batch::sign(&network, &secret(lane), cut_ms, Vec::new(), Vec::new());
        it.hear(lane, Message::Batch(batch.unwrap()));
        assert_eq!(is_waiting(&mut it), expected);
    }
    it.node.wait(DRAINED_MS);
    assert!(!is_waiting(&mut it));
}

/// Its own late batches, which honest forwarders bring, must not add up with the honest ones that it holds back.
#[test]
fn one_forwarder_cannot_lengthen_our_waits_by_holding_back_batches() {
    let mut it = Holder::new();
    let (network, cut_ms) = (it.node.network(), it.node.view().now.wall_ms);
    it.node.wait(3_000);
    let mut is_waiting_after = |forwarder, lane| {
        let batch = Batch::sign(&network, &secret(lane), cut_ms, Vec::new(), Vec::new());
        it.hear(forwarder, Message::Forwarded(vec![batch.unwrap()]));
        it.availability.verify_forwarded(&mut it.node.cx()).unwrap();
        it.availability.extra_wait_ms(&mut it.node.cx()) > 0
    };
    let [liar, first, second, third] = PEERS;
    assert!(!is_waiting_after(liar, first));
    assert!(!is_waiting_after(liar, second));
    assert!(!is_waiting_after(first, liar));
    assert!(is_waiting_after(third, third));
}

/// The pool's size tells nothing of what was fetched, since small batches that come unasked can step over any mark.
#[test]
fn a_leader_cannot_have_a_body_fetched_far_beyond_the_ceiling_in_one_turn() {
    let mut file = network_file(1, ALL_FIVE, ALL_FIVE);
    (file.charter.max_firm_bytes, file.charter.max_ledger_bytes) = (1 << 20, 1 << 20);
    let mut it = Holder::of(TestNode::of(&file));
    let (network, wide) = (it.node.network(), it.node.split(0, 100));
    let batch = |lane, number, count| {
        let bytes = wide.bytes().repeat(count);
        Batch::sign(&network, &secret(lane), number, Vec::new(), bytes).unwrap()
    };
    let large = Vec::from_iter((1..=30).map(|number| batch(PEERS[0], number, 59)));
    let view = it.node.view();
    let manifest = large.iter().filter_map(|it| view.state.refer_to(it));
    let (slot, now_ms) = (view.state.slot(1), view.now.wall_ms);
    let proposal = Proposal::sign(&secret(PEERS[0]), slot, now_ms, manifest.collect());
    let value = proposal.value.hash();
    it.hear(PEERS[0], Message::Proposal(proposal));
    it.want(value);
    for (number, fetched) in (1..).zip(large) {
        it.hear(PEERS[0], Message::Batch(fetched));
        let full = MAX_BATCH_BYTES as u64;
        let count = (full - it.availability.pool.bytes() % full) as usize / wide.bytes().len();
        it.hear(
            PEERS[1],
            Message::Batch(batch(PEERS[1], number, (count + 1).min(9))),
        );
    }
    let bytes = it.availability.pool.bytes_of(&key(PEERS[0]));
    assert!(bytes < 3 << 20, "{bytes}");
}

#[test]
fn a_leader_is_not_asked_at_once_for_a_proposal_whose_batches_nobody_else_holds() {
    let mut it = Holder::new();
    let (network, view) = (it.node.network(), it.node.view());
    let batch = |number| Batch::sign(&network, &secret(PEERS[1]), number, Vec::new(), Vec::new());
    let entries = (1..100).filter_map(|number| view.state.refer_to(&batch(number).unwrap()));
    let (slot, now_ms) = (view.state.slot(1), view.now.wall_ms);
    let proposal = Proposal::sign(&secret(PEERS[0]), slot, now_ms, entries.collect());
    it.hear(PEERS[0], Message::Outline(Outline::of(&proposal)));
    let value = proposal.value.hash();
    let asks = [0, MAX_FETCH_WAIT_MS - 1, 1].map(|ms| {
        it.node.wait(ms);
        let cx = &mut it.node.cx();
        let want = Want {
            slot: 1,
            value,
            holders: NodeSet::from_iter(cx.roster().id(&key(PEERS[0]))),
            is_past: false,
        };
        it.availability.gather(cx, &[want], false).unwrap();
        (it.node.sent().iter()).any(|sent| sent.message == Message::WantProposal(value))
    });
    assert_eq!(asks, [false, false, true]);
}

/// The batches that an outline lacks get past every budget.
#[test]
fn a_leader_cannot_go_on_adding_batches_to_its_outline() {
    let mut it = Holder::new();
    let value = it.proposal(&it.batch(2)).value;
    let mut were_missing = Vec::new();
    for batch in [it.batch(0), it.batch(1)] {
        let proposal = Proposal {
            value: value.clone(),
            ..it.proposal(&batch)
        };
        it.hear(PEERS[0], Message::Outline(Outline::of(&proposal)));
        it.want(value.hash());
        were_missing.push(it.availability.is_missing(&batch));
        it.hear(PEERS[1], Message::Batch(batch));
        it.want(value.hash());
    }
    assert_eq!(were_missing, [true, false]);
}

#[test]
fn forged_proposals_and_outlines_are_not_taken_and_cost_no_other_sender_anything() {
    let outline = |it: Proposal| Message::Outline(Outline::of(&it));
    for wrap in [Message::Proposal, outline] {
        let mut it = Holder::new();
        let proposal = it.proposal(&it.batch(0));
        let mut forged = proposal.clone();
        forged.value.close_time_ms += 1;
        for each in [&forged, &forged, &forged] {
            it.hear(PEERS[0], wrap(each.clone()));
        }
        assert!(it.availability.take_events(&it.node.view()).is_empty());
        it.hear(PEERS[1], Message::Proposal(proposal));
        assert!(!it.availability.take_events(&it.node.view()).is_empty());
    }
}

#[test]
fn our_own_batch_goes_to_every_peer_and_leaves_the_pool_with_its_ledger() {
    let mut it = Holder::new();
    let batch = it.batch(0);
    let (cx, ours) = (&mut it.node.cx(), batch.clone());
    it.availability
        .publish(cx, ours, Vec::new(), NodeSet::EMPTY)
        .unwrap();
    assert_eq!(it.node.sent().pop().unwrap().to.len(), PEERS.len());
    it.node.close(vec![batch]);
    it.availability.on_ledger(&mut it.node.cx());
    assert_eq!(it.availability.pool.bytes(), 0);
}

#[test]
fn nobody_can_put_a_batch_in_another_validators_lane() {
    let (mut node, mut availability) = (TestNode::new(), Availability::default());
    let [author, relay, ..] = PEERS;
    let genuine = node.batch(author, Vec::new(), &[&node.payment(0, "bob")]);
    let for_other_network =
        Batch::sign(&Hash::default(), &secret(author), 1, Vec::new(), Vec::new()).unwrap();
    for batch in [for_other_network, genuine.clone()] {
        availability
            .on_batch(&mut node.cx(), &key(relay), false, batch)
            .unwrap();
    }
    assert!(
        availability
            .pool
            .iter()
            .map(Batch::hash)
            .eq([genuine.hash()])
    );
}

#[test]
fn a_forgery_from_a_forwarder_is_dropped_and_what_came_with_it_is_kept() {
    let (mut node, mut availability) = (TestNode::new(), Availability::default());
    let genuine = PEERS.map(|author| node.batch(author, Vec::new(), &[]));
    let forged = Batch::sign(
        &Hash::default(),
        &secret(PEERS[0]),
        7,
        Vec::new(),
        Vec::new(),
    );
    let bundle = [&genuine[..], &[forged.unwrap()]].concat();
    availability
        .on_forwarded(&mut node.cx(), key(PEERS[1]), bundle)
        .unwrap();
    availability.verify_forwarded(&mut node.cx()).unwrap();
    assert_eq!(availability.pool.iter().len(), genuine.len());
    assert!(
        availability
            .pool
            .iter()
            .all(|batch| genuine.contains(batch))
    );
}

#[test]
fn no_author_can_have_more_copies_made_than_a_group_needs() {
    let (mut node, mut availability) = (TestNode::new(), Availability::default());
    let batch = node.batch(PEERS[0], Vec::new(), &[]);
    let (author, to) = (key(PEERS[0]), [u16::MAX, 1, 2, 3, 4]);
    availability
        .on_spread(&mut node.cx(), &author, batch.clone(), &to)
        .unwrap();
    availability.step(&mut node.cx()).unwrap();
    let sent = node.sent().pop().unwrap();
    assert_eq!(
        (sent.to.len(), sent.message),
        (2, Message::Forwarded(vec![batch]))
    );
}

/// Catching up downloads only what seals prove. A slot can be decided without that, and peers hold its body only in their logs.
#[test]
fn a_node_that_is_far_behind_still_asks_history_for_the_body_of_its_oldest_slot() {
    let mut it = Holder::new();
    PEERS.iter().for_each(|peer| it.node.reach(peer, 1_000));
    for _ in 0..5 {
        it.node.wait(MAX_FETCH_WAIT_MS);
        it.want(Hash([1; 32]));
    }
    let request = Message::HistoryRequest(HistoryRequest::Ledgers { from: 1, count: 1 });
    assert!(it.node.sent().iter().any(|sent| sent.message == request));
}

const CEILING: usize = 1 << 20;

/// A node whose first peer's firm would store a ceiling of junk in each ledger.
struct Flooded {
    it: Holder,
    last_number: u64,
}

impl Flooded {
    fn new() -> Flooded {
        let mut file = network_file(0, ALL_FIVE, ALL_FIVE);
        file.charter.max_firm_bytes = CEILING as u64;
        Flooded {
            it: Holder::of(TestNode::of(&file)),
            last_number: 0,
        }
    }

    /// `firm` alone has that many times the charter's ceiling.
    fn with_own_ceiling(firm: &str, times: usize) -> Flooded {
        let mut node = Flooded::new().it.node;
        let own = Ceilings([(firm.into(), (times * CEILING) as u64)].into());
        node.amend(Amendment::SetCeilings(own));
        Flooded {
            last_number: node.view().state.lane_tip(&key(PEERS[0])),
            it: Holder::of(node),
        }
    }

    fn junk(&mut self) -> Vec<Batch> {
        let (network, wide) = (self.it.node.network(), self.it.node.split(0, 100));
        let mut batch = || {
            self.last_number += 1;
            let (author, bytes) = (secret(PEERS[0]), wide.bytes().repeat(59));
            Batch::sign(&network, &author, self.last_number, Vec::new(), bytes).unwrap()
        };
        vec![batch(), batch(), batch(), batch()]
    }

    /// Whether we would vote for `leader`'s proposal of these batches, and of `padding`, once `voters` have.
    fn votes_for(
        &mut self,
        leader: &str,
        voters: &[&str],
        batches: &[Batch],
        padding: &[BatchRef],
    ) -> bool {
        let view = self.it.node.view();
        let listed = batches.iter().filter_map(|it| view.state.refer_to(it));
        let manifest = padding.iter().copied().chain(listed).collect();
        let slot = view.state.next_slot();
        let proposal = Proposal::sign(&secret(leader), slot, view.now.wall_ms, manifest);
        let voters = voters.iter().filter_map(|it| view.roster().id(&key(it)));
        let wants = [Want {
            slot: slot.sequence,
            value: proposal.value.hash(),
            holders: voters.collect(),
            is_past: false,
        }];
        let gather = |it: &mut Holder| {
            let cx = &mut it.node.cx();
            it.availability.forget_missing(cx);
            it.availability.gather(cx, &wants, false).unwrap();
        };
        self.it.hear(leader, Message::Proposal(proposal));
        gather(&mut self.it);
        for batch in batches {
            self.it.hear(leader, Message::Batch(batch.clone()));
        }
        gather(&mut self.it);
        let events = self.it.availability.take_events(&self.it.node.view());
        (events.iter()).any(|it| matches!(it, BodyEvent::Available { .. }))
    }

    /// Twenty of these take a second.
    fn close(&mut self, batches: Vec<Batch>) {
        self.it.node.wait(50);
        self.it.node.close(batches);
        self.it.availability.on_ledger(&mut self.it.node.cx());
    }

    /// The liar leads every slot for five seconds. Returns in how many we voted for its junk.
    fn follow_the_liar(&mut self) -> usize {
        let mut slot = || {
            let junk = self.junk();
            let has_voted = self.votes_for(PEERS[0], &PEERS[..1], &junk, &[]);
            self.close(if has_voted { junk } else { Vec::new() });
            usize::from(has_voted)
        };
        (0..100).map(|_| slot()).sum()
    }
}

#[test]
fn a_liar_that_leads_every_slot_stores_only_a_ceiling_of_junk_in_a_second() {
    let mut flooded = Flooded::new();
    let [first, then] = [(); 2].map(|_| flooded.follow_the_liar());
    assert!(first <= 11 && (4..=6).contains(&then), "{first}, {then}");
}

#[test]
fn junk_that_no_ledger_takes_is_bounded_too() {
    let (mut flooded, mut stored) = (Flooded::new(), 0);
    for _ in 0..100 {
        for batch in flooded.junk() {
            flooded.it.hear(PEERS[0], Message::Batch(batch.clone()));
            let held = flooded.it.availability.pool.get(&batch.hash());
            stored += held.map_or(0, Batch::size);
        }
        // Empty batches of higher numbers make the junk stale, so that the pool has room again.
        let (network, first) = (flooded.it.node.network(), flooded.last_number + 1);
        flooded.last_number += WINDOW;
        let empty =
            |number| Batch::sign(&network, &secret(PEERS[0]), number, Vec::new(), Vec::new());
        flooded.close(
            (first..first + WINDOW)
                .map(|it| empty(it).unwrap())
                .collect(),
        );
    }
    assert!((6 * CEILING..8 * CEILING).contains(&stored), "{stored}");
}

#[test]
fn so_is_a_manifest_that_is_padded_with_stale_entries() {
    let mut flooded = Flooded::new();
    flooded.last_number = 10_000;
    for _ in 0..WINDOW {
        let junk = flooded.junk();
        flooded.close(junk[..1].to_vec());
    }
    let lane = flooded
        .it
        .node
        .view()
        .roster()
        .id(&key(PEERS[0]))
        .unwrap()
        .0;
    let hash = Hash::default();
    let padding = Vec::from_iter((1..=8_000).map(|number| BatchRef { lane, number, hash }));
    let mut stored = 0;
    for _ in 0..100 {
        if flooded.votes_for(PEERS[0], &PEERS[..1], &[], &padding) {
            stored += size_of_val(&padding[..]);
        }
        flooded.close(Vec::new());
    }
    assert!((6 * CEILING..8 * CEILING).contains(&stored), "{stored}");
}

#[test]
fn a_liars_debt_holds_up_neither_an_honest_leader_nor_a_quorum() {
    let mut flooded = Flooded::new();
    let junk = loop {
        let junk = flooded.junk();
        if !flooded.votes_for(PEERS[0], &PEERS[..1], &junk, &[]) {
            break junk;
        }
        flooded.close(junk);
    };
    assert!(flooded.votes_for(PEERS[0], &PEERS, &junk, &[]));
    flooded.close(junk);
    let junk = flooded.junk();
    assert!(flooded.votes_for(PEERS[1], &PEERS[1..2], &junk, &[]));
}

#[test]
fn a_firms_own_ceiling_lets_that_firm_store_more_and_no_other() {
    let stored_once_raised_for = |firm, times| {
        let mut flooded = Flooded::with_own_ceiling(firm, times);
        // The first five seconds use up its credit.
        flooded.follow_the_liar();
        flooded.follow_the_liar()
    };
    let usual = stored_once_raised_for("b", 1);
    assert_eq!(stored_once_raised_for("c", 8), usual);
    let raised = stored_once_raised_for("b", 8);
    assert!(
        (4..=6).contains(&usual) && (38..=44).contains(&raised),
        "{usual}, {raised}"
    );
}

#[test]
fn a_large_liars_debt_does_not_hold_up_a_small_honest_leader() {
    let mut flooded = Flooded::with_own_ceiling("b", 8);
    let mut lead = |leader: &str| {
        let junk = flooded.junk();
        let has_voted = flooded.votes_for(leader, &[leader], &junk, &[]);
        flooded.close(if has_voted { junk } else { Vec::new() });
        has_voted
    };
    while lead(PEERS[0]) {}
    // Together these are one ceiling of the liar's, which a single ledger could hold.
    assert_eq!([PEERS[1]; 8].map(lead), [true; 8]);
}

/// An earlier slot takes a batch while we have listed it early, or its twin of the same number. Nobody acknowledges either.
#[test]
fn a_firm_is_late_with_an_early_batch_unless_an_earlier_slot_took_that_very_one() {
    for is_twin in [false, true] {
        let mut it = Holder::new();
        let (network, lane) = (*it.node.view().network, secret(PEERS[1]));
        let [taken, twin] = [0, 1].map(|input| {
            let payment = it.node.payment(input, "bob").bytes().to_vec();
            Batch::sign(&network, &lane, 1, Vec::new(), payment).unwrap()
        });
        let listed = if is_twin { &twin } else { &taken };
        (it.availability.punctuality).on_listed(2, vec![listed.clone()]);
        for batches in [vec![taken], Vec::new()] {
            it.node.close(batches);
            it.availability.on_ledger(&mut it.node.cx());
        }
        let sound = Held {
            checked: Some(Vec::new()),
            authentic: Some(true),
            ..Held::new(twin, 2)
        };
        let is_punctual = it.availability.punctuality.allows(&it.node.view(), &sound);
        assert_eq!(is_punctual, !is_twin);
    }
}

#[test]
fn a_vote_waits_for_the_checks_of_a_body_unless_they_are_few_and_no_backlog_is_ahead() {
    for (count, listed) in [(1, 1), (3, 3), (3, 1)] {
        let mut it = Holder::new();
        let (network, lane) = (*it.node.view().network, secret(PEERS[1]));
        let payment = it.node.payment(0, "bob").bytes().to_vec();
        let payments = payment.repeat(MOST_UNCHECKED_BYTES / 2 / payment.len());
        let mut manifest = Vec::new();
        for number in 1..=count {
            let batch = Batch::sign(&network, &lane, number, Vec::new(), payments.clone()).unwrap();
            manifest.extend(it.node.view().state.refer_to(&batch));
            it.hear(PEERS[1], Message::Batch(batch));
        }
        manifest.drain(..manifest.len() - listed);
        let (slot, now) = (it.node.view().state.slot(1), it.node.view().now);
        let proposal = Proposal::sign(&secret(PEERS[0]), slot, now.wall_ms, manifest);
        let value = proposal.value.hash();
        it.hear(PEERS[0], Message::Proposal(proposal));
        let events = it.events_of_wanting(value);
        assert!((events.iter()).any(|it| matches!(it, BodyEvent::Available { .. })));
        let may_vote = (events.iter()).any(|it| matches!(it, BodyEvent::Checked { .. }));
        assert_eq!(may_vote, count == 1);
    }
}
