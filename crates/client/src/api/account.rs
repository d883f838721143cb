//! Accounts, their actions and transfers, and what ledgers did with those.

use serde::{Deserialize, Serialize};
use trellis_ledger::accounts::{
    Account, Act, Basis, Effect, Outcome, Payee, SealedAccounts, Transfer,
};
use trellis_ledger::{AssetId, Frozen, Hash, PaymentView, PublicKey};
use utoipa::ToSchema;

use super::{Address, Amount, OutputInfo};

/// One account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountInfo {
    /// Where it is paid.
    pub address: Address,
    /// No other account of its sponsor has this name.
    pub name: String,
    /// The member firm that answers for it.
    pub sponsor: String,
    /// How many earlier firms of that name were expelled while they had accounts.
    pub admission: u32,
    /// With the network, the sponsor and the admission, this gives its address.
    pub tag: Hash,
    /// The key that signs its appends.
    pub key: PublicKey,
    /// How often that key has been replaced.
    pub serial: u32,
    /// Where partners reach its holder, by the holder's own word.
    pub urls: Vec<String>,
    /// Whether its sponsor has left the network. It then settles with no other account.
    pub expelled: bool,
    /// One for each asset that it holds.
    pub balances: Vec<AccountBalance>,
    /// All of its log.
    pub basis: Basis,
    /// How many of its initiations and authorizations are open.
    pub open_entries: u32,
}

/// What an account holds of one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountBalance {
    /// The asset's id.
    pub asset: AssetId,
    /// Open transfers reserve none of it.
    pub amount: Amount,
    /// Whether the asset's issuer has frozen it.
    pub frozen: bool,
}

impl AccountInfo {
    /// The account at `address`, under the freezes of the same ledger.
    pub fn new(address: &PublicKey, account: &Account, frozen: &Frozen) -> AccountInfo {
        let balance = |(&asset, &amount)| AccountBalance {
            asset,
            amount: Amount(amount),
            frozen: frozen.contains(asset, address),
        };
        let profile = account.profile().clone();
        AccountInfo {
            address: Address(*address),
            name: profile.name,
            sponsor: profile.origin.sponsor,
            admission: profile.origin.admission,
            tag: profile.origin.tag,
            key: profile.key,
            serial: profile.serial,
            urls: profile.urls,
            expelled: profile.expelled,
            balances: account.balances().iter().map(balance).collect(),
            basis: account.basis(),
            open_entries: account.open_entries() as u32,
        }
    }
}

/// An account as one ledger left it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// The account itself.
    pub account: AccountInfo,
}

/// Some of the accounts, in the order of their addresses' bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountPage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// This page's accounts.
    pub accounts: Vec<AccountInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<Address>,
}

/// All the accounts, with proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealedAccountsReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Verify it against a trust map that you have followed from the genesis.
    pub sealed: SealedAccounts,
}

/// What a payment did as an account's action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActionInfo {
    /// The account that acted.
    pub account: Address,
    /// Which action it is.
    pub kind: ActionKind,
    /// How many transfers it initiated, authorized or cancelled. The ledgers' effects say what came of them.
    pub steps: u32,
    /// The length of its records, which the ledger does not read.
    pub record_bytes: u32,
}

/// The three things that an account can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionKind {
    /// It was opened.
    Open,
    /// It added to its log.
    Append,
    /// It replaced its key.
    Rekey,
}

impl ActionInfo {
    pub(super) fn of(payment: PaymentView) -> Option<ActionInfo> {
        let action = payment.action()?;
        let (kind, steps, record_bytes) = match &action.act {
            Act::Append(it) => (ActionKind::Append, it.steps.len(), it.records.len()),
            Act::Open(_) => (ActionKind::Open, 0, 0),
            Act::Rekey(_) => (ActionKind::Rekey, 0, 0),
        };
        Some(ActionInfo {
            account: Address(action.account),
            kind,
            steps: steps as u32,
            record_bytes: record_bytes as u32,
        })
    }
}

/// A settled transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferInfo {
    /// The account that initiated it.
    pub initiator: Address,
    /// The id of the append that did.
    pub append: Hash,
    /// Its place among that append's steps.
    pub place: u16,
    /// All were made.
    pub moves: Vec<MoveInfo>,
}

/// One move of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoveInfo {
    /// The account that paid.
    pub from: Address,
    /// Who was paid.
    pub to: Address,
    /// Whether that is an account which agreed to it. If not, the move made one of the transfer's outputs.
    pub to_party: bool,
    /// The asset's id.
    pub asset: AssetId,
    /// How much was moved.
    pub amount: Amount,
}

impl From<Transfer> for TransferInfo {
    fn from(transfer: Transfer) -> TransferInfo {
        let moves = transfer.terms.moves.iter().map(|it| {
            let (Payee::Account(to) | Payee::Address(to)) = it.to;
            MoveInfo {
                from: Address(it.from),
                to: Address(to),
                to_party: it.to == Payee::Account(to),
                asset: it.asset,
                amount: Amount(it.amount),
            }
        });
        TransferInfo {
            initiator: Address(transfer.initiator),
            append: transfer.append,
            place: transfer.place,
            moves: moves.collect(),
        }
    }
}

/// One thing that a ledger did to one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EffectInfo {
    /// Whom it concerns.
    pub account: Address,
    /// What happened.
    pub kind: EffectKind,
    /// The id of the action that was `accepted`, or of the transfer whose entry `ended`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<Hash>,
    /// How the entry `ended`. A settled transfer has details and a receipt, as a payment does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
    /// The output that was `credited`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<OutputInfo>,
}

/// What a ledger can do to an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EffectKind {
    /// It accepted one of the account's actions.
    Accepted,
    /// It ended one of the account's initiations or authorizations.
    Ended,
    /// It added an output to the account's balance.
    Credited,
    /// It found that the account's sponsor has left.
    Expelled,
}

impl EffectInfo {
    /// `None` for a payment that is no action, and for a settled transfer, which its parties' results stand for.
    pub fn new(network: &Hash, effect: Effect) -> Option<EffectInfo> {
        let of = |account, kind| EffectInfo {
            account: Address(account),
            kind,
            id: None,
            outcome: None,
            output: None,
        };
        Some(match effect {
            Effect::Applied { payment, .. } => {
                let accepted = of(payment.account()?, EffectKind::Accepted);
                EffectInfo {
                    id: Some(payment.id(network)),
                    ..accepted
                }
            }
            Effect::Settled { .. } => return None,
            Effect::Ended {
                account,
                transfer,
                outcome,
            } => EffectInfo {
                id: Some(transfer),
                outcome: Some(outcome),
                ..of(account, EffectKind::Ended)
            },
            Effect::Credited { number, output } => EffectInfo {
                output: Some((number, output).into()),
                ..of(output.owner, EffectKind::Credited)
            },
            Effect::Expelled { account } => of(account, EffectKind::Expelled),
        })
    }
}

/// Some of what one ledger did to accounts, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EffectPage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// This page's effects.
    pub effects: Vec<EffectInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u32>,
}

/// A request to know how far appends have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgressQuery {
    /// The appends' ids.
    #[schema(max_items = 256)]
    pub ids: Vec<Hash>,
}

/// How far a node has seen appends come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgressReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// For each id, in their order.
    pub progress: Vec<Progress>,
}

/// How far an append has come. None of these is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// It is in no batch here that a ledger could take, and in no recent ledger.
    Unseen,
    /// It is in a batch that waits for a proposal.
    Batched,
    /// A leader has listed that batch, or a ledger has accepted the append.
    Listed,
}
