//! Customers, their controls, and the personal details that records only name.

use std::collections::HashMap;

use trellis_books::records::{self, Profile};
use trellis_books::{Party, Text, rows};
use trellis_client::api::Address;
use trellis_ledger::Hash;

use super::contact::Contact;
use super::details;
use super::details_row::DetailsRow;
use super::kept::{Kept, Texts};
use super::{Books, tables};
use crate::clock::now_ms;
use crate::database::{Result, Session};
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{Controls, Customer, check_id, check_id_or_phone, id_or_phone, is_phone};
use crate::typed::readings;

/// What one read of the books has under an id or a phone number.
pub struct Known {
    /// The books' last.
    pub ledger: u64,
    pub row: Option<rows::Customer>,
    pub contact: Contact,
}

/// `as_of` is the ledger at which they were read.
pub fn show_customer(profile: &Profile, contact: Contact, as_of: u64) -> Customer {
    Customer {
        id: profile.id.to_string(),
        address: Address(profile.address),
        details_lost: contact.has_lost_any(),
        phone: contact.phone,
        name: contact.name,
        accepts_remittances: profile.accepts_remittances,
        phone_lost: contact.phone_lost,
        name_lost: contact.name_lost,
        as_of,
    }
}

/// As the database has it, which memory may be ahead of.
pub(super) async fn saved_contact(session: &mut Session, customer: &str) -> Result<Contact> {
    let saved =
        tables::find::<rows::Customer>(session, &Vec::from_iter(Text::new(customer))).await?;
    let hash = saved.first().and_then(|it| it.profile.details);
    let texts = details::find(session, Vec::from_iter(hash)).await?;
    Ok(Contact::read(hash.map(|it| texts.get(it))))
}

impl Books {
    /// Commits personal details, with the customer whom an erasure must name. Returns their hash, for a record.
    pub async fn keep_details(&self, customer: &Text, details: String) -> Reply<Hash> {
        self.keep_salted(customer, Hash(rand::random()), details)
            .await
    }

    /// The same salt and details give the same row, so this can put back one that was lost.
    pub async fn keep_salted(&self, customer: &Text, salt: Hash, details: String) -> Reply<Hash> {
        let now = self.working.head().last.sequence;
        self.keep_of_both(customer, None, salt, details, now, None)
            .await
    }

    /// The same, and an erasure of the `other` customer deletes them too. So does any since the ledger `as_of`.
    pub async fn keep_of_both(
        &self,
        customer: &Text,
        other: Option<&Text>,
        salt: Hash,
        details: String,
        as_of: u64,
        tie: Option<trellis_books::Id>,
    ) -> Reply<Hash> {
        let mut row = DetailsRow::new(customer, salt, details, as_of).tied_to(tie);
        row.other_customer = other.map(Text::to_string);
        self.details.keep(row).await
    }

    /// It counts from now, also in place of one that a restore has lost. Nothing is left to show that the two are the same.
    pub async fn keep_contact(
        &self,
        customer: &Text,
        contact: &Contact,
        as_of: u64,
    ) -> Reply<Hash> {
        let since_ms = now_ms().max(self.working.head().close_time_ms + 1);
        self.keep_dated(customer, contact, as_of, since_ms).await
    }

    pub async fn keep_dated(
        &self,
        customer: &Text,
        contact: &Contact,
        as_of: u64,
        since_ms: u64,
    ) -> Reply<Hash> {
        let mut dated = serde_json::json!(contact);
        dated["since_ms"] = since_ms.into();
        let text = dated.to_string();
        let mut row = DetailsRow::new(customer, contact.draw_salt(&text), text, as_of);
        row.phone.clone_from(&contact.phone);
        self.details.keep(row).await
    }

    /// For a number that the customer is about to give up. The audit log may name the customer by it, and not say whose it was,
    /// so an erasure must still find it. No profile has these details, and so they claim no number.
    pub async fn keep_former_number(&self, customer: &Text, phone: &str, as_of: u64) -> Reply<()> {
        if !self.has_compliance() {
            return Ok(());
        }
        let mut row = DetailsRow::new(customer, Hash(rand::random()), "{}".into(), as_of);
        row.phone = Some(phone.into());
        self.details.keep(row).await.map(drop)
    }

    /// From memory, if they were lately written or read.
    pub async fn details(&self, hash: Hash) -> Reply<Kept> {
        self.details.get(hash).await
    }

    /// As the database has them now, for a request that puts back what that has lost.
    pub async fn stored_details(&self, hash: Hash) -> Reply<Kept> {
        self.details.read(hash).await
    }

    /// The same for many.
    pub async fn details_of(&self, session: &mut Session, hashes: Vec<Hash>) -> Result<Texts> {
        details::find(session, hashes).await
    }

    /// A number that matches nobody gets `try_later` while it could be among details that were lost.
    pub async fn customer(&self, name: &str) -> Reply<Option<Customer>> {
        let Known {
            row,
            contact,
            ledger,
        } = self.known_lately(&id_or_phone(name)?).await?;
        Ok(row.map(|row| show_customer(&row.profile, contact, ledger)))
    }

    /// The customer that has the core's accounts.
    pub async fn pool(&self) -> Reply<Text> {
        let pool = self.look(|rows| rows.tables.policy()?.dealing.pool.clone());
        let none = || ErrorCode::BadRequest.because("this firm has no [core], and so no accounts");
        pool.await?.ok_or_else(none)
    }

    /// An account has no name here.
    pub async fn customer_of(&self, party: &Party) -> Reply<Option<Customer>> {
        let customer = self.customer(party.customer.as_str()).await?;
        Ok(customer.map(|it| it.acting_for(party)))
    }

    /// Its contact is from memory, if that was lately written or read.
    pub async fn known_lately(&self, name: &Text) -> Reply<Known> {
        self.known_by(name, |hash| self.details(hash)).await
    }

    /// For a change, which must write again whatever the database has lost.
    pub async fn known(&self, name: &Text) -> Reply<Known> {
        self.known_by(name, |hash| self.stored_details(hash)).await
    }

    async fn known_by<F: Future<Output = Reply<Kept>>>(
        &self,
        name: &Text,
        read: impl Fn(Hash) -> F,
    ) -> Reply<Known> {
        let mut missed = None;
        loop {
            let (ledger, row) = self.customer_row(name.clone()).await?;
            let hash = row.as_ref().and_then(|it| it.profile.details);
            let contact = Contact::read(match hash {
                Some(hash) => Some(read(hash).await?),
                None => None,
            });
            // A posting may have replaced the details between the two reads.
            if !contact.has_lost_both() || std::mem::replace(&mut missed, hash) == hash {
                return Ok(Known {
                    ledger,
                    row,
                    contact,
                });
            }
        }
    }

    /// That of a profile with these `details`.
    pub async fn contact(&self, details: Option<Hash>) -> Reply<Contact> {
        Ok(Contact::read(match details {
            Some(hash) => Some(self.details(hash).await?),
            None => None,
        }))
    }

    /// With the books' last ledger.
    pub async fn customer_row(&self, name: Text) -> Reply<(u64, Option<rows::Customer>)> {
        let found = self.look(move |rows| {
            let tables = &mut rows.tables;
            let id = match is_phone(name.as_str()) {
                true if tables.is_in_doubt(&name) => return Err(ApiError::phone_in_doubt()),
                true => tables.holder_of(&name),
                false => Some(name.clone()),
            };
            Ok((
                rows.head.last.sequence,
                id.and_then(|id| tables.customers.get(&id).cloned()),
            ))
        });
        found.await?
    }

    /// The same for a request that changes it.
    pub async fn existing_customer(&self, name: &str) -> Reply<(u64, rows::Customer)> {
        let find = || async {
            let (ledger, row) = self.customer_row(id_or_phone(name)?).await?;
            let unknown = || ErrorCode::NotFound.because(format!("there is no customer {name}"));
            Ok((ledger, row.ok_or_else(unknown)?))
        };
        self.find_in_the_present(find).await
    }

    /// The customer whom a person means by an id or a phone number that they have typed into a search.
    pub async fn seek_customer(&self, search: &str) -> Reply<Option<Customer>> {
        let mut names = readings(search);
        names.retain(|name| check_id_or_phone(name).is_ok());
        if names.is_empty() {
            check_id(search)?;
        }
        for name in names {
            if let Some(customer) = self.customer(&name).await? {
                return Ok(Some(customer));
            }
        }
        Ok(None)
    }

    /// The ids of the customers who have any of `phones`, by phone number.
    pub async fn phone_owners(&self, phones: Vec<&String>) -> Reply<HashMap<String, String>> {
        let phones = Vec::from_iter(phones.iter().filter_map(|it| Text::new(it.as_str()).ok()));
        let owners = self.look(move |rows| {
            let owner = |phone: &Text| {
                Some((
                    phone.to_string(),
                    rows.tables.claimants_of(phone).pop()?.to_string(),
                ))
            };
            phones.iter().filter_map(owner).collect()
        });
        owners.await
    }

    pub async fn controls(&self, name: &str) -> Reply<Controls> {
        let (_, row) = self.customer_row(id_or_phone(name)?).await?;
        Ok(row
            .map(|row| self.show_controls(&row.controls))
            .unwrap_or_default())
    }

    pub fn show_controls(&self, controls: &records::Controls) -> Controls {
        let (assets, mut written) = (self.assets(), controls.written.iter());
        let limits = controls.daily_limits.iter().map(|it| {
            let amount = written
                .next()
                .map_or_else(|| assets.format(it.asset, it.amount), Text::to_string);
            (assets.code(it.asset), amount)
        });
        Controls {
            blocked: controls.blocked,
            daily_limits: limits.collect(),
        }
    }
}
