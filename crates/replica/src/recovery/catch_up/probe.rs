//! Finding out whether the link of a node that trails has become wide enough for the votes.
//!
//! A *probe* asks for headers that we already have, as many as a wide link brings in 30 ms, and sees how long they take.
//! A large one would hold a thin link up for seconds, and a cold connection could not bring it at once. So each peer is
//! first asked for a small one, and then for twice as many for as long as they come quickly.

use trellis_ledger::{Header, PublicKey};

use crate::context::{Context, View};
use crate::recovery::limits::{
    BYTES_PER_PAYMENT, PROBE_EVERY_MS, PROBE_HEADERS, QUICK_PROBES, VOTE_BYTES, WIDE_BYTES_PER_MS,
};
use crate::wire::history::MAX_HEADERS;

/// About what a link must carry for live messages, going by the last ledgers.
pub(super) fn needed_bytes_per_ms(view: &View) -> u64 {
    let senders = view.membership.near_audience | view.membership.federation.voters();
    let senders = match view.hears_no_slice() {
        true => senders & view.roster().validators(),
        false => senders & view.roster().validators() & view.peers.linked(),
    };
    let headers = Vec::from_iter(view.chain.last_ledgers().map(|ledger| &ledger.header));
    let times_ms = headers.iter().map(|header| header.close_time_ms);
    let over_ms = times_ms.clone().max().unwrap_or(0) - times_ms.min().unwrap_or(0);
    let bytes = headers.iter().skip(1).map(|header| {
        VOTE_BYTES * senders.len() as u64 + BYTES_PER_PAYMENT * u64::from(header.confirmed_count)
    });
    bytes.sum::<u64>().checked_div(over_ms).unwrap_or(0)
}

pub(super) struct Probes {
    /// The rate that counts as wide enough.
    pub bytes_per_ms: u64,
    due_ms: u64,
    /// The peer whose last probe was quick but small, and the size of its next.
    growing: Option<(PublicKey, u64)>,
    /// The size of the one that is under way.
    asked: Option<u64>,
    /// How many peers in a row have sent a whole one quickly.
    quick: u32,
}

impl Probes {
    pub fn new(view: &View, bytes_per_ms: u64) -> Probes {
        let most = WIDE_BYTES_PER_MS * (MAX_HEADERS as u64 / 2) / PROBE_HEADERS;
        Probes {
            bytes_per_ms: bytes_per_ms.clamp(WIDE_BYTES_PER_MS, most),
            due_ms: view.now.steady_ms,
            growing: None,
            asked: None,
            quick: 0,
        }
    }

    fn whole_size(&self) -> u64 {
        PROBE_HEADERS * self.bytes_per_ms / WIDE_BYTES_PER_MS
    }

    /// Whom the next request for headers should go to, if it matters.
    pub fn peer(&self) -> Option<PublicKey> {
        self.growing.map(|(peer, _)| peer)
    }

    /// How many headers to ask `peer` for beyond those that we lack, if a probe is due.
    pub fn begin(&mut self, cx: &mut Context, peer: &PublicKey) -> Option<u64> {
        let growing = self.growing.take().filter(|(it, _)| it == peer);
        self.asked = (self.due_ms <= cx.now.steady_ms).then(|| {
            self.due_ms = cx.now.steady_ms + PROBE_EVERY_MS;
            // Every round trip so far may have been measured on a full link, which would make any probe seem quick.
            cx.send(*peer, cx.ping());
            growing.map_or(PROBE_HEADERS, |(_, size)| size)
        });
        self.asked
    }

    /// `from` has sent `count` headers in `took_ms`. Returns whether the link has now proved wide. A liar can be slow, but
    /// cannot be quicker than our link.
    pub fn end(&mut self, view: &View, from: &PublicKey, count: usize, took_ms: u64) -> bool {
        let Some(size) = self.asked.take().filter(|_| count as u64 >= PROBE_HEADERS) else {
            return false;
        };
        let on_the_link_ms = took_ms.saturating_sub(view.peers.least_round_trip_ms(from));
        let usual_ms = PROBE_HEADERS * size_of::<Header>() as u64 / WIDE_BYTES_PER_MS;
        let allowed_ms = usual_ms.max((count * size_of::<Header>()) as u64 / self.bytes_per_ms);
        if on_the_link_ms > allowed_ms {
            self.quick = 0;
            return false;
        }
        self.due_ms = view.now.steady_ms;
        match size < self.whole_size() {
            true => self.growing = Some((*from, self.whole_size().min(2 * size))),
            false => self.quick += 1,
        }
        self.quick >= QUICK_PROBES
    }
}
