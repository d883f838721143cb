//! Catching up when our firm or its partners have changed their keys since we stalled.
//!
//! A partner's dead validator will never seal the ledgers that we lack, but its successor seals any of them on request. And
//! our firm may have signed its newer quorum set with an admin key that our map does not know. Each such change is signed by
//! the firm's own admin, so we can follow it from our map whoever delivers it, just as with a newer set. The later keys count
//! only toward our own quorum set. A quorum of the map that we hold must have sealed or committed the run all the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::trust::{Change, Node, Role, Roster, SignedEdit, Stage};
use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::{MAX_NODES, NodeSet};

use super::newer_set::is_satisfied;
use crate::common::seal_book::SealBook;
use crate::context::{Class, Context, Cost, View};
use crate::recovery::Recovery;
use crate::recovery::limits::MAX_LATER_EDITS;
use crate::{Effect, Halt, Message};

/// What goes with a run that a quorum has sealed, but not one that satisfies us.
#[derive(Default)]
pub(super) struct LaterKeys {
    has_asked_for_edits: bool,
    /// Our map, with the changes of keys that the run's peer has shown us.
    roster: Option<Arc<Roster>>,
    has_asked_for_seals: bool,
}

/// The validators that `roster` has beyond our map should be asked for their seals on the ledger of this sequence.
pub(crate) struct SuccessorsWanted {
    pub sequence: u64,
    pub roster: Arc<Roster>,
}

/// The map that the links go by in place of ours, so that successors can reach us.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkedAhead {
    tip: u64,
    map: Hash,
}

impl Recovery {
    pub fn step_later_keys(
        &mut self,
        cx: &mut Context,
        seals: &SealBook,
    ) -> Option<SuccessorsWanted> {
        let catch_up = &mut self.catch_up;
        if (catch_up.linked_ahead.take_if(|it| it.tip != cx.tip())).is_some() {
            cx.emit(Effect::Roster(cx.membership.roster.clone()));
        }
        let (me, run) = (cx.membership.me?, catch_up.unproved.as_mut()?);
        let last = run.headers.back().filter(|_| run.peer != cx.key)?;
        let sealers = seals.sealers(last, cx.roster());
        let (end, witnesses) = match run.backing.committed {
            Some(it) if !cx.roster().holds_a_quorum(&sealers) => (it.sequence, sealers | it.voters),
            _ => (last.sequence, sealers),
        };
        let Some(roster) = run.later_keys.roster.clone() else {
            if !run.later_keys.has_asked_for_edits
                && cx.is_due(run.seals_overdue_ms())
                && cx.roster().holds_a_quorum(&witnesses)
            {
                run.later_keys.has_asked_for_edits = true;
                cx.send(run.peer, Message::WantLaterEdits { tip: cx.tip() });
            }
            return None;
        };
        let set = (catch_up.newer_set.as_ref()).unwrap_or(&cx.roster().firm(me).trusts);
        let later = seals.sealers(last, &roster) | by_name(cx, &witnesses, &roster);
        if cx.roster().holds_a_quorum(&witnesses) && is_satisfied(set, &roster, &later) {
            run.backing.proved = Some(end);
            return None;
        }
        let ahead = LinkedAhead {
            tip: cx.tip(),
            map: roster.hash(),
        };
        if roster.hash() != cx.roster().hash()
            && catch_up.linked_ahead.replace(ahead) != Some(ahead)
        {
            cx.emit(Effect::Roster(with_the_old_keys(&roster, cx.roster())));
        }
        let sequence = last.sequence;
        (!std::mem::replace(&mut run.later_keys.has_asked_for_seals, true))
            .then_some(SuccessorsWanted { sequence, roster })
    }

    /// Follows those of `edits` that their firms' admins have signed, and that are newer than our ledger knows of.
    pub(in crate::recovery) fn on_later_edits(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        edits: &[SignedEdit],
    ) {
        let run = self.catch_up.unproved.as_mut().filter(|run| {
            run.peer == *from
                && run.later_keys.has_asked_for_edits
                && run.later_keys.roster.is_none()
        });
        let Some((run, me)) = run.zip(cx.membership.me) else {
            return;
        };
        let (mut roster, mut serials) = (cx.state.roster().clone(), BTreeMap::new());
        for signed in edits.iter().take(MAX_LATER_EDITS) {
            let (edit, cost) = (&signed.edit, Cost::of_checking(signed.approvals.len()));
            let used = serials
                .entry(&edit.firm)
                .or_insert_with(|| used_serial(cx, &edit.firm));
            if edit.network != *cx.network
                || edit.serial <= *used
                || !cx.charge(from, cost, Class::Errands)
                || signed.verify(&roster, cx.state.rulebook()).is_err()
            {
                continue;
            }
            *used = edit.serial;
            if let Change::Trust(set) = &edit.change
                && edit.firm == cx.roster().firm(me).name
            {
                self.catch_up.newer_set = Some(set.clone());
            } else if edit.change.is_of_keys()
                && let Ok(map) = edit.applied_to(roster.map())
            {
                roster = Arc::new(Roster::new(map));
            }
        }
        run.later_keys.roster = Some(roster);
    }
}

/// The map for the links. A signed edit may have lapsed, so it must cut us off from no key of `ours`. Those that it replaces
/// stay as watchers, whom no quorum set names.
fn with_the_old_keys(later: &Roster, ours: &Roster) -> Arc<Roster> {
    let mut map = later.map().clone();
    let nodes = ours.fbas().nodes();
    let replaced = nodes.iter().filter(|it| later.id(&ours.key(*it)).is_none());
    for old in replaced.take(MAX_NODES - later.node_count()) {
        map.firms[ours.firm_index(old)].nodes.push(Node {
            role: Role::Watcher,
            ..ours.node(old).clone()
        });
    }
    Arc::new(Roster::new(map))
}

/// No edit of `firm` with a serial up to this one can take effect after our tip.
fn used_serial(view: &View, firm: &str) -> u64 {
    let latest = view.state.governance().motions().get(firm);
    latest.map_or(0, |it| {
        it.edit.serial - u64::from(it.stage == Stage::Pending)
    })
}

/// The validators of `later` that have the names of `nodes`, which our map numbers.
fn by_name(view: &View, nodes: &NodeSet, later: &Roster) -> NodeSet {
    let names = view.roster().names(nodes);
    let named = (later.validators().iter()).filter(|it| names.contains(&later.node(*it).name));
    named.collect()
}

/// The ledgers after `tip` in which the firm of `peer`, or one that it trusts, has changed its keys.
pub(crate) fn later_changes_of_keys(view: &View, peer: &PublicKey, tip: u64) -> Vec<u64> {
    let roster = view.state.roster();
    let Some(node) = roster.id(peer) else {
        return Vec::new();
    };
    let firms = roster.firm_names(&roster.fbas().quorum_set(node).members().with(node));
    let changes = view.state.map_changes().iter().filter(|(header, edit)| {
        header.sequence > tip && edit.change.is_of_keys() && firms.contains(&edit.firm)
    });
    let ledgers = changes.map(|(header, _)| header.sequence);
    ledgers.take(MAX_LATER_EDITS - 1).collect()
}

/// `peer` is stuck at ledger `tip`.
pub(in crate::recovery) fn send_later_edits(
    cx: &mut Context,
    peer: PublicKey,
    tip: u64,
) -> Result<(), Halt> {
    let roster = cx.state.roster().clone();
    let Some(node) = roster.id(&peer) else {
        return Ok(());
    };
    let mut edits = BTreeMap::new();
    for sequence in later_changes_of_keys(cx, &peer, tip) {
        let signed = cx.chain.change_of_keys(sequence)?;
        // We may have left that ledger out, but a snapshot has each firm's latest edit.
        let signed = signed.or_else(|| cx.state.governance().change_of_keys(sequence));
        edits.extend(signed.map(|signed| (sequence, signed)));
    }
    if !edits.is_empty() {
        let chosen = cx.state.governance().chosen_set(&roster.firm(node).name);
        edits.extend(chosen.map(|it| (it.enacted_in, SignedEdit::clone(&it.edit))));
        cx.send(peer, Message::LaterEdits(edits.into_values().collect()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::UnprovedRun;
    use super::*;
    use crate::test_node::{TestNode, key, secret};

    /// An edit that its admin has signed may have lapsed, and a liar can show it all the same.
    #[test]
    fn a_change_of_keys_that_a_peer_shows_adds_links_and_takes_none_away() {
        let mut node = TestNode::new();
        let mut recovery = Recovery::new(&mut node.cx());
        recovery.catch_up.unproved = Some(UnprovedRun {
            peer: key("b-1"),
            until_ms: u64::MAX,
            headers: [node.view().state.tip().clone()].into(),
            lockstep: None,
            early: None,
            backing: Default::default(),
            later_keys: LaterKeys {
                has_asked_for_edits: true,
                ..LaterKeys::default()
            },
        });
        let edits = ["a", "c"].map(|firm| {
            let (name, successor) = (format!("{firm}-1"), secret(&format!("{firm} anew")));
            let put = Node::new(firm, &name, Role::Validator, "x:1", &successor);
            (node.edit(firm, Change::PutNode(put)).unsigned()).signed_by(&secret(firm))
        });
        recovery.on_later_edits(&mut node.cx(), &key("b-1"), &edits);
        node.effects();
        recovery.step_later_keys(&mut node.cx(), &SealBook::default());

        let [Effect::Roster(linked)] = &node.effects()[..] else {
            panic!("the links were given no map");
        };
        for name in ["a anew", "c anew", "a-1", "c-1"] {
            assert!(linked.id(&key(name)).is_some(), "{name} may not link");
        }
    }
}
