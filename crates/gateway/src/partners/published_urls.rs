//! Another firm chooses the URLs that it publishes, and could point them into this firm's own network (server-side request
//! forgery). So they may lead only to public addresses. A name is judged by the very addresses that a connection then uses,
//! which leaves it no time to change.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use crate::config::{Config, is_local};

/// The operator's word on them.
#[derive(Clone, Copy, PartialEq)]
pub struct PublishedUrls {
    pub may_be_private: bool,
    may_be_plain: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unfit {
    #[error("its published URL has more than a host, a port and a path")]
    Form,
    #[error("its published URL is not https; see `allow_plain_http`")]
    Plain,
    #[error("its published URL leads to a private address; see `allow_private_urls`")]
    Private,
}

impl PublishedUrls {
    pub fn of(config: &Config) -> PublishedUrls {
        PublishedUrls {
            may_be_private: config.remittances.iter().any(|it| it.allow_private_urls),
            may_be_plain: config.allow_plain_http,
        }
    }

    /// All that can be told without resolving a name. [`PublicOnly`] does the rest.
    pub fn check(self, url: &str) -> Result<(), Unfit> {
        let url = Url::parse(url).map_err(|_| Unfit::Form)?;
        let host = url.host_str().ok_or(Unfit::Form)?;
        let address = host.trim_matches(['[', ']']).parse();
        let extras = [url.password(), url.query(), url.fragment()];
        if extras != [None; 3] || !url.username().is_empty() {
            Err(Unfit::Form)
        } else if !self.may_be_private && address.is_ok_and(|it| !is_public(it)) {
            Err(Unfit::Private)
        } else if url.scheme() != "https" && !self.may_be_plain && !is_local(&url) {
            Err(Unfit::Plain)
        } else {
            Ok(())
        }
    }
}

/// The system's resolver, less the addresses that are not public.
pub struct PublicOnly;

impl Resolve for PublicOnly {
    fn resolve(&self, name: Name) -> Resolving {
        let host = name.as_str().to_owned();
        Box::pin(async move {
            let found = tokio::net::lookup_host((host, 0)).await?;
            let public: Vec<SocketAddr> = found.filter(|it| is_public(it.ip())).collect();
            match public.is_empty() {
                true => Err(Unfit::Private.into()),
                false => Ok(Box::new(public.into_iter()) as Addrs),
            }
        })
    }
}

/// What `error` says, unless it is because of [`PublicOnly`].
pub fn describe(error: &reqwest::Error) -> String {
    let first: &dyn std::error::Error = error;
    let mut causes = std::iter::successors(Some(first), |it| it.source());
    let cause = causes.find(|it| it.is::<Unfit>());
    cause.unwrap_or(error).to_string()
}

/// By IANA's registries of addresses for special purposes. `IpAddr::is_global` is not stable yet.
fn is_public(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(it) => is_public_v4(it),
        IpAddr::V6(it) => is_public_v6(it),
    }
}

fn is_public_v4(address: Ipv4Addr) -> bool {
    let is_special = matches!(
        address.octets(),
        [0 | 224.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..]
    );
    !(is_special
        || address.is_private()
        || address.is_loopback()
        || address.is_link_local()
        || address.is_documentation())
}

fn is_public_v6(address: Ipv6Addr) -> bool {
    match address.segments() {
        // NAT64 leads to the IPv4 address at its end.
        [0x64, 0xff9b, 0, 0, 0, 0, ..] => is_public_v4((address.to_bits() as u32).into()),
        // Tunnels, and documentation.
        [0x2001, ..0x200 | 0xdb8, ..] | [0x2002, ..] => false,
        [first, ..] => (0x2000..0x3fff).contains(&first),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It connects to nothing.
    #[test]
    fn a_published_url_names_no_private_address_in_any_spelling() {
        let rule = PublishedUrls {
            may_be_private: false,
            may_be_plain: false,
        };
        let check = |host: &str| rule.check(&format!("https://{host}:7301"));
        let private = "127.0.0.1 2130706433 0x7f.1 0.0.0.0 10.1.2.3 172.16.0.1 192.168.0.1 169.254.0.1 100.64.0.1 \
            [::1] [::] [::ffff:127.0.0.1] [64:ff9b::a00:1] [2002:a00:1::] [fd00::1] [fe80::1]";
        for host in private.split_whitespace() {
            assert_eq!(check(host), Err(Unfit::Private), "{host}");
        }
        for host in ["gw.east.example", "172.32.0.1", "[2a00::1]"] {
            assert_eq!(check(host), Ok(()), "{host}");
        }
        assert_eq!(rule.check("http://gw.east.example"), Err(Unfit::Plain));
        assert_eq!(rule.check("https://gw.east.example/a?"), Err(Unfit::Form));
    }
}
