//! The rows that pay this firm's own customers. Each is tied to a customer's id when the payout is ordered, and loses its phone
//! number and name. So a number that changes hands redirects no row, and erasing a payee leaves neither in a payout.

use trellis_books::rows::PART_ROWS;
use trellis_books::{Premise, Text};
use trellis_ledger::Hash;

use super::Payouts;
use super::file::File;
use crate::books::Contact;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{PayoutItem, id_or_phone, is_phone};
use crate::names::names_agree;

impl Payouts {
    /// `note` gets what each row goes by. An error names the first row that is wrong.
    pub(super) async fn tie_to_customers(
        &self,
        file: &mut File,
        checks_names: bool,
        mut note: impl FnMut(Premise),
    ) -> Reply<()> {
        for (part, text) in (0..).zip(&mut file.parts) {
            let mut items: Vec<PayoutItem> =
                serde_json::from_str(text).expect("it was written from such rows");
            self.tell_customers_from_accounts(&mut items).await?;
            let rows = (part * PART_ROWS + 1..).zip(&mut items);
            let own = Vec::from_iter(rows.filter(|(_, it)| it.firm.is_none()));
            if !own.is_empty() {
                self.tie(own, checks_names, &mut note).await?;
                *text = File::part_of(&items);
            }
        }
        Ok(())
    }

    /// In an account's payout, a row that names this firm is for the core to answer, unless its payee is a customer.
    async fn tell_customers_from_accounts(&self, items: &mut [PayoutItem]) -> Reply<()> {
        let names_us = |it: &&mut PayoutItem| it.firm.as_deref() == Some(self.books.firm());
        let items = Vec::from_iter(items.iter_mut().filter(names_us));
        if items.is_empty() {
            return Ok(());
        }
        let payees = items.iter().map(|it| id_or_phone(&it.to));
        let found = self.find_customers(payees.collect::<Reply<_>>()?).await?;
        for (item, found) in items.into_iter().zip(found) {
            if !found.is_err_and(|it| it.code == ErrorCode::UnknownCustomer) {
                item.firm = None;
            }
        }
        Ok(())
    }

    async fn tie(
        &self,
        mut rows: Vec<(u32, &mut PayoutItem)>,
        checks_names: bool,
        note: &mut impl FnMut(Premise),
    ) -> Reply<()> {
        let payees = rows
            .iter()
            .map(|(_, it)| id_or_phone(&it.to))
            .collect::<Reply<_>>()?;
        let found = self.find_customers(payees).await?;
        let names = Vec::from_iter(
            rows.iter_mut()
                .map(|(_, it)| it.name.take().filter(|_| checks_names)),
        );
        let named = found
            .iter()
            .zip(&names)
            .filter_map(|(it, name)| name.as_ref().and(it.as_ref().ok()?.1));
        let hashes = Vec::from_iter(named);
        let contacts = self
            .books
            .details_of(&mut self.books.database.as_saved().read().await?, hashes)
            .await?;
        for (((row, item), found), name) in rows.into_iter().zip(found).zip(names) {
            let in_row = |error: ApiError| error.code.because(format!("row {row}: {error}"));
            let (id, details) = found.map_err(in_row)?;
            if let Some(name) = name {
                check_name(&name, Contact::read(details.map(|it| contacts.get(it))))
                    .map_err(in_row)?;
            }
            item.to = id.to_string();
            note(Premise::Details {
                customer: id,
                details,
            });
        }
        Ok(())
    }

    /// The id of each, and the hash of its name and phone number.
    async fn find_customers(&self, payees: Vec<Text>) -> Reply<Vec<Reply<(Text, Option<Hash>)>>> {
        let found = self.books.look(move |rows| {
            let tables = &mut rows.tables;
            let find = |payee: &Text| {
                let id = match is_phone(payee.as_str()) {
                    true if tables.is_in_doubt(payee) => return Err(ApiError::phone_in_doubt()),
                    true => tables.holder_of(payee),
                    false => Some(payee.clone()),
                };
                let customer = id.and_then(|id| tables.customers.get(&id));
                let found = customer.map(|it| (it.profile.id.clone(), it.profile.details));
                found.ok_or_else(|| {
                    ErrorCode::UnknownCustomer.because("this firm has no such customer")
                })
            };
            payees.iter().map(find).collect()
        });
        found.await
    }
}

fn check_name(name: &str, contact: Contact) -> Reply<()> {
    match contact.name {
        _ if contact.name_lost => Err(ErrorCode::TryLater
            .because("a restore has lost the payee's name; put that customer again")),
        Some(known) if names_agree(&known, name) => Ok(()),
        _ => Err(ErrorCode::Declined.because("the payee does not have that name")),
    }
}
