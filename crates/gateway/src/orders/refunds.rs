//! Refunds of payments between two customers of the firm.

use std::time::Duration;

use serde_json::json;
use trellis_books::records::{Destination, Purpose};
use trellis_books::{Credential, Id, Text};

use super::Orders;
use crate::error::{ErrorCode, Reply};
use crate::model::{Particulars, Payment, PaymentKind, RefundRequest, check_details};

impl Orders {
    /// Returns money to the payer of the order `of`.
    pub async fn refund(
        &self,
        token: &Credential,
        key: &str,
        of: Id,
        request: &RefundRequest,
    ) -> Reply<Payment> {
        if request.originator.is_some() {
            return Err(ErrorCode::BadRequest.because("a refund within the firm has no originator"));
        } else if request.payee_asset.is_some()
            || request.desk.is_some()
            || request.min_received.is_some()
        {
            return Err(ErrorCode::BadRequest.because(
                "that payment had no exchange, so its refund takes only an amount and a reason",
            ));
        }
        let told = Particulars {
            details: request.details(),
            ..Particulars::default()
        };
        check_details(&told.details)?;
        let find = || async {
            let found = self.books.look(move |rows| {
                let order = rows.tables.confirmed_order(of)?.clone();
                // A base that an earlier version wrote does not say whom a phone number stood for.
                let payee = order.payee()?.clone();
                rows.tables.customers.get(&payee.customer)?;
                order.is_refundable_within_firm().then_some((payee, order))
            });
            let why = "no customer has received that payment from another, or it is a refund";
            found.await?.ok_or_else(|| ErrorCode::NotFound.because(why))
        };
        let (payee, original) = self.books.find_in_the_present(find).await?;
        let money = self.read_part(request.amount.as_deref(), original.received)?;
        let subject =
            json!({ "refund_of": format!("pay_{of}"), "to": original.payer, "request": request });
        let mut it = self.begin(token, key, PaymentKind::Refund, &subject, Duration::ZERO)?;
        it.pay_from(payee.account().map(Text::as_str), request.deadline_ms)?;
        let mut placement = it.placement(
            payee.customer.clone(),
            money,
            Destination::Customer(original.payer),
        );
        placement.order.reference = original.reference;
        placement.order.purpose = Some(Purpose::Refund(of));
        if !told.details.is_empty() {
            placement.order.details = Some(self.keep_of_request(&it, &payee, &told).await?);
        }
        self.answer(&it, self.place(&it, placement, None).await?)
            .await
    }
}
