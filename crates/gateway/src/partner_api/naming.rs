//! What partners are told of who a customer is: a masked name with a token, and the whole name once they have paid.
//!
//! A token is a keyed hash of the partner, the number, and the customer's id and name, under the first seed. Nothing is stored
//! for it, so every copy of the gateway knows it, after any restore.

use std::sync::Arc;

use serde_json::json;
use trellis_books::DAY_MS;
use trellis_books::records::Reason;

use super::guesses::Guesses;
use super::holders::{Found, Holder, Holders};
use crate::books::{Books, Draw, Drawn, Ration, Told};
use crate::clock::now_ms;
use crate::config::{DailyLimit, Remittances};
use crate::error::{ApiError, ErrorCode, Reply};
use crate::ivms101::Person;
use crate::model::{Customer, PayeeToken, id_or_phone, is_phone};
use crate::partners::{ByPartner, Match};
use crate::phone_prefix::PhonePrefix;
use crate::policy::InForce;
use crate::typed::masked;

pub struct Naming {
    books: Arc<Books>,
    pub prefixes: Vec<PhonePrefix>,
    rations: ByPartner<Rations>,
    policy: InForce,
    full_names: Vec<String>,
    are_names_limited: bool,
}

struct Rations {
    look_ups: Ration,
    names: Ration,
    guesses: Guesses,
}

impl Naming {
    pub fn new(books: &Arc<Books>, settings: &Remittances, policy: InForce) -> Naming {
        let most_names = DailyLimit::fixed(settings.limits.names_per_day.unwrap_or(u32::MAX));
        let (keeper, most_look_ups) = (books.clone(), settings.limits.look_ups());
        let rations = move |firm: &str| Rations {
            look_ups: Ration::new(&keeper, firm, "look-up", most_look_ups),
            names: Ration::new(&keeper, firm, "name", most_names),
            guesses: Guesses::default(),
        };
        Naming {
            books: books.clone(),
            prefixes: settings.phone_prefixes.clone(),
            rations: ByPartner::new(rations),
            policy,
            full_names: settings.full_names.clone(),
            are_names_limited: settings.limits.names_per_day.is_some(),
        }
    }

    /// A customer who takes no remittances is as if absent.
    pub async fn find(
        &self,
        holders: &Holders,
        firm: &str,
        phone: &str,
        sender: Option<String>,
    ) -> Reply<Option<Match>> {
        sender.as_deref().map(id_or_phone).transpose()?;
        if !is_phone(phone) || !self.prefixes.iter().any(|it| it.covers(phone)) {
            return Ok(None);
        }
        // A number that is in doubt counts too, or a restore would let a partner try numbers for nothing.
        let found = self.match_for(holders, firm, phone, &sender).await;
        let told = found.iter().flatten().next().map(|(customer, it)| Told {
            id: it.token.as_str().into(),
            customer: customer.clone(),
        });
        let answer = told.map_or(Drawn::Nobody, Drawn::Customer);
        self.draw_look_up(firm, Draw { answer, sender }).await?;
        let Some((customer, found)) = found? else {
            return Ok(None);
        };
        let detail = json!({ "payee": phone, "customer": customer });
        let asker = format!("partner {firm}");
        self.books
            .audit(&asker, "looked up a payee", &detail)
            .await?;
        Ok(Some(found))
    }

    /// Counts a look-up of the id or number `payee`. Gives the token, if anyone was `found` under that.
    pub async fn count_look_up(
        &self,
        firm: &str,
        payee: &str,
        found: &Found,
        sender: Option<String>,
    ) -> Reply<Option<PayeeToken>> {
        let customer = found.as_ref().ok().map(|it| &it.customer);
        let token = customer.map(|it| self.token(firm, payee, it)).transpose()?;
        let told = customer.zip(token.as_ref()).map(|(customer, token)| Told {
            id: token.as_str().into(),
            customer: customer.id.clone(),
        });
        let answer = told.map_or(Drawn::Free, Drawn::Customer);
        self.draw_look_up(firm, Draw { answer, sender }).await?;
        Ok(token)
    }

    /// Fails if `firm` may look up nobody new. It uses nothing up.
    pub async fn check_room(&self, firm: &str, sender: &Option<String>) -> Reply<()> {
        let (answer, sender) = (Drawn::Free, sender.clone());
        self.draw_look_up(firm, Draw { answer, sender }).await
    }

    async fn draw_look_up(&self, firm: &str, draw: Draw) -> Reply<()> {
        match self.rations(firm).look_ups.draw(draw).await? {
            true => Ok(()),
            false => Err(ErrorCode::TooManyLookUps.because(
                "this sender or this firm has looked up too many payees today; wait until midnight UTC, or ask it to raise look_ups_per_day",
            )),
        }
    }

    /// With the customer's id.
    async fn match_for(
        &self,
        holders: &Holders,
        firm: &str,
        phone: &str,
        sender: &Option<String>,
    ) -> Reply<Option<(String, Match)>> {
        let found = holders.find(firm, phone, || self.check_room(firm, sender), None);
        let Ok(holder) = found.await? else {
            return Ok(None);
        };
        let token = self.token(firm, phone, &holder.customer)?;
        let masked_name = holder.customer.name.as_deref().map(masked);
        let found = (holder.customer.id, Match { masked_name, token });
        Ok(holder.takes_remittances.then_some(found))
    }

    /// The error is the same whether somebody else has the number or nobody, so a false token finds nothing out.
    pub fn check_token(
        &self,
        firm: &str,
        phone: &str,
        found: &Found,
        given: &PayeeToken,
    ) -> Reply<()> {
        // Comparing hashes keeps the time taken from telling how much of a guess was right.
        let blind = |it: &PayeeToken| self.books.keys().tag("comparison", it.as_str().as_bytes());
        match found {
            Ok(Holder { customer, .. })
                if blind(&self.token(firm, phone, customer)?) == blind(given) =>
            {
                Ok(())
            }
            _ => Err(Reason::PayeeChanged.into()),
        }
    }

    /// It covers the name, since a firm whose ids are phone numbers gives a number's next owner the same id.
    fn token(&self, firm: &str, phone: &str, customer: &Customer) -> Reply<PayeeToken> {
        if customer.name_lost {
            return Err(ApiError::phone_in_doubt());
        }
        let subject = trellis_ledger::encode(&(firm, phone, customer.id.as_str(), &customer.name));
        let token = self.books.keys().id("payee", "payee token", &subject);
        Ok(token.try_into().expect("it has a token's form"))
    }

    /// Whether `firm` may hear whole names before it has paid.
    pub fn trusts(&self, firm: &str) -> bool {
        firm == self.books.firm() || self.full_names.iter().any(|it| it == firm)
    }

    /// Whether a look-up by `firm` gives the whole name of that customer.
    pub async fn may_name_unpaid(&self, firm: &str, customer: &str) -> Reply<bool> {
        Ok(self.trusts(firm) && self.draw_name(firm, customer).await?)
    }

    /// Whether the record of a remittance from `firm` has the whole name of that customer.
    pub async fn may_name_in_record(&self, firm: &str, customer: &str) -> Reply<bool> {
        Ok(!self.are_names_limited || self.draw_name(firm, customer).await?)
    }

    async fn draw_name(&self, firm: &str, customer: &str) -> Reply<bool> {
        if firm == self.books.firm() {
            return Ok(true);
        }
        let answer = Drawn::Customer(Told {
            id: self.books.keys().pseudonym(firm, customer),
            customer: customer.into(),
        });
        let draw = Draw {
            answer,
            sender: None,
        };
        self.rations(firm).names.draw(draw).await
    }

    /// Fails unless `firm` may learn whether the beneficiary that it has `named` is the customer with that `name`.
    pub fn admit_guess(&self, firm: &str, customer: &str, name: &str, named: &Person) -> Reply<()> {
        let guesses = &self.rations(firm).guesses;
        match guesses.admit(now_ms() / DAY_MS, customer, &named.compare_names(name)) {
            true => Ok(()),
            false => Err(ErrorCode::TooManyLookUps.because(
                "this firm may try 10 wrong names for one payee in a day, and each alias counts; give fewer names, wait until midnight UTC, or name no beneficiary",
            )),
        }
    }

    fn rations(&self, firm: &str) -> Arc<Rations> {
        self.rations.of(&self.policy.allowance_of(firm))
    }
}
