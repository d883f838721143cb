//! All that a node must hold in memory to close the next ledger. The outputs themselves stay on disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::accounts::{ACCOUNTS_PROTOCOL, Accounts};
use crate::buckets::Buckets;
use crate::charter::GUARDS_PROTOCOL;
use crate::genesis::OUTPUTS;
use crate::lanes::Lanes;
use crate::trust::{Edit, Governance, Roster, Stage};
use crate::{
    AssetId, Domain, Frozen, Genesis, Hash, Header, MAX_WINDOW, PublicKey, Results, Rulebook,
    SpentBits, encode,
};

pub(crate) const STATE: Domain = Domain::new("trellis/state");
const LAST_FREEZES: Domain = Domain::new("trellis/last-freezes");
const HOLDINGS: Domain = Domain::new("trellis/holdings");

/// Every ledger that has changed the trust map, with the edit that did it, oldest first.
pub type MapChanges = Arc<Vec<(Header, Edit)>>;

/// Its encoding is a checkpoint. Decoding one checks it against the header inside it.
#[derive(Clone, BorshSerialize)]
pub struct State {
    pub(crate) network: Hash,
    /// The charter's [`window`](crate::Charter::window).
    pub(crate) window: u64,
    pub(crate) tip: Header,
    pub(crate) books: Books,
    /// These decide nothing, so no header commits to them. They are here so that whoever has a state has them all,
    /// whichever ledgers it has skipped or pruned.
    map_changes: MapChanges,
}

/// What a header's `state`, `trust_map` and `rulebook` commit to.
#[derive(Clone)]
pub(crate) struct Books {
    pub spent: SpentBits,
    pub supply: Vec<u64>,
    pub lanes: Lanes,
    pub governance: Governance,
    /// Empty unless the rulebook bounds growth.
    pub buckets: Buckets,
    /// Empty unless an asset is freezable.
    pub frozen: Frozen,
    /// The close time of each asset's last freeze. Empty before protocol 4.
    pub last_freezes: BTreeMap<AssetId, u64>,
    /// Empty before protocol 2.
    pub accounts: Accounts,
    /// The bytes that [`Books::commit`] last hashed, and the hash of the spent bits and the last freezes then.
    pub committed: Arc<[u8]>,
    pub spent_hash: Hash,
}

impl Books {
    /// Voids every guard from before this close time.
    pub fn count_freeze_of_all(&mut self, close_time_ms: u64) {
        let assets = (0..=AssetId::MAX).zip(&self.governance.rulebook().assets);
        let freezable = assets.filter(|(_, rules)| rules.freezable);
        self.last_freezes = freezable.map(|(id, _)| (id, close_time_ms)).collect();
    }

    pub fn commit(&mut self, output_count: u64) -> Hash {
        self.spent_hash = self.spent.commit(output_count);
        // They share that place, so that readers of a state's bytes need not know of them.
        if !self.last_freezes.is_empty() {
            self.spent_hash = LAST_FREEZES.hash_of(&(self.spent_hash, &self.last_freezes));
        }
        let accounts = (!self.accounts.is_empty()).then(|| self.accounts.root());
        let always = (
            holdings_hash(self.spent_hash, accounts),
            &self.supply,
            &self.lanes,
            self.governance.pending_hash(),
        );
        let bytes = match (self.buckets.is_empty(), self.frozen.is_empty()) {
            (true, true) => encode(&always),
            (false, true) => encode(&(always, &self.buckets)),
            (_, false) => encode(&(always, &self.buckets, self.frozen.hashes())),
        };
        self.committed = bytes.into();
        STATE.hash(&self.committed)
    }
}

/// The accounts' root shares the place of the spent bits' hash, so that readers of the rest of a state's bytes need not
/// know of accounts.
pub(crate) fn holdings_hash(spent: Hash, accounts: Option<Hash>) -> Hash {
    accounts.map_or(spent, |root| HOLDINGS.hash_of(&(spent, root)))
}

fn has_accounts(governance: &Governance) -> bool {
    governance.rulebook().charter.protocol >= ACCOUNTS_PROTOCOL
}

pub(crate) fn has_guards(governance: &Governance) -> bool {
    governance.rulebook().charter.protocol >= GUARDS_PROTOCOL
}

pub(crate) fn bounds_growth(governance: &Governance) -> bool {
    governance.rulebook().junk.growth_per_s > 0
}

fn can_freeze(governance: &Governance) -> bool {
    governance.rulebook().assets.iter().any(|it| it.freezable)
}

impl BorshSerialize for Books {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.spent, &self.supply, &self.lanes, &self.governance).serialize(writer)?;
        if bounds_growth(&self.governance) {
            self.buckets.serialize(writer)?;
        }
        if can_freeze(&self.governance) {
            self.frozen.serialize(writer)?;
        }
        if has_accounts(&self.governance) {
            self.accounts.serialize(writer)?;
        }
        if has_guards(&self.governance) {
            self.last_freezes.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Books {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Books> {
        let (spent, supply, lanes, governance) = BorshDeserialize::deserialize_reader(reader)?;
        let buckets = match bounds_growth(&governance) {
            true => Buckets::deserialize_reader(reader)?,
            false => Buckets::default(),
        };
        let frozen = match can_freeze(&governance) {
            true => Frozen::deserialize_reader(reader)?,
            false => Frozen::default(),
        };
        let accounts = match has_accounts(&governance) {
            true => Accounts::deserialize_reader(reader)?,
            false => Accounts::default(),
        };
        let last_freezes = match has_guards(&governance) {
            true => BTreeMap::deserialize_reader(reader)?,
            false => BTreeMap::new(),
        };
        Ok(Books {
            spent,
            supply,
            lanes,
            governance,
            buckets,
            frozen,
            last_freezes,
            accounts,
            committed: Arc::default(),
            spent_hash: Hash::default(),
        })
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
            buckets: Buckets::default(),
            frozen: Frozen::default(),
            last_freezes: BTreeMap::new(),
            accounts: Accounts::default(),
            committed: Arc::default(),
            spent_hash: Hash::default(),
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
            map_changes: MapChanges::default(),
        }
    }

    /// A state as some long history might have left it, for tests and measurements: `output_count` outputs, of which
    /// only the rising numbers `unspent` are left. No ledgers lead to it.
    pub fn invented(
        genesis: &Genesis,
        sequence: u64,
        close_time_ms: u64,
        output_count: u64,
        unspent: impl Iterator<Item = u64>,
    ) -> State {
        let mut state = State::at_genesis(genesis);
        state.books.spent = SpentBits::with_unspent(output_count, unspent);
        state.tip = Header {
            sequence,
            close_time_ms,
            output_count,
            state: state.books.commit(output_count),
            ..state.tip
        };
        state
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

    /// The total of each asset's unspent outputs and accounts' balances, by [`AssetId`].
    pub fn supplies(&self) -> &[u64] {
        &self.books.supply
    }

    pub fn frozen(&self) -> &Frozen {
        &self.books.frozen
    }

    pub fn accounts(&self) -> &Accounts {
        &self.books.accounts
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
        self.stale_numbers(lane)(number)
    }

    /// The same test for many numbers of one lane.
    pub fn stale_numbers(&self, lane: &PublicKey) -> impl Fn(u64) -> bool {
        self.books.lanes.stale_numbers(lane)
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

    /// A reader who knows only an old map needs these.
    pub fn map_changes(&self) -> &MapChanges {
        &self.map_changes
    }

    /// Records that the tip changed the trust map. A ledger enacts one edit at most.
    pub(crate) fn note_map_change(&mut self) {
        let ledger = self.tip.sequence;
        let mut motions = self.books.governance.motions().values();
        let motion = motions.find(|motion| motion.stage == Stage::Enacted { ledger });
        let change = motion.map(|motion| (self.tip.clone(), Edit::clone(&motion.edit)));
        Arc::make_mut(&mut self.map_changes).extend(change);
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<State> {
        let (network, window, tip, mut books, map_changes) =
            <(Hash, u64, Header, Books, MapChanges)>::deserialize_reader(reader)?;
        let sound = (1..=MAX_WINDOW).contains(&window)
            && books.spent.covers(tip.output_count)
            && books.accounts.has_true_terms(&network)
            && books.commit(tip.output_count) == tip.state
            && books.governance.roster().hash() == tip.trust_map
            && books.governance.rulebook_hash() == tip.rulebook;
        if sound {
            Ok(State {
                network,
                window,
                tip,
                books,
                map_changes,
            })
        } else {
            Err(io::Error::other("state differs from its header"))
        }
    }
}
