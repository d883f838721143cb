//! Fetching the bodies of proved headers. Each is checked alone against its header, so a bad one names its sender.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use trellis_ledger::{Header, Ledger, PublicKey};

use super::body_sizes::BodySizes;
use super::limits::{
    EMPTY_BODY_BYTES, LEAST_REQUESTS, OVERTAKEN_TIMEOUT_MS, OVERTAKERS, PROMPT_LEAD, PROMPT_MS,
    REQUEST_BYTES, REST_MS, THIN_LEDGERS, THIN_REQUESTS_OF_ONE, WINDOW_BYTES, WINDOW_REQUESTS,
};
use super::sources::Sources;
use crate::basics::rng::SeededRng;
use crate::context::peers::Peers;
use crate::wire::history::MAX_LEDGERS;
use crate::{Fetched, HistoryRequest, Now};

struct Request {
    peer: PublicKey,
    count: u64,
    /// The likely size of its reply.
    bytes: u64,
    sent_ms: u64,
    until_ms: u64,
    overtakers: usize,
}

impl Request {
    fn late_ms(&self) -> u64 {
        if self.overtakers >= OVERTAKERS {
            self.until_ms.min(self.sent_ms + OVERTAKEN_TIMEOUT_MS)
        } else {
            self.until_ms
        }
    }
}

#[derive(Default)]
pub(super) struct Downloads {
    /// By their first sequence.
    asked: BTreeMap<u64, Request>,
    ready: BTreeMap<u64, Arc<Fetched>>,
    /// Those up to this one have been offered for preparing.
    offered: u64,
    prompt_lead: usize,
    /// The end of the furthest request that was given up, whose answer may yet come.
    given_up_below: u64,
    /// The sender of headers that are not proved yet. Anyone else would be blamed for bodies that do not fit false ones.
    only_from: Option<PublicKey>,
}

impl Downloads {
    pub fn only_from(peer: PublicKey) -> Downloads {
        Downloads {
            only_from: Some(peer),
            ..Downloads::default()
        }
    }

    /// For once the headers are proved.
    pub fn opened_to_all(self) -> Downloads {
        Downloads {
            only_from: None,
            ..self
        }
    }

    /// The requests to send now: for what has timed out, and for as much more as the window allows.
    pub fn requests(
        &mut self,
        now: Now,
        proved: &VecDeque<Header>,
        peers: &Peers,
        sources: &mut Sources,
        rng: &mut SeededRng,
    ) -> Vec<(PublicKey, HistoryRequest)> {
        let is_late = |_: &u64, it: &mut Request| {
            (sources.downlink).gives_up(now, it.peer, it.sent_ms, &mut it.until_ms)
                || it.late_ms() <= now.steady_ms
        };
        for (from, late) in Vec::from_iter(self.asked.extract_if(.., is_late)) {
            self.given_up_below = self.given_up_below.max(from + late.count);
            sources.timed_out(now, late.peer);
            self.prompt_lead = self.prompt_lead.saturating_sub(1);
        }
        // Guesses leave out the payments that a ledger passed over, so what has really come is bounded too.
        let held_bytes: usize = self.ready.values().map(|fetched| fetched.size).sum();
        let width = if self.prompt_lead >= PROMPT_LEAD {
            2
        } else {
            1
        };
        let most_spans = if held_bytes as u64 >= WINDOW_BYTES {
            1
        } else {
            width * WINDOW_REQUESTS
        };
        // A thin link must not stand idle while a request travels, even if only one peer can be asked.
        let (of_each, most_ledgers) = match sources.downlink.is_thin(now) {
            true => (THIN_REQUESTS_OF_ONE, THIN_LEDGERS),
            false => (width, MAX_LEDGERS),
        };
        let most_bytes = width as u64 * WINDOW_BYTES;
        let (mut requests, mut window_bytes, mut spans, mut index) = (Vec::new(), 0, 0, 0);
        while let Some(first) = proved
            .get(index)
            .filter(|_| window_bytes < most_bytes && spans < most_spans)
        {
            let from = first.sequence;
            let (count, bytes) = self.span(proved, index, most_ledgers, &sources.body_sizes);
            let is_wanted = !self.ready.contains_key(&from) && !self.asked.contains_key(&from);
            let candidates = || match self.only_from {
                Some(peer) => sources.usable(now, [peer].into_iter()),
                None => sources.candidates(now, peers, from + count - 1),
            };
            if is_wanted
                && self.has_room(sources.downlink.most_awaited_bytes(now))
                && let Some(peer) = sources.quickest(now, &self.free(candidates(), of_each), rng)
            {
                let (sent_ms, until_ms) = (now.steady_ms, sources.deadline_ms(now, &peer, bytes));
                self.asked.insert(
                    from,
                    Request {
                        peer,
                        count,
                        bytes: bytes + count * EMPTY_BODY_BYTES,
                        sent_ms,
                        until_ms,
                        overtakers: 0,
                    },
                );
                let count = count as u32;
                requests.push(match sources.downlink.is_slow(now) {
                    true => (peer, HistoryRequest::Bodies { from, count }),
                    false => (peer, HistoryRequest::Ledgers { from, count }),
                });
            }
            (window_bytes, spans, index) =
                (window_bytes + bytes, spans + 1, index + count as usize);
        }
        requests
    }

    /// How many ledgers from `proved[index]` on belong together, as held, asked for or wanted, and their likely size.
    fn span(
        &self,
        proved: &VecDeque<Header>,
        index: usize,
        most: u32,
        sizes: &BodySizes,
    ) -> (u64, u64) {
        let from = proved[index].sequence;
        let (asked, is_ready) = (
            self.asked.get(&from).map(|request| request.count),
            self.ready.contains_key(&from),
        );
        let (mut count, mut bytes) = (0, 0);
        for header in proved
            .range(index..)
            .take(asked.unwrap_or(most.into()) as usize)
        {
            let differs = self.asked.contains_key(&header.sequence)
                || self.ready.contains_key(&header.sequence) != is_ready;
            if count > 0 && asked.is_none() && (differs || bytes >= REQUEST_BYTES) {
                break;
            }
            (count, bytes) = (count + 1, bytes + sizes.guess(header));
        }
        (count, bytes)
    }

    fn has_room(&self, most_bytes: u64) -> bool {
        self.asked.len() < LEAST_REQUESTS
            || self.asked.values().map(|it| it.bytes).sum::<u64>() < most_bytes
    }

    /// Those of `peers` that have fewer than `width` requests open, and how many they have.
    fn free(&self, peers: Vec<PublicKey>, width: usize) -> Vec<(PublicKey, usize)> {
        let open = |peer: PublicKey| {
            self.asked
                .values()
                .filter(|request| request.peer == peer)
                .count()
        };
        peers
            .into_iter()
            .map(|peer| (peer, open(peer)))
            .filter(|(_, open)| *open < width)
            .collect()
    }

    pub fn receive(
        &mut self,
        now: Now,
        from: PublicKey,
        ledgers: Vec<Ledger>,
        proved: &VecDeque<Header>,
        sources: &mut Sources,
    ) {
        let Some(first) = proved.front().map(|header| header.sequence) else {
            return;
        };
        if self.only_from.is_some_and(|it| it != from) {
            return;
        }
        // A peer answers in the order in which it was asked.
        let open = self
            .asked
            .iter()
            .filter(|(_, request)| request.peer == from);
        let sent_ms = open.clone().map(|(_, request)| request.sent_ms).min();
        let is_whole = { open }.any(|(first, request)| {
            ledgers
                .iter()
                .map(|ledger| ledger.header.sequence)
                .eq(*first..first + request.count)
        });
        // A late answer is as good as any, but nobody can make us hold more than we asked for.
        let wanted_below = self
            .asked
            .last_key_value()
            .map_or(first, |(from, request)| from + request.count)
            .max(self.given_up_below);
        // An open slot asks for its one ledger too. That answer says nothing of a longer request, whose own is still to come.
        let is_for_a_slot = matches!(&ledgers[..], [only]
            if self.asked.get(&only.header.sequence).is_some_and(|it| it.count > 1)
                && only.size() < REQUEST_BYTES as usize);
        let mut news = Vec::new();
        for ledger in ledgers
            .into_iter()
            .filter(|ledger| (first..wanted_below).contains(&ledger.header.sequence))
        {
            let sequence = ledger.header.sequence;
            if proved.get((sequence - first) as usize) != Some(&ledger.header)
                || ledger.check_body().is_err()
            {
                self.forget_requests_to(&from);
                return sources.pass_over(
                    now,
                    from,
                    "it sent a ledger that its seals do not prove",
                );
            }
            news.extend((!self.ready.contains_key(&sequence)).then_some(sequence));
            self.ready
                .entry(sequence)
                .or_insert_with(|| Arc::new(Fetched::new(ledger)));
            match is_for_a_slot {
                true => self.ask_only_after(sequence),
                false => drop(self.asked.remove(&sequence)),
            }
        }
        let came = news.iter().map(|sequence| &self.ready[sequence]);
        (sources.body_sizes).learn(came.map(|it| (&it.ledger.header, it.size)));
        if let Some(sent_ms) = sent_ms.filter(|_| !news.is_empty() && !is_for_a_slot) {
            let took_ms = now.steady_ms.saturating_sub(sent_ms);
            sources.answered(now, from, is_whole.then_some(took_ms));
            self.prompt_lead = match took_ms {
                ..=PROMPT_MS => (self.prompt_lead + 1).min(2 * PROMPT_LEAD),
                _ => self.prompt_lead.saturating_sub(1),
            };
            // On a thin link of our own, it is mere chance which reply gets through first.
            let is_thin = sources.downlink.is_thin(now);
            self.asked
                .values_mut()
                .filter(|other| other.sent_ms <= sent_ms && !is_thin)
                .for_each(|other| other.overtakers += 1);
        }
    }

    pub fn ready(&self, sequence: u64) -> Option<&Ledger> {
        self.ready.get(&sequence).map(|fetched| &fetched.ledger)
    }

    /// Those that come next after `tip`, up to about so many bytes, and were not offered before.
    pub fn offer(&mut self, tip: u64, mut bytes: usize) -> Vec<Weak<Fetched>> {
        let mut offers = Vec::new();
        for sequence in tip + 1.. {
            let Some(fetched) = self.ready.get(&sequence).filter(|_| bytes > 0) else {
                break;
            };
            bytes = bytes.saturating_sub(fetched.size);
            offers.extend((sequence > self.offered).then(|| Arc::downgrade(fetched)));
            self.offered = self.offered.max(sequence);
        }
        offers
    }

    /// The tip has reached this ledger, perhaps by another way.
    pub fn pass(&mut self, sequence: u64) {
        self.ready.remove(&sequence);
        self.ask_only_after(sequence);
    }

    /// A request that begins with this ledger stays open for the rest.
    fn ask_only_after(&mut self, sequence: u64) {
        if let Some(request) = self
            .asked
            .remove(&sequence)
            .filter(|request| request.count > 1)
        {
            self.asked.insert(
                sequence + 1,
                Request {
                    count: request.count - 1,
                    ..request
                },
            );
        }
    }

    pub fn take(&mut self, sequence: u64) -> Option<Arc<Fetched>> {
        self.ready.remove(&sequence)
    }

    pub fn next_timeout_ms(&self, now: Now) -> u64 {
        self.asked
            .values()
            .map(Request::late_ms)
            .fold(now.steady_ms + REST_MS, u64::min)
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        self.asked.retain(|_, request| request.peer != *peer);
    }

    pub fn clear(&mut self) {
        self.asked.clear();
        self.given_up_below = 0;
        self.ready.clear();
    }
}
