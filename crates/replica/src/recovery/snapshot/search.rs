//! Finding a snapshot that is proved to us.
//!
//! The trust map may have changed since our tip, and the keys that we know may be retired. So we first follow the
//! changes up to the snapshot's map, each proved by seals under the map before it, as a replay would.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::snapshot::{SealedSnapshot, Snapshot};
use trellis_ledger::trust::{MapChange, Roster};
use trellis_ledger::{Backed, PublicKey, Seal};
use trellis_quorum::{MAX_NODES, NodeSet};

use crate::chain::Membership;
use crate::context::{Context, View};
use crate::durable::vote_journal::VoteJournal;
use crate::recovery::limits::{FAR_WINDOWS, SNAPSHOT_ASK_MS, SNAPSHOT_STALL_MS};
use crate::recovery::proof::{convinces, ends_a_restart};
use crate::wire::history::MAX_MAP_CHANGES;
use crate::wire::message::MAX_OFFERED_SNAPSHOTS;
use crate::{Effect, Halt, HistoryRequest, Message, Now};

/// A trust map that is later than our tip's, and proved.
struct LaterMap {
    /// The ledger that brought it in.
    sequence: u64,
    membership: Membership,
}

struct PeerOffer {
    asked_ms: u64,
    /// With signatures that we have checked.
    snapshots: Vec<Snapshot>,
}

pub(super) struct Search {
    /// Of each linked peer that claims to be far ahead.
    offers: BTreeMap<PublicKey, PeerOffer>,
    later_map: Option<LaterMap>,
    /// The last ledger that changed the map, as far as the state of a proved snapshot has shown.
    known_change: u64,
    /// The peer that we have asked for changes of the map, and when we may ask another.
    asked_for_changes: Option<PublicKey>,
    next_changes_ms: u64,
    tip: u64,
    tip_moved_ms: u64,
}

impl Search {
    pub fn new(view: &View) -> Search {
        Search {
            offers: BTreeMap::new(),
            later_map: None,
            known_change: 0,
            asked_for_changes: None,
            next_changes_ms: 0,
            tip: view.tip(),
            tip_moved_ms: view.now.steady_ms,
        }
    }

    /// Has the links go back to the map of our tip.
    pub fn end(self, cx: &mut Context) {
        if self.later_map.is_some() {
            cx.emit(Effect::Roster(cx.membership.roster.clone()));
        }
    }

    pub fn step(&mut self, cx: &mut Context) {
        let now_ms = cx.now.steady_ms;
        if std::mem::replace(&mut self.tip, cx.tip()) != cx.tip() {
            self.tip_moved_ms = now_ms;
            self.later_map.take_if(|later| later.sequence <= cx.tip());
        }
        self.offers.retain(|peer, _| cx.peers.is_linked(peer));
        let peers = cx.peers;
        for peer in peers.keys_at_least(cx.tip() + cx.windows(FAR_WINDOWS)) {
            let offer = self.offers.get(&peer);
            if offer.is_none_or(|offer| cx.is_due(offer.asked_ms + SNAPSHOT_ASK_MS)) {
                let snapshots = self.offers.remove(&peer).map(|it| it.snapshots);
                let offer = PeerOffer {
                    asked_ms: now_ms,
                    snapshots: snapshots.unwrap_or_default(),
                };
                self.offers.insert(peer, offer);
                cx.send(peer, Message::WantSnapshots { tip: cx.tip() });
            }
        }
        if self.next_changes_ms <= now_ms {
            self.ask_for_changes(cx);
        }
    }

    fn ask_for_changes(&mut self, cx: &mut Context) {
        let further: Vec<PublicKey> = (self.offers.iter())
            .filter(|(_, offer)| offer.snapshots.iter().any(|it| !self.has_map_for(cx, it)))
            .map(|(peer, _)| *peer)
            .collect();
        self.asked_for_changes = cx.rng.pick(&further);
        if let Some(peer) = self.asked_for_changes {
            self.next_changes_ms = cx.now.steady_ms + SNAPSHOT_ASK_MS;
            let after = self.map_sequence(cx);
            cx.send(
                peer,
                Message::HistoryRequest(HistoryRequest::MapChanges { after }),
            );
        }
    }

    pub fn on_offer(&mut self, view: &View, from: PublicKey, sealed: Vec<SealedSnapshot>) {
        if let Some(offer) = self.offers.get_mut(&from) {
            let signed = (sealed.into_iter().take(MAX_OFFERED_SNAPSHOTS))
                .filter(|sealed| sealed.is_signed_by(view.network, &from));
            offer.snapshots = signed.map(|sealed| sealed.snapshot).collect();
        }
    }

    pub fn on_map_changes(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: &PublicKey,
        changes: &[MapChange],
    ) -> Result<(), Halt> {
        if self
            .asked_for_changes
            .take_if(|peer| peer == from)
            .is_none()
        {
            return Ok(());
        }
        let before = self.map_sequence(cx);
        for change in changes.iter().take(MAX_MAP_CHANGES) {
            if change.header.sequence > self.map_sequence(cx)
                && !self.follow(cx, journal, change)?
            {
                break;
            }
        }
        if let Some(later) = self.later_map.as_ref().filter(|it| it.sequence > before) {
            self.next_changes_ms = 0;
            // Those who can sign under that map may be nodes that we have no link with yet.
            if later.membership.me.is_some() {
                cx.emit(Effect::Roster(later.membership.roster.clone()));
            }
        }
        Ok(())
    }

    /// Returns whether the change was proved.
    fn follow(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        MapChange {
            header,
            edit,
            seals,
            commits,
        }: &MapChange,
    ) -> Result<bool, Halt> {
        let membership = self.membership(cx);
        let roster = &membership.roster;
        let is_valid = |seal: &&Seal| {
            roster.validator(&seal.signer).is_some() && seal.is_for(cx.network, header)
        };
        let seals: Vec<Seal> = seals
            .iter()
            .take(MAX_NODES)
            .filter(is_valid)
            .copied()
            .collect();
        let sealers = seals
            .iter()
            .filter_map(|seal| roster.validator(&seal.signer));
        let backed = Backed {
            header,
            sealers: sealers.collect(),
            commits,
        };
        let is_trusted = |nodes: &NodeSet| convinces(cx, membership, journal, nodes);
        let is_sealed = is_trusted(&backed.sealers)
            || self.later_map.is_none() && ends_a_restart(cx, journal, header, &backed.sealers);
        let is_proved = is_sealed || backed.is_proved(cx.network, roster, is_trusted);
        let Some(map) = edit.leading_to(roster.map(), header).filter(|_| is_proved) else {
            return Ok(false);
        };
        if !cx.config.restarts.allow(edit) {
            return Err(Halt::RestartNotInstalled(edit.id()));
        }
        // Whoever comes from an older map after us needs the same proof.
        cx.disk.append_seals(header.sequence, &seals)?;
        if !is_sealed {
            let verified = &commits[commits.len() - 1..];
            cx.disk.keep_commits(header.sequence, verified)?;
        }
        self.later_map = Some(LaterMap {
            sequence: header.sequence,
            membership: Membership::new(
                cx.config.restarts.widen(&Arc::new(Roster::new(map))),
                cx.charter().safety_margin,
                &cx.key,
            ),
        });
        Ok(true)
    }

    /// Changes can lead back to the map that we have, and then no header shows them. Each must be proved all the same:
    /// it may be a restart that we were not given, and those who come after us need its proof.
    pub fn must_follow_to(&mut self, change: u64) {
        self.known_change = self.known_change.max(change);
    }

    pub fn is_tip_stuck(&self, now: Now) -> bool {
        now.steady_ms >= self.tip_moved_ms + SNAPSHOT_STALL_MS
    }

    pub fn newest_proved(
        &self,
        view: &View,
        journal: &VoteJournal,
        is_worthwhile: impl Fn(&Snapshot) -> bool,
    ) -> Option<Snapshot> {
        let mut candidates: Vec<&Snapshot> = (self.offers.values())
            .flat_map(|offer| &offer.snapshots)
            .filter(|it| it.header.sequence > view.tip() && self.has_map_for(view, it))
            .filter(|it| is_worthwhile(it))
            .collect();
        candidates.sort_by_key(|it| (it.header.sequence, it.manifest));
        candidates.dedup();
        let membership = self.membership(view);
        let is_proved = |snapshot: &&Snapshot| {
            let signers: NodeSet = (self.holders(snapshot))
                .filter_map(|peer| membership.roster.validator(peer))
                .collect();
            convinces(view, membership, journal, &signers)
        };
        candidates.into_iter().rfind(is_proved).cloned()
    }

    pub fn holders(&self, snapshot: &Snapshot) -> impl Iterator<Item = &PublicKey> {
        let holding = self
            .offers
            .iter()
            .filter(|(_, offer)| offer.snapshots.contains(snapshot));
        holding.map(|(peer, _)| peer)
    }

    /// Whether all the peers that we have asked now offer other snapshots instead.
    pub fn is_withdrawn(&self, snapshot: &Snapshot) -> bool {
        let offers_others =
            |it: &PeerOffer| !it.snapshots.is_empty() && !it.snapshots.contains(snapshot);
        !self.offers.is_empty() && self.offers.values().all(offers_others)
    }

    /// Under the latest map that is proved.
    fn membership<'a>(&'a self, view: &View<'a>) -> &'a Membership {
        self.later_map
            .as_ref()
            .map_or(view.membership, |later| &later.membership)
    }

    pub fn map_sequence(&self, view: &View) -> u64 {
        self.later_map
            .as_ref()
            .map_or(view.tip(), |later| later.sequence)
    }

    /// Whether we have followed the map as far as the snapshot.
    fn has_map_for(&self, view: &View, snapshot: &Snapshot) -> bool {
        snapshot.header.sequence <= self.map_sequence(view)
            || snapshot.header.trust_map == self.membership(view).roster.hash()
                && self.known_change <= self.map_sequence(view)
    }
}
