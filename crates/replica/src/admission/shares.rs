//! Dividing capacity among firms, and a firm's share among its lanes.
//!
//! Each node works out its own share from what all of them can see, so nothing has to be sent.

use trellis_ledger::{Charter, PublicKey};

use super::limits::{FULL_PERCENT, MIN_PERIOD_MS, SHARE_FLOOR_DIVISOR, SHARE_GROWTH_DIVISOR};
use crate::context::View;

/// The bytes that firms and lanes have used, or would have liked to.
pub(super) struct Usage {
    firms: Vec<u64>,
    own_firm: u64,
    /// The lanes of our firm, ours among them.
    colleagues: Vec<u64>,
    own_lane: u64,
}

impl Usage {
    /// `None` for a node that is not in the trust map.
    pub fn of_lanes(view: &View, of_lane: impl Fn(&PublicKey) -> u64) -> Option<Usage> {
        let (roster, me) = (view.roster(), view.membership.me?);
        let of_node = |node| of_lane(&view.key_of(node));
        let mut firms = vec![0; roster.map().firms.len()];
        for node in roster.validators().iter() {
            firms[roster.firm_index(node)] += of_node(node);
        }
        let colleagues = (view.membership.colleagues & roster.validators())
            .iter()
            .map(of_node)
            .collect();
        Some(Usage {
            own_firm: firms[roster.firm_index(me)],
            firms,
            own_lane: of_node(me),
            colleagues,
        })
    }

    pub fn total(&self) -> u64 {
        self.firms.iter().sum()
    }

    pub fn own_share(self, view: &View, whole: u64) -> u64 {
        let firm_room = room(view.charter(), view.charter().max_firm_bytes);
        let firm_share = share(whole, self.own_firm, self.firms).min(firm_room);
        if view.membership.is_validator() {
            share(firm_share, self.own_lane, self.colleagues)
        } else {
            // A watcher's payments go into a colleague's lane, and mostly count against that one's share too.
            firm_share / 2 / view.membership.colleagues.len() as u64
        }
    }
}

/// Half of what we would have if all firms, and all nodes of ours, had equal shares.
pub(super) fn least_share(view: &View, whole: u64) -> u64 {
    whole / (2 * view.roster().map().firms.len() * view.membership.colleagues.len().max(1)) as u64
}

/// The max-min fair share of `whole` for the one among `all` who used `own`. Each claims a little more than it used,
/// and the largest claims give way. All who see the same usage get shares that add up to the whole, and the shares of
/// those who use them up become equal within a few ledgers.
pub(super) fn share(whole: u64, own: u64, mut all: Vec<u64>) -> u64 {
    let mut sharers = all.len() as u64;
    let floor = (whole / sharers / SHARE_FLOOR_DIVISOR).max(1);
    let claim = |used: u64| used + used / SHARE_GROWTH_DIVISOR + floor;
    let claimed: u64 = all.iter().copied().map(claim).sum();
    if claimed <= whole {
        return scaled(whole, claim(own), claimed);
    }
    let mut left = whole;
    all.sort_unstable();
    for claim in all.into_iter().map(claim) {
        if claim < left / sharers {
            left -= claim;
            sharers -= 1;
        }
    }
    claim(own).min(left / sharers)
}

pub(super) fn period_ms(charter: &Charter) -> u64 {
    charter.ledger_ms.max(MIN_PERIOD_MS)
}

/// What may be pending under `ceiling`. With short ledgers, one must fill while another is being agreed.
pub(super) fn room(charter: &Charter, ceiling: u64) -> u64 {
    let ledgers = (period_ms(charter) / charter.ledger_ms.max(1)).min(2);
    ledgers * ceiling * FULL_PERCENT / 100
}

/// `amount * by / over`, without overflow on the way.
pub(super) fn scaled(amount: u64, by: u64, over: u64) -> u64 {
    (u128::from(amount) * u128::from(by) / u128::from(over)) as u64
}
