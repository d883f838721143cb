//! The network, and one node's view of it.

use serde::{Deserialize, Serialize};
use trellis_ledger::trust::SealedRulebook;
use trellis_ledger::{
    AssetId, AssetRules, Ceilings, Charter, Hash, Header, JunkRules, KeySet, PublicKey, Rulebook,
};
use utoipa::ToSchema;

use super::{Address, Amount};

/// What a wallet needs before it signs anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Network {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// That ledger's close time. Reckon a payment's expiry from it, not from your own clock.
    pub close_time_ms: u64,
    /// The hash of the genesis, to which every payment is bound.
    pub network: Hash,
    /// The name that the network was founded under.
    pub name: String,
    /// The pace, ceilings and margins that are in force.
    pub charter: Charter,
    /// Every asset, in the order of their ids.
    pub assets: Vec<AssetInfo>,
    /// The bounds on new outputs that are in force.
    pub junk: JunkRules,
    /// The firms that have a ceiling of their own, in place of the charter's `max_firm_bytes`. It is left out if none has.
    #[serde(default, skip_serializing_if = "Ceilings::is_empty")]
    pub ceilings: Ceilings,
    /// What an edit that admits, expels or amends must give as `follows`.
    pub last_decision: Option<Hash>,
}

/// An asset, with its rules and its supply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetInfo {
    /// The number by which payments name it.
    pub id: AssetId,
    /// The name by which people do, such as `USD`.
    pub code: String,
    /// How many decimals people write. With 2, the amount 1250 is 12.50.
    pub decimals: u8,
    /// Whether its issuer can freeze an owner's outputs of it. This never changes.
    pub freezable: bool,
    /// Who may issue and redeem it.
    pub issuer: Keys,
    /// How much of it exists.
    pub supply: Amount,
}

/// Several keys, of which `need` must sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Keys {
    /// How many of the keys must sign.
    pub need: u8,
    /// The keys, as addresses.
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
            ceilings: self.ceilings.clone(),
        }
    }
}

/// The rules that are in force, with proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RulebookReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// The rulebook, a header that commits to it, and seals on that header.
    pub sealed: SealedRulebook,
}

/// A node's account of itself. It is the one read that a node gives while it is not serving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The hash of the genesis.
    pub network: Hash,
    /// The program's version.
    pub version: String,
    /// Missing while its key is not in the trust map.
    pub name: Option<String>,
    /// The firm that runs it. Missing while its key is not in the trust map.
    pub firm: Option<String>,
    /// Whether it takes part in agreement, and if not, why not.
    pub stage: Stage,
    /// Whether it answers clients.
    pub serving: bool,
    /// The newest ledger that it serves. Missing while it is not serving.
    pub tip: Option<Header>,
    /// How far its disk has come. That is progress and no read: while it is not serving, this can be lower than before.
    pub applied: u64,
    /// How agreement on the next ledger stands.
    pub slot: SlotStatus,
    /// Set while it is catching up.
    pub catch_up: Option<CatchUpStatus>,
    /// Chunks of the genesis and damaged ledgers that it is fetching.
    pub missing_pieces: u64,
    /// Ledgers that a snapshot let it skip. It is fetching them, newest first; until then, ask another node for them.
    pub lacks: Vec<LedgerRange>,
    /// The ledgers whose snapshots it can give to its peers, newest first.
    pub snapshots: Vec<u64>,
    /// It signs nothing up to this slot.
    pub fence: u64,
    /// Set if its vote journal shows that it had closed ledgers after `applied`, up to this one at least. It needs them back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_up_to: Option<u64>,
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
    /// Whether it sends clients away because a sync of its disk has taken 1.5 s or more.
    #[serde(default)]
    pub slow_disk: bool,
    /// Missing until a payment that it took on is confirmed.
    pub wait: Option<Wait>,
    /// What it has done since it started.
    pub counters: Counters,
    /// Missing if it keeps no indexes.
    pub index: Option<IndexStatus>,
    /// Missing if its data folder has no budget.
    pub disk: Option<DiskStatus>,
}

/// What a node is doing, as far as agreement goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has not yet heard from a quorum since it started.
    Starting,
    /// It is fetching ledgers that its peers have closed.
    CatchingUp,
    /// It is a validator that may have forgotten its own votes, so it follows in silence until it is past them.
    Amnesia,
    /// It is a validator that takes part in agreement.
    Voting,
    /// It is a watcher, or is not in the trust map.
    Following,
}

/// The slot after the tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotStatus {
    /// The step of agreement that the node is at, for people.
    pub phase: String,
    /// It rises each time that the slot moves on to another leader.
    pub round: u32,
    /// The node that leads that round.
    pub leader: Option<String>,
    /// How long ago its proposal was due.
    pub open_ms: u64,
    /// Whose statement it lacks for its next step; while starting, whose recovery response.
    pub waiting_for: Vec<String>,
    /// Linked validators that say that they are more than a window of ledgers further. If the node is stuck, the network
    /// has then probably gone on without it.
    #[serde(default)]
    pub left_behind_by: Vec<String>,
    /// Set while the slot is stuck and the node is silent in it because it lost its vote journal. If no other validator
    /// can be brought back, this is the value to give the setting of the same name.
    /// An override spends one firm of the charter's `rollback_margin`, or of its `safety_margin` if none of that is left.
    pub override_amnesia_from: Option<u64>,
}

/// How far a node has come in catching up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CatchUpStatus {
    /// The ledger that it began at.
    pub from: u64,
    /// The ledger that it is heading for.
    pub target: u64,
    /// An estimate of the time that this will still take, once there is one.
    pub left_ms: Option<u64>,
    /// Set while it fetches the snapshot of ledger `target`.
    pub snapshot: Option<SnapshotProgress>,
}

/// How far a node has come in fetching a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotProgress {
    /// How many parts it has.
    pub parts_done: u64,
    /// It rises at first, as the node learns what the snapshot holds.
    pub parts_left: u64,
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerRange {
    /// The sequence of the first ledger.
    pub first: u64,
    /// The sequence of the last.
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
    /// Payments in the ledgers that it applied.
    pub payments_confirmed: u64,
    /// Its own votes and acceptances.
    pub statements_signed: u64,
    /// Batches that it made of its clients' payments.
    pub batches_cut: u64,
    /// Batches that it had to ask for.
    pub batches_fetched: u64,
}

/// A node whose clock is more than two seconds from the median of the validators'.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WrongClock {
    /// The node's name.
    pub node: String,
    /// Negative if it is behind.
    pub ahead_ms: i64,
}

/// How long the latest payments that a node took on waited for "confirmed".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    /// How many payments that is.
    pub payments: u32,
    /// Half of them waited no longer than this.
    pub p50_ms: u64,
    /// 99% of them waited no longer than this.
    pub p99_ms: u64,
}

/// How far a node's indexes by payment and by address have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexStatus {
    /// The last ledger that is in the indexes.
    pub indexed: u64,
    /// Whether it answers questions about addresses.
    pub serving: bool,
}

/// A node's data folder, beside its budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskStatus {
    /// The size of the data folder, indexes included.
    pub folder_bytes: u64,
    /// The size that its operator wants it to stay within.
    pub budget_bytes: u64,
    /// What no pruning can free: the room for the unspent outputs, the state and the indexes. Without an archive, all of it.
    pub needed_bytes: u64,
    /// Whether that is over three quarters of the budget, which should then be raised.
    pub is_tight: bool,
}

/// The validators that a node has caught contradicting themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceList {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// One entry for each contradiction that the node has kept.
    pub evidence: Vec<EvidenceInfo>,
}

/// Two things that one validator signed, and that no honest one could both have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceInfo {
    /// The validator's key.
    pub liar: PublicKey,
    /// Missing if the key has left the trust map.
    pub name: Option<String>,
    /// The slot or ledger that both are about.
    pub slot: u64,
    /// What the two things are.
    pub kind: EvidenceKind,
    /// The two, written out for people.
    pub said: Vec<String>,
    /// The two with their signatures, in their canonical bytes, in hexadecimal. Anyone can check them.
    pub proof: String,
}

/// What a validator contradicted itself in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EvidenceKind {
    /// Its statements in agreement on one slot.
    Statements,
    /// Its seals, on two different headers of one sequence.
    Seals,
}

/// What one node has seen in the last 24 hours, or since it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// Oldest first. Those in which it was not serving are left out.
    pub minutes: Vec<Minute>,
}

/// What one node saw in one minute.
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
