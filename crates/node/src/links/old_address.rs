//! Starting without an address that another program has, because the node may have moved since the map that it holds.
//!
//! An address in use usually ends a start, since a second copy of the node must not vote. But a node that has lost its disk
//! holds only the genesis, and casts no vote before it has caught up. So for that one the question can wait until then.

use std::io::ErrorKind::AddrInUse;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trellis_ledger::trust::Roster;
use trellis_ledger::{PublicKey, SecretKey};
use trellis_net::ListenError;
use trellis_replica::{Channel, Recovered};

use super::handshake::{Handshaker, LinkError};
use super::listener::bind;
use super::manager::address_of;
use crate::NodeConfig;

/// A copy of this node on the same machine shows its key well within this time, unless it is frozen.
const ASKING: Duration = Duration::from_secs(2);

pub(crate) struct OldAddress {
    key: PublicKey,
    address: String,
}

impl OldAddress {
    /// `None` if the start is to go as usual.
    pub async fn find(
        config: &NodeConfig,
        key: &SecretKey,
        disk: &Recovered,
    ) -> Option<OldAddress> {
        if config.links.listen.is_some() || disk.journal.as_ref().is_some_and(|it| !it.amnesia) {
            return None;
        }
        let address = address_of(&key.public(), &Some(disk.state.roster().clone()))?;
        bind(&address).err().filter(|it| it.kind() == AddrInUse)?;
        let handshaker = Handshaker::new(config.network, key).ok()?;
        let refuse = |key: &PublicKey| Err(LinkError::Misplaced(*key));
        let asked = handshaker.dial_checking(&address, 0, Channel::Votes, refuse);
        let is_a_copy = matches!(timeout(ASKING, asked).await, Ok(Err(LinkError::Itself)));
        let key = key.public();
        (!is_a_copy).then_some(OldAddress { key, address })
    }

    /// `present` is the map of a node that has caught up.
    pub fn check_has_moved(self, present: Arc<Roster>) -> Result<(), ListenError> {
        let OldAddress { key, address } = self;
        match address_of(&key, &Some(present)).as_ref() == Some(&address) {
            true => Err(ListenError {
                address,
                error: AddrInUse.into(),
            }),
            false => Ok(()),
        }
    }
}
