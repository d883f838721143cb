//! The keys and bodies that SCP is lent for one step in one slot.

use std::collections::BTreeMap;

use trellis_ledger::Hash;
use trellis_scp::{Signature, Signed, Statement, Validity, Value};

use super::proposals::Proposed;
use crate::context::View;
use crate::{Envelope, Position};

pub(super) struct Host<'a> {
    pub view: View<'a>,
    pub slot: u64,
    pub proposals: &'a BTreeMap<Hash, Proposed>,
    /// Of the next statement that we sign.
    pub position: Position,
}

impl trellis_scp::Host for Host<'_> {
    fn sign(&mut self, statement: Statement) -> Signature {
        let (network, key) = (self.view.network, &self.view.config.key);
        let envelope = Envelope::sign_at(network, key, self.slot, self.position, statement);
        self.position.serial += 1;
        envelope.detached_signature()
    }

    fn verify(&mut self, statements: &[Signed]) -> Vec<bool> {
        let envelopes = statements.iter().map(|it| {
            let node = self.view.key_of(it.node);
            Envelope::rejoin(node, self.slot, it.statement, it.signature)
        });
        Envelope::are_signed(self.view.network, envelopes)
    }

    fn validity(&self, value: Value) -> Validity {
        match self
            .proposals
            .get(&Hash(value.0))
            .filter(|it| it.is_available)
        {
            None => Validity::Unusable,
            Some(it) if it.is_fit(&self.view) => Validity::Valid,
            Some(_) => Validity::Early,
        }
    }

    fn must_attest(&self, value: Value) -> bool {
        (self.proposals.get(&Hash(value.0))).is_some_and(|it| it.names_its_change == Some(true))
    }
}
