//! Creating and changing customers, and their blocks and limits.
//!
//! A record replaces the whole row, so a change is worked out from the row as it was read. If that has changed meanwhile, the
//! request gets `try_later`, unless the row now says the same, as it does after the first half of a double click.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_books::records::{self, Profile};
use trellis_books::{Authority, Change, Credential, Decision, Money, Request, Text};

use super::{Orders, unrecorded};
use crate::books::{Contact, Known, show_customer};
use crate::clock::now_ms;
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::{
    Controls, ControlsChange, Customer, CustomerDetails, check_id, id_or_phone, to_text,
};
use crate::money::Assets;
use crate::phone_prefix::without_trunk_zero;

const CUSTOMERS_AT_ONCE: usize = 4_000;
/// A clock that is no further ahead of the ledgers' is left alone.
const CLOCK_SLACK_MS: u64 = 100;

impl Orders {
    /// Creates the customer, or changes the details that are given. Taking a number from a customer lets the next one to
    /// have it receive that customer's remittances, so only a caller that `may_take_phone` can.
    pub async fn put_customer(
        &self,
        by: impl Into<Authority>,
        id: &str,
        details: &CustomerDetails,
        may_take_phone: bool,
    ) -> Reply<Customer> {
        let grounds = grounds(by);
        check_id(id)?;
        details.check()?;
        let (id, mut first_read) = (id_or_phone(id)?, None);
        for _ in 0..2 {
            let known = self.books.known(&id).await?;
            let since = *first_read.get_or_insert(known.ledger);
            let hash = known.row.as_ref().and_then(|it| it.profile.details);
            let contact = known.contact.with(details, hash);
            let [before, after] = [&known.contact, &contact].map(|it| it.phone.as_deref());
            if before.is_some() && before != after && !may_take_phone {
                return Err(ErrorCode::Forbidden.because("changing or removing a phone number redirects money, so it also needs the scope \"pay\""));
            }
            if known.contact.phone_lost && contact != known.contact && !may_take_phone {
                return Err(ErrorCode::Forbidden.because("this customer's details were lost in a restore and may hold a phone number, so replacing them also needs the scope \"pay\""));
            }
            let phone = after
                .filter(|_| before != after)
                .map(new_phone)
                .transpose()?;
            self.check_free(&id, phone.clone(), may_take_phone).await?;
            let may_rename = known.row.is_some() && details.name.is_some();
            let dated_ms = now_ms();
            let mut profile = self.profile(&id, known, &contact).await?;
            let dated = (profile.details).filter(|it| Some(*it) != hash && contact.phone.is_some());
            profile.accepts_remittances = details
                .accepts_remittances
                .unwrap_or(profile.accepts_remittances);
            let (shown, change) = (
                show_customer(&profile, contact.clone(), since),
                Change::Customer {
                    profile,
                    phone,
                    may_take_phone,
                },
            );
            let decision = self
                .ask(Request::Change { change, since }, &grounds)
                .await?;
            if let (Decision::Done, Some(dated)) = (&decision, dated)
                && dated_ms > self.books.working.head().close_time_ms + CLOCK_SLACK_MS
            {
                // The change stands without this.
                let _ = Box::pin(self.date_back(&id, dated, &contact, &grounds)).await;
            }
            match decision {
                Decision::Done if may_rename => {
                    let pays_it = |deal: &records::Deal| {
                        deal.credit.iter().any(|it| it.holder() == Some(&id))
                    };
                    return self.see_out(pays_it).await.and(Ok(shown));
                }
                Decision::Done => return Ok(shown),
                Decision::Overtaken => {}
                decision => return Err(unrecorded(decision)),
            }
        }
        Err(unrecorded(Decision::Overtaken))
    }

    /// The same for many, which it returns in their order.
    pub async fn put_customers(
        self: &Arc<Self>,
        customers: Vec<(String, CustomerDetails)>,
    ) -> Reply<Vec<Customer>> {
        let mut started = customers.into_iter().map(|(id, details)| {
            let orders = self.clone();
            tokio::spawn(async move {
                orders
                    .put_customer(Authority::Gateway, &id, &details, true)
                    .await
            })
        });
        let (mut running, mut done) = (
            VecDeque::from_iter(started.by_ref().take(CUSTOMERS_AT_ONCE)),
            Vec::new(),
        );
        while let Some(oldest) = running.pop_front() {
            done.push(oldest.await.expect("no change of a customer panics")?);
            running.extend(started.next());
        }
        Ok(done)
    }

    /// The writer has the last word. This only keeps the details of a request that will fail out of the database.
    pub(super) async fn check_free(
        &self,
        id: &Text,
        phone: Option<Text>,
        may_take: bool,
    ) -> Reply<()> {
        let Some(phone) = phone else { return Ok(()) };
        let found = (self.books).look(move |rows| {
            (
                rows.tables.claimants_of(&phone),
                rows.tables.is_in_doubt(&phone),
            )
        });
        match found.await? {
            (claimants, _) if claimants.iter().any(|it| it != id) => {
                Err(unrecorded(Decision::PhoneTaken))
            }
            (_, true) if !may_take => Err(unrecorded(Decision::PhoneInDoubt)),
            _ => Ok(()),
        }
    }

    /// The customer's profile with that contact, which is kept first.
    async fn profile(&self, id: &Text, known: Known, new: &Contact) -> Reply<Profile> {
        let mut profile = known
            .row
            .as_ref()
            .map_or_else(|| self.new_profile(id), |row| Ok(row.profile.clone()))?;
        if let Some(former) = known
            .contact
            .phone
            .as_ref()
            .filter(|_| known.contact.phone != new.phone)
        {
            self.books
                .keep_former_number(id, former, known.ledger)
                .await?;
        }
        if *new != known.contact {
            profile.details = match *new == Contact::default() {
                true => None,
                false => Some(self.books.keep_contact(id, new, known.ledger).await?),
            };
        }
        Ok(profile)
    }

    /// Its address is under the seed that signs for the account.
    fn new_profile(&self, id: &Text) -> Reply<Profile> {
        let seed = self.books.seed_in_force()? as usize;
        let seeds = self.books.seeds().all();
        Ok(Profile {
            id: id.clone(),
            address: seeds[seed].customer(id.as_str()).public(),
            seed: seed as u32,
            accepts_remittances: true,
            details: None,
        })
    }

    pub async fn change_controls(
        &self,
        token: &Credential,
        id: &str,
        change: &ControlsChange,
    ) -> Reply<Controls> {
        self.put_controls(token, id, |present| Ok(change.applied_to(present)))
            .await
    }

    /// If the change was made from a page that had `shown` some controls, those must still be the customer's, unless it has
    /// the new ones.
    pub async fn set_controls(
        &self,
        token: &Credential,
        id: &str,
        controls: &Controls,
        shown: Option<&Controls>,
    ) -> Reply<()> {
        let wanted = |present: &Controls| {
            match present == controls || shown.is_none_or(|it| it == present) {
            true => Ok(controls.clone()),
            false => Err(ErrorCode::AlreadyDecided.because(
                "someone has changed this customer's controls since the page was opened, so nothing was saved; check the form, and save it again",
            )),
        }
        };
        self.put_controls(token, id, wanted).await.map(drop)
    }

    async fn put_controls(
        &self,
        token: &Credential,
        id: &str,
        wanted: impl Fn(&Controls) -> Reply<Controls>,
    ) -> Reply<Controls> {
        self.books.needs_compliance()?;
        let (grounds, mut first_read) = (grounds(token), None);
        for _ in 0..2 {
            let (ledger, row) = self.books.existing_customer(id).await?;
            // An erasure of the number's former holder takes it out of the request's own entry.
            if id != row.profile.id.as_str() {
                let (actor, detail) = (
                    format!("token {}", token.name),
                    serde_json::json!({ "customer": row.profile.id }),
                );
                self.books
                    .audit(&actor, "named a customer by number", &detail)
                    .await?;
            }
            let controls = wanted(&self.books.show_controls(&row.controls))?;
            let record = self
                .books
                .with_assets(|assets| record_of(&row.profile.id, &controls, assets));
            let (change, since) = (
                Change::Controls(record.await?),
                *first_read.get_or_insert(ledger),
            );
            match self
                .ask(Request::Change { change, since }, &grounds)
                .await?
            {
                Decision::Done => return Ok(controls),
                Decision::Overtaken => {}
                decision => return Err(unrecorded(decision)),
            }
        }
        Err(unrecorded(Decision::Overtaken))
    }
}

/// With a trunk zero it would be a second spelling of a number that another customer could then take.
fn new_phone(phone: &str) -> Reply<Text> {
    match without_trunk_zero(phone) {
        Some(number) => Err(ErrorCode::BadRequest.because(format!(
            "the zero after the country code is no part of that phone number; write {number}"
        ))),
        None => id_or_phone(phone),
    }
}

fn record_of(customer: &Text, controls: &Controls, assets: &Assets) -> Reply<records::Controls> {
    let read = |(code, amount): (&String, &String)| {
        Ok((
            Money::from(assets.parse_or_zero(amount, code)?),
            to_text("a limit", amount)?,
        ))
    };
    let (daily_limits, written) = controls
        .daily_limits
        .iter()
        .map(read)
        .collect::<Reply<_>>()?;
    Ok(records::Controls {
        customer: customer.clone(),
        blocked: controls.blocked,
        daily_limits,
        written,
    })
}
