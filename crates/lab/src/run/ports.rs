//! Finding ports for a network on loopback.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::Context;

/// Below the ports that the system gives to outgoing connections, one of which could take a dead node's.
const CHOICES: Range<u16> = 23_040..32_000;
const BLOCK: u16 = 32;
const TRIES: usize = 200;

/// Other runs keep clear of these ports for as long as this lives, even while no node listens on them.
pub struct Ports {
    pub base: u16,
    _claims: Vec<UdpSocket>,
}

impl Ports {
    /// From `base`, if that is given.
    pub fn claim(count: u16, base: Option<u16>) -> anyhow::Result<Ports> {
        if let Some(base) = base {
            return Ports::at(base, count)
                .with_context(|| format!("the {count} ports from {base} are not all free"));
        }
        let draw = |_| {
            Ports::at(
                rand::random_range(CHOICES.start..CHOICES.end - count) / BLOCK * BLOCK,
                count,
            )
        };
        (0..TRIES)
            .find_map(draw)
            .context("there are too few free ports; give --base-port")
    }

    fn at(base: u16, count: u16) -> Option<Ports> {
        let mut ports = base..base.checked_add(count)?;
        // Nodes use only TCP, so a UDP socket can stand as the claim on a block.
        let claims = ports
            .clone()
            .step_by(BLOCK.into())
            .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok());
        let claims = claims.collect::<Option<_>>()?;
        ports
            .all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
            .then_some(Ports {
                base,
                _claims: claims,
            })
    }
}
