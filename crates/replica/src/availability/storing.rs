//! Who pays for what goes into our log, so that no firm can fill the disk faster than its share allows.
//!
//! A firm's batches are dropped while it has overdrawn its share. But an honest leader may have taken one that we dropped,
//! and its round should not fail for that. So we fetch whatever a proposal lists, and the leader's firm pays for the excess.
//! Since the author's debt grows all the same, honest leaders soon list no more of it. A leader that goes on doing so
//! overdraws its own account, and then its bodies wait. One that enough others have voted for never does, so no account can
//! keep a node from following a quorum, or from voting again for a value that is locked.

use trellis_ledger::{Batch, Proposal, PublicKey};

use crate::Halt;
use crate::common::bodies::Want;
use crate::context::{Context, Share, View};

#[derive(Clone, Copy)]
pub(super) enum Payer {
    Author,
    /// Its author, and this leader too if the author has no credit.
    AuthorOr(PublicKey),
    /// We are catching up, so our peers have paid for it at the pace at which it was sent.
    Nobody,
}

impl Payer {
    /// For the batches that are fetched for `want`, which `leader` proposed.
    pub fn of(view: &View, want: &Want, leader: PublicKey) -> Payer {
        match want.is_past && is_vouched_for(view, want) {
            true => Payer::Nobody,
            false => Payer::AuthorOr(leader),
        }
    }
}

fn is_vouched_for(view: &View, want: &Want) -> bool {
    let membership = view.membership;
    (membership.me).is_none_or(|me| membership.federation.convinces(me, &want.holders))
}

/// Whether we store more of a body that `leader` proposed. If not, the replica wakes when we will.
pub(super) fn can_afford(cx: &mut Context, want: &Want, leader: &PublicKey) -> bool {
    let at_ms = cx.disk_shares().in_credit_ms(cx, Share::Proposals, leader);
    at_ms <= cx.now.steady_ms || is_vouched_for(cx, want) || cx.is_due(at_ms)
}

pub(super) fn keep_batch(cx: &mut Context, batch: &Batch, payer: Payer) -> Result<(), Halt> {
    if let Payer::AuthorOr(leader) = payer
        && !cx.disk_shares().has_credit(cx, Share::Lanes, &batch.lane())
    {
        // A whole ceiling of the author's costs the leader at most its own, or a large liar could put small leaders deep in debt.
        let authors = cx.ceiling_of(&batch.lane());
        let bytes = batch.size() as u64 * cx.ceiling_of(&leader).min(authors) / authors;
        cx.charge_disk(Share::Proposals, &leader, bytes as usize);
    }
    if !matches!(payer, Payer::Nobody) {
        cx.charge_disk(Share::Lanes, &batch.lane(), batch.size());
    }
    Ok(cx.disk.keep_batch(batch)?)
}

/// A leader can pad its manifest with stale entries, so it pays for that too.
pub(super) fn keep_proposal(cx: &mut Context, proposal: &Proposal) -> Result<(), Halt> {
    let bytes = size_of_val(&proposal.manifest[..]);
    cx.charge_disk(Share::Proposals, &proposal.value.proposer, bytes);
    Ok(cx.disk.keep_proposal(proposal)?)
}
