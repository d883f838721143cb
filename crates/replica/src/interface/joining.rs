//! The one step that a node with an empty disk takes before there can be a replica: fetching the genesis document.
//!
//! Give it the [`Input`]s of links to any nodes of the network, and carry out its sends. Once it yields the genesis,
//! write that to the store without its outputs and start a replica, which fetches those and all the ledgers since.

use std::collections::VecDeque;

use trellis_ledger::{Genesis, Hash, PublicKey};

use crate::{Effect, HistoryReply, HistoryRequest, Input, Message, Now};

/// Each peer gets this long before the next is asked as well.
const TURN_MS: u64 = 500;

pub struct Joining {
    network: Hash,
    /// The linked peers, the next to ask first.
    peers: VecDeque<PublicKey>,
    next_ms: u64,
}

impl Joining {
    pub fn new(network: Hash) -> Joining {
        Joining {
            network,
            peers: VecDeque::new(),
            next_ms: 0,
        }
    }

    pub fn handle(&mut self, input: Input) -> Option<Genesis> {
        match input {
            Input::LinkUp(peer) if !self.peers.contains(&peer) => self.peers.push_back(peer),
            Input::LinkDown(peer) => self.peers.retain(|linked| *linked != peer),
            Input::Message {
                from,
                message: Message::HistoryReply(reply),
            } => match *reply {
                HistoryReply::Genesis(genesis)
                    if genesis.hash() == self.network && genesis.check().is_ok() =>
                {
                    return Some(genesis);
                }
                HistoryReply::Genesis(_) => {
                    tracing::warn!(peer = %from, "a peer sent a genesis with another hash")
                }
                _ => {}
            },
            _ => {}
        }
        None
    }

    pub fn advance(&mut self, now: Now) -> Option<Effect> {
        let peer = self.peers.pop_front_if(|_| self.next_ms <= now.steady_ms)?;
        self.peers.push_back(peer);
        self.next_ms = now.steady_ms + TURN_MS;
        Some(Effect::Send {
            to: vec![peer],
            message: Message::HistoryRequest(HistoryRequest::Genesis),
        })
    }

    /// When `advance` must be called again, on the steady clock, if no input comes first.
    pub fn deadline(&self) -> u64 {
        if self.peers.is_empty() {
            u64::MAX
        } else {
            self.next_ms
        }
    }
}
