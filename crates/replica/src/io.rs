//! What goes into a replica, and what comes out.

use std::sync::{Arc, Weak};

use trellis_ledger::trust::Roster;
use trellis_ledger::{Batch, Checked, Diverged, Hash, Ledger, PublicKey};

use crate::{Answer, Fetched, HistoryRequest, Message, SafetyCheck, SafetyResult, StorageError};

/// The time, by two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never goes backward. All timers run on it.
    pub steady_ms: u64,
    /// Since the Unix epoch. Only close times and batch numbers come from it.
    pub wall_ms: u64,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// `from` is the key that the link proved. It need not be in the trust map that this node knows so far.
    Message {
        from: PublicKey,
        message: Message,
    },
    /// Messages on every channel can now reach this peer.
    LinkUp(PublicKey),
    LinkDown(PublicKey),
    /// The outcome of [`Effect::Check`].
    Checked {
        batch: Hash,
        checked: Vec<Checked>,
    },
    /// The outcome of [`Effect::CheckSafety`].
    SafetyChecked(SafetyResult),
}

/// Whatever an effect depends on is already durable.
#[derive(Clone, Debug)]
pub enum Effect {
    Send {
        to: Vec<PublicKey>,
        message: Message,
    },
    /// Run [`trellis_ledger::check_batches`] on this, together with others for as long as nobody is waiting, and then
    /// [`crate::mark_funded`]. Each must be answered by an [`Input::Checked`].
    Check(Batch),
    /// A ledger is about to need every batch that is still unchecked.
    HurryChecks,
    /// Call [`Fetched::prepare`] if a core is free. It needs no answer, and may be left undone.
    Prepare(Weak<Fetched>),
    /// Run this on its tier's own worker, below live work in priority. Each must be answered by an [`Input::SafetyChecked`].
    CheckSafety(SafetyCheck),
    /// Send `to` what [`crate::serve`] gives, below live work in priority.
    Serve {
        to: PublicKey,
        request: HistoryRequest,
    },
    /// This node's last answers to payments that it had answered with [`Answer::Pending`].
    Answers(Vec<(Hash, Answer)>),
    /// The next ledger. Clients may see it only once [`crate::Replica::is_serving`].
    Closed(Arc<Ledger>),
    /// The nodes to keep links with: first at the start, then whenever the trust map changes.
    Roster(Arc<Roster>),
}

/// Why a replica stopped. It must not be used afterwards.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "{0}, though this node's quorum sealed it; audit the data folder, and start again from an empty one"
    )]
    Diverged(#[from] Diverged),
    #[error(
        "the network has run version {in_force} of the protocol since ledger {sequence} at the latest, and this node can \
         run only up to version {newest}. Install a newer program, or raise `newest_protocol` in the configuration if \
         that is set, and start it on the same data folder"
    )]
    Outdated {
        sequence: u64,
        in_force: u16,
        newest: u16,
    },
    #[error(
        "the ledger has forked: this node closed ledger {sequence} as {ours}, but validators that satisfy its quorum set \
         sealed {theirs}. It will not run on this data folder again. Keep the folder, audit it, and tell the other firms; \
         once they agree on a chain, start from an empty folder"
    )]
    Forked {
        sequence: u64,
        ours: Hash,
        theirs: Hash,
    },
    #[error(
        "this node's peers have gone on with the restart {0}, which is not installed here. If someone you trust confirms \
         it, get its file, run `trellis recover install`, and start the node on the same data folder"
    )]
    RestartNotInstalled(Hash),
    /// This is no failure. The driver opens the store again, and starts a new replica.
    #[error("it has fetched the snapshot of ledger {0}, and goes on from there")]
    SnapshotFetched(u64),
    #[error(
        "the snapshot of ledger {0} is malformed, though validators that satisfy this node's quorum set signed it; \
         tell the other firms"
    )]
    UnsoundSnapshot(u64),
}
