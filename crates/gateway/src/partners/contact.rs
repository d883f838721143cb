//! Where a partner is, and who may answer for it.

use trellis_ledger::PublicKey;

use super::published_urls::PublishedUrls;
use crate::card::KeyHash;

#[derive(Clone, PartialEq)]
pub struct Contact {
    pub urls: Vec<String>,
    /// Why it has none, if so.
    pub why_no_url: String,
    /// `None` if the operator has listed the URLs.
    pub published: Option<PublishedUrls>,
    /// For a sponsored firm that has a card.
    pub vouched: Option<Vouched>,
}

#[derive(Clone, PartialEq)]
pub struct Vouched {
    pub account: PublicKey,
    pub keys: Vec<KeyHash>,
}

impl Contact {
    pub fn listed(urls: &[String]) -> Contact {
        Contact {
            urls: urls.into(),
            why_no_url: "it has no URL".into(),
            published: None,
            vouched: None,
        }
    }

    /// With those of its `urls` that the `rule` allows.
    pub fn published(rule: PublishedUrls, urls: &[String]) -> Contact {
        let mut contact = Contact {
            published: Some(rule),
            ..Contact::listed(&[])
        };
        for url in urls {
            match rule.check(url) {
                Ok(()) => contact.urls.push(url.clone()),
                Err(unfit) => contact.why_no_url = unfit.to_string(),
            }
        }
        contact
    }

    /// Whether a newer card could mend a failure.
    pub fn may_change(&self) -> bool {
        self.published.is_some() || self.vouched.is_some() || self.urls.is_empty()
    }

    /// Whether a gateway that is certified under the partner's name, with this key, is the partner's.
    pub fn has_key(&self, key: PublicKey) -> bool {
        (self.vouched.iter()).all(|it| it.keys.contains(&KeyHash::of(key)))
    }
}
