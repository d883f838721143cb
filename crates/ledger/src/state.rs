//! All that a node must hold in memory to close the next ledger. The outputs themselves stay on disk.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::genesis::OUTPUTS;
use crate::lanes::Lanes;
use crate::trust::{Governance, Roster};
use crate::{
    AssetId, Domain, Genesis, Hash, Header, MAX_WINDOW, PublicKey, Results, Rulebook, SpentBits,
};

const STATE: Domain = Domain::new("trellis/state");

/// Its encoding is a checkpoint. Decoding one checks it against the header inside it.
#[derive(Clone, BorshSerialize)]
pub struct State {
    pub(crate) network: Hash,
    /// The charter's [`window`](crate::Charter::window).
    pub(crate) window: u64,
    pub(crate) tip: Header,
    pub(crate) books: Books,
}

/// What a header's `state`, `trust_map` and `rulebook` commit to.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Books {
    pub spent: SpentBits,
    pub supply: Vec<u64>,
    pub lanes: Lanes,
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
            lanes: Lanes::default(),
            governance: Governance::new(genesis.map.clone(), genesis.rulebook()),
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
            rulebook: books.governance.rulebook_hash(),
        };
        State {
            network,
            window: genesis.charter.window(),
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

    /// The highest number that a ledger has taken from the lane.
    pub fn lane_tip(&self, lane: &PublicKey) -> u64 {
        self.books.lanes.highest(lane)
    }

    /// Whether no later ledger can take this batch: one has taken its number, or several higher ones.
    pub fn is_stale(&self, lane: &PublicKey, number: u64) -> bool {
        self.books.lanes.is_stale(lane, number)
    }

    /// How many slots may be open at once.
    pub fn window(&self) -> u64 {
        self.window
    }

    /// The slots after the tip, up to this one, may be voted in. They all run under the tip's trust map and
    /// charter, because the window stops at a ledger that may change either until that ledger has been applied.
    pub fn last_open_slot(&self) -> u64 {
        self.books
            .governance
            .changes_at()
            .unwrap_or(self.tip.sequence + self.window)
    }

    pub fn governance(&self) -> &Governance {
        &self.books.governance
    }

    /// The charter and the assets under which the open slots run.
    pub fn rulebook(&self) -> &Arc<Rulebook> {
        self.books.governance.rulebook()
    }

    /// Who takes part in the next slot, and whom each of them trusts.
    pub fn roster(&self) -> &Arc<Roster> {
        self.books.governance.roster()
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<State> {
        let (network, window, tip, mut books) =
            <(Hash, u64, Header, Books)>::deserialize_reader(reader)?;
        let sound = (1..=MAX_WINDOW).contains(&window)
            && books.spent.covers(tip.output_count)
            && books.commit(tip.output_count) == tip.state
            && books.governance.roster().hash() == tip.trust_map
            && books.governance.rulebook_hash() == tip.rulebook;
        if sound {
            Ok(State {
                network,
                window,
                tip,
                books,
            })
        } else {
            Err(io::Error::other("state differs from its header"))
        }
    }
}
