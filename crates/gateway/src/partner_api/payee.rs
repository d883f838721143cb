//! The part of the payee's firm: saying who a payee is, and accepting or declining a remittance before it is paid.

use std::sync::Arc;

use serde_json::json;
use trellis_client::api::Address;

use crate::books::{AnnouncementRow, Books, CustomerRow};
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Payee, check_details};
use crate::partners::Announcement;
use crate::webhooks::Webhooks;

pub struct Payees {
    books: Arc<Books>,
    required_details: Vec<String>,
    webhooks: Option<Arc<Webhooks>>,
}

impl Payees {
    pub fn new(
        books: Arc<Books>,
        required_details: Vec<String>,
        webhooks: Option<Arc<Webhooks>>,
    ) -> Payees {
        Payees {
            books,
            required_details,
            webhooks,
        }
    }

    pub(super) async fn look_up(&self, payee: &str) -> Result<Payee, ApiError> {
        Ok(Payee {
            name: self.find(payee).await?.name,
        })
    }

    pub(super) async fn accept(
        &self,
        firm: &str,
        announcement: Announcement,
    ) -> Result<Address, ApiError> {
        let (assets, details) = (self.books.assets(), &announcement.details);
        let received = assets.check(announcement.received)?;
        check_details(details)?;
        if announcement.expires_ms > now_ms() + 2 * self.books.lifetime_ms() {
            return Err(ErrorCode::BadRequest.because("no payment can expire that late"));
        }
        let customer = self.find(&announcement.payee).await?;
        if let Some(missing) = self
            .required_details
            .iter()
            .find(|name| !details.contains_key(*name))
        {
            return Err(ErrorCode::Declined.because(format!("it needs the detail {missing}")));
        }
        let reference = hex::encode(announcement.reference(firm));
        if let Some(webhooks) = &self.webhooks {
            let proposal = json!({
                "firm": firm,
                "customer": customer.id,
                "amount": assets.format(received.asset, received.units),
                "asset": assets.code(received.asset),
                "reference": reference,
                "details": details,
            });
            webhooks
                .screen(&format!("ask_{reference}"), proposal)
                .await?;
        }
        let row = AnnouncementRow {
            reference,
            firm: firm.into(),
            customer: customer.id,
            asset: received.asset,
            amount: received.units,
            details: json!(details).to_string(),
            expires_ms: announcement.expires_ms,
            ledger: None,
        };
        self.books.announce(&row).await?;
        Ok(customer.address)
    }

    async fn find(&self, payee: &str) -> Result<CustomerRow, ApiError> {
        match self.books.customer(payee).await? {
            None => Err(ErrorCode::UnknownPayee.because(format!("it has no customer {payee}"))),
            Some(customer) if customer.accepts_remittances == 0 => {
                Err(ErrorCode::Declined.because(format!("{payee} takes no remittances")))
            }
            Some(customer) => Ok(customer),
        }
    }
}
