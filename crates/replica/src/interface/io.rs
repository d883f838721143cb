//! What goes into a replica, and what comes out.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use trellis_ledger::trust::Roster;
use trellis_ledger::{Batch, Checked, Hash, Ledger, PublicKey, Signature};

use crate::{
    Answer, Fetched, HistoryRequest, Message, Recall, Recalled, SafetyCheck, SafetyResult,
};

/// See [`Input::HistoryArriving`].
pub const SLOW_REPLY_MS: u64 = 250;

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
    /// More has come of a reply of history from this peer, which has been arriving for [`SLOW_REPLY_MS`] or longer.
    /// It is given again as often, for as long as bytes keep coming.
    HistoryArriving(PublicKey),
    /// The outcome of [`Effect::Check`].
    Checked {
        batch: Hash,
        checked: Vec<Checked>,
    },
    /// The outcome of [`Effect::CheckSafety`].
    SafetyChecked(SafetyResult),
    /// The outcome of [`Effect::Recall`].
    Recalled(Box<Recalled>),
}

/// What a driver knows of the time between two turns, by the steady clock. See [`crate::Replica::note_listened`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listened {
    /// The votes of the last turn had been written to their sockets by then.
    pub sent_ms: u64,
    /// The sockets of votes have been read since then, and what they held goes into the next turn.
    pub read_ms: u64,
}

/// A validator's seal or early seal on a ledger near the tip. Its signature may be unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sealed {
    pub sequence: u64,
    /// The header's hash.
    pub header: Hash,
    pub signer: PublicKey,
    pub signature: Signature,
    pub is_early: bool,
}

/// The replica gives an effect out only once the write that it depends on is durable.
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
    /// A decided ledger waits for these batches, so their checks go before all others.
    CheckFirst(BTreeSet<Hash>),
    /// We no longer hold these batches, so their checks need no answer.
    DropChecks(BTreeSet<Hash>),
    /// Call [`Fetched::prepare`] if a core is free. It needs no answer, and may be left undone.
    Prepare(Weak<Fetched>),
    /// Run this on its tier's own worker, below live work in priority. Each must be answered by an [`Input::SafetyChecked`].
    CheckSafety(SafetyCheck),
    /// Send `to` what [`crate::serve`] gives, below live work in priority.
    Serve {
        to: PublicKey,
        request: HistoryRequest,
    },
    /// Call [`Recall::read`] on another thread, and give back an [`Input::Recalled`]. It may be lost like any message.
    Recall(Box<Recall>),
    /// This node's last answers to payments that it had answered with [`Answer::Pending`].
    Answers(Vec<(Hash, Answer)>),
    /// The next ledger. Clients may see it only once [`crate::Replica::is_serving`].
    Closed(Arc<Ledger>),
    /// For the clients that wait for a proof. They may see it only once they may see its ledger.
    Sealed(Sealed),
    /// End the links with these peers, with all that is queued on them, and make new ones.
    Relink(Vec<PublicKey>),
    /// The nodes to keep links with: first at the start, then whenever the trust map changes.
    Roster(Arc<Roster>),
}
