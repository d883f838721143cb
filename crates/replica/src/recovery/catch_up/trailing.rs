//! Trailing the network, for a node whose link can carry the ledgers but not the votes on them.
//!
//! Each validator's votes and seal weigh more than an empty ledger. Such a node gets level, takes live messages again, and
//! is soon far behind, with its link full of stale ones. So once that has happened, or its catching up has shown that it would,
//! it goes on declining them, and fetches each few ledgers as soon as they are sealed. It does not vote meanwhile.
//!
//! It stops as soon as the network stands still, which may be for want of its vote, or its link proves wide enough.

use trellis_ledger::{Ledger, PublicKey};
use trellis_quorum::NodeSet;

use super::probe::{Probes, needed_bytes_per_ms};
use crate::context::{Context, PING_ALL_MS, View};
use crate::recovery::Recovery;
use crate::recovery::limits::{
    BACKLOG_MS, CRAWLING_MS, FAR_WINDOWS, GROWING_BACKLOG_MS, MAX_TRAILING_MS, QUEUED_MS,
    RELAPSE_MS, RELINK_GAP_MS, REST_MS, SLOT_PATIENCE_MS, STARVED_MS, SURELY_SHOWN_BYTES_PER_MS,
    SWAMPED_MS,
};
use crate::{Effect, HistoryRequest};

#[derive(Default)]
pub(super) struct Trailing {
    /// When we last got level over a thin link, and took live messages again.
    level_ms: Option<u64>,
    spell: Option<Spell>,
    mark: Mark,
    /// When the live messages that we were working through last proved to be long out of date.
    swamped_ms: Option<u64>,
    /// When we last closed a ledger by agreement.
    agreed_ms: u64,
    /// The rate at which probes have ended the last spell, and when. If another soon follows, that was too little.
    passed: Option<(u64, u64)>,
}

/// A recent tip, its close time, and what our wall clock showed when we got there.
#[derive(Clone, Copy, Default)]
struct Mark {
    sequence: u64,
    closed_ms: u64,
    reached_ms: u64,
}

impl Mark {
    fn lag_ms(&self) -> u64 {
        self.reached_ms.saturating_sub(self.closed_ms)
    }
}

struct Spell {
    until_ms: u64,
    /// When a run of ledgers was last replayed.
    moved_ms: u64,
    /// The last ledger of the latest run of headers, and since when we have known of it. The network may have stood still since.
    newest: (u64, u64),
    probes: Probes,
}

fn are_others_ahead(view: &View) -> bool {
    view.can_believe(view.peers.at_least(view.tip() + 1))
}

/// The worse a backlog, the later comes the pong that would show it, so one that is overdue counts too.
fn delayed_by(view: &View, delay_ms: u64) -> NodeSet {
    let pinged_ms = (view.now.steady_ms).saturating_sub(delay_ms + PING_ALL_MS);
    view.peers.delayed_by(delay_ms) | view.peers.unmeasured_since(pinged_ms) & view.recently_heard()
}

fn are_others_still(view: &View) -> bool {
    let since_ms = view.now.steady_ms.saturating_sub(SLOT_PATIENCE_MS);
    view.peers.coming_up_to(u64::MAX, since_ms).is_empty()
}

/// Whether the others have lately been slow too. Then the shortage is everyone's, and says nothing of our link once it is over.
fn has_network_crawled(view: &View) -> bool {
    let earlier = view.chain.last_ledgers().nth(view.window() as usize);
    let until_ms = |it: &Ledger| {
        it.header
            .close_time_ms
            .saturating_add(view.window() * CRAWLING_MS)
    };
    earlier.is_some_and(|it| until_ms(it) < view.now.wall_ms)
}

impl Recovery {
    pub fn is_trailing(&self) -> bool {
        self.catch_up.trailing.spell.is_some()
    }

    /// Whether we want no live messages, however near our peers' tips seem.
    pub fn declines_live_messages(&self, view: &View) -> bool {
        let swamped_ms = self.catch_up.trailing.swamped_ms;
        self.is_trailing() || swamped_ms.is_some_and(|it| view.now.steady_ms < it + SWAMPED_MS)
    }

    /// For a ledger that we have closed by agreement. A node that was level when its link got thin hears of its peers' tips
    /// as late as of their votes, so it seems to keep up. But its pings are as late, and the ledgers show by their times
    /// that the network had long closed them when we were over a window before.
    pub fn look_for_backlog(&mut self, cx: &mut Context, is_behind_relays: bool) {
        let (trailing, tip) = (&mut self.catch_up.trailing, cx.state.tip());
        trailing.agreed_ms = cx.now.steady_ms;
        if tip.sequence <= trailing.mark.sequence + cx.window() {
            return;
        }
        let mark = Mark {
            sequence: tip.sequence,
            closed_ms: tip.close_time_ms,
            reached_ms: cx.now.wall_ms,
        };
        let last = std::mem::replace(&mut trailing.mark, mark);
        // A backlog that a pause has left drains by itself, and new links would only cost a busy machine more.
        let outgrows_link = mark.lag_ms() > last.lag_ms() && !cx.is_busy();
        let backlog_ms = match outgrows_link {
            true => GROWING_BACKLOG_MS,
            false => BACKLOG_MS,
        };
        // The times alone would also fit a clock of ours that is wrong.
        let delayed = delayed_by(cx, backlog_ms);
        // Only the relays' connections may be backed up, and then the other peers' tips show how late we are.
        let ahead = match is_behind_relays && !delayed.is_empty() {
            true => cx.peers.at_least(tip.sequence + cx.windows(FAR_WINDOWS)),
            false => NodeSet::EMPTY,
        };
        if tip.close_time_ms.saturating_add(backlog_ms) >= last.reached_ms
            || !cx.can_believe(delayed | ahead)
        {
            return;
        }
        trailing.swamped_ms = Some(cx.now.steady_ms);
        if outgrows_link {
            self.drop_backlog(cx, delayed_by(cx, QUEUED_MS));
        }
    }

    /// What a peer has written to its socket is beyond its recall, and all that it says later waits behind that. Only the end of
    /// the link drops it.
    fn drop_backlog(&mut self, cx: &mut Context, peers: NodeSet) {
        if self.catch_up.next_relink_ms <= cx.now.steady_ms {
            self.catch_up.next_relink_ms = cx.now.steady_ms + RELINK_GAP_MS;
            tracing::warn!(
                peers = peers.len(),
                "votes have long been queueing on this node's link; it connects again to drop them"
            );
            let keys = peers.iter().map(|node| cx.key_of(node)).collect();
            cx.emit(Effect::Relink(keys));
        }
    }

    /// A catching up that began at `began_ms` has got level.
    pub(super) fn trail_if_too_thin(&mut self, view: &Context, began_ms: u64) {
        let (trailing, now_ms) = (&mut self.catch_up.trailing, view.now.steady_ms);
        if let Some(spell) = &mut trailing.spell {
            spell.moved_ms = now_ms;
            return;
        }
        let downlink = &self.sources.downlink;
        let has_relapsed = (trailing.level_ms.take()).is_some_and(|it| began_ms < it + RELAPSE_MS);
        // A machine that is short of cores has a backlog too, but its history comes quickly.
        let was_swamped = (trailing.swamped_ms.take())
            .is_some_and(|it| began_ms < it + RELAPSE_MS && downlink.was_slow_since(it));
        // One slow liar can make the link seem too thin, so at first it need only reach a rate that probes are sure to show.
        let needed = needed_bytes_per_ms(view);
        let wide = match trailing.passed {
            Some((rate, at_ms)) if now_ms < at_ms + MAX_TRAILING_MS => needed.max(2 * rate),
            _ => needed.min(SURELY_SHOWN_BYTES_PER_MS),
        };
        // A replay alone can make a machine seem busy. Behind relays a relapse costs too much to allow for that.
        let is_by_link = !view.is_busy() || view.hears_no_slice();
        let rate = downlink.bytes_per_ms(view.now).filter(|_| is_by_link);
        let would_relapse = rate.is_some_and(|it| it < needed.min(wide));
        let is_too_thin =
            would_relapse || was_swamped || has_relapsed && downlink.is_thin(view.now);
        if is_too_thin && !has_network_crawled(view) {
            tracing::warn!(
                "this node's link is too thin for the votes; it follows the ledgers without voting"
            );
            trailing.spell = Some(Spell {
                until_ms: now_ms + MAX_TRAILING_MS,
                moved_ms: now_ms,
                newest: (view.tip(), now_ms),
                probes: Probes::new(view, wide),
            });
        } else if downlink.is_thin(view.now) {
            trailing.level_ms = Some(now_ms);
        }
    }

    /// Takes live messages again if declining them gets us nowhere. Returns whether it did.
    pub fn stop_trailing_if_due(&mut self, cx: &mut Context) -> bool {
        if !self.declines_live_messages(cx) {
            return false;
        }
        // No history gets through until the backlog of live messages has, and ledgers close by that meanwhile.
        let agreed_ms = self.catch_up.trailing.agreed_ms;
        let due_ms = match (&self.catch_up.trailing.spell, are_others_ahead(cx)) {
            (None, true) => return false,
            (None, false) => agreed_ms + SLOT_PATIENCE_MS,
            (Some(spell), true) => spell
                .until_ms
                .min(spell.moved_ms.max(agreed_ms) + STARVED_MS),
            // Proving the last ledgers can take a while, and our peers' tips may have stood still all that time.
            (Some(_), false) if are_others_still(cx) => 0,
            (Some(spell), false) => {
                let reached_ms = match spell.newest {
                    (sequence, since_ms) if sequence == cx.tip() => since_ms,
                    _ => spell.moved_ms.max(agreed_ms),
                };
                spell.until_ms.min(reached_ms + SLOT_PATIENCE_MS)
            }
        };
        let is_over = cx.is_due(due_ms);
        match is_over {
            true => self.stop_trailing(cx),
            // By then a peer that had nothing new can be asked again.
            false => cx.wake_at(cx.now.steady_ms + REST_MS),
        }
        is_over
    }

    fn stop_trailing(&mut self, view: &View) {
        tracing::info!("taking live messages again");
        // Or the next few ledgers that we fetch would begin another spell, though the network may be waiting for us.
        self.sources.downlink.forget_rate();
        self.catch_up.trailing = Trailing {
            level_ms: Some(view.now.steady_ms),
            ..Trailing::default()
        };
    }

    /// The peer whose connection a probe is in the middle of trying.
    pub(super) fn probed_peer(&self) -> Option<PublicKey> {
        self.catch_up.trailing.spell.as_ref()?.probes.peer()
    }

    /// What to ask `peer` for. Now and then that includes some headers that we have, to see how long they take.
    pub(super) fn headers_wanted(&mut self, cx: &mut Context, peer: &PublicKey) -> HistoryRequest {
        let (spell, from) = (self.catch_up.trailing.spell.as_mut(), cx.tip() + 1);
        match spell.and_then(|spell| spell.probes.begin(cx, peer)) {
            // A run ends where the trust map changes, so after a change this one may bring nothing new.
            Some(size) => HistoryRequest::Headers {
                from: cx.tip().saturating_sub(size) + 1,
            },
            None if self.is_trailing() || self.sources.downlink.is_slow(cx.now) => {
                HistoryRequest::HeaderRun { from }
            }
            None => HistoryRequest::Headers { from },
        }
    }

    pub(super) fn note_newest(&mut self, view: &View, sequence: u64) {
        if let Some(spell) = &mut self.catch_up.trailing.spell
            && spell.newest.0 != sequence
        {
            spell.newest = (sequence, view.now.steady_ms);
        }
    }

    /// `from` has sent the `count` headers that we last asked for.
    pub(super) fn measure_link(&mut self, view: &View, from: &PublicKey, count: usize) {
        let took_ms = view.now.steady_ms - self.catch_up.asked_ms;
        if let Some(Spell { probes, .. }) = &mut self.catch_up.trailing.spell
            && probes.end(view, from, count, took_ms)
        {
            let passed = Some((probes.bytes_per_ms, view.now.steady_ms));
            self.stop_trailing(view);
            self.catch_up.trailing.passed = passed;
        }
    }
}
