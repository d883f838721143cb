//! Reading and paying a payment request by its QR code, whichever firm has it.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use trellis_books::Credential;
use trellis_books::records::Destination;

use super::Remittances;
use crate::error::Reply;
use crate::model::{
    IntentKind, Payment, PaymentKind, Qr, QrPayment, RemittanceRequest, ScannedRequest,
};

impl Remittances {
    pub async fn scan(&self, qr: &str) -> Reply<ScannedRequest> {
        let Qr { firm, request } = Qr::read(qr)?;
        if firm.as_str() == self.books.firm() {
            return self.books.scan(request).await;
        }
        self.policy.settled().await?;
        let partners = &self.counterparts(firm.as_str())?.partners;
        partners.scan(firm.as_str(), request).await
    }

    /// It is a remittance, unless the firm has the request and no desk is needed. Either way, the books that have the request decide
    /// whether it is paid.
    pub async fn pay_request(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        request: QrPayment,
        wait: Duration,
    ) -> Reply<Payment> {
        let Qr { firm, request: id } = Qr::read(&request.qr)?;
        if firm.as_str() == self.books.firm() && request.quote.is_none() {
            let subject = json!({ "request": request });
            let it = self
                .orders
                .begin(token, key, PaymentKind::Payment, &subject, wait)?;
            return self.orders.pay_request(it, id, &request).await;
        }
        let to = IntentKind::Request.id(id);
        let subject = json!({ "firm": firm, "to": to, "request": request });
        let it = self
            .orders
            .begin(token, key, PaymentKind::Remittance, &subject, wait)?;
        let remittance = RemittanceRequest {
            from: request.from,
            from_account: request.from_account,
            deadline_ms: request.deadline_ms,
            firm: firm.to_string(),
            to,
            amount: request.amount,
            asset: request.asset,
            quote: request.quote,
            originator: request.originator,
            details: request.details,
            pays_request: Some(id),
            ..RemittanceRequest::default()
        };
        self.order(it, remittance, Destination::Remittance { firm })
            .await
    }
}
