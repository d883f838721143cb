//! What a `trust` fault asks for.

use trellis_ledger::trust::{Change, Edit, NamedQuorumSet};
use trellis_ledger::{Hash, SecretKey};

use crate::workload::Expected;
use trellis_sim::network::{Network, test_key};

/// One occurrence: these firms each ask, at the same instant, for the same quorum set.
#[derive(Clone, Debug, PartialEq)]
pub struct TrustRequest {
    pub at_s: f64,
    /// In the order in which edits of one ledger take effect.
    pub firms: Vec<String>,
    pub trusts: NamedQuorumSet,
    /// Rises from one request to the next.
    pub serial: u64,
    pub expected: Expected,
}

impl TrustRequest {
    /// The share `need` of `firms`, rounded up.
    pub(super) fn quorum_set(
        network: &Network,
        need: f64,
        firms: impl ExactSizeIterator<Item = usize>,
    ) -> NamedQuorumSet {
        // In binary, 0.7 times 10 is a little over 7.
        let need = (need * firms.len() as f64 - 1e-9).ceil() as u32;
        NamedQuorumSet::of_firms(need, firms.map(|firm| &network.file.firms[firm].name))
    }

    /// Each firm's edit, with the admin key that signs it.
    pub fn edits(&self, network: Hash) -> impl Iterator<Item = (Edit, SecretKey)> {
        self.firms.iter().map(move |firm| {
            let change = Change::Trust(self.trusts.clone());
            (
                Edit {
                    network,
                    firm: firm.clone(),
                    serial: self.serial,
                    expiry_ms: u64::MAX,
                    follows: None,
                    change,
                },
                test_key(firm),
            )
        })
    }
}
