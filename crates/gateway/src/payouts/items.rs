//! The checks of a row's form. One that passes them is never a bad request when its turn comes.

use trellis_ledger::MAX_REFERENCE_BYTES;

use super::Payouts;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::ivms101::Person;
use crate::model::{
    CustomerDetails, PayoutItem, PayoutTerms, account_id, check_id_or_phone, check_text,
};
use crate::typed::phone_number;

impl Payouts {
    pub(super) fn check_terms(&self, terms: &PayoutTerms) -> Reply<()> {
        check_id_or_phone(&terms.from).map_err(in_field("from"))?;
        let account = terms.from_account.as_deref().map(account_id);
        account.transpose().map_err(in_field("from_account"))?;
        self.books.assets().id(&terms.asset)?;
        (terms.desk.iter()).try_for_each(|it| check_text("the desk", it))?;
        terms
            .originator
            .iter()
            .try_for_each(Person::check_as_originator)
    }

    /// Returns its amount in units. It also gives the row one spelling, in which a field is absent if it says what holds anyway.
    pub(super) fn check_item(&self, terms: &PayoutTerms, item: &mut PayoutItem) -> Reply<u64> {
        let assets = self.books.assets();
        if let Some(phone) = phone_number(&item.to) {
            item.to = phone;
        }
        check_id_or_phone(&item.to).map_err(in_field("to"))?;
        let paid = assets
            .parse(&item.amount, &terms.asset)
            .map_err(in_field("amount"))?;
        item.amount = assets.format(paid.asset, paid.units);
        // Only a remittance asks the core who has a number.
        (item.firm).take_if(|it| it == self.books.firm() && terms.from_account.is_none());
        item.payee_asset.take_if(|it| *it == terms.asset);
        match (&item.payee_asset, &item.min_received) {
            (Some(code), None) => _ = assets.id(code).map_err(in_field("payee_asset"))?,
            (Some(code), Some(least)) => {
                _ = assets
                    .parse(least, code)
                    .map_err(in_field("min_received"))?
            }
            (None, Some(_)) => {
                return Err(ErrorCode::BadRequest
                    .because("min_received needs another payee_asset than the payout's asset"));
            }
            (None, None) => {}
        }
        for (what, text) in [
            ("the firm", &item.firm),
            ("a note", &item.note),
            ("a reference", &item.reference),
        ] {
            text.iter().try_for_each(|it| check_text(what, it))?;
        }
        if item
            .reference
            .as_ref()
            .is_some_and(|it| it.len() > MAX_REFERENCE_BYTES)
        {
            return Err(ErrorCode::BadRequest.because(format!(
                "a reference has at most {MAX_REFERENCE_BYTES} bytes"
            )));
        }
        let named = CustomerDetails {
            name: Some(item.name.clone()),
            ..CustomerDetails::default()
        };
        named.check().map(|()| paid.units)
    }
}

fn in_field(name: &str) -> impl Fn(ApiError) -> ApiError {
    move |error| error.code.because(format!("{name}: {error}"))
}
