//! Gathering every validator's seal on a ledger that changed the trust map, while their keys are still in use.
//!
//! Any other ledger is proved by the seals on a later one. This one only by its own, and whoever comes from an older
//! map needs that proof for ever. Seals are sent once and reach the disk after their ledger, so a crash or a broken link
//! can leave a node with few, and the keys that could seal it again may be retired by the next few edits.
//!
//! A liar may never give its seal. A node that closes the slot keeps the votes that make up for it. One that has replayed
//! the ledger asks for those, while the seals in hand do not convince every firm.

use std::cell::LazyCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Backed, Commit, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

use super::Seals;
use super::limits::{GATHERING_INTERVAL_MS, GATHERING_WINDOWS, MAX_GATHERED_CHANGES};
use crate::common::commits;
use crate::context::{Context, View};
use crate::{Effect, Halt, Message};

struct Change {
    sequence: u64,
    /// The map that it was agreed under. If our log cannot tell that after a restart, we make do with today's validators.
    before: Option<Arc<Roster>>,
    /// Whether we hold its commit, or so many valid seals that nobody needs that.
    is_settled: bool,
    /// Those whose seals on it we have verified.
    sealers: NodeSet,
}

impl Change {
    fn new(sequence: u64, before: Option<Arc<Roster>>) -> Change {
        Change {
            sequence,
            before,
            is_settled: false,
            sealers: NodeSet::EMPTY,
        }
    }

    /// `roster` is the map that it was agreed under.
    fn gather_commits(
        &mut self,
        cx: &mut Context,
        roster: &Arc<Roster>,
        seals: &[Seal],
    ) -> Result<(), Halt> {
        let Some(header) = cx.chain.header(self.sequence)? else {
            return Ok(());
        };
        // The link vouched for some of these, and a liar may have sent a bad signature of its own.
        let sealers = roster.sealers(cx.network, &header, seals);
        let roster = cx.config.restarts.widen(roster);
        let backed = Backed {
            header: &header,
            sealers,
            commits: &cx.chain.history().commits_at_hand(self.sequence)?,
        };
        self.sealers = sealers;
        self.is_settled = (roster.map().firms.iter())
            .all(|it| roster.convinces(&it.name, &sealers))
            || backed.witnesses(cx.network, &roster).is_some();
        if !self.is_settled {
            commits::request(cx, cx.peers.at_least(self.sequence), self.sequence);
        }
        Ok(())
    }

    fn add_commit(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        commit: &Commit,
    ) -> Result<(), Halt> {
        let Some(before) = self.before.as_ref().filter(|_| !self.is_settled) else {
            return Ok(());
        };
        let roster = cx.config.restarts.widen(before);
        let is_ours = cx.chain.header(self.sequence)?.as_ref() == Some(&commit.header);
        if is_ours
            && commit.names_its_header()
            && commits::voters(cx, from, &roster, commit, self.sealers).is_some()
        {
            cx.disk
                .keep_commits(self.sequence, std::slice::from_ref(commit))?;
            self.is_settled = true;
        }
        Ok(())
    }
}

pub(super) struct MapChanges {
    /// Those that lack some seal, newest first.
    lacking: VecDeque<Change>,
    next_request_ms: u64,
}

impl MapChanges {
    /// It looks no further back than it can read. A damaged ledger is for the repair to find.
    pub fn load(view: &View) -> MapChanges {
        let (history, tip) = (view.chain.history(), view.state.tip());
        let (mut lacking, mut map) = (VecDeque::new(), tip.trust_map);
        for sequence in (1..=tip.sequence)
            .rev()
            .take(view.windows(GATHERING_WINDOWS) as usize)
        {
            let Ok(Some(parent)) = history.header_at_hand(sequence - 1) else {
                break;
            };
            if std::mem::replace(&mut map, parent.trust_map) != parent.trust_map {
                lacking.push_back(Change::new(sequence, None));
            }
        }
        lacking.truncate(MAX_GATHERED_CHANGES);
        let mut maps = LazyCell::new(|| view.chain.map_history());
        for change in &mut lacking {
            let before = LazyCell::force_mut(&mut maps).map_after(change.sequence - 1);
            change.before = before.ok().flatten().map(|map| Arc::new(Roster::new(map)));
        }
        MapChanges {
            lacking,
            next_request_ms: 0,
        }
    }
}

impl Seals {
    /// Puts the proof of a change of the map on the disk, before its ledger is appended. Unless `commit` is a certificate,
    /// the seals are part of it, and so is our own. `cx` must still have the membership that the slot ran under.
    pub fn keep_proof(
        &mut self,
        cx: &mut Context,
        header: &Header,
        commit: Option<Commit>,
    ) -> Result<(), Halt> {
        let has_certificate = commit.as_ref().is_some_and(|it| it.round > 0);
        if header.trust_map != cx.roster().hash() && !has_certificate {
            let mut seals = self.book.take_unsaved(header);
            seals.extend(self.own_seal(cx, header));
            cx.disk.keep_seals_ahead(header.sequence, &seals)?;
        }
        if let Some(commit) = commit {
            cx.disk.keep_commits(header.sequence, &[commit])?;
        }
        Ok(())
    }

    /// The tip has just changed the trust map.
    pub fn on_map_change(&mut self, view: &View) {
        let changes = &mut self.map_changes;
        if changes.lacking.is_empty() {
            changes.next_request_ms = view.now.steady_ms + GATHERING_INTERVAL_MS;
        }
        let before = view.chain.tip_roster().clone();
        // We took those unverified, but a later ledger that names the old map changes it back.
        self.book.forget_after(view.tip(), before.hash());
        (changes.lacking).push_front(Change::new(view.tip(), Some(before)));
        changes.lacking.truncate(MAX_GATHERED_CHANGES);
    }

    /// Whether `key` gets ledgers and bodies from us. A seed need not be in our map, since we may be behind, but it may
    /// as well have been expelled. One that is leaving may have yet to fetch the ledger that we want its seal on.
    pub fn may_read(&self, view: &View, key: &PublicKey) -> bool {
        let mut earlier = self
            .map_changes
            .lacking
            .iter()
            .filter_map(|change| change.before.as_ref());
        view.chain.is_member(key) || earlier.any(|roster| roster.id(key).is_some())
    }

    pub fn gather_on_map_changes(&mut self, cx: &mut Context) -> Result<(), Halt> {
        if self.map_changes.lacking.is_empty() || !cx.is_due(self.map_changes.next_request_ms) {
            return Ok(());
        }
        self.map_changes.next_request_ms = cx.now.steady_ms + GATHERING_INTERVAL_MS;
        for mut change in std::mem::take(&mut self.map_changes.lacking) {
            if cx.tip() <= change.sequence + cx.windows(GATHERING_WINDOWS)
                && self.request_missing(cx, &mut change)?
            {
                self.map_changes.lacking.push_back(change);
            }
        }
        Ok(())
    }

    pub fn on_commits(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        commits: &[Commit],
    ) -> Result<(), Halt> {
        let Some(commit) = commits.last() else {
            return Ok(());
        };
        let mut lacking = self.map_changes.lacking.iter_mut();
        let change = lacking.find(|change| change.sequence == commit.header.sequence);
        change.map_or(Ok(()), |change| change.add_commit(cx, from, commit))
    }

    /// Returns whether anything is missing.
    fn request_missing(&mut self, cx: &mut Context, change: &mut Change) -> Result<bool, Halt> {
        let seals = self.on_our_ledger(cx, change.sequence)?;
        if let Some(before) = change.before.clone().filter(|_| !change.is_settled) {
            change.gather_commits(cx, &before, &seals)?;
        }
        let held: BTreeSet<PublicKey> = seals.iter().map(|seal| seal.signer).collect();
        let roster = change.before.as_ref().unwrap_or(&cx.membership.roster);
        let validators = roster
            .validators()
            .iter()
            .map(|node| roster.node(node).key)
            .collect();
        let missing: BTreeSet<PublicKey> = &validators - &held;
        // One that the change has removed says only once that it got there, and that may have been lost.
        let removed = (cx.peers.keys_at_least(0)).filter(|peer| cx.roster().id(peer).is_none());
        let able: BTreeSet<PublicKey> =
            (cx.peers.keys_at_least(change.sequence).chain(removed)).collect();
        let to = Vec::from_iter(&able & &missing);
        if !to.is_empty() {
            self.book.want_under(change.sequence, change.before.clone());

            let message = Message::WantSeal(change.sequence);
            cx.emit(Effect::Send { to, message });
        }
        Ok(!missing.is_empty() || change.before.is_some() && !change.is_settled)
    }
}
