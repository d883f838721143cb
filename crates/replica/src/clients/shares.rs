//! Dividing what ledgers can take among firms, and a firm's part among its lanes.
//!
//! Each node works out its own part from what all of them can see, so nothing has to be sent.

use trellis_ledger::{Charter, PublicKey};

use crate::Replica;

/// What ledgers take in this time may be pending at once, unless a single one takes longer.
const SHORTEST_SPAN_MS: u64 = 3_000;
/// Of a ceiling. The rest is for nodes that took payments on at the same moment, unknown to each other.
const FULL_PERCENT: u64 = 95;
/// A firm or a lane may grow by this part of what it used, and by this part of an equal share, from ledger to ledger.
/// Whatever it leaves of that is wasted.
const GROWTH_PART: u64 = 4;
const FOOTING_PART: u64 = 6;

/// In bytes.
pub(super) struct Uses {
    firms: Vec<u64>,
    own_firm: u64,
    /// The lanes of our firm, ours among them.
    colleagues: Vec<u64>,
    own_lane: u64,
}

impl Uses {
    pub fn total(&self) -> u64 {
        self.firms.iter().sum()
    }
}

impl Replica {
    /// `None` for a node that is not in the trust map.
    pub(super) fn uses(&self, of_lane: impl Fn(&PublicKey) -> u64) -> Option<Uses> {
        let (roster, me) = (&self.seat.roster, self.seat.me?);
        let of_node = |node| of_lane(&self.key_of(node));
        let mut firms = vec![0; roster.map().firms.len()];
        roster
            .validators()
            .iter()
            .for_each(|node| firms[roster.firm_index(node)] += of_node(node));
        let colleagues = (self.seat.colleagues & roster.validators())
            .iter()
            .map(of_node)
            .collect();
        Some(Uses {
            own_firm: firms[roster.firm_index(me)],
            firms,
            own_lane: of_node(me),
            colleagues,
        })
    }

    /// Half of what we would have if all firms, and all nodes of ours, had equal parts.
    pub(super) fn least_part(&self, whole: u64) -> u64 {
        whole / (2 * self.seat.roster.map().firms.len() * self.seat.colleagues.len().max(1)) as u64
    }

    pub(super) fn own_part(
        &self,
        whole: u64,
        Uses {
            firms,
            own_firm,
            colleagues,
            own_lane,
        }: Uses,
    ) -> u64 {
        let firm_room = room(&self.genesis.charter, self.genesis.charter.max_firm_bytes);
        let firm_part = part(whole, own_firm, firms).min(firm_room);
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

pub(super) fn span_ms(charter: &Charter) -> u64 {
    charter.ledger_ms.max(SHORTEST_SPAN_MS)
}

/// What may be pending under `ceiling`. With short ledgers, one must fill while another is being agreed.
pub(super) fn room(charter: &Charter, ceiling: u64) -> u64 {
    let ledgers = (span_ms(charter) / charter.ledger_ms.max(1)).min(2);
    ledgers * ceiling * FULL_PERCENT / 100
}

pub(super) fn scaled(amount: u64, by: u64, over: u64) -> u64 {
    (u128::from(amount) * u128::from(by) / u128::from(over)) as u64
}
