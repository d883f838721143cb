//! Catching up when our firm has changed its quorum set, because the old one can no longer be satisfied.
//!
//! The ledger that makes that change runs under the old set, so the old set would have to prove it. But the edit is signed by
//! our firm's own admin key, which says whom the firm trusts now, whoever delivers it. A quorum's seals that satisfy the new
//! set therefore prove the older ledgers too.

use trellis_ledger::PublicKey;
use trellis_ledger::trust::{Change, Member, NamedQuorumSet, Roster, SignedEdit};
use trellis_quorum::NodeSet;

use super::CatchUp;
use crate::Message;
use crate::context::{Class, Context, Cost, View};
use crate::recovery::Recovery;

impl CatchUp {
    pub fn satisfies_newer_set(&self, roster: &Roster, sealers: &NodeSet) -> bool {
        self.unproved.is_some()
            && self
                .newer_set
                .as_ref()
                .is_some_and(|set| is_satisfied(set, roster, sealers))
    }
}

/// A member that `roster` does not have yet could seal none of its ledgers, so it is not waited for.
pub(super) fn is_satisfied(set: &NamedQuorumSet, roster: &Roster, sealers: &NodeSet) -> bool {
    let agrees = |member: &&Member| {
        let name = match member {
            Member::Group(group) => return is_satisfied(group, roster, sealers),
            Member::Firm(name) | Member::Validator(name) => name,
        };
        let is_named =
            |node: &_| roster.firm(*node).name == *name || roster.node(*node).name == *name;
        let named: NodeSet = roster.validators().iter().filter(is_named).collect();
        named.is_empty() || 2 * (named & *sealers).len() > named.len()
    };
    set.members.iter().filter(agrees).count() >= set.need as usize
}

impl Recovery {
    /// `peer` wants the headers from `next` on.
    pub(in crate::recovery) fn send_newer_set(&self, cx: &mut Context, peer: PublicKey, next: u64) {
        let roster = cx.roster();
        let chosen = roster
            .id(&peer)
            .and_then(|node| cx.state.governance().chosen_set(&roster.firm(node).name));
        if let Some(chosen) = chosen.filter(|chosen| chosen.enacted_in >= next)
            && cx.charge(&peer, Cost::SIGNATURE, Class::Errands)
        {
            cx.send(
                peer,
                Message::NewerSet(Box::new(SignedEdit::clone(&chosen.edit))),
            );
        }
    }

    pub(in crate::recovery) fn on_newer_set(
        &mut self,
        view: &View,
        from: &PublicKey,
        signed: SignedEdit,
    ) {
        let (roster, edit) = (view.roster(), &signed.edit);
        let is_asked = self
            .catch_up
            .unproved
            .as_ref()
            .is_some_and(|run| run.peer == *from);
        let is_ours = view
            .membership
            .me
            .is_some_and(|me| roster.firm(me).name == edit.firm);
        let in_force = view.state.governance().chosen_set(&edit.firm);
        let is_newer = edit.network == *view.network
            && in_force.is_none_or(|old| old.edit.edit.serial < edit.serial);
        if let Change::Trust(set) = &edit.change
            && is_asked
            && is_ours
            && is_newer
            && signed.verify(roster, view.state.rulebook()).is_ok()
        {
            self.catch_up.newer_set = Some(set.clone());
        }
    }
}
