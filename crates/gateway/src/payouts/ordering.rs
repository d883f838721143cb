//! Ordering a payout. All that can be known of its rows and of the payer's money is checked before its one record is written.

use std::sync::Arc;

use axum::body::Bytes;
use serde_json::json;
use tokio::time::Instant;
use trellis_books::records::{Answer, Key, PayoutOrder};
use trellis_books::rows::{PART_ROWS, Payout};
use trellis_books::{Decision, Id, Money, PayoutPlacement, Request, Text};
use trellis_ledger::Hash;

use super::Payouts;
use super::file::{File, Manifest};
use super::request::Format;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{self, id_or_phone, is_phone, to_text};
use crate::orders::{PATIENCE, unrecorded};

impl Payouts {
    /// The same request again gives the payout as it stands, and puts back its rows if a restore has lost them.
    pub async fn order(
        self: &Arc<Self>,
        token: &str,
        key: &str,
        format: Format,
        body: Bytes,
    ) -> Reply<model::Payout> {
        let (text, payouts) = (to_text("the header Idempotency-Key", key)?, self.clone());
        let reading = tokio::task::spawn_blocking(move || payouts.read(format, &body));
        let file = reading.await.expect("reading does not panic")?;
        let key = Key {
            id: Id::of(self.books.keys().tag("payout's key", key.as_bytes())),
            text,
            request: self.books.keys().tag("payout", &file.digest),
            token: to_text("a token's name", token)?,
        };
        match self.answer(&key).await? {
            None => self.place(&key, file).await?,
            Some(Payout { order, .. }) => {
                if Manifest::load(&self.books, order.details).await?.is_none() {
                    file.keep(&self.books, &key, &order.payer).await?;
                }
            }
        }
        let payout = self.answer(&key).await?;
        self.show(payout.ok_or_else(|| unrecorded(Decision::Overtaken))?)
            .await
    }

    /// What the posted books have under the key.
    async fn answer(&self, key: &Key) -> Reply<Option<Payout>> {
        let id = key.id;
        let found = self.books.look(move |rows| {
            let refused = rows.tables.answers.get(&id).map(|it| it.answer.clone());
            (rows.tables.payouts.get(&id).cloned(), refused)
        });
        match found.await? {
            (None, None) => Ok(None),
            (Some(payout), _) if payout.order.key.request == key.request => Ok(Some(payout)),
            (_, Some(Answer::Refused(it))) if it.key.request == key.request => {
                Err(self.orders.show_refusal(&it).await?)
            }
            _ => Err(unrecorded(Decision::KeyReused)),
        }
    }

    /// Returns once the books have the payout, or its refusal.
    async fn place(&self, key: &Key, file: File) -> Reply<()> {
        self.check_firms(&file)?;
        let from = id_or_phone(&file.terms.from)?;
        let (payer, stranger) = match self.books.customer_row(from.clone()).await? {
            (_, Some(customer)) => (customer.profile.id, self.first_stranger(&file).await?),
            (_, None) => (Text::suspense(), Some(("from".into(), from))),
        };
        let total = Money {
            asset: self.books.assets().id(&file.terms.asset)?,
            amount: file.total,
        };
        let mut placement = PayoutPlacement {
            order: PayoutOrder {
                key: key.clone(),
                payer: payer.clone(),
                total,
                rows: file.rows,
                needs_approval: file.terms.needs_approval,
                details: Hash::default(),
            },
            phone: Some(id_or_phone(&file.terms.from)?).filter(|it| is_phone(it.as_str())),
            stranger: None,
            is_trial: true,
        };
        if let Some((place, name)) = stranger {
            let message = format!("{place}: this firm has no customer {name}");
            placement.stranger = Some((name, self.books.keep_details(&payer, message).await?));
        }
        if self.is_cleared(&placement).await? {
            self.audit(&placement.order).await?;
            (placement.order.details, placement.is_trial) =
                (file.keep(&self.books, key, &payer).await?, false);
            self.is_cleared(&placement).await?;
        }
        Ok(())
    }

    /// If it is not, the books have an answer under its key.
    async fn is_cleared(&self, placement: &PayoutPlacement) -> Reply<bool> {
        let request = Request::Payout(placement.clone().into());
        match self
            .intake
            .ask(request, Instant::now() + PATIENCE)
            .await?
            .decision
        {
            Decision::Cleared => Ok(true),
            Decision::Done => Ok(false),
            decision => Err(unrecorded(decision)),
        }
    }

    fn check_firms(&self, file: &File) -> Reply<()> {
        let payees = file
            .firms
            .iter()
            .map(|(firm, row)| (firm, format!("row {row}")));
        let mut firms = payees.chain(file.terms.desk.iter().map(|it| (it, "desk".into())));
        match firms.find(|(it, _)| *it != self.books.firm() && !self.policy.lists_partner(it)) {
            Some((firm, place)) => Err(ErrorCode::BadRequest.because(format!(
                "{place}: {firm:?} is not among this gateway's partners"
            ))),
            None => Ok(()),
        }
    }

    /// A payee within the firm who is no customer, and where the request names it.
    async fn first_stranger(&self, file: &File) -> Reply<Option<(String, Text)>> {
        for part in file.customers.chunks(PART_ROWS as usize) {
            let part = part.to_vec();
            let found = self.books.look(move |rows| {
                let tables = &mut rows.tables;
                let strangers = part
                    .iter()
                    .filter(|(_, name)| match is_phone(name.as_str()) {
                        true => tables.holder_of(name).is_none(),
                        false => tables.customers.get(name).is_none(),
                    });
                strangers.min().cloned()
            });
            if let Some((row, name)) = found.await? {
                return Ok(Some((format!("row {row}"), name)));
            }
        }
        Ok(None)
    }

    /// The log gets no rows, since nothing can be erased from it.
    async fn audit(&self, order: &PayoutOrder) -> Result<(), ApiError> {
        let (assets, total) = (self.books.assets(), order.total);
        let detail = json!({
            "payout": format!("po_{}", order.key.id), "from": order.payer, "rows": order.rows,
            "amount": assets.format(total.asset, total.amount), "asset": assets.code(total.asset),
        });
        self.books
            .audit(
                &format!("token {}", order.key.token),
                "ordered a payout",
                &detail,
            )
            .await
    }
}
