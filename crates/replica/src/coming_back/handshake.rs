//! The start-up handshake: a fresh nonce goes out, and testimonies come back.
//!
//! Any ledger that we ever applied had a quorum accept its commit. That quorum shares an honest node with the one that
//! testifies now, so the *height*, the least that some whole quorum has not gone beyond, is at or past that ledger.
//! Reads wait until we have applied as far. We sign only in the slot after our tip, so whatever we have forgotten is at
//! the height plus one or below: that is the *fence*. A liar who inflates its own height is simply not in that quorum.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, PublicKey, Signature};
use trellis_quorum::{MAX_NODES, NodeSet};

use crate::agreement::SHORTEST_LEDGER_MS;
use crate::peers::Cost;
use crate::{Halt, JournalEntry, Message, Now, Replica, Testimony};

const ASK_AGAIN_MS: u64 = 1_000;
/// Before leaning on peers that are starting, or on ourselves, we give links this long to come up...
const LINKS_UP_MS: u64 = 1_500;
/// ...and linked peers this long to testify, since a liar never might.
const LONGEST_WAIT_MS: u64 = 6_000;
/// How far past a quorum's height a statement under our key is still taken for a vote, perhaps a twin's.
const REACH_SLOTS: u64 = 8;

struct Word {
    height: Option<u64>,
    starting: bool,
}

pub(crate) struct Handshake {
    nonce: Hash,
    began_ms: u64,
    asked_ms: u64,
    words: BTreeMap<PublicKey, Word>,
    /// What `words` come to, and the map's hash and our patience when that was worked out.
    height: Option<(Option<u64>, Hash, bool)>,
    /// A quorum has had its chance to show us a statement that we forgot.
    pub(super) heard_quorum: bool,
    serving: bool,
    /// The highest slot in which we were shown such a statement.
    pub(super) forgotten_slot: u64,
}

impl Handshake {
    pub fn new(nonce: Hash, now: Now) -> Handshake {
        Handshake {
            nonce,
            began_ms: now.steady_ms,
            asked_ms: now.steady_ms,
            words: BTreeMap::new(),
            height: None,
            heard_quorum: false,
            serving: false,
            forgotten_slot: 0,
        }
    }

    /// Testimonies that were given before we found out still bound what an old disk forgot. Once we have been running,
    /// though, the key may be in use elsewhere, so we ask afresh.
    pub(super) fn found_amnesia(&mut self, slot: u64, nonce: Hash, now: Now) {
        if self.heard_quorum {
            *self = Handshake::new(nonce, now);
        }
        self.forgotten_slot = slot;
        self.reconsider();
    }

    pub(super) fn reconsider(&mut self) {
        self.height = None;
    }
}

impl Replica {
    /// Whether clients may be shown anything. It is false until we are as far as we can ever have been before.
    pub fn is_serving(&self) -> bool {
        self.handshake.serving && self.can_follow_slots()
    }

    pub(crate) fn is_starting(&self) -> bool {
        !self.handshake.heard_quorum
    }

    /// Once we serve, all that we ever signed is at most one slot past our tip. A statement far beyond that is a forgery
    /// with our key. Keeping silent until its slot would protect nobody, and might mean for ever.
    ///
    /// An old disk that went unnoticed may be serving too, so the reach grows by every slot that could have closed
    /// since our tip did.
    pub(super) fn is_out_of_reach(&self, now: Now, slot: u64) -> bool {
        self.handshake.serving && slot > self.reach(now)
    }

    /// The last slot that anyone can have come to by now.
    pub(super) fn reach(&self, now: Now) -> u64 {
        self.tip()
            + REACH_SLOTS
            + now.wall_ms.saturating_sub(self.state.tip().close_time_ms) / SHORTEST_LEDGER_MS
    }

    fn is_asking(&self) -> bool {
        !self.handshake.serving || self.memory.journal().amnesia
    }

    pub(crate) fn step_handshake(&mut self, now: Now) -> Result<(), Halt> {
        self.override_amnesia(now);
        if !self.is_asking() || self.seat.me.is_none() {
            return Ok(());
        }
        if self.is_due(now, self.handshake.asked_ms + ASK_AGAIN_MS) {
            self.ask_again(now);
        }
        let Some(height) = self.height(now) else {
            return Ok(());
        };
        self.handshake.heard_quorum = true;
        // The height was worked out under the map of our tip. Had a ledger up to the height changed the map, we would
        // have met that ledger by now, and worked it out again.
        if self.tip() >= height {
            self.handshake.serving = true;
            if self.memory.journal().amnesia {
                // A quorum of this map knows nothing of slots that ran under an earlier one.
                let same_map = self
                    .header(height)?
                    .is_some_and(|header| header.trust_map == self.seat.roster.hash());
                let height = if same_map { height } else { self.tip() };
                if self.is_out_of_reach(now, self.handshake.forgotten_slot) {
                    let slot = std::mem::take(&mut self.handshake.forgotten_slot);
                    tracing::error!(
                        slot,
                        "this node's key signed for a slot that no ledger is near; replace the key"
                    );
                }
                let fence = (height + 1)
                    .max(self.handshake.forgotten_slot)
                    .max(self.memory.journal().fence);
                tracing::info!(
                    fence,
                    "caught up after amnesia; voting again above the fence"
                );
                self.memory.record(JournalEntry::Fence(fence));
            }
        }
        Ok(())
    }

    fn height(&mut self, now: Now) -> Option<u64> {
        let began_ms = self.handshake.began_ms;
        let all_spoke = (self.unheard_witnesses() & self.peers.linked()).is_empty();
        let patient = self.is_due(
            now,
            began_ms
                + if all_spoke {
                    LINKS_UP_MS
                } else {
                    LONGEST_WAIT_MS
                },
        );
        let map = self.seat.roster.hash();
        if let Some((height, ..)) = self
            .handshake
            .height
            .filter(|known| (known.1, known.2) == (map, patient))
        {
            return height;
        }
        let words = self
            .handshake
            .words
            .iter()
            .filter(|(_, word)| patient || !word.starting);
        let words =
            words.filter_map(|(key, word)| Some((word.height?, self.seat.roster.validator(key)?)));
        let own = self
            .memory
            .height(self.tip())
            .zip(self.seat.validator())
            .filter(|_| patient);
        let mut heights: Vec<_> = words.chain(own).collect();
        heights.sort_unstable();
        // Our slices may need ourselves, or colleagues that lost their disks with us. Any quorum of the others still meets
        // the one behind our last ledger, since the gate saw to that.
        let excused = if patient && own.is_none() {
            self.seat.colleagues
        } else {
            NodeSet::EMPTY
        };
        let mut witnesses = NodeSet::EMPTY;
        let height = heights.into_iter().find_map(|(height, witness)| {
            witnesses.insert(witness);
            let is_enough = self.seat.roster.holds_a_quorum(&witnesses)
                && self
                    .seat
                    .is_quorum(&self.seat.joined_by(&witnesses, excused));
            is_enough.then_some(height)
        });
        self.handshake.height = Some((height, map, patient));
        height
    }

    /// The validators that have testified to accepting a commit in `slot`, or later.
    pub(super) fn witnesses_at(&self, slot: u64) -> NodeSet {
        let words = self
            .handshake
            .words
            .iter()
            .filter(|(_, word)| word.height >= Some(slot));
        words
            .filter_map(|(key, _)| self.seat.roster.validator(key))
            .collect()
    }

    /// The other validators that have not testified.
    pub(crate) fn unheard_witnesses(&self) -> NodeSet {
        let roster = &self.seat.roster;
        let heard = self
            .handshake
            .words
            .keys()
            .chain([&self.key])
            .filter_map(|key| roster.id(key))
            .collect();
        roster.validators() - heard
    }

    pub(crate) fn ask_one(&mut self, peer: PublicKey) {
        if self.is_asking() {
            self.send(
                peer,
                Message::Ask {
                    asker: self.key,
                    nonce: self.handshake.nonce,
                    unreached: Vec::new(),
                },
            );
        }
    }

    /// Asks those who may have something better to say by now, and has one peer ask those whom we cannot reach.
    fn ask_again(&mut self, now: Now) {
        self.handshake.asked_ms = now.steady_ms;
        self.handshake.reconsider();
        self.wake_at(now.steady_ms + ASK_AGAIN_MS);
        let unsure = self
            .handshake
            .words
            .iter()
            .filter(|(_, word)| word.starting || word.height.is_none());
        let wanted = self.unheard_witnesses()
            | unsure
                .filter_map(|(key, _)| self.seat.roster.id(key))
                .collect();
        let (asker, nonce) = (self.key, self.handshake.nonce);
        self.send_to(
            wanted,
            Message::Ask {
                asker,
                nonce,
                unreached: Vec::new(),
            },
        );
        let unreached: Vec<PublicKey> = (wanted & self.seat.closure)
            .iter()
            .map(|node| self.key_of(node))
            .collect();
        let linked: Vec<PublicKey> = self.peers.keys_at_least(0).collect();
        if let Some(go_between) = self.dice.pick(&linked).filter(|_| !unreached.is_empty()) {
            self.send(
                go_between,
                Message::Ask {
                    asker,
                    nonce,
                    unreached,
                },
            );
        }
    }

    pub(crate) fn on_ask(
        &mut self,
        now: Now,
        from: PublicKey,
        asker: PublicKey,
        nonce: Hash,
        unreached: &[PublicKey],
    ) {
        if asker == from
            && !unreached.is_empty()
            && self
                .peers
                .charge(now, &from, Cost::of_passing_on(unreached.len()))
        {
            let to = unreached
                .iter()
                .take(MAX_NODES)
                .filter_map(|key| self.seat.roster.id(key))
                .collect();
            self.send_to(
                to,
                Message::Ask {
                    asker,
                    nonce,
                    unreached: Vec::new(),
                },
            );
        }
        // A watcher testifies too, since the asker may be at a map under which it is a validator.
        let testimony = Testimony {
            witness: self.key,
            asker,
            nonce,
            height: self.memory.height(self.tip()),
            starting: self.is_starting(),
            heard: self.memory.journal().heard.get(&asker).cloned(),
            signature: Signature([0; 64]),
        };
        self.send(
            from,
            Message::Testimony(Box::new(testimony.signed(&self.network, &self.config.key))),
        );
    }

    pub(crate) fn on_testimony(&mut self, now: Now, from: &PublicKey, testimony: Testimony) {
        let direct = testimony.witness == *from;
        if testimony.asker != self.key {
            if direct && self.peers.is_linked(&testimony.asker) {
                self.send(testimony.asker, Message::Testimony(Box::new(testimony)));
            }
            return;
        }
        // A testimony's cost covers this check, so that its height can never count while what it shows goes unread.
        if let Some(shown) = testimony
            .heard
            .as_ref()
            .filter(|shown| shown.node == self.key)
        {
            self.on_own_statement(now, shown);
        }
        // A witness of a later map than ours is remembered only if it is on the link itself, which bounds their number.
        let vouched = direct
            || self.seat.roster.validator(&testimony.witness).is_some()
                && testimony.is_signed(&self.network);
        if testimony.nonce != self.handshake.nonce || testimony.witness == self.key || !vouched {
            return;
        }
        // A height only rises, so the first sure word is the one that holds us up least.
        let held = self.handshake.words.get(&testimony.witness);
        if held.is_none_or(|held| {
            held.height.is_none()
                || held.starting && (!testimony.starting || testimony.height.is_none())
        }) {
            self.handshake.words.insert(
                testimony.witness,
                Word {
                    height: testimony.height,
                    starting: testimony.starting,
                },
            );
            self.handshake.reconsider();
        }
    }
}
