//! Which phone numbers each partner says that it serves, how far it is believed, and its terms.
//!
//! A partner hears every number that is looked up under its prefixes, so it gains by claiming the world. It is therefore believed
//! for one country at most, unless the operator has said which prefixes it may claim.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::{Instant, sleep, timeout};

use super::polling::gap_after_failing;
use crate::model::PartnerTerms;
use crate::partners::Partners;
use crate::phone_prefix::PhonePrefix;
use crate::policy::InForce;

/// Between two requests for a partner's prefixes.
const GAP: Duration = Duration::from_secs(30);
const LEAST_GAP: Duration = Duration::from_secs(1);

pub struct Claims {
    policy: InForce,
    /// The last of each partner, which stands while that is out of reach.
    heard: RwLock<HashMap<String, Arc<Claim>>>,
    terms: RwLock<HashMap<String, Option<BTreeMap<String, PartnerTerms>>>>,
}

#[derive(PartialEq)]
pub struct Claim {
    pub believed: BTreeSet<PhonePrefix>,
    /// Those that are not believed, or only in part.
    pub ignored: BTreeSet<PhonePrefix>,
}

impl Claim {
    fn judge(claimed: BTreeSet<PhonePrefix>, bounds: Option<&[PhonePrefix]>) -> Claim {
        let countries = BTreeSet::from_iter(claimed.iter().map(PhonePrefix::country));
        let believed = match bounds {
            None if countries.len() > 1 => BTreeSet::new(),
            None => claimed.clone(),
            Some(bounds) => {
                let is_in_both = |it: &&PhonePrefix| {
                    any_covers(&claimed, it.as_str()) && any_covers(bounds, it.as_str())
                };
                claimed
                    .iter()
                    .chain(bounds)
                    .filter(is_in_both)
                    .cloned()
                    .collect()
            }
        };
        Claim {
            ignored: &claimed - &believed,
            believed,
        }
    }
}

fn any_covers<'a>(prefixes: impl IntoIterator<Item = &'a PhonePrefix>, number: &str) -> bool {
    prefixes.into_iter().any(|it| it.covers(number))
}

impl Claims {
    pub fn new(policy: InForce) -> Arc<Claims> {
        Arc::new(Claims {
            policy,
            terms: RwLock::default(),
            heard: RwLock::default(),
        })
    }

    pub(super) fn of(&self, firm: &str) -> Option<Arc<Claim>> {
        self.heard.read().get(firm).cloned()
    }

    pub(super) fn terms_of(&self, firm: &str) -> Option<BTreeMap<String, PartnerTerms>> {
        self.terms.read().get(firm).cloned()?
    }

    /// The operator's word.
    fn bounds(&self, firm: &str) -> Option<Vec<PhonePrefix>> {
        let config = self.policy.config();
        config
            .remittances
            .as_ref()?
            .believed_prefixes
            .get(firm)
            .cloned()
    }

    /// `None` if it might, and has not been heard from.
    pub(super) fn serves(&self, firm: &str, phone: &str) -> Option<bool> {
        match self.bounds(firm) {
            Some(bounds) if !any_covers(&bounds, phone) => Some(false),
            _ => Some(any_covers(&self.of(firm)?.believed, phone)),
        }
    }

    pub async fn follow(self: Arc<Self>, partners: Arc<Partners>) -> Infallible {
        partners
            .for_each(|firm| self.follow_firm(&partners, firm))
            .await
    }

    async fn follow_firm(&self, partners: &Partners, firm: String) -> Infallible {
        let firm = firm.as_str();
        loop {
            let began = Instant::now();
            let claimed = loop {
                match partners.prefixes(firm).await {
                    Ok(claimed) => break claimed,
                    Err(_) => sleep(gap_after_failing(began.elapsed())).await,
                }
            };
            let claim = Claim::judge(claimed, self.bounds(firm).as_deref());
            if !claim.ignored.is_empty() && self.of(firm).as_deref() != Some(&claim) {
                tracing::warn!(
                    firm,
                    "a partner claims phone prefixes that are not believed; see /v1/partners and `believed_prefixes`"
                );
            }
            self.heard.write().insert(firm.into(), claim.into());
            if let Ok(terms) = partners.terms(firm).await {
                self.terms.write().insert(firm.into(), terms);
            }
            // One that is down is asked sooner, so that it is soon known to be back.
            let health = partners.health.of(firm);
            let _ = timeout(GAP - LEAST_GAP, health.until_down()).await;
            sleep(LEAST_GAP).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn believed(claimed: &str, bounds: Option<&str>) -> String {
        let read = |text: &str| -> Vec<PhonePrefix> {
            (text
                .split_whitespace()
                .map(|it| it.to_owned().try_into().unwrap()))
            .collect()
        };
        let claim = Claim::judge(
            BTreeSet::from_iter(read(claimed)),
            bounds.map(read).as_deref(),
        );
        Vec::from_iter(claim.believed.iter().map(PhonePrefix::as_str)).join(" ")
    }

    #[test]
    fn a_partner_is_believed_for_one_country_or_within_the_operators_bounds() {
        assert_eq!(believed("+2541 +2547", None), "+2541 +2547");
        assert_eq!(believed("+254 +255", None), "");
        assert_eq!(
            believed("+1 +254 +2557", Some("+2547 +255 +44")),
            "+2547 +2557"
        );
        assert_eq!(believed("+254", Some("")), "");
    }
}
