//! Closing a ledger that changes the trust map only with its proof in hand.
//!
//! Whoever comes from the old map needs that proof for ever, and liars can withhold their seals and give the commit
//! certificate to one node alone. So a validator that has accepted such a value, and has worked its header out, *attests*
//! it. Attestations travel as acceptances do, so a quorum that can close a slot can also prove it, and nobody has to wait
//! for a certificate. Attestations, and seals on such a header, are verified as they arrive.

use trellis_ledger::{Commit, Hash, Header};
use trellis_quorum::NodeSet;
use trellis_scp::{Signed, Statement, Value};

use super::Consensus;
use crate::common::commits;
use crate::common::seal_book::SealBook;
use crate::context::View;

impl Consensus {
    /// The value that we have accepted in the slot after the tip, if we have yet to find out whether it changes the map.
    pub fn unforeseen(&self, view: &View) -> Option<Hash> {
        let first = self.first();
        let accepted = Hash(first.scp.accepted()?.0);
        let is_unknown = first.available(&accepted)?.names_its_change.is_none();
        (is_unknown && view.may_change_map_in(first.sequence)).then_some(accepted)
    }

    /// Says whether the ledger of `value` changes the map, and has the header that `value` names.
    pub fn on_foreseen(&mut self, value: Hash, names_its_change: bool) {
        if let Some(proposed) = self.slots[0].proposals.get_mut(&value) {
            proposed.names_its_change = Some(names_its_change);
        }
    }

    /// Whether `value` may change the map in the slot after the tip, as far as we know.
    pub fn may_need_proof(&self, view: &View, value: &Hash) -> bool {
        let first = self.first();
        view.may_change_map_in(first.sequence)
            && (first.available(value)).is_none_or(|it| it.names_its_change != Some(false))
    }

    /// Whether the slot after the tip may be closed on `value`: it needs no proof of its own, or we hold one.
    pub fn can_prove(&self, view: &View, seals: &SealBook, value: Hash) -> bool {
        let first = self.first();
        let proposed = first.available(&value);
        if !self.may_need_proof(view, &value) || self.committed() == Some(value) {
            return true;
        }
        let Some(inner) = proposed.and_then(|it| it.value.inner_hash()) else {
            return false;
        };
        let is_named = |it: &&Header| it.value == value && it.value_naming_it(inner) == value;
        let sealers = (seals.headers(first.sequence).find(is_named))
            .map_or(NodeSet::EMPTY, |it| seals.sealers(it, view.roster()));
        let attesters = NodeSet::from_iter(self.attestations(value).map(|it| it.node));
        // A validator seals every ledger that it closes.
        let witnesses =
            sealers | attesters | (view.membership.only_me() & view.roster().validators());
        proposed.is_some_and(|it| it.names_its_change.is_some())
            && view.roster().holds_a_quorum(&witnesses)
    }

    /// What proves `header` beside the seals on it, if it changes the map. It is that of the first open slot, whose
    /// membership `view` must still have.
    pub fn proof_of(&self, view: &View, header: &Header) -> Option<Commit> {
        let first = self.first();
        let inner = first.available(&header.value)?.value.inner_hash();
        if header.value_naming_it(inner?) != header.value {
            return None;
        }
        match first.scp.commit_certificate() {
            Some(certificate) if self.committed() == Some(header.value) => {
                commits::of_votes(view.roster(), header, inner, certificate.statements())
            }
            _ => commits::of_votes(
                view.roster(),
                header,
                inner,
                self.attestations(header.value),
            ),
        }
    }

    fn attestations(&self, value: Hash) -> impl Iterator<Item = Signed> {
        let attested = Statement::Attest(Value(value.0));
        (self.first().scp.attestations()).filter(move |it| it.statement == attested)
    }
}
