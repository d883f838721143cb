//! What every component may read.

use trellis_ledger::trust::Roster;
use trellis_ledger::{Charter, Genesis, Hash, PublicKey, State};
use trellis_quorum::{NodeId, NodeSet};

use super::limits::UNHEARD_MS;
use crate::chain::{Chain, Membership};
use crate::peers::Peers;
use crate::{Config, Now};

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub now: Now,
    pub config: &'a Config,
    /// This node's own key.
    pub key: PublicKey,
    pub chain: &'a Chain,
    /// The chain's state. It and the next three are here for brevity.
    pub state: &'a State,
    pub membership: &'a Membership,
    pub genesis: &'a Genesis,
    pub network: &'a Hash,
    pub peers: &'a Peers,
    /// False while the store lacks some unspent outputs, so that payments cannot be judged.
    pub has_all_outputs: bool,
}

impl<'a> View<'a> {
    /// The sequence of the last ledger that we applied.
    pub fn tip(&self) -> u64 {
        self.state.tip().sequence
    }

    pub fn charter(&self) -> &'a Charter {
        &self.genesis.charter
    }

    pub fn roster(&self) -> &'a Roster {
        &self.membership.roster
    }

    pub fn key_of(&self, node: NodeId) -> PublicKey {
        self.roster().node(node).key
    }

    /// Whether we can take part in slots, voting or not. Otherwise we can only replay what others have sealed.
    pub fn can_follow_slots(&self) -> bool {
        self.membership.me.is_some() && self.has_all_outputs
    }

    /// The validators that keep up with the ledgers. Everyone sends everyone a seal, so this costs no message.
    /// Asking for the ledger before the tip leaves a whole slot for seals to arrive, so that nodes agree on the answer.
    pub fn present(&self) -> NodeSet {
        let others = self.peers.at_least(self.tip().saturating_sub(1));
        (others | self.membership.only_me()) & self.roster().validators()
    }

    /// The peers that do not seem to be cut off from us.
    pub fn recently_heard(&self) -> NodeSet {
        self.peers
            .heard_since(self.now.steady_ms.saturating_sub(UNHEARD_MS))
    }

    /// Whether a blocking set is this many ledgers ahead. Liars alone cannot make it so.
    pub fn is_behind_by(&self, ledgers: u64) -> bool {
        let ahead = self.peers.at_least(self.tip() + ledgers);
        !ahead.is_empty() && self.membership.is_blocking(&ahead)
    }
}
