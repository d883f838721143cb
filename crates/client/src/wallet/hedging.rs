//! When to send a request to a second node although the first has not failed.
//!
//! These are the hedged requests of Dean and Barroso's "The Tail at Scale": a request is late once it has taken longer
//! than 95% of recent ones did. Hedges are paid from a token bucket that requests fill, so that a slow network does
//! not get all of its load twice.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// How many of the latest answers' times are kept.
const WINDOW: usize = 128;
const LATE_PERCENTILE: usize = 95;
/// With fewer answers than this the percentile says little, and a request is late after `FIRST_DELAY`.
const FEW_ANSWERS: usize = 8;
const FIRST_DELAY: Duration = Duration::from_secs(1);
/// No request is late sooner than this. A late one that may not hedge asks again this often.
pub(super) const RECHECK: Duration = Duration::from_millis(100);
/// In tokens, of which each request earns one.
const HEDGE_COST: u32 = 10;
const MAX_TOKENS: u32 = 10 * HEDGE_COST;

/// For one kind of request, since reads and payments take different times.
#[derive(Debug)]
pub(super) struct Hedging {
    answer_times: VecDeque<Duration>,
    tokens: u32,
    /// When each node last gave a good answer.
    last_answers: Vec<Option<Instant>>,
}

impl Hedging {
    pub fn new(nodes: usize) -> Hedging {
        Hedging {
            answer_times: VecDeque::with_capacity(WINDOW),
            tokens: MAX_TOKENS,
            last_answers: vec![None; nodes],
        }
    }

    /// Notes a new request, and says how long a node may take over it before it is late.
    pub fn begin(&mut self) -> Duration {
        self.tokens = MAX_TOKENS.min(self.tokens + 1);
        if self.answer_times.len() < FEW_ANSWERS {
            return FIRST_DELAY;
        }
        let mut times = Vec::from(self.answer_times.clone());
        let rank = times.len() * LATE_PERCENTILE / 100;
        RECHECK.max(*times.select_nth_unstable(rank).1)
    }

    pub fn note_answer(&mut self, node: usize, began: Instant) {
        if self.answer_times.len() == WINDOW {
            self.answer_times.pop_front();
        }
        self.answer_times.push_back(began.elapsed());
        self.last_answers[node] = Some(Instant::now());
    }

    /// Pays for a hedge, if the budget allows one.
    pub fn try_spend(&mut self) -> bool {
        let left = self.tokens.checked_sub(HEDGE_COST);
        self.tokens = left.unwrap_or(self.tokens);
        left.is_some()
    }

    /// Whether `node` has answered nothing since `since`, while another has. Then the trouble is with that node and
    /// not with the network, and all that wait for it may go elsewhere, whatever the budget.
    pub fn is_overtaken(&self, node: usize, since: Instant) -> bool {
        let has_answered = |last: &Option<Instant>| *last > Some(since);
        !has_answered(&self.last_answers[node]) && self.last_answers.iter().any(has_answered)
    }
}
