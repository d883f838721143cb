//! Ordering a payout. All that can be known of its rows and of the payer's money is checked before its one record is written.

use std::sync::Arc;

use axum::body::Bytes;
use serde_json::json;
use tokio::time::Instant;
use trellis_books::records::{Answer, Key, PayoutOrder};
use trellis_books::rows::Payout;
use trellis_books::{
    Credential, Decision, Grounds, Id, Money, PayoutPlacement, Premise, Request, Text,
};
use trellis_ledger::Hash;

use super::Payouts;
use super::file::{File, Manifest};
use super::request::Format;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::{self, id_or_phone, party_of, to_text};
use crate::orders::{PATIENCE, unrecorded};

/// The writer checks the payees of up to this many rows again, which takes it about a millisecond.
const MOST_RECHECKED_ROWS: u32 = 2_048;

impl Payouts {
    /// The same request again gives the payout as it stands, and puts back its rows if a restore has lost them.
    pub async fn order(
        self: &Arc<Self>,
        token: &Credential,
        key: &str,
        format: Format,
        body: Bytes,
    ) -> Reply<model::Payout> {
        let (text, payouts) = (to_text("the header Idempotency-Key", key)?, self.clone());
        let reading = tokio::task::spawn_blocking(move || payouts.read(format, &body));
        let file = reading.await.expect("reading does not panic")?;
        let mut key = Key {
            id: Id::of(self.books.keys().tag("payout's key", key.as_bytes())),
            text,
            request: self.books.keys().tag("payout", &file.digest),
            token: token.name.clone(),
        };
        if let Some(first) = self.request_with_rows(key.id, &file).await? {
            key.request = first;
        }
        match self.answer(&key).await? {
            None => self.place(&key, &grounds(token), file).await?,
            Some(payout) => self.put_back(&payout.order, file).await?,
        }
        let payout = self.answer(&key).await?;
        let payout = payout.ok_or_else(|| unrecorded(Decision::Overtaken))?;
        self.remind_reviews(&payout);
        self.show(payout).await
    }

    /// The request that ordered the payout `id`, if `file` is what was kept of it: the same rows, with ids for phone numbers.
    async fn request_with_rows(&self, id: Id, file: &File) -> Reply<Option<Hash>> {
        let found =
            (self.books).look(move |rows| Some(rows.tables.payouts.get(&id)?.order.clone()));
        let is_same = |it: &PayoutOrder| file.hash(self.books.keys(), &it.key) == it.details;
        Ok(found.await?.filter(is_same).map(|it| it.key.request))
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
            (_, Some(Answer::Refused(it))) if it.key.is_for(key.request) => {
                Err(self.orders.show_refusal(&it).await?)
            }
            _ => Err(unrecorded(Decision::KeyReused)),
        }
    }

    /// Returns once the books have the payout, or its refusal.
    async fn place(&self, key: &Key, grounds: &Grounds, mut file: File) -> Reply<()> {
        self.check_firms(&file)?;
        if let Some((tied, payer, premises)) = self.tie_at_once(&file).await {
            let grounds = grounds.given(premises);
            match self.place_tied(key, &grounds, tied, payer, Ok(())).await {
                Err(error) if error == unrecorded(Decision::Overtaken) => {}
                placed => return placed,
            }
        }
        // The writer cannot check a million phone numbers again, so they must be read from books that are not behind.
        self.intake
            .await_the_present(grounds, Instant::now() + PATIENCE)
            .await?;
        if let Some(doubt) = file.doubt.take() {
            return self.answer(key).await?.map(drop).ok_or(doubt);
        }
        let (_, payer) = self
            .books
            .customer_row(id_or_phone(&file.terms.from)?)
            .await?;
        let (payer, checked) = match payer {
            Some(it) => (
                it.profile.id,
                self.tie_to_customers(&mut file, true, drop).await,
            ),
            None => (
                Text::suspense(),
                Err(ErrorCode::UnknownCustomer.because("from: this firm has no such customer")),
            ),
        };
        self.place_tied(key, grounds, file, payer, checked).await
    }

    /// Spares a small payout the ledger that shows the books to be present, unless they have anything against it. With the file
    /// come its payer, and all that the writer must check again.
    async fn tie_at_once(&self, file: &File) -> Option<(File, Text, Vec<Premise>)> {
        let mut file =
            (file.rows <= MOST_RECHECKED_ROWS && file.doubt.is_none()).then(|| file.clone())?;
        let from = id_or_phone(&file.terms.from).ok()?;
        let payer = self.books.customer_row(from).await.ok()?.1?.profile;
        let mut premises = vec![Premise::Details {
            customer: payer.id.clone(),
            details: payer.details,
        }];
        let tied = self.tie_to_customers(&mut file, true, |it| premises.push(it));
        tied.await.ok()?;
        Some((file, payer.id, premises))
    }

    /// It is refused unless its customers were `checked` with success.
    async fn place_tied(
        &self,
        key: &Key,
        grounds: &Grounds,
        file: File,
        payer: Text,
        checked: Reply<()>,
    ) -> Reply<()> {
        let payer = party_of(payer, file.terms.from_account.as_deref())?;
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
            refusal: None,
            is_trial: true,
        };
        if let Err(error) = checked {
            let reason = error.code.reason().ok_or_else(|| error.clone())?;
            placement.refusal = Some((
                reason,
                self.books.keep_details(payer.key(), error.message).await?,
            ));
        }
        if self.is_cleared(&placement, grounds).await? {
            let sealed = file.seal(self.books.keys(), key);
            (placement.order.details, placement.is_trial) = (sealed.hash, false);
            self.audit(&placement.order).await?;
            sealed.keep(&self.books, payer.key()).await?;
            let began = Instant::now();
            self.is_cleared(&placement, grounds).await?;
            self.windows.note_ledger_time(began.elapsed());
            (self.unsaved).add(key.id, self.books.working.head().last.sequence);
        }
        Ok(())
    }

    /// If a restore has lost the rows.
    async fn put_back(&self, order: &PayoutOrder, mut file: File) -> Reply<()> {
        if !Manifest::lacks_any(&self.books, order.details).await? {
            return Ok(());
        }
        if let Err(error @ ApiError { retry: true, .. }) =
            self.tie_to_customers(&mut file, false, drop).await
        {
            return Err(error);
        }
        match file.seal(self.books.keys(), &order.key) {
            sealed if sealed.hash == order.details => sealed.keep(&self.books, order.payer.key()).await,
            _ => Err(ErrorCode::AlreadyDecided.because(format!(
                "a phone number has changed hands since the payout po_{} was ordered, so these rows cannot be put back; send them with the id that each payee of this firm had, and without its name",
                order.key.id
            ))),
        }
    }

    /// If it is not, the books have an answer under its key.
    async fn is_cleared(&self, placement: &PayoutPlacement, grounds: &Grounds) -> Reply<bool> {
        let request = Request::Payout(placement.clone().into());
        match self
            .intake
            .ask(request, grounds, Instant::now() + PATIENCE)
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
        match firms.find(|(it, _)| *it != self.books.firm() && !self.policy.deals_with(it)) {
            Some((firm, place)) => Err(ErrorCode::BadRequest.because(format!(
                "{place}: {firm:?} is not among this gateway's partners"
            ))),
            None => Ok(()),
        }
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
