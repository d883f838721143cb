//! The network, and one node's view of it.

use serde::{Deserialize, Serialize};
use trellis_ledger::trust::SealedRulebook;
use trellis_ledger::{
    AssetId, AssetRules, Charter, Hash, Header, JunkRules, KeySet, PublicKey, Rulebook,
};
use utoipa::ToSchema;

use super::{Address, Amount};

/// What a wallet needs before it signs anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Network {
    pub as_of: u64,
    /// That ledger's close time. Reckon a payment's expiry from it, not from your own clock.
    pub close_time_ms: u64,
    /// The hash of the genesis, to which every payment is bound.
    pub network: Hash,
    pub name: String,
    pub charter: Charter,
    pub assets: Vec<AssetInfo>,
    pub junk: JunkRules,
    /// What an edit that admits, expels or amends must give as `follows`.
    pub last_decision: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetInfo {
    pub id: AssetId,
    pub code: String,
    pub decimals: u8,
    /// Whether its issuer can freeze an owner's outputs of it. This never changes.
    pub freezable: bool,
    pub issuer: Keys,
    pub supply: Amount,
}

/// Several keys, of which `need` must sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Keys {
    pub need: u8,
    pub keys: Vec<Address>,
}

impl From<&KeySet> for Keys {
    fn from(set: &KeySet) -> Keys {
        Keys {
            need: set.need,
            keys: set.keys.iter().copied().map(Address).collect(),
        }
    }
}

impl Network {
    /// On the node's word. For one with proof, see [`RulebookReply`].
    pub fn rulebook(&self) -> Rulebook {
        let rules = |asset: &AssetInfo| AssetRules {
            code: asset.code.clone(),
            decimals: asset.decimals,
            freezable: asset.freezable,
            issuer: KeySet {
                need: asset.issuer.need,
                keys: asset.issuer.keys.iter().map(|address| address.0).collect(),
            },
        };
        Rulebook {
            charter: self.charter.clone(),
            assets: self.assets.iter().map(rules).collect(),
            junk: self.junk.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RulebookReply {
    pub as_of: u64,
    pub sealed: SealedRulebook,
}

/// A node's account of itself. It is the one read that a node gives while it is not serving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub network: Hash,
    /// The program's version.
    pub version: String,
    /// Missing while its key is not in the trust map.
    pub name: Option<String>,
    pub firm: Option<String>,
    pub stage: Stage,
    /// Whether it answers clients.
    pub serving: bool,
    /// The newest ledger that it serves. Missing while it is not serving.
    pub tip: Option<Header>,
    /// How far its disk has come. That is progress and no read: while it is not serving, this can be lower than before.
    pub applied: u64,
    pub slot: SlotStatus,
    pub catch_up: Option<CatchUpStatus>,
    /// Chunks of the genesis and damaged ledgers that it is fetching.
    pub missing_pieces: u64,
    /// Ledgers that a snapshot let it skip. It is fetching them, newest first; until then, ask another node for them.
    pub lacks: Vec<LedgerRange>,
    /// The ledgers whose snapshots it can give to its peers, newest first.
    pub snapshots: Vec<u64>,
    /// It signs nothing up to this slot.
    pub fence: u64,
    /// Nodes that it has a link with.
    pub linked: Vec<String>,
    /// Those of them that have left a ping unanswered for three seconds. In a stall it pings all that it trusts.
    #[serde(default)]
    pub silent: Vec<String>,
    /// Validators that keep up with the ledgers, as far as it can tell, itself included.
    pub present: Vec<String>,
    /// The id of the restart of the network that it has been given, until a ledger has enacted it.
    pub restart: Option<Hash>,
    /// The newest version of the protocol that it can run.
    pub newest_protocol: u16,
    /// Nodes that say that they can run the version after the one in force, itself included.
    pub upgraded: Vec<String>,
    /// Peers that it passes over for now, and why.
    #[schema(value_type = Vec<Vec<String>>)]
    pub passed_over: Vec<(String, String)>,
    /// Among itself and the peers that it hears.
    pub wrong_clocks: Vec<WrongClock>,
    /// Payments that it has taken on and not yet answered for good.
    pub pending_payments: u64,
    /// Missing until one of them is confirmed.
    pub wait: Option<Wait>,
    pub counters: Counters,
    /// Missing if it keeps no indexes.
    pub index: Option<IndexStatus>,
    /// Missing if its data folder has no budget.
    pub disk: Option<DiskStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has not yet heard from a quorum since it started.
    Starting,
    CatchingUp,
    /// It is a validator that may have forgotten its own votes, so it follows in silence until it is past them.
    Amnesia,
    Voting,
    /// It is a watcher, or is not in the trust map.
    Following,
}

/// The slot after the tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotStatus {
    pub phase: String,
    pub round: u32,
    pub leader: Option<String>,
    /// How long ago its proposal was due.
    pub open_ms: u64,
    /// Whose statement it lacks for its next step; while starting, whose recovery response.
    pub waiting_for: Vec<String>,
    /// Set while the slot is stuck and the node is silent in it because it lost its vote journal. If no other validator
    /// can be brought back, this is the value to give the setting of the same name.
    pub override_amnesia_from: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CatchUpStatus {
    pub from: u64,
    pub target: u64,
    pub left_ms: Option<u64>,
    /// Set while it fetches the snapshot of ledger `target`.
    pub snapshot: Option<SnapshotProgress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotProgress {
    pub parts_done: u64,
    /// It rises at first, as the node learns what the snapshot holds.
    pub parts_left: u64,
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerRange {
    pub first: u64,
    pub last: u64,
}

/// Since this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    /// Ledgers that it saw agreed, and applied with every signature checked.
    pub ledgers_agreed: u64,
    /// Those of them that took one ballot.
    pub first_ballot_ledgers: u64,
    /// Ledgers that it fetched as history, and replayed on the strength of their seals.
    pub ledgers_fetched: u64,
    pub payments_confirmed: u64,
    pub statements_signed: u64,
    pub batches_cut: u64,
    /// Batches that it had to ask for.
    pub batches_fetched: u64,
}

/// A node whose clock is more than two seconds from the median of the validators'.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WrongClock {
    pub node: String,
    /// Negative if it is behind.
    pub ahead_ms: i64,
}

/// How long the latest payments that a node took on waited for "confirmed".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    /// How many payments that is.
    pub payments: u32,
    pub p50_ms: u64,
    pub p99_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexStatus {
    /// The last ledger that is in the indexes.
    pub indexed: u64,
    /// Whether it answers questions about addresses.
    pub serving: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskStatus {
    /// The size of the data folder, indexes included.
    pub folder_bytes: u64,
    pub budget_bytes: u64,
    /// What no pruning can free: the room for the unspent outputs, the genesis and the indexes. Without an archive, all of it.
    pub needed_bytes: u64,
    /// Whether that is over three quarters of the budget, which should then be raised.
    pub is_tight: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceList {
    pub as_of: u64,
    pub evidence: Vec<EvidenceInfo>,
}

/// Two things that one validator signed, and that no honest one could both have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceInfo {
    pub liar: PublicKey,
    /// Missing if the key has left the trust map.
    pub name: Option<String>,
    pub slot: u64,
    pub kind: EvidenceKind,
    /// The two, written out for people.
    pub said: Vec<String>,
    /// The two with their signatures, in their canonical bytes, in hexadecimal. Anyone can check them.
    pub proof: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EvidenceKind {
    Statements,
    Seals,
}

/// What one node has seen in the last 24 hours, or since it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// Oldest first. Those in which it was not serving are left out.
    pub minutes: Vec<Minute>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Minute {
    /// By the node's clock.
    pub start_ms: u64,
    /// For how much of the minute the node was serving.
    pub observed_ms: u64,
    /// Applied in that time, from all of the network.
    pub payments: u64,
    /// Of payments sent to this node; under load, of a sample.
    pub wait: Option<Wait>,
    /// For how long each firm was down: half or more of its validators did not keep up. Firms never down are left out.
    pub down_ms: std::collections::BTreeMap<String, u64>,
}
