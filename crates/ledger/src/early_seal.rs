//! Proving a ledger at the moment that it closes.
//!
//! A seal leaves once its signer has closed the ledger, so a reader waits one more message delay for a quorum's. But a
//! validator that has accepted a value in *every* slot since its tip can already work out the header that they lead to. It
//! signs that, and the *early seal* travels with its acceptance. A quorum's early seals show that a quorum has accepted each
//! of those values, which is all that a node needs to close them, and that honest nodes got this header from them.
//! `proof/early_seals.py` checks the argument.
//!
//! An early seal does not say that its signer has closed anything. So it has a domain of its own, counts toward no step of
//! agreement, never stands in for a firm's quorum set, and proves no change of the trust map.

use serde::{Deserialize, Serialize};
use trellis_quorum::NodeSet;

use crate::trust::Roster;
use crate::{Domain, Hash, Header, PublicKey, Seal, SecretKey, Signature, verify_each};

const EARLY_SEAL: Domain = Domain::new("trellis/early-seal");

/// A validator's word that the values which it has accepted lead to a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EarlySeal {
    pub signer: PublicKey,
    pub signature: Signature,
}

impl EarlySeal {
    pub fn sign(network: &Hash, validator: &SecretKey, header: &Header) -> EarlySeal {
        EarlySeal {
            signer: validator.public(),
            signature: validator.sign(&EarlySeal::digest(network, header)),
        }
    }

    pub fn digest(network: &Hash, header: &Header) -> Hash {
        EARLY_SEAL.hash_of(&(network, header.sequence, header.hash()))
    }
}

impl Roster {
    /// Whether `seals` and `early` ones together prove `header` to a reader who relies on `firm`. They prove only a header
    /// that leaves this map in force. Only a signer's first signature is looked at, and seals come first.
    pub fn proves_early(
        &self,
        network: &Hash,
        firm: &str,
        header: &Header,
        seals: &[Seal],
        early: &[EarlySeal],
    ) -> bool {
        let (digest, early_digest) = (
            header.seal_digest(network),
            EarlySeal::digest(network, header),
        );
        let seals = seals.iter().map(|it| (it.signer, digest, it.signature));
        let early = (early.iter()).map(|it| (it.signer, early_digest, it.signature));
        let (mut claimed, mut claims) = (NodeSet::EMPTY, Vec::new());
        for claim in seals.chain(early) {
            if let Some(signer) = self.validator(&claim.0).filter(|it| !claimed.contains(*it)) {
                claimed.insert(signer);
                claims.push((signer, claim));
            }
        }
        // That they are too few takes no check of signatures to see.
        if header.trust_map != self.hash() || !self.convinces(firm, &claimed) {
            return false;
        }
        let verdicts = verify_each(claims.iter().map(|it| it.1));
        let valid = claims.iter().zip(verdicts).filter(|it| it.1);
        self.convinces(firm, &valid.map(|((signer, _), _)| *signer).collect())
    }
}
