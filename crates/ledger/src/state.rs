//! All that a node must hold in memory to close the next ledger. The outputs themselves stay on disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::genesis::OUTPUTS;
use crate::trust::{Governance, Roster};
use crate::{AssetId, Domain, Genesis, Hash, Header, PublicKey, Results, SpentBits};

const STATE: Domain = Domain::new("trellis/state");

/// Its encoding is a checkpoint. Decoding one checks it against the header inside it.
#[derive(Clone, BorshSerialize)]
pub struct State {
    pub(crate) network: Hash,
    pub(crate) tip: Header,
    pub(crate) books: Books,
}

/// What a header's `state` and `trust_map` commit to.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Books {
    pub spent: SpentBits,
    pub supply: Vec<u64>,
    /// The number of each lane's last batch that is in a ledger.
    pub lanes: BTreeMap<PublicKey, u64>,
    pub governance: Governance,
}

impl Books {
    pub fn commit(&mut self, output_count: u64) -> Hash {
        let spent = self.spent.commit(output_count);
        STATE.hash_of(&(
            spent,
            &self.supply,
            &self.lanes,
            self.governance.pending_hash(),
        ))
    }
}

impl State {
    /// The state that ledger 0 leaves. `genesis` must have passed [`Genesis::check`].
    pub fn at_genesis(genesis: &Genesis) -> State {
        let network = genesis.hash();
        let mut books = Books {
            spent: SpentBits::default(),
            supply: genesis.assets.iter().map(|asset| asset.supply).collect(),
            lanes: BTreeMap::new(),
            governance: Governance::new(genesis.map.clone()),
        };
        let tip = Header {
            sequence: 0,
            parent: network,
            value: Hash::default(),
            close_time_ms: genesis.close_time_ms,
            results: Results::default().hash(),
            confirmed_count: 0,
            confirmed: Hash::default(),
            created: OUTPUTS.hash(&[]),
            output_count: genesis.output_count,
            state: books.commit(genesis.output_count),
            trust_map: books.governance.roster().hash(),
        };
        State {
            network,
            tip,
            books,
        }
    }

    /// The hash of the genesis.
    pub fn network(&self) -> Hash {
        self.network
    }

    /// The header of the last ledger applied.
    pub fn tip(&self) -> &Header {
        &self.tip
    }

    pub fn spent(&self) -> &SpentBits {
        &self.books.spent
    }

    /// The total of each asset's unspent outputs, by [`AssetId`].
    pub fn supplies(&self) -> &[u64] {
        &self.books.supply
    }

    pub(crate) fn supply(&self, asset: AssetId) -> u64 {
        self.books.supply[usize::from(asset)]
    }

    /// The number that the lane's next batch must exceed.
    pub fn lane_tip(&self, lane: &PublicKey) -> u64 {
        self.books.lanes.get(lane).copied().unwrap_or(0)
    }

    pub fn governance(&self) -> &Governance {
        &self.books.governance
    }

    /// Who takes part in the next slot, and whom each of them trusts.
    pub fn roster(&self) -> &Arc<Roster> {
        self.books.governance.roster()
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<State> {
        let (network, tip, mut books) = <(Hash, Header, Books)>::deserialize_reader(reader)?;
        let sound = books.spent.covers(tip.output_count)
            && books.commit(tip.output_count) == tip.state
            && books.governance.roster().hash() == tip.trust_map;
        if sound {
            Ok(State {
                network,
                tip,
                books,
            })
        } else {
            Err(io::Error::other("state differs from its header"))
        }
    }
}
