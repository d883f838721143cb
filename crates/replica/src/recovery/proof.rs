//! When seals prove a ledger to this node.
//!
//! A trust map is accepted only if any two of its quorums share an honest node, whichever firms within the safety margin
//! lie. That promises nothing about slices: all of a node's slice may be lying, as long as the others need that node. In a
//! slot such a node is safe because it accepts only one value and checks that value itself. A replay does neither, so seals
//! must show two things:
//!
//! 1. The sealers contain a quorum. An honest sealer is not enough, since it may have closed the ledger under a restart
//!    that we were never given.
//! 2. They satisfy our own quorum set. This is what protects us when more firms lie than the margin allows.
//!
//! Where a liar withholds its seal, a commit certificate makes up for it: see [`trellis_ledger::Backed`].

use std::collections::{BTreeSet, VecDeque};

use trellis_ledger::trust::{Restarts, Roster};
use trellis_ledger::{Hash, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

use super::Recovery;
use crate::chain::Membership;
use crate::common::seal_book::SealBook;
use crate::context::{Class, Context, Cost, View};
use crate::durable::vote_journal::VoteJournal;
use crate::{Fork, Halt};

/// What a proof is drawn from. Other components own both, and the router lends them.
#[derive(Clone, Copy)]
pub(crate) struct Records<'a> {
    pub seals: &'a SealBook,
    pub journal: &'a VoteJournal,
}

/// Whether `sealers` cannot all be lying within the safety margin.
pub(super) fn include_an_honest_node(view: &View, roster: &Roster, sealers: &NodeSet) -> bool {
    let firms: BTreeSet<usize> = sealers.iter().map(|node| roster.firm_index(node)).collect();
    firms.len() > view.charter().safety_margin as usize || roster.holds_a_quorum(sealers)
}

/// Whether the signatures of `sealers` prove a ledger or a snapshot to us under the map of `membership`.
pub(super) fn convinces(
    view: &View,
    membership: &Membership,
    journal: &VoteJournal,
    sealers: &NodeSet,
) -> bool {
    let roster = &*membership.roster;
    if !roster.holds_a_quorum(sealers) {
        return false;
    }
    // Under a map that we are not in we have no quorum set.
    let Some(me) = membership.me else {
        return true;
    };
    // Our slices may need ourselves, and the others may have gone on without us. After a loss of memory our
    // colleagues may be stuck too, waiting for us.
    let own = if journal.is_complete_for(view.tip() + 1) {
        membership.validator().into_iter().collect()
    } else {
        membership.colleagues
    };
    roster
        .fbas()
        .satisfies(me, &membership.joined_by(sealers, own))
}

/// Whether `sealers` prove `header` as the end of a restart that our operator has installed. A restart is under way only from
/// the firms' last decision before it, but a node that is further behind may find no other proof of the ledgers up to there.
/// The plan may as well be void, so its survivors count only if one of them is honest.
pub(super) fn ends_a_restart(
    view: &View,
    journal: &VoteJournal,
    header: &Header,
    sealers: &NodeSet,
) -> bool {
    let (roster, margin) = (view.state.roster(), view.charter().safety_margin);
    (view.config.restarts.of_map(roster.hash())).any(|(signed, _)| {
        let widened = || Restarts::new(vec![signed.clone()]).widen(roster);
        header.trust_map != roster.hash()
            && signed.edit.leading_to(roster.map(), header).is_some()
            && include_an_honest_node(view, roster, sealers)
            && convinces(
                view,
                &Membership::new(widened(), margin, &view.key),
                journal,
                sealers,
            )
    })
}

/// Our own header, if `theirs` is of another chain that nobody has given up. With a restart, our operator has chosen our
/// chain over any that closed before it.
fn contested_by(view: &View, theirs: &Header) -> Result<Option<Header>, Halt> {
    let changes = view.state.map_changes().iter().rev();
    let mut later = changes.take_while(|(ours, _)| ours.close_time_ms > theirs.close_time_ms);
    let ours = view.chain.rival_of(theirs)?;
    Ok(ours.filter(|_| !later.any(|(_, edit)| edit.restart().is_some())))
}

impl Recovery {
    /// Whether seals by `sealers` prove a ledger to us, leaving aside what we have accepted ourselves.
    pub(super) fn is_convinced_by(
        &self,
        view: &View,
        journal: &VoteJournal,
        sealers: &NodeSet,
    ) -> bool {
        convinces(view, view.membership, journal, sealers)
            || self.is_quorum_by_newer_set(view.roster(), sealers)
    }

    fn is_quorum_by_newer_set(&self, roster: &Roster, sealers: &NodeSet) -> bool {
        self.catch_up.satisfies_newer_set(roster, sealers) && roster.holds_a_quorum(sealers)
    }

    /// Whether the first `count` headers of `run` may be replayed. They must be linked to our tip, and each of
    /// `sealers` must have sealed the last of them, or a later header of the run.
    pub(super) fn is_proved(
        &self,
        view: &View,
        journal: &VoteJournal,
        run: &VecDeque<Header>,
        count: usize,
        sealers: NodeSet,
    ) -> bool {
        let last = &run[count - 1];
        // We closed this very ledger before our log was damaged.
        if journal.closed(last.sequence) == Some(last) {
            return true;
        }
        if run
            .range(..count)
            .any(|header| journal.contradicts(header.sequence, header.value))
        {
            // The liars that made us accept another value may be the very ones that our firm has since edited out.
            return view.membership.is_quorum(&sealers)
                || self.is_quorum_by_newer_set(view.roster(), &sealers);
        }
        self.is_convinced_by(view, journal, &sealers)
            || self.is_backed(last.sequence)
            || ends_a_restart(view, journal, last, &sealers)
    }

    /// Whether a validator that does not vote in the open slot may close it on `value`, which it has seen a quorum
    /// accept. Such a node is not held to one value by its own statements, so it also waits for an honest node's seal.
    pub fn is_value_proved(&self, view: &View, records: Records, value: Hash) -> bool {
        let slot = view.tip() + 1;
        let later = self
            .later_seals(view, records.seals)
            .filter(|later| later.value == value);
        let sealers = records.seals.sealers_of_value(slot, value, view.roster())
            | later.map_or(NodeSet::EMPTY, |later| later.sealers);
        if records.journal.contradicts(slot, value) {
            view.membership.is_quorum(&sealers)
        } else {
            include_an_honest_node(view, view.roster(), &sealers)
        }
    }

    /// Whether `seals`, which are unchecked, prove that `theirs` is of another chain. The seal book cannot tell if their
    /// signers sealed our ledger too, since it keeps one seal of each.
    pub fn fork_proved_by(
        &self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: &PublicKey,
        theirs: &Header,
        seals: &[Seal],
    ) -> Result<Option<Fork>, Halt> {
        let Some(ours) = contested_by(cx, theirs)? else {
            return Ok(None);
        };
        let roster = cx.roster();
        let claimed = seals.iter().filter_map(|it| roster.validator(&it.signer));

        if !self.is_convinced_by(cx, journal, &claimed.collect()) {
            return Ok(None);
        }
        let mut is_affordable = || cx.charge(from, Cost::SIGNATURE, Class::Errands);
        let seals: Vec<Seal> = seals
            .iter()
            .take_while(|_| is_affordable())
            .copied()
            .collect();
        let sealers = cx.roster().sealers(cx.network, theirs, &seals);
        if !self.is_convinced_by(cx, journal, &sealers) {
            return Ok(None);
        }
        Ok(Some(Fork {
            ours,
            theirs: theirs.clone(),
            seals,
        }))
    }

    /// Whether the seals that we hold at `sequence` prove a ledger of another chain. That takes more faults than the margin
    /// allows, or a bug, and no node can tell which chain is right.
    pub fn find_fork(
        &self,
        view: &View,
        records: Records,
        sequence: u64,
    ) -> Result<Option<Fork>, Halt> {
        let Records { seals, journal } = records;
        for theirs in seals.headers(sequence) {
            if let Some(ours) = contested_by(view, theirs)?
                && self.is_convinced_by(view, journal, &seals.sealers(theirs, view.roster()))
            {
                let on_theirs = seals.on(sequence).filter(|(sealed, _)| *sealed == theirs);
                let seals = on_theirs.map(|(_, seal)| seal).collect();
                return Ok(Some(Fork {
                    ours,
                    theirs: theirs.clone(),
                    seals,
                }));
            }
        }
        Ok(None)
    }
}
