//! What the API has read from the replica, until the ledgers that it reflects are durable.

use trellis_replica::{Gate, Replica};

#[derive(Default)]
pub(crate) struct HeldReads(Gate<Box<dyn FnOnce() + Send>>);

impl HeldReads {
    /// `show` hands the API something that has just been read from `replica`.
    pub fn hold(&mut self, replica: &Replica, show: impl FnOnce() + Send + 'static) {
        self.0.hold(replica.last_write(), Box::new(show));
    }

    pub fn release(&mut self, replica: &Replica) {
        (self.0.release(replica.published_write())).for_each(|show| show());
    }
}
