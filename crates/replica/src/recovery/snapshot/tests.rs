use trellis_ledger::snapshot::{SealedSnapshot, Snapshot};
use trellis_ledger::trust::{Change, MapChange, NamedQuorumSet, Node, Role, TrustMap};
use trellis_ledger::{Hash, Header, PublicKey, Seal};

use super::search::Search;
use crate::durable::vote_journal::VoteJournal;
use crate::recovery::limits::{FAR_WINDOWS, SNAPSHOT_ASK_MS, SNAPSHOT_STALL_MS};
use crate::test_node::{PEERS, Sent, TestNode, WINDOW, key, secret};
use crate::{Effect, HistoryRequest, Journal, Message};

/// With the node itself, they are the four of five that it needs, but they are no quorum without it.
const THREE: [&str; 3] = ["b-1", "c-1", "d-1"];

/// A node at the genesis, whose peers are all at ledger 1,000.
struct Laggard {
    node: TestNode,
    journal: VoteJournal,
    search: Search,
    /// The peer that it last asked for changes of the map.
    asked: PublicKey,
}

impl Laggard {
    fn new() -> Laggard {
        let mut node = TestNode::new();
        PEERS.iter().for_each(|peer| node.reach(peer, 1_000));
        let mut laggard = Laggard {
            search: Search::new(&node.view()),
            journal: VoteJournal::new(Some(Journal::default()), WINDOW),
            asked: key(PEERS[0]),
            node,
        };
        laggard.step();
        laggard
    }

    fn step(&mut self) -> Vec<Sent> {
        self.search.step(&mut self.node.cx());
        self.node.sent()
    }

    /// The ledger after which it asks for changes of the map in this step, if it does.
    fn asks_for_changes(&mut self) -> Option<u64> {
        let sent = self.step().pop()?;
        let Message::HistoryRequest(HistoryRequest::MapChanges { after }) = sent.message else {
            return None;
        };
        self.asked = sent.to[0];
        Some(after)
    }

    fn first_map(&self) -> TrustMap {
        self.node.view().genesis.map.clone()
    }

    fn header(&self, sequence: u64, map: &TrustMap) -> Header {
        Header {
            sequence,
            trust_map: map.hash(),
            ..self.node.view().state.tip().clone()
        }
    }

    fn offer(&mut self, peers: &[&str], sequence: u64, map: &TrustMap) {
        let snapshot = Snapshot {
            header: self.header(sequence, map),
            manifest: Hash::default(),
        };
        for peer in peers {
            let sealed =
                SealedSnapshot::sign(&self.node.network(), &secret(peer), snapshot.clone());
            (self.search).on_offer(&self.node.view(), key(peer), vec![sealed]);
        }
    }

    /// Ledger `sequence` makes `change` to `map`.
    fn change(
        &self,
        sequence: u64,
        map: &mut TrustMap,
        change: Change,
        sealers: &[&str],
    ) -> MapChange {
        let edit = self.node.edit("b", change);
        *map = edit.applied_to(map).unwrap();
        let header = self.header(sequence, map);
        let seal = |name: &&str| Seal::sign(&self.node.network(), &secret(name), &header);
        MapChange {
            seals: sealers.iter().map(seal).collect(),
            header,
            edit,
            commits: Vec::new(),
        }
    }

    /// Returns the maps that the links are told to use.
    fn receive_from(&mut self, peer: PublicKey, changes: &[MapChange]) -> Vec<Hash> {
        let cx = &mut self.node.cx();
        (self
            .search
            .on_map_changes(cx, &self.journal, &peer, changes))
        .unwrap();
        maps_for_links(&mut self.node)
    }

    fn receive(&mut self, changes: &[MapChange]) -> Vec<Hash> {
        self.receive_from(self.asked, changes)
    }

    fn proved(&self) -> Option<u64> {
        let proved = (self.search).newest_proved(&self.node.view(), &self.journal, |_| true);
        proved.map(|snapshot| snapshot.header.sequence)
    }
}

fn maps_for_links(node: &mut TestNode) -> Vec<Hash> {
    let map = |effect| match effect {
        Effect::Roster(roster) => Some(roster.hash()),
        _ => None,
    };
    node.effects().into_iter().filter_map(map).collect()
}

fn needing(need: u32) -> Change {
    Change::Trust(NamedQuorumSet::of_firms(need, ["a", "b", "c", "d", "e"]))
}

#[test]
fn a_snapshot_is_proved_by_a_quorums_own_signatures_on_it() {
    let mut it = Laggard::new();
    let map = it.first_map();
    it.offer(&THREE, 500, &map);
    it.offer(&["e-1"], 600, &map);
    assert_eq!(it.proved(), None);
    let snapshot = Snapshot {
        header: it.header(500, &map),
        manifest: Hash::default(),
    };
    let borrowed = SealedSnapshot::sign(&it.node.network(), &secret("b-1"), snapshot);
    (it.search).on_offer(&it.node.view(), key("e-1"), vec![borrowed]);
    assert_eq!(it.proved(), None);
    it.offer(&["e-1"], 500, &map);
    assert_eq!((it.proved(), it.asks_for_changes()), (Some(500), None));
    it.offer(&PEERS, 0, &map);
    assert_eq!(it.proved(), None, "it is not past the tip");
}

#[test]
fn a_change_of_the_map_is_followed_only_with_the_valid_seals_of_a_quorum() {
    let mut it = Laggard::new();
    let mut map = it.first_map();
    let sound = it.change(100, &mut map, needing(5), &PEERS);
    it.offer(&PEERS, 500, &map);

    let (mut too_few, mut forged, mut other_edit) = (sound.clone(), sound.clone(), sound.clone());
    too_few.seals.pop();
    forged.seals[0].signature = forged.seals[1].signature;
    other_edit.edit.change = needing(3);
    for unproved in [too_few, forged, other_edit] {
        assert_eq!(it.asks_for_changes(), Some(0));
        assert_eq!((it.receive(&[unproved]), it.proved()), (vec![], None));
        assert_eq!(it.asks_for_changes(), None, "a liar can make it ask faster");
        it.node.wait(SNAPSHOT_ASK_MS);
    }
    let sound = [sound];
    assert_eq!(it.asks_for_changes(), Some(0));
    assert_eq!(it.receive_from(key("unasked"), &sound), []);
    assert_eq!(it.receive(&sound), [map.hash()]);
    let kept = it.node.view().chain.history().seals(100);
    assert_eq!(kept.unwrap(), sound[0].seals);
}

#[test]
fn a_snapshot_is_judged_under_the_map_of_its_own_ledger() {
    let mut it = Laggard::new();
    let mut map = it.first_map();
    // The key that `b` has retired may be in a thief's hands, and the other three are no quorum.
    let rotated = Node::new("b", "b-1", Role::Validator, "127.0.0.1:9", &secret("new"));
    let rotation = it.change(100, &mut map, Change::PutNode(rotated), &PEERS);
    it.offer(&PEERS, 500, &map);
    assert_eq!(it.proved(), None, "the old map's quorum proved it");
    assert_eq!(it.asks_for_changes(), Some(0));
    assert_eq!(it.receive(&[rotation]), [map.hash()]);
    assert_eq!(it.proved(), None, "the old map's quorum proved it");
}

#[test]
fn changes_are_followed_page_by_page_each_under_the_map_before_it() {
    let mut it = Laggard::new();
    let mut map = it.first_map();
    let mut first = it.change(100, &mut map, Change::RotateAdmin(key("new")), &PEERS);
    let between = map.clone();
    let second = it.change(200, &mut map, Change::RotateAdmin(key("newer")), &PEERS);
    let third = it.change(300, &mut map, needing(3), &PEERS);
    it.offer(&PEERS, 500, &map);
    assert_eq!(it.asks_for_changes(), Some(0));
    assert_eq!(it.receive(std::slice::from_ref(&first)), [between.hash()]);
    assert_eq!((it.proved(), it.asks_for_changes()), (None, Some(100)));
    assert_eq!(it.receive(std::slice::from_ref(&first)), []);
    it.node.wait(SNAPSHOT_ASK_MS);
    assert_eq!(it.asks_for_changes(), Some(100));
    // What is proved already is passed over, whatever comes with it now.
    first.seals.clear();
    assert_eq!(it.receive(&[first, second, third]), [map.hash()]);
    assert_eq!((it.proved(), it.asks_for_changes()), (Some(500), None));
    // One from before the last change is proved too, since those who sign it today are not retired.
    it.offer(&PEERS, 150, &between);
    assert_eq!(it.proved(), Some(150));

    it.node.close(Vec::new());
    it.step();
    let first_map = it.first_map().hash();
    it.search.end(&mut it.node.cx());
    assert_eq!(maps_for_links(&mut it.node), [first_map]);
}

#[test]
fn only_peers_that_are_far_ahead_are_asked_and_not_too_often() {
    let (mut node, far) = (TestNode::new(), FAR_WINDOWS * WINDOW);
    node.close(Vec::new());
    node.reach("b-1", far);
    node.reach("c-1", far + 1);
    let mut search = Search::new(&node.view());
    let mut asked_after = |ms| {
        node.wait(ms);
        search.step(&mut node.cx());
        Vec::from_iter(node.sent().into_iter().flat_map(|sent| sent.to))
    };
    assert_eq!(asked_after(0), [key("c-1")]);
    assert_eq!(asked_after(SNAPSHOT_ASK_MS - 1), []);
    assert_eq!(asked_after(1), [key("c-1")]);
}

#[test]
fn the_tip_is_stuck_once_it_has_not_moved_for_a_while() {
    let mut it = Laggard::new();
    let is_stuck_after = |it: &mut Laggard, ms| {
        it.node.wait(ms);
        it.step();
        it.search.is_tip_stuck(it.node.view().now)
    };
    assert!(!is_stuck_after(&mut it, SNAPSHOT_STALL_MS - 1) && is_stuck_after(&mut it, 1));
    it.node.close(Vec::new());
    assert!(!is_stuck_after(&mut it, 0));
}
