//! Dividing up the process's limit on open files.
//!
//! Anyone can open connections to a port, and each takes a file descriptor. If they could take the last one, a
//! node's store could open no file, and the node would stop. So each port gets a fixed share of the limit.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Below this, the ports get fewer connections than they would otherwise allow.
const RECOMMENDED: usize = 8_192;

/// Raises the soft limit to the hard one. Three connections for each peer and the store's files soon pass the usual 1,024.
pub fn raise_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let raised = Rlimit {
        current: maximum,
        maximum,
    };
    _ = setrlimit(Resource::Nofile, raised);
    if limit() < RECOMMENDED {
        tracing::warn!(
            limit = limit(),
            "the limit on open files is low, so this program allows fewer connections; raise it to {RECOMMENDED} or more"
        );
    }
}

/// Inbound connections to the peer port that have not yet proved a member's key.
pub fn max_handshakes() -> usize {
    (limit().min(RECOMMENDED) / 8).max(1)
}

pub fn max_api_connections() -> usize {
    (limit().min(RECOMMENDED) / 4).max(1)
}

/// For a gateway's own back end, whose requests may each keep a connection while they wait for a ledger.
pub fn max_back_end_connections() -> usize {
    (limit() / 2).clamp(1, 2 * RECOMMENDED)
}

fn limit() -> usize {
    let current = getrlimit(Resource::Nofile).current;
    current.map_or(usize::MAX, |limit| limit.try_into().unwrap_or(usize::MAX))
}
