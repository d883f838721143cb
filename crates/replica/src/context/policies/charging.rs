//! Charging peers' firms for the work that a component does on their behalf.

use trellis_ledger::PublicKey;

use crate::context::{Class, Context, Cost, View};

/// What a peer has passed on, under another node's signature. It decides who pays for a check that passes.
#[derive(Clone, Copy)]
pub(crate) enum Relayed {
    /// News for an open slot, or a batch. Only the signer can make more of those, so it pays.
    News(Class),
    /// A seal that we need, or evidence. Nobody pays, since a signer has only one good one for each ledger.
    Proof,
    /// Anything else. A liar may hold true ones without end, so the sender pays.
    Stale,
}

impl Context<'_> {
    /// Charges `peer` for work that is about to be done. If it is too deep in debt, leave the work, as if its message were lost.
    pub fn charge(&mut self, peer: &PublicKey, cost: Cost, class: Class) -> bool {
        let shares = &mut self.outbox.shares;
        *peer == self.view.key || shares.charge(shares.firm_of(peer), class, cost)
    }

    /// Only that node pays, so that a watcher cannot use up what its validators' batches need.
    pub fn charge_packing(&mut self, peer: &PublicKey, cost: Cost) -> bool {
        self.outbox.shares.charge_packing(peer, cost)
    }

    /// It must be for something that nobody else can have made `peer` send.
    pub fn fine(&mut self, peer: &PublicKey, cost: Cost) {
        self.outbox.shares.fine(peer, cost);
    }

    /// For work that has turned out to be someone else's, or that we wanted.
    pub fn refund(&mut self, peer: &PublicKey, cost: Cost, class: Class) {
        let shares = &mut self.outbox.shares;
        shares.refund(shares.firm_of(peer), class, cost);
    }

    /// Whether the scheduler would serve `peer` now. Work for it that does not wait in its queue must ask this first.
    pub fn has_credit(&self, peer: &PublicKey, class: Class) -> bool {
        let shares = &self.outbox.shares;
        shares.has_credit(shares.firm_of(peer), class) && !shares.holds_back(peer, class)
    }

    /// Runs `is_signed` on something of `signer` that `from` has passed on, if it can be paid for. A check that fails is
    /// always the sender's, or anyone could silence the signer.
    pub fn check_relayed(
        &mut self,
        from: &PublicKey,
        signer: &PublicKey,
        relayed: Relayed,
        is_signed: impl FnOnce(&View) -> bool,
    ) -> bool {
        let class = match relayed {
            Relayed::News(class) if from != signer && !self.has_credit(signer, class) => {
                return false;
            }
            Relayed::News(class) => class,
            Relayed::Proof | Relayed::Stale => Class::Votes,
        };
        if !(self.charge(from, Cost::SIGNATURE, class) && is_signed(&self.view)) {
            return false;
        }
        if let Relayed::News(_) | Relayed::Proof = relayed {
            self.refund(from, Cost::SIGNATURE, class);
        }
        if let Relayed::News(_) = relayed {
            self.charge(signer, Cost::SIGNATURE, class);
        }
        true
    }
}
