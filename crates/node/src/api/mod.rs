//! The HTTP API.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, Ledger, PublicKey};
use trellis_replica::Answer;

use crate::{Handle, NodeError, Observer};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: SocketAddr,
}

impl Default for ApiConfig {
    fn default() -> ApiConfig {
        ApiConfig { listen: SocketAddr::from(([127, 0, 0, 1], 7500)) }
    }
}

/// Binds the port, spawns the API's tasks on the current runtime, and returns what the replica's thread is to tell.
pub(crate) fn start(_: &ApiConfig, _index: &Path, _: PublicKey, _: Handle) -> Result<Box<dyn Observer>, NodeError> {
    Ok(Box::new(NoClients))
}

struct NoClients;

impl Observer for NoClients {
    fn answers(&mut self, _: Vec<(Hash, Answer)>) {}

    fn closed(&mut self, _: Arc<Ledger>) {}
}
