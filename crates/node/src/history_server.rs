//! Serves history to peers that are behind: below live work in priority, and at a limited rate.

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
    shared: Arc<Shared>,
    _thread: Thread,
}

struct Shared {
    links: Arc<LinkTable>,
    /// `None` once it is to stop.
    requests: Mutex<Option<VecDeque<(PublicKey, HistoryRequest)>>>,
    woken: Condvar,
}

impl HistoryServer {
    pub fn start(history: Arc<dyn History>, links: Arc<LinkTable>) -> io::Result<HistoryServer> {
        let shared = Arc::new(Shared {
            links,
            requests: Mutex::new(Some(VecDeque::new())),
            woken: Condvar::new(),
        });
        let server = shared.clone();
        let thread = Thread::spawn("history-server", Priority::Background, move || {
            server.work(&*history)
        })?;
        Ok(HistoryServer {
            shared,
            _thread: thread,
        })
    }

    pub fn serve(&self, to: PublicKey, request: HistoryRequest) {
        let mut requests = self.shared.requests.lock();
        let has_room = |requests: &&mut VecDeque<(PublicKey, _)>| {
            requests.iter().filter(|(peer, _)| *peer == to).count() < MAX_PEER_REQUESTS
        };
        if let Some(requests) = requests.as_mut().filter(has_room) {
            requests.push_back((to, request));
            self.shared.woken.notify_one();
        } else {
            drop(requests);
            self.shared.reply(to, HistoryReply::Unavailable(request));
        }
    }
}

impl Shared {
    fn work(&self, history: &dyn History) {
        while let Some((to, request)) = self.next_request() {
            let began = Instant::now();
            let reply = serve(history, request).unwrap_or_else(|error| {
                tracing::warn!(?request, "cannot serve history: {error}");
                HistoryReply::Unavailable(request)
            });
            let bytes = borsh::object_length(&reply).unwrap_or_default();
            self.reply(to, reply);
            let share = Duration::from_secs_f64(bytes as f64 / MAX_BYTES_PER_S);
            std::thread::sleep(share.saturating_sub(began.elapsed()));
        }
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
        *self.shared.requests.lock() = None;
        self.shared.woken.notify_one();
    }
}
