//! From a firm's name to its [`Contact`].
//!
//! A member's admin vouches for the member's own gateways, so its name goes to its newest account. But a sponsor's admin can
//! certify a gateway of its own under its firm's name, and open a second account that claims that name. So a sponsored name is
//! **pinned** to the first account that was seen to claim it, in the log, where no restore loses that.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_books::records::Pin;
use trellis_books::{Authority, Decision, RecordsVersion, Request};
use trellis_ledger::PublicKey;
use trellis_ledger::accounts::MAX_SPONSORED_ACCOUNTS;

use super::cards::{Cards, Claimant};
use super::contact::{Contact, Vouched};
use super::link::unavailable;
use super::published_urls::PublishedUrls;
use crate::books::Books;
use crate::card::Country;
use crate::error::{ErrorCode, Reply};
use crate::firm_name::sponsor_of;
use crate::http::REPLY_TIME;
use crate::intake::{Intake, grounds};
use crate::model::to_text;
use crate::policy::InForce;

/// A sponsor can rewrite its accounts' cards, and each name that it makes up would cost a record and memory.
const MOST_NAMES_OF_A_SPONSOR: usize = 2 * MAX_SPONSORED_ACCOUNTS;
const CONTESTED: &str = "two accounts claim its name, so one may be its sponsor's; ask the firm";

pub struct Contacts {
    pub(super) cards: Arc<Cards>,
    /// By sponsor, the unlisted names that this process has met.
    met: Mutex<HashMap<String, BTreeSet<String>>>,
    intake: Intake,
    books: Arc<Books>,
    policy: InForce,
}

impl Contacts {
    pub fn new(
        cards: Arc<Cards>,
        intake: &Intake,
        books: &Arc<Books>,
        policy: &InForce,
    ) -> Contacts {
        Contacts {
            cards,
            met: Mutex::default(),
            intake: intake.clone(),
            books: books.clone(),
            policy: policy.clone(),
        }
    }

    /// Those that the file lists, and those with cards that both the file and the log admit.
    pub fn firms(&self) -> BTreeSet<String> {
        let (config, known) = (self.policy.config(), self.cards.known());
        let carded = known.iter().flat_map(|it| it.keys()).map(String::as_str);
        let carded = carded.filter(|it| self.policy.deals_with(it));
        let firms = config.partners().chain(carded);
        (firms.filter(|it| config.admits(it)).map(String::from)).collect()
    }

    /// Whether more than one account has a sponsored firm's name on its card.
    pub fn is_contested(&self, firm: &str) -> bool {
        let count = self.cards.known().and_then(|it| Some(it.get(firm)?.len()));
        sponsor_of(firm) != firm && count > Some(1)
    }

    /// Whether the firm's cards leave it open that it serves that number.
    pub fn may_serve(&self, firm: &str, phone: &str) -> bool {
        let known = self.cards.known();
        let claimants = known.as_ref().and_then(|it| it.get(firm));
        claimants
            .is_none_or(|all| (all.iter()).any(|it| Country::may_have(&it.card.country, phone)))
    }

    pub async fn find(&self, firm: &str) -> Reply<Contact> {
        let config = self.policy.config();
        let section = config.remittances.as_ref().filter(|_| config.admits(firm));
        let listed = self.policy.link_to(firm, section)?.partners.get(firm);
        let is_sponsored = sponsor_of(firm) != firm;
        let listed_urls = listed.filter(|it| !it.is_empty());
        if let (Some(urls), false) = (listed_urls, is_sponsored) {
            return Ok(Contact::listed(urls));
        }
        // Until then, the file may be an older one, and the books may lack a pin.
        self.policy.settled().await?;
        self.policy.link_to(firm, section)?;
        let claimant = match (self.claimant(firm, listed.is_some()).await?, listed) {
            (Some(claimant), _) => claimant,
            (None, Some(urls)) => return Ok(Contact::listed(urls)),
            (None, None) => {
                return Err(ErrorCode::UnknownFirm.because(format!(
                    "{firm:?} is not among this gateway's partners: it is not listed, and has published no card"
                )));
            }
        };
        let published = || Contact::published(PublishedUrls::of(&config), &claimant.urls);
        Ok(Contact {
            vouched: is_sponsored.then(|| Vouched {
                account: claimant.account,
                keys: claimant.card.keys.clone(),
            }),
            ..listed_urls.map_or_else(published, |it| Contact::listed(it))
        })
    }

    /// The account that has the name, if it has a card. It is pinned, unless it is a listed member's.
    async fn claimant(&self, firm: &str, is_listed: bool) -> Reply<Option<Claimant>> {
        let is_sponsored = sponsor_of(firm) != firm;
        let pinned = self.pinned(firm).await?;
        let kept = match pinned {
            _ if !is_sponsored => None,
            Some(account) => Some(account.address()),
            None => self.books.account_of(firm).await?,
        };
        // That it has no card is final for an unlisted firm, and leaves a listed one's name to whoever comes first.
        let needs_proof = !is_listed || (is_sponsored && kept.is_none());
        let known = (self.cards.known()).filter(|it| it.contains_key(firm) || !needs_proof);
        let all = match known {
            Some(all) => all,
            None => self.cards.fresh().await?,
        };
        let claimants = all.get(firm).map_or(&[][..], Vec::as_slice);
        let claimant = match (&kept, claimants) {
            (Some(kept), _) => claimants.iter().find(|it| it.account.address() == *kept),
            (None, [_, _, ..]) if is_sponsored => return Err(unavailable(firm, CONTESTED)),
            (None, _) => claimants.last(),
        };
        let Some(claimant) = claimant else {
            return match pinned.filter(|_| is_sponsored && is_listed) {
                Some(_) => Err(unavailable(firm, "its account no longer has a card")),
                None => Ok(None),
            };
        };
        if !is_listed {
            self.count_name(firm)?;
        }
        if pinned.is_none() && (is_sponsored || !is_listed) {
            let is_its_own = self.pin(firm, claimant.account).await?;
            if is_sponsored && !is_its_own {
                return Err(unavailable(firm, CONTESTED));
            }
        }
        Ok(Some(claimant.clone()))
    }

    fn count_name(&self, firm: &str) -> Reply<()> {
        let mut met = self.met.lock();
        let names = met.entry(sponsor_of(firm).into()).or_default();
        if names.len() >= MOST_NAMES_OF_A_SPONSOR && !names.contains(firm) {
            return Err(unavailable(firm, "its sponsor has too many names; list it"));
        }
        names.insert(firm.into());
        Ok(())
    }

    async fn pinned(&self, firm: &str) -> Reply<Option<PublicKey>> {
        let name = to_text("a firm", firm)?;
        self.books.look(move |rows| rows.tables.pin(&name)).await
    }

    /// Returns whether the name is now that account's. A twin may have pinned another.
    async fn pin(&self, firm: &str, account: PublicKey) -> Reply<bool> {
        if self.policy.records_version() < RecordsVersion::Two {
            let named = account.address();
            return Ok(self.books.first_account_of(firm, &named).await? == named);
        }
        let request = Request::Pin(Pin {
            firm: to_text("a firm", firm)?,
            account,
        });
        let (own, deadline) = (grounds(Authority::Gateway), Instant::now() + REPLY_TIME);
        match self.intake.ask(request, &own, deadline).await?.decision {
            Decision::Done => Ok(self.pinned(firm).await? == Some(account)),
            _ => Err(unavailable(firm, "it could not be recorded as a partner")),
        }
    }
}
