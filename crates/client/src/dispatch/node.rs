//! What the dispatcher has learnt of one node.

use super::errand::Offered;
use super::limits::{
    BLIND_MS, FIRST_PAUSE_MS, FIRST_PENALTY_MS, FORGIVEN_MS, LONGEST_PAUSE_MS, LONGEST_PENALTY_MS,
    SAMPLE_LIFE_MS,
};

/// How long an append took. It counts as 0 once it is old.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    took_ms: u64,
    ended_ms: u64,
}

impl Sample {
    pub fn since(began_ms: u64, ended_ms: u64) -> Sample {
        let took_ms = ended_ms - began_ms;
        Sample { took_ms, ended_ms }
    }

    pub fn at(self, now_ms: u64) -> u64 {
        self.took_ms * u64::from(now_ms < self.ended_ms + SAMPLE_LIFE_MS)
    }
}

#[derive(Clone, Default)]
pub struct Node {
    /// Of the last append that it was the packer of.
    pub last_wait: Sample,
    /// When it was last found late, and its penalty for that.
    blamed_ms: u64,
    penalty_ms: u64,
    last_choice_until_ms: u64,
    blind_until_ms: u64,
    /// Offers that are under way.
    offers: usize,
    /// How many may be. A refusal sets it to one, and each append that is taken adds one, as in TCP's slow start.
    most_offers: Option<usize>,
    /// 0 unless the last answer was a refusal.
    pause_ms: u64,
    paused_until_ms: u64,
}

impl Node {
    /// The least is the first choice.
    pub fn rank(&self, now_ms: u64) -> u64 {
        self.last_choice_until_ms.saturating_sub(now_ms)
    }

    pub fn rank_as_lookout(&self, now_ms: u64) -> (u64, u64) {
        let blind_ms = self.blind_until_ms.saturating_sub(now_ms);
        (blind_ms, self.rank(now_ms))
    }

    /// It was late with an append that it got at `since_ms`. All that it had when that was first seen are one fault.
    pub fn blame(&mut self, now_ms: u64, since_ms: u64) {
        if since_ms < self.blamed_ms {
            return;
        }
        let is_relapse = now_ms < self.blamed_ms + self.penalty_ms + FORGIVEN_MS;
        self.penalty_ms = (4 * self.penalty_ms * u64::from(is_relapse))
            .clamp(FIRST_PENALTY_MS, LONGEST_PENALTY_MS);
        (self.blamed_ms, self.last_choice_until_ms) = (now_ms, now_ms + self.penalty_ms);
    }

    /// An append that it took on is overdue, which may be nobody's fault.
    pub fn pass_over(&mut self, now_ms: u64) {
        self.last_choice_until_ms = self.last_choice_until_ms.max(now_ms + FIRST_PENALTY_MS);
    }

    pub fn on_blindness(&mut self, now_ms: u64) {
        self.blind_until_ms = now_ms + BLIND_MS;
    }

    pub fn has_just_refused(&self, now_ms: u64) -> bool {
        self.pause_ms > 0 && now_ms < self.paused_until_ms + FIRST_PENALTY_MS
    }

    pub fn has_room(&self, now_ms: u64) -> bool {
        now_ms >= self.paused_until_ms && self.most_offers.is_none_or(|most| self.offers < most)
    }

    pub fn on_offering(&mut self) {
        self.offers += 1;
    }

    pub fn on_offer(&mut self, now_ms: u64, offered: Offered) {
        self.offers -= 1;
        match offered {
            Offered::Taken => {
                self.most_offers = self.most_offers.map(|most| most.saturating_add(1));
                self.pause_ms = 0;
            }
            Offered::Refused if now_ms >= self.paused_until_ms => {
                self.pause_ms = (2 * self.pause_ms).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
                (self.most_offers, self.paused_until_ms) = (Some(1), now_ms + self.pause_ms);
            }
            Offered::Refused | Offered::Unanswered => {}
        }
    }
}
