//! Trailing the network, for a node whose link can carry the ledgers but not the votes on them.
//!
//! Each validator's votes and seal weigh more than an empty ledger. Such a node gets level, takes live messages again, and
//! is soon far behind, with its link full of stale ones. So once that has happened, it goes on declining them, and
//! fetches each few ledgers as soon as they are sealed. It does not vote meanwhile.
//!
//! It stops as soon as the network stands still, which may be for want of its vote, or its link proves wide enough.

use trellis_ledger::{Header, PublicKey};

use crate::context::{Context, View};
use crate::recovery::Recovery;
use crate::recovery::limits::{
    BACKLOG_MS, FAR_WINDOWS, MAX_TRAILING_MS, PROBE_EVERY_MS, PROBE_HEADERS, QUICK_PROBES,
    RELAPSE_MS, REST_MS, SLOT_PATIENCE_MS, STARVED_MS, SWAMPED_MS, WIDE_BYTES_PER_MS,
};

#[derive(Default)]
pub(super) struct Trailing {
    /// When we last got level over a thin link, and took live messages again.
    level_ms: Option<u64>,
    spell: Option<Spell>,
    /// A recent tip, and what our wall clock showed when we got there.
    mark: (u64, u64),
    /// When the live messages that we were working through last proved to be long out of date.
    swamped_ms: Option<u64>,
    /// When we last closed a ledger by agreement.
    agreed_ms: u64,
}

struct Spell {
    until_ms: u64,
    /// When a run of ledgers was last replayed.
    moved_ms: u64,
    /// The last ledger of the latest run of headers, and since when we have known of it. The network may have stood still since.
    newest: (u64, u64),
    next_probe_ms: u64,
    /// How many probes in a row have come as over a wide link.
    quick_probes: u32,
}

fn are_others_ahead(view: &View) -> bool {
    let ahead = view.peers.at_least(view.tip() + 1);
    !ahead.is_empty() && view.membership.is_blocking(&ahead)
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
    /// that the network had long closed them when we were windows before.
    pub fn look_for_backlog(&mut self, view: &View) {
        let (trailing, tip) = (&mut self.catch_up.trailing, view.state.tip());
        trailing.agreed_ms = view.now.steady_ms;
        let (marked, marked_ms) = trailing.mark;
        if tip.sequence < marked + view.windows(FAR_WINDOWS) {
            return;
        }
        trailing.mark = (tip.sequence, view.now.wall_ms);
        // The times alone would also fit a clock of ours that is wrong.
        let delayed = view.peers.delayed_by(BACKLOG_MS);
        if tip.close_time_ms.saturating_add(BACKLOG_MS) < marked_ms
            && !delayed.is_empty()
            && view.membership.is_blocking(&delayed)
        {
            trailing.swamped_ms = Some(view.now.steady_ms);
        }
    }

    /// A catching up that began at `began_ms` has got level.
    pub(super) fn trail_after_relapse(&mut self, view: &View, began_ms: u64) {
        let (trailing, now_ms) = (&mut self.catch_up.trailing, view.now.steady_ms);
        let has_relapsed = (trailing.level_ms.take()).is_some_and(|it| began_ms < it + RELAPSE_MS);
        let is_thin = self.sources.downlink.is_thin(view.now);
        // A machine that is short of cores has a backlog too, but its history comes quickly.
        let was_swamped = (trailing.swamped_ms.take()).is_some_and(|it| {
            began_ms < it + RELAPSE_MS && self.sources.downlink.was_slow_since(it)
        });
        if let Some(spell) = &mut trailing.spell {
            spell.moved_ms = now_ms;
        } else if is_thin && has_relapsed || was_swamped {
            tracing::warn!(
                "this node's link is too thin for the votes; it follows the ledgers without voting"
            );
            trailing.spell = Some(Spell {
                until_ms: now_ms + MAX_TRAILING_MS,
                moved_ms: now_ms,
                newest: (view.tip(), now_ms),
                next_probe_ms: now_ms,
                quick_probes: 0,
            });
        } else if is_thin {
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
        self.catch_up.trailing = Trailing {
            level_ms: Some(view.now.steady_ms),
            ..Trailing::default()
        };
    }

    /// The first header to ask for. Now and then we ask for some that we have, to see how long they take.
    pub(super) fn first_header_wanted(&mut self, view: &View) -> u64 {
        match &mut self.catch_up.trailing.spell {
            Some(spell) if spell.next_probe_ms <= view.now.steady_ms => {
                spell.next_probe_ms = view.now.steady_ms + PROBE_EVERY_MS;
                // A run ends where the trust map changes, so after a change this one may bring nothing new.
                view.tip().saturating_sub(PROBE_HEADERS) + 1
            }
            _ => view.tip() + 1,
        }
    }

    pub(super) fn note_newest(&mut self, view: &View, sequence: u64) {
        if let Some(spell) = &mut self.catch_up.trailing.spell
            && spell.newest.0 != sequence
        {
            spell.newest = (sequence, view.now.steady_ms);
        }
    }

    /// `from` has sent `count` headers. A liar can be slow, but cannot be quicker than our link.
    pub(super) fn measure_link(&mut self, view: &View, from: &PublicKey, count: usize) {
        let spell = self.catch_up.trailing.spell.as_mut();
        let Some(spell) = spell.filter(|_| count as u64 >= PROBE_HEADERS) else {
            return;
        };
        let took_ms = view.now.steady_ms - self.catch_up.asked_ms;
        let on_the_link_ms = took_ms.saturating_sub(view.peers.least_round_trip_ms(from));
        if on_the_link_ms * WIDE_BYTES_PER_MS > (count * size_of::<Header>()) as u64 {
            spell.quick_probes = 0;
            return;
        }
        spell.quick_probes += 1;
        spell.next_probe_ms = view.now.steady_ms;
        if spell.quick_probes >= QUICK_PROBES {
            self.stop_trailing(view);
        }
    }
}
