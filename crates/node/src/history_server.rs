//! Serves history to peers that are behind: below live work in priority, and at a limited rate.
//!
//! An archive may hang. So what may need it has a thread of its own, and holds up nobody who wants recent ledgers.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use trellis_ledger::PublicKey;
use trellis_replica::{History, HistoryReply, HistoryRequest, Message, serve};

use crate::links::LinkTable;
use crate::threads::{Priority, Thread};

/// Requests of one peer that may wait. It bounds the queue too, since only peers with a link can ask.
const MAX_PEER_REQUESTS: usize = 16;
const MAX_BYTES_PER_S: f64 = 64e6;
/// How soon to look again when every peer that is asking has yet to take its earlier replies.
const BACKLOG_PAUSE: Duration = Duration::from_millis(10);

pub(crate) struct HistoryServer {
    at_hand: Arc<Queue>,
    archived: Arc<Queue>,
    _threads: [Thread; 2],
}

/// The requests that wait for one thread.
struct Queue {
    links: Arc<LinkTable>,
    /// `None` once it is to stop.
    requests: Mutex<Option<VecDeque<(PublicKey, HistoryRequest)>>>,
    woken: Condvar,
    /// When what both threads have sent will have been paid for.
    paid_until: Arc<Mutex<Instant>>,
}

impl HistoryServer {
    pub fn start(history: Arc<dyn History>, links: Arc<LinkTable>) -> io::Result<HistoryServer> {
        let paid_until = Arc::new(Mutex::new(Instant::now()));
        let [at_hand, archived] = [(); 2].map(|()| {
            Arc::new(Queue {
                links: links.clone(),
                requests: Mutex::new(Some(VecDeque::new())),
                woken: Condvar::new(),
                paid_until: paid_until.clone(),
            })
        });
        let (first, second, read) = (at_hand.clone(), archived.clone(), history.clone());
        let server = Thread::spawn("history-server", Priority::Background, move || {
            while let Some((to, request)) = first.next_request() {
                match may_need_archive(&*read, request) {
                    true => second.push(to, request),
                    false => first.answer(&*read, to, request),
                }
            }
        })?;
        let second = archived.clone();
        let old_server = Thread::spawn("history-old", Priority::Background, move || {
            while let Some((to, request)) = second.next_request() {
                second.answer(&*history, to, request);
            }
        });
        let old_server = old_server.inspect_err(|_| at_hand.stop())?;
        Ok(HistoryServer {
            at_hand,
            archived,
            _threads: [server, old_server],
        })
    }

    pub fn serve(&self, to: PublicKey, request: HistoryRequest) {
        self.at_hand.push(to, request);
    }
}

fn may_need_archive(history: &dyn History, request: HistoryRequest) -> bool {
    let earliest = match request {
        HistoryRequest::Genesis | HistoryRequest::SnapshotPart { .. } => return false,
        HistoryRequest::GenesisChunk(_) | HistoryRequest::MapChanges { .. } => return true,
        HistoryRequest::Headers { from } | HistoryRequest::HeaderRun { from } => {
            from.saturating_sub(1)
        }
        HistoryRequest::Ledgers { from, .. } | HistoryRequest::Bodies { from, .. } => from,
        HistoryRequest::EarlierLedgers { first, .. } => first,
    };
    // The genesis's header is always at hand, whatever has become of the ledgers after it.
    history.is_only_archived(earliest.max(1)).unwrap_or(true)
}

impl Queue {
    fn push(&self, to: PublicKey, request: HistoryRequest) {
        let mut requests = self.requests.lock();
        let has_room = |requests: &&mut VecDeque<(PublicKey, _)>| {
            requests.iter().filter(|(peer, _)| *peer == to).count() < MAX_PEER_REQUESTS
        };
        if let Some(requests) = requests.as_mut().filter(has_room) {
            requests.push_back((to, request));
            self.woken.notify_one();
        } else {
            drop(requests);
            self.reply(to, HistoryReply::Unavailable(request));
        }
    }

    fn answer(&self, history: &dyn History, to: PublicKey, request: HistoryRequest) {
        let began = Instant::now();
        let reply = serve(history, request).unwrap_or_else(|error| {
            tracing::warn!(?request, "cannot serve history: {error}");
            HistoryReply::Unavailable(request)
        });
        let bytes = borsh::object_length(&reply).unwrap_or_default();
        self.reply(to, reply);
        let mut paid_until = self.paid_until.lock();
        let until = paid_until.max(began) + Duration::from_secs_f64(bytes as f64 / MAX_BYTES_PER_S);
        *paid_until = until;
        drop(paid_until);
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
    }

    fn stop(&self) {
        *self.requests.lock() = None;
        self.woken.notify_one();
    }

    /// The oldest request whose sender's link has room for a reply. That sender's others go to the back, so that one
    /// who asks for much cannot make the rest time out.
    fn next_request(&self) -> Option<(PublicKey, HistoryRequest)> {
        let mut requests = self.requests.lock();
        loop {
            let waiting = requests.as_mut()?;
            match waiting
                .iter()
                .position(|(peer, _)| self.links.has_room_for_history(peer))
            {
                Some(place) => {
                    let (served, request) = waiting.remove(place)?;
                    waiting
                        .make_contiguous()
                        .sort_by_key(|(peer, _)| *peer == served);
                    return Some((served, request));
                }
                None if waiting.is_empty() => self.woken.wait(&mut requests),
                None => drop(self.woken.wait_for(&mut requests, BACKLOG_PAUSE)),
            }
        }
    }

    fn reply(&self, to: PublicKey, reply: HistoryReply) {
        self.links
            .send(vec![to], Message::HistoryReply(Box::new(reply)));
    }
}

impl Drop for HistoryServer {
    fn drop(&mut self) {
        self.at_hand.stop();
        self.archived.stop();
    }
}
