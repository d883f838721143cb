//! Proof of each firm's last serial and of the firms' last decision, which a new edit must name. A node that gave too high a
//! serial, or a decision that is yet to come, could keep the signed edit back and undo a later one with it.

use serde::{Deserialize, Serialize};

use crate::governance::{Motions, read_motions};
use crate::lanes::Lanes;
use crate::state::STATE;
use crate::{Hash, Header, Seal, State};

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
        let state = hex::decode(&self.state).ok()?;
        if STATE.hash(&state) != self.header.state {
            return None;
        }
        let (.., hash): (Hash, Vec<u64>, Lanes, Hash) =
            borsh::BorshDeserialize::deserialize(&mut &state[..]).ok()?;
        read_motions(&hex::decode(&self.motions).ok()?, hash)
    }
}
