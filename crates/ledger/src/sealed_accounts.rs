//! Proof of every account as one ledger left it. A node that lied about a partner's address or URLs could redirect payments.

use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};

use crate::accounts::AccountState;
use crate::state::{STATE, holdings_hash};
use crate::{Hash, Header, Seal, State, encode, merkle};

/// The accounts, the bytes that lead from those to a header, and seals on that header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SealedAccounts {
    pub header: Header,
    pub seals: Vec<Seal>,
    /// What the header's `state` is the hash of, in hexadecimal.
    pub state: String,
    /// The hash of the spent bits.
    pub spent: Hash,
    /// The encoded list of the accounts, by rising addresses, in hexadecimal.
    pub accounts: String,
}

impl SealedAccounts {
    /// Those that the tip of `state` left, as yet without seals.
    pub fn of(state: &State) -> SealedAccounts {
        SealedAccounts {
            header: state.tip().clone(),
            seals: Vec::new(),
            state: hex::encode(&state.books.committed),
            spent: state.books.spent_hash,
            accounts: hex::encode(encode(&Vec::from_iter(state.accounts().states()))),
        }
    }

    /// `None` unless the header commits to just these. This checks no seal.
    ///
    /// A list that is empty proves nothing: a node can pass a state off as one with no accounts.
    pub fn open(&self) -> Option<Vec<AccountState>> {
        let state = hex::decode(&self.state).ok()?;
        let accounts: Vec<AccountState> =
            borsh::from_slice(&hex::decode(&self.accounts).ok()?).ok()?;
        let root = merkle::root(accounts.iter().map(AccountState::hash).collect());
        let holdings = holdings_hash(self.spent, (!accounts.is_empty()).then_some(root));
        let is_true = STATE.hash(&state) == self.header.state
            && Hash::deserialize_reader(&mut &state[..]).ok()? == holdings;
        is_true.then_some(accounts)
    }
}
