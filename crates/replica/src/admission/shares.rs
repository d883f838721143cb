//! Dividing capacity among firms, and a firm's share among its nodes.
//!
//! Every node gets every batch, so all see the same use, and each works out its own share.

/// The max-min fair rate: the most that any one firm may send, so that together they come to `capacity`. Those that now
/// send less are expected to go on so, and those that send the most to want more.
pub(super) fn fair_rate(capacity: u64, mut uses: Vec<u64>) -> u64 {
    uses.sort_unstable();
    let (most, total) = (uses.last().copied().unwrap_or(0), uses.iter().sum::<u64>());
    if total <= capacity {
        // All that are held back send about as much as the busiest, and will all take what more they are given.
        let held_back = uses.iter().filter(|used| **used >= most / 2).count().max(1);
        return most + (capacity - total) / held_back as u64;
    }
    let (mut left, mut sharers) = (capacity, uses.len() as u64);
    for used in uses {
        if used < left / sharers {
            left -= used;
            sharers -= 1;
        }
    }
    left / sharers
}

/// What one of a firm's `nodes` may send: what it does now, and its part of what the firm has left or is over. It is
/// never less than an equal part.
pub(super) fn node_rate(firm_rate: u64, firm_use: u64, own_use: u64, nodes: u64) -> u64 {
    let moved = (own_use * nodes + firm_rate).saturating_sub(firm_use) / nodes;
    moved.clamp(firm_rate / nodes, firm_rate)
}

/// `amount * by / over`, without overflow on the way.
pub(super) fn scaled(amount: u64, by: u64, over: u64) -> u64 {
    u64::try_from(u128::from(amount) * u128::from(by) / u128::from(over)).unwrap_or(u64::MAX)
}
