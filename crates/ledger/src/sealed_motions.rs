//! Proof of each firm's last serial and of the firms' last decision, which a new edit must name. A node that gave too high a
//! serial, or a decision that is yet to come, could keep the signed edit back and undo a later one with it.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};

use crate::buckets::Buckets;
use crate::governance::{Motions, read_motions};
use crate::lanes::Lanes;
use crate::state::STATE;
use crate::{AssetId, Hash, Header, Seal, State};

/// Each firm's latest edit, the bytes that lead from those to a header, and seals on that header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SealedMotions {
    pub header: Header,
    pub seals: Vec<Seal>,
    /// What the header's `state` is the hash of, in hexadecimal.
    pub state: String,
    /// What the `motions` within that is the hash of, in hexadecimal.
    pub motions: String,
}

impl SealedMotions {
    /// Those that the tip of `state` left, as yet without seals.
    pub fn of(state: &State) -> SealedMotions {
        SealedMotions {
            header: state.tip().clone(),
            seals: Vec::new(),
            state: hex::encode(&state.books.committed),
            motions: hex::encode(state.governance().pending_bytes()),
        }
    }

    /// `None` unless the header commits to them. This checks no seal.
    pub fn open(&self) -> Option<Motions> {
        let (hash, _) = self.open_state()?;
        read_motions(&hex::decode(&self.motions).ok()?, hash)
    }

    /// The same bytes also prove who is frozen. This gives the [`list_hash`](crate::Frozen::list_hash) of each asset in
    /// which anybody is, or `None` unless the header commits to them. It checks no seal either.
    pub fn frozen_lists(&self) -> Option<BTreeMap<AssetId, Hash>> {
        let (_, rest) = self.open_state()?;
        let mut rest = &rest[..];
        if !rest.is_empty() {
            Buckets::deserialize_reader(&mut rest).ok()?;
        }
        match rest {
            [] => Some(BTreeMap::new()),
            lists => borsh::from_slice(lists).ok(),
        }
    }

    /// The hash of the motions, and the bytes that follow it.
    fn open_state(&self) -> Option<(Hash, Vec<u8>)> {
        let state = hex::decode(&self.state).ok()?;
        if STATE.hash(&state) != self.header.state {
            return None;
        }
        let mut rest = &state[..];
        let (.., hash): (Hash, Vec<u64>, Lanes, Hash) =
            BorshDeserialize::deserialize_reader(&mut rest).ok()?;
        Some((hash, rest.into()))
    }
}
