//! What a request rests on, beside the books: who asks, what the asker has read, and when it came.
//!
//! A gateway checks a token, reads a price or looks up a payee, and then awaits a screening service or a ledger. Any of those
//! may change meanwhile, or may have been read from books that were behind. So the writer checks them again, in the same read
//! of the books that the ledger's conflict check guards.

use std::sync::Arc;

use trellis_ledger::{AssetId, Hash};

use super::dealing::check_partner;
use super::draft::{Decided, Draft, stop_if};
use super::presence::Stamp;
use super::request::{Decision, Request};
use super::reserved::Subject;
use crate::records::{Policy, ReviewState, Setting, SettingName};
use crate::values::{Id, Text};

#[derive(Clone, Debug)]
pub struct Asked {
    pub request: Request,
    pub grounds: Grounds,
}

#[derive(Clone, Debug)]
pub struct Grounds {
    pub authority: Authority,
    /// If one no longer holds, the request is [`Decision::Overtaken`].
    pub premises: Vec<Premise>,
    /// Keep the first through all attempts, or each would wait for a ledger of its own.
    pub came: Stamp,
}

/// On whose word a request is made. Without the policy's backing, it is [`Decision::Revoked`].
#[derive(Clone, Debug)]
pub enum Authority {
    /// The gateway's own work, and its operator's commands.
    Gateway,
    Partner(Text),
    Token(Credential),
}

#[derive(Clone, Debug)]
pub struct Credential {
    pub name: Text,
    /// The hash of the secret that was presented. Work that was stored, such as a payout, has only its token's name.
    pub secret: Option<Hash>,
    /// Those that the request was let in with.
    pub scopes: Arc<[Text]>,
}

/// Something that an asker has read in the books, and goes by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Premise {
    /// The customer exists, and its profile has that hash of a name and a phone number.
    Details {
        customer: Text,
        details: Option<Hash>,
    },
    /// Who has the phone number.
    Holder {
        phone: Text,
        customer: Option<Text>,
    },
    NoCustomer(Text),
    /// The review with that id has not been refused.
    NotRefused(Text),
    /// The policy in force is the one that this ledger recorded.
    Policy {
        changed: u64,
    },
    /// The version of a treasury order, or that there is none with that id.
    TreasuryOrder {
        id: Id,
        version: Option<u32>,
    },
    /// The desk's price. One that was never set has 0 for both.
    Rate {
        buys: AssetId,
        sells: AssetId,
        rate: u64,
        fee: u64,
    },
}

/// The gateway's own request, for which any books are recent enough.
impl From<Request> for Asked {
    fn from(request: Request) -> Asked {
        let grounds = Grounds::new(Authority::Gateway, Stamp::default());
        Asked { request, grounds }
    }
}

impl From<&Credential> for Authority {
    fn from(token: &Credential) -> Authority {
        Authority::Token(token.clone())
    }
}

impl From<Option<&Credential>> for Authority {
    fn from(token: Option<&Credential>) -> Authority {
        token.map_or(Authority::Gateway, Authority::from)
    }
}

impl Grounds {
    pub fn new(authority: Authority, came: Stamp) -> Grounds {
        Grounds {
            authority,
            premises: Vec::new(),
            came,
        }
    }

    /// The same, with more premises.
    pub fn given(&self, premises: impl IntoIterator<Item = Premise>) -> Grounds {
        let mut grounds = self.clone();
        grounds.premises.extend(premises);
        grounds
    }

    pub(super) fn check(&self, draft: &mut Draft) -> Decided {
        match &self.authority {
            Authority::Gateway => {}
            Authority::Partner(firm) => check_partner(draft, firm)?,
            Authority::Token(token) => token.check(draft)?,
        }
        // A row that is not loaded reads as absent. All are read even so, or each would take a fetch of its own.
        let checks = self.premises.iter().map(|it| it.check(draft));
        checks.reduce(Result::and).unwrap_or(Ok(()))
    }
}

impl Credential {
    fn check(&self, draft: &mut Draft) -> Decided {
        draft.await_changes(&Subject::Setting(SettingName::Policy))?;
        // A base has no tokens, and revokes none. They come when a gateway first records its file.
        let policy = draft.books.tables.policy();
        let policy = policy.filter(|it| !it.tokens.is_empty() || !it.files.is_empty());
        self.check_against(policy.ok_or(Decision::Wait)?)
    }

    pub(super) fn check_against(&self, policy: &Policy) -> Decided {
        let grant = policy.tokens.get(&self.name);
        let grant = (grant.filter(|it| self.secret.is_none_or(|secret| secret == it.hash)))
            .ok_or(Decision::Revoked)?;
        let is_granted = self.scopes.iter().all(|it| grant.scopes.contains(it));
        match self.secret {
            // The request may not need the scope that is gone. Its route will tell, when it is sent again.
            Some(_) => stop_if(!is_granted, Decision::Overtaken),
            None => stop_if(!is_granted, Decision::Revoked),
        }
    }
}

impl Premise {
    fn check(&self, draft: &mut Draft) -> Decided {
        let holds = match self {
            Premise::Details { customer, details } => {
                draft.await_changes(&Subject::Customer(customer.clone()))?;
                let row = draft.books.tables.customers.get(customer);
                row.is_some_and(|it| it.profile.details == *details)
            }
            Premise::Holder { phone, customer } => {
                return check_phone(draft, phone, customer.as_ref());
            }
            Premise::TreasuryOrder { id, version } => {
                draft.await_changes(&Subject::Intent(*id))?;
                (draft.books.tables.treasury_orders.get(id)).map(|it| it.version) == *version
            }
            Premise::Policy { changed } => {
                draft.await_changes(&Subject::Setting(SettingName::Policy))?;
                draft.books.head.policy_changed == *changed
            }
            Premise::NotRefused(id) => {
                draft.await_changes(&Subject::Review(id.clone()))?;
                let review = draft.books.tables.reviews.get(id);
                review.is_none_or(|it| it.state != ReviewState::Refused)
            }
            Premise::NoCustomer(id) => {
                draft.await_changes(&Subject::Customer(id.clone()))?;
                draft.books.tables.customers.get(id).is_none()
            }
            &Premise::Rate {
                buys,
                sells,
                rate,
                fee,
            } => {
                let name = SettingName::Rate(buys, sells);
                draft.await_changes(&Subject::Setting(name.clone()))?;
                let present = match draft.books.tables.settings.get(&name).map(|it| &it.setting) {
                    Some(&Setting::Rate { rate, fee, .. }) => (rate, fee),
                    _ => (0, 0),
                };
                present == (rate, fee)
            }
        };
        stop_if(!holds, Decision::Overtaken)
    }
}

/// The number was looked up in books that may have been behind.
pub fn check_phone(draft: &mut Draft, phone: &Text, taken_for: Option<&Text>) -> Decided {
    draft.await_changes(&Subject::Phone(phone.clone()))?;
    let tables = &mut draft.books.tables;
    stop_if(tables.is_in_doubt(phone), Decision::PhoneInDoubt)?;
    stop_if(
        tables.holder_of(phone).as_ref() != taken_for,
        Decision::Overtaken,
    )
}
