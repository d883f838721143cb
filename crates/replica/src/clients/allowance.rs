//! How many bytes of payments may be pending here: our part of what the next ledger can take.
//!
//! A payment that waits for a second ledger is worse than one that is refused. Its client takes the node for dead and
//! sends it elsewhere too, so that ledgers fill with copies. Hence nodes together take on one ledger's worth, and no
//! more. Each works out its own part from what all of them can see: how much each lane has carried.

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
/// A firm or a lane may grow by this part of what it used, and by this part of an equal share, from ledger to ledger.
/// Whatever it leaves of that is wasted.
const GROWTH_PART: u64 = 4;
const FOOTING_PART: u64 = 12;
/// Held back from a ration that is drawn up in a rush.
const RUSH_PART: u64 = 8;
/// This long before a proposal, room that lanes have left unused is shared out again.
const LEFTOVERS_MS: u64 = 900;

pub(crate) struct Allowance {
    /// `None` while there is room to spare.
    ration: Option<u64>,
    /// For each lane, about what ledgers took from it within the last span.
    taken: BTreeMap<PublicKey, u64>,
    /// The bytes of all lanes that this machine gets through in a span, as far as it has been tried.
    pace: u64,
    /// Whether the last ledger took more than half of the time that it may to finish.
    is_slow: bool,
    /// When leftovers were last shared out, or the last ledger closed.
    leftovers_ms: u64,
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

/// In bytes.
struct Uses {
    firms: Vec<u64>,
    own_firm: u64,
    /// The lanes of our firm, ours among them.
    colleagues: Vec<u64>,
    own_lane: u64,
}

impl Allowance {
    pub fn new(charter: &Charter) -> Allowance {
        let pace = room(charter, charter.max_ledger_bytes);
        Allowance {
            ration: None,
            taken: BTreeMap::new(),
            pace,
            is_slow: false,
            leftovers_ms: 0,
            decided_ms: None,
            closed_ms: 0,
            finishing: None,
        }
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
        self.leftovers_ms = now.steady_ms;
        self.finishing = Some(Finishing { decided_ms: self.decided_ms.take().unwrap_or(now.steady_ms), gap_ms });
    }

    /// Towards the pace at which finishing would have taken just as long as it may.
    fn adjust_pace(&mut self, finish_ms: u64, gap_ms: u64, charter: &Charter) {
        let (span_ms, most) = (span_ms(charter), room(charter, charter.max_ledger_bytes));
        let fitted =
            |bytes| scaled(bytes, span_ms.saturating_add(LONGEST_FINISH_MS), span_ms.saturating_add(finish_ms));
        let pace = if finish_ms > LONGEST_FINISH_MS {
            fitted(self.pace.min(self.taken.values().sum()))
        } else {
            // A ledger that follows hard on a late one holds little, so its speed proves little.
            self.pace + scaled(fitted(self.pace) - self.pace, gap_ms, span_ms)
        };
        self.pace = pace.clamp(most / SLOWEST_PACE_PART, most);
        self.is_slow = finish_ms > LONGEST_FINISH_MS / 2;
    }

    /// However soon the next proposal comes, there is some time to take payments on.
    fn open_until_ms(&self) -> u64 {
        self.closed_ms + LEFTOVERS_MS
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
        if has_closed {
            let taken = |lane: &PublicKey| self.allowance.taken.get(lane).copied().unwrap_or(0);
            self.allowance.ration = self.uses(taken).filter(|uses| self.is_tight(uses)).map(|uses| self.ration(uses));
        }
        self.follow_pool(now);
    }

    /// What lanes do now shows in the pool before it shows in a ledger.
    fn follow_pool(&mut self, now: Now) {
        let (charter, pace, pooled) = (&self.genesis.charter, self.allowance.pace, self.pool.bytes());
        let Some(ration) = self.allowance.ration else {
            if pooled > room(charter, charter.max_firm_bytes).min(pace) / 2 {
                let uses = self.uses(|lane| self.pool.bytes_of(lane));
                // In a rush, each node overrates its own lane, whose batches it sees before the others'.
                let ration = uses.filter(|uses| self.is_tight(uses)).map(|uses| self.ration(uses));
                self.allowance.ration = ration.map(|ration| ration - ration / RUSH_PART);
            }
            return;
        };
        let at_ms = self.open.due_ms.saturating_sub(LEFTOVERS_MS);
        if self.allowance.leftovers_ms < at_ms && self.is_due(now, at_ms) {
            self.allowance.leftovers_ms = at_ms;
            let uses = self.uses(|lane| self.pool.bytes_of(lane)).filter(|_| pooled < pace - pace / GROWTH_PART);
            self.allowance.ration = uses.map(|uses| self.ration(uses)).max(Some(ration));
        }
    }

    pub(super) fn most_pending_bytes(&self, now: Now) -> u64 {
        match self.allowance.ration {
            None => room(&self.genesis.charter, self.genesis.charter.max_firm_bytes),
            // It would wait for two slow ledgers to finish.
            Some(_)
                if self.allowance.is_slow && now.steady_ms > self.open.due_ms.max(self.allowance.open_until_ms()) =>
            {
                0
            }
            Some(ration) => ration,
        }
    }

    /// `None` for a node that is not in the trust map.
    fn uses(&self, of_lane: impl Fn(&PublicKey) -> u64) -> Option<Uses> {
        let (roster, me) = (&self.seat.roster, self.seat.me?);
        let of_node = |node| of_lane(&self.key_of(node));
        let mut firms = vec![0; roster.map().firms.len()];
        roster.validators().iter().for_each(|node| firms[roster.firm_index(node)] += of_node(node));
        let colleagues = (self.seat.colleagues & roster.validators()).iter().map(of_node).collect();
        Some(Uses { own_firm: firms[roster.firm_index(me)], firms, own_lane: of_node(me), colleagues })
    }

    fn is_tight(&self, uses: &Uses) -> bool {
        let firm_room = room(&self.genesis.charter, self.genesis.charter.max_firm_bytes);
        uses.firms.iter().sum::<u64>() > self.allowance.pace / 2 || uses.own_firm > firm_room / 2
    }

    fn ration(&self, Uses { firms, own_firm, colleagues, own_lane }: Uses) -> u64 {
        let firm_room = room(&self.genesis.charter, self.genesis.charter.max_firm_bytes);
        let firm_part = part(self.allowance.pace, own_firm, firms).min(firm_room);
        if self.seat.validator().is_some() {
            part(firm_part, own_lane, colleagues)
        } else {
            // A watcher's payments go into a colleague's lane, and mostly count against that one's part too.
            firm_part / 2 / self.seat.colleagues.len() as u64
        }
    }
}

/// The part of `whole` for the one among `all` who used `own`. Each claims a little more than it used, and the largest
/// claims give way. All who see the same uses get parts that add up to the whole, and the parts of those who use them
/// up become equal within a few ledgers.
pub(super) fn part(whole: u64, own: u64, mut all: Vec<u64>) -> u64 {
    let mut sharers = all.len() as u64;
    let footing = (whole / sharers / FOOTING_PART).max(1);
    let claim = |used: u64| used + used / GROWTH_PART + footing;
    let claimed: u64 = all.iter().copied().map(claim).sum();
    if claimed <= whole {
        return scaled(whole, claim(own), claimed);
    }
    let mut left = whole;
    all.sort_unstable();
    for claim in all.into_iter().map(claim) {
        if claim < left / sharers {
            (left, sharers) = (left - claim, sharers - 1);
        }
    }
    claim(own).min(left / sharers)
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
