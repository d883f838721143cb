//! How many bytes of payments may be pending here: our part of what the next ledger can take.
//!
//! A payment that waits for a second ledger is worse than one that is refused. Its client takes the node for dead and
//! sends it elsewhere too, so that ledgers fill with copies. Hence nodes together take on one ledger's worth, and no
//! more. Each works out its own part from what it has seen of the others' lanes.

use std::collections::BTreeMap;

use trellis_ledger::{Charter, Ledger, PublicKey};

use crate::{Now, Replica};

/// What ledgers take in this time may be pending at once, unless a single one takes longer.
const SHORTEST_SPAN_MS: u64 = 3_000;
/// Of a ceiling. The rest is for nodes that took payments on at the same moment, unknown to each other.
const FULL_PERCENT: u64 = 95;
/// A machine that needs longer than this to finish with a decided ledger has been given more than it can take.
const LONGEST_FINISH_MS: u64 = 1_000;
/// The pace never falls below this part of the ceiling, since a stalling disk is no faster for less work.
const SLOWEST_PACE_PART: u64 = 6;

pub(crate) struct Allowance {
    pub(super) bytes: u64,
    /// For each lane, about what ledgers took from it within the last span.
    taken: BTreeMap<PublicKey, u64>,
    /// The bytes of all lanes that this machine gets through in a span, as far as it has been tried.
    pace: u64,
    /// Since when the open slot has needed nothing from the network.
    decided_ms: Option<u64>,
    closed_ms: u64,
    /// Of the last ledger, until the turn after it shows how long it took to finish.
    finishing: Option<Finishing>,
}

struct Finishing {
    decided_ms: u64,
    /// Since the ledger before it, and at most a span.
    gap_ms: u64,
}

impl Allowance {
    pub fn new(charter: &Charter) -> Allowance {
        let (bytes, pace) = (room(charter, charter.max_firm_bytes), room(charter, charter.max_ledger_bytes));
        Allowance { bytes, taken: BTreeMap::new(), pace, decided_ms: None, closed_ms: 0, finishing: None }
    }

    pub(super) fn note(&mut self, now: Now, ledger: &Ledger, charter: &Charter) {
        let span_ms = span_ms(charter);
        let gap_ms = (now.steady_ms - std::mem::replace(&mut self.closed_ms, now.steady_ms)).min(span_ms);
        self.taken.retain(|_, bytes| {
            *bytes = scaled(*bytes, span_ms - gap_ms, span_ms);
            *bytes > 0
        });
        for batch in &ledger.batches {
            *self.taken.entry(batch.lane()).or_default() += batch.size() as u64;
        }
        self.finishing = Some(Finishing { decided_ms: self.decided_ms.take().unwrap_or(now.steady_ms), gap_ms });
    }

    /// Towards the pace at which finishing would have taken just as long as it may.
    fn adjust_pace(&mut self, finish_ms: u64, gap_ms: u64, charter: &Charter) {
        let (span_ms, most) = (span_ms(charter), room(charter, charter.max_ledger_bytes));
        let fitted = |bytes| scaled(bytes, span_ms.saturating_add(LONGEST_FINISH_MS), span_ms.saturating_add(finish_ms));
        let pace = if finish_ms > LONGEST_FINISH_MS {
            fitted(self.pace.min(self.taken.values().sum()))
        } else {
            // A ledger that follows hard on a late one holds little, so its speed proves little.
            self.pace + scaled(fitted(self.pace) - self.pace, gap_ms, span_ms)
        };
        self.pace = pace.clamp(most / SLOWEST_PACE_PART, most);
    }
}

impl Replica {
    pub(crate) fn step_allowance(&mut self, now: Now) {
        if self.holds_decided_body() {
            self.allowance.decided_ms.get_or_insert(now.steady_ms);
        }
        // Time stands still within a turn, so what closing a ledger took shows only in the next.
        let has_closed = self.allowance.finishing.is_some();
        if has_closed
            && self.is_due(now, self.allowance.closed_ms + 1)
            && let Some(Finishing { decided_ms, gap_ms }) = self.allowance.finishing.take()
        {
            self.allowance.adjust_pace(now.steady_ms - decided_ms, gap_ms, &self.genesis.charter);
        }
        // Between ledgers it changes only when the lanes fill up.
        if has_closed || self.pool.bytes() > self.allowance.pace / 2 {
            self.allowance.bytes = self.own_part();
        }
    }

    fn own_part(&self) -> u64 {
        let (roster, charter) = (&self.seat.roster, &self.genesis.charter);
        let Some(me) = self.seat.me else { return 0 };
        let demand = |node| {
            let lane = self.key_of(node);
            self.pool.bytes_of(&lane).max(self.allowance.taken.get(&lane).copied().unwrap_or(0))
        };
        let mut firms = vec![0; roster.map().firms.len()];
        roster.validators().iter().for_each(|node| firms[roster.firm_index(node)] += demand(node));
        let own_firm = firms.swap_remove(roster.firm_index(me));
        let firm_part = part(self.allowance.pace, own_firm, firms).min(room(charter, charter.max_firm_bytes));
        if self.seat.validator().is_none() {
            // A watcher's payments show in a colleague's lane, and count against that one's part too.
            return firm_part / self.seat.colleagues.len() as u64;
        }
        let colleagues = self.seat.colleagues & roster.validators();
        part(firm_part, demand(me), colleagues.iter().filter(|node| *node != me).map(demand).collect())
    }
}

/// The part of `whole` for one who uses `own`, beside those who use `others`. It is always an equal share at least.
/// Beyond that, it is what it uses and what nobody does, short of what leaders would give to those who have less.
pub(super) fn part(whole: u64, own: u64, mut others: Vec<u64>) -> u64 {
    let equal = whole / (others.len() as u64 + 1);
    let unclaimed = whole.saturating_sub(others.iter().sum());
    let (mut left, mut sharers) = (whole, others.len() as u64 + 1);
    others.sort_unstable();
    for other in others {
        if other < left / sharers {
            (left, sharers) = (left - other, sharers - 1);
        }
    }
    own.max(unclaimed).clamp(equal, left / sharers)
}

fn span_ms(charter: &Charter) -> u64 {
    charter.ledger_ms.max(SHORTEST_SPAN_MS)
}

/// What may be pending under `ceiling`. With short ledgers, one must fill while another is being agreed.
fn room(charter: &Charter, ceiling: u64) -> u64 {
    let ledgers = (span_ms(charter) / charter.ledger_ms.max(1)).min(2);
    ledgers * ceiling * FULL_PERCENT / 100
}

fn scaled(amount: u64, by: u64, over: u64) -> u64 {
    (u128::from(amount) * u128::from(by) / u128::from(over)) as u64
}
