//! Where a test harness can reach into a node. `trellis` itself runs with `Hooks::default()`, which changes nothing.

use std::sync::Arc;
use std::time::Duration;

use trellis_ledger::PublicKey;
use trellis_net::LinkCap;
use trellis_replica::{Message, Tuning};
use trellis_store::Disk;

#[derive(Clone, Default)]
pub struct Hooks {
    /// Stands in for the data folder's real disk.
    pub disk: Option<Arc<dyn Disk>>,
    /// Is put around the data folder's disk, and around the vote mark's.
    pub wrap_disks: Option<Arc<DiskWrapper>>,
    pub tuning: Tuning,
    pub interceptor: Option<Arc<dyn Interceptor>>,
    /// Caps what the node sends to all its peers together.
    pub upload_mbit_s: Option<f64>,
    /// All that the node sends and receives crosses this, to and from peers and clients alike.
    pub link_cap: Option<Arc<LinkCap>>,
    /// Makes the node stand in for a later release, which can also run the next version of the protocol. That version
    /// has the same rules, and exists only so that upgrades can be tested.
    pub runs_next_protocol: bool,
}

pub type DiskWrapper = dyn Fn(Arc<dyn Disk>) -> Arc<dyn Disk> + Send + Sync;

impl Hooks {
    pub(crate) fn wrapped(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        (self.wrap_disks.iter()).fold(disk, |disk, wrap| wrap(disk))
    }
}

/// Takes a message and its receivers, and sends it as it is.
pub type Sender<'a> = &'a mut dyn FnMut(Vec<PublicKey>, Message);

/// Stands between a node and its links. It is called from several threads, and must not block.
pub trait Interceptor: Send + Sync {
    /// The node wants to send `message`. Only what is given to `send` goes out.
    fn outgoing(&self, to: Vec<PublicKey>, message: Message, send: Sender);

    /// Whether the node is to receive `message`.
    fn incoming(&self, from: PublicKey, message: &Message, send: Sender) -> bool;

    /// How long a message to this peer waits before it leaves. It never overtakes an earlier one of its channel.
    /// This may be called from within a [`Sender`], so it must take no lock that the other two hold.
    fn delay(&self, to: &PublicKey) -> Duration;

    /// Stands in for a thin uplink. A connection has `waiting_bytes` to write, and is told how many of them may leave next,
    /// and after how long. With `None` all leave at once.
    fn pace(&self, waiting_bytes: usize) -> Option<(usize, Duration)>;
}
