//! The order in which a turn takes in what has arrived, and what it leaves for a later turn.
//!
//! Our own events go first, then peers' votes, their batches, clients' payments, peers' errands, and last clients' reads, such as
//! status checks. Among peers, firms take turns while their [`Shares`] last. What waits keeps its place in its sender's
//! [share of the intake](super::share_of_intake), so a peer whose queue is full is not read, and TCP slows it alone.

use std::collections::VecDeque;

use trellis_ledger::PublicKey;

use super::cost::{Class, Cost};
use super::reading::MAX_WAITING_MESSAGES;
use super::round_robin::RoundRobin;
use super::shares::Shares;
use crate::Input;

/// Errands come in the same socket as votes, and a liar can make an honest node pass some on. So beyond this many the oldest
/// is dropped, for as long as the firm's share of votes pays for reading them.
const MAX_WAITING_ERRANDS: usize = MAX_WAITING_MESSAGES / 2;

/// On whose behalf a piece of work is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Own,
    LinkDown(PublicKey),
    Peer(PublicKey, Class),
    Payments,
    Read,
}

impl Source {
    pub fn of(input: &Input) -> Source {
        match input {
            Input::Message { from, message } => Source::Peer(*from, Class::of(message)),
            Input::LinkDown(peer) => Source::LinkDown(*peer),
            _ => Source::Own,
        }
    }
}

/// A driver pushes all that has arrived, and hands the replica whatever it can then pop. The replica charges for each.
pub struct Scheduler<T> {
    own: VecDeque<T>,
    /// By class.
    peers: [RoundRobin<T>; 3],
    /// The API has given each client its part of these two.
    payments: VecDeque<T>,
    reads: VecDeque<T>,
}

impl<T> Default for Scheduler<T> {
    fn default() -> Scheduler<T> {
        Scheduler {
            own: VecDeque::new(),
            peers: Default::default(),
            payments: VecDeque::new(),
            reads: VecDeque::new(),
        }
    }
}

impl<T> Scheduler<T> {
    pub fn push(&mut self, shares: &mut Shares, source: Source, item: T) {
        match source {
            Source::Own => self.own.push_back(item),
            // What came on an old link must not pass for the word of a process that has since started, perhaps on an old disk.
            Source::LinkDown(node) => {
                let [votes, lanes, _errands] = self.peers.each_mut().map(|it| it.remove(&node));
                self.own
                    .extend(votes.into_iter().chain(lanes).chain([item]));
            }
            Source::Payments => self.payments.push_back(item),
            Source::Read => self.reads.push_back(item),
            Source::Peer(node, class) => {
                let firm = shares.firm_of(&node);
                let queue = self.peers[class as usize].push(firm, node, item);
                if class == Class::Errands
                    && queue.len() > MAX_WAITING_ERRANDS
                    && (!shares.has_credit(firm, Class::Errands) || shares.holds_back(&node, class))
                    && shares.has_credit(firm, Class::Votes)
                    && shares.charge(firm, Class::Votes, Cost::MESSAGE)
                {
                    queue.pop_front();
                    shares.fine(&node, Cost::DROPPED);
                }
            }
        }
    }

    /// The peers whose messages are queued.
    pub fn waiting(&self) -> impl Iterator<Item = Source> {
        Class::ALL.into_iter().flat_map(|class| {
            self.peers[class as usize]
                .nodes()
                .map(move |node| Source::Peer(node, class))
        })
    }

    /// `None` once all that is left must wait for a round, for which the replica then wakes.
    pub fn pop(&mut self, shares: &Shares) -> Option<T> {
        let mut of_peers = |class| {
            // A start counts on reading a peer's seal before the response that followed it.
            let behind = Vec::from_iter(
                (self.peers[Class::Votes as usize].nodes()).take_while(|_| class == Class::Errands),
            );
            let next = self.peers[class as usize].pop(|firm, node| {
                shares.has_credit(firm, class)
                    && !(class == Class::Errands && behind.contains(node))
                    && !shares.holds_back(node, class)
            });
            next.map(|(_, item)| item)
        };
        (self.own.pop_front())
            .or_else(|| of_peers(Class::Votes))
            .or_else(|| of_peers(Class::Lanes))
            .or_else(|| self.payments.pop_front())
            .or_else(|| of_peers(Class::Errands))
            .or_else(|| self.reads.pop_front())
    }
}
