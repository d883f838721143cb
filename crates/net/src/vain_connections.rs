//! Bounding the handshakes that one address can cause without ever showing credentials.
//!
//! A bound on open connections does not do that, since a flood closes each at once.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tokio::time::Instant;

use crate::TokenBucket;

/// Far more than health checks and the console's pages need, and about a hundredth of a core in handshakes.
const PER_S: f64 = 50.0;
const BURST: Duration = Duration::from_secs(10);
/// A flood from more addresses than this takes a firewall.
const MAX_ADDRESSES: usize = 4_096;
/// Addresses that are not in debt are forgotten this often.
const FORGETTING: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct VainConnections {
    allowances: HashMap<IpAddr, TokenBucket>,
    forgot_at: Option<Instant>,
}

impl VainConnections {
    /// A connection has ended, and was a stranger's to the last.
    pub fn count(&mut self, from: IpAddr) {
        if self.forgot_at.is_none_or(|it| it.elapsed() >= FORGETTING) {
            self.forgot_at = Some(Instant::now());
            self.allowances.retain(|_, it| !it.debt().is_zero());
        }
        let site = site_of(from);
        if self.allowances.len() < MAX_ADDRESSES || self.allowances.contains_key(&site) {
            let full = || TokenBucket::new(PER_S, BURST);
            self.allowances.entry(site).or_insert_with(full).take(1);
        }
    }

    pub fn are_too_many(&self, from: IpAddr) -> bool {
        (self.allowances.get(&site_of(from))).is_some_and(|it| !it.debt().is_zero())
    }
}

/// With IPv6, one machine has all the addresses that share their first 64 bits.
fn site_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
    }
}
