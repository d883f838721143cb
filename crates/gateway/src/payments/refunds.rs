//! A refund is a remittance in the other direction, whose terms come from the one that it returns.

use std::time::Duration;

use serde_json::json;
use tokio::time::Instant;

use super::{Payments, Reply};
use crate::error::ErrorCode;
use crate::model::{Payment, PaymentKind, RefundRequest, RemittanceRequest};

impl Payments {
    /// `reference` is that of a remittance that a customer has received.
    pub async fn refund(
        &self,
        token: &str,
        key: &str,
        reference: &str,
        request: &RefundRequest,
        wait: Duration,
    ) -> Reply<Payment> {
        let (deadline, postings) = (Instant::now() + wait, self.feed.subscribe());
        let original = self.books.received_remittance(reference).await?;
        let subject = json!({ "refund_of": reference, "firm": original.firm, "to": original.payer, "request": request });
        let claim = self.claim(token, key, PaymentKind::Refund, &subject)?;
        let nameless = || {
            ErrorCode::NotFound
                .because("the sender's firm gave no id by which to return that remittance")
        };
        let assets = self.books.assets();
        let remittance = RemittanceRequest {
            from: original.customer,
            firm: original.firm,
            to: original.senders_id.ok_or_else(nameless)?,
            amount: assets.format(original.asset, original.amount),
            asset: assets.code(original.asset),
            payee_asset: request.payee_asset.clone(),
            desk: request.desk.clone(),
            min_received: request.min_received.clone(),
            details: request
                .reason
                .iter()
                .map(|reason| ("reason".into(), reason.clone()))
                .collect(),
            ..RemittanceRequest::default()
        };
        let decision = self.order_remittance(claim, &remittance).await?;
        self.answer(decision, postings, deadline).await
    }
}
