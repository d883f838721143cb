//! A payout's rows with what became of them, in pages and as a report.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use trellis_books::Id;
use trellis_books::records::{Answer, RowKey};
use trellis_books::rows::{self, PART_ROWS, Payout, PayoutPart, PayoutStatus, RowStage};

use super::file::Manifest;
use super::{Payouts, read_id};
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{PayoutRow, PayoutRowPage, RowStatus, name_of};
use crate::sheet::as_text;

/// With a byte order mark, without which a spreadsheet misreads names that are not in ASCII.
const REPORT_HEAD: &str = "\u{feff}row,status,firm,to,name,amount,asset,received_amount,received_asset,reference,note,payment,attempt,error,message\r\n";

/// Which rows of which payout are wanted.
struct Selection {
    payouts: Arc<Payouts>,
    payout: Payout,
    manifest: Option<Manifest>,
    status: Option<RowStatus>,
}

impl Payouts {
    /// A cursor is the number of the last row of the page before.
    pub async fn rows(
        self: &Arc<Self>,
        id: &str,
        status: Option<RowStatus>,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<PayoutRowPage> {
        let after = cursor.map_or(Ok(0), str::parse::<u32>);
        let after = after.map_err(|_| {
            ErrorCode::BadRequest.because("that is no cursor; pass one that a page gave")
        })?;
        let (selection, mut rows) = (self.select(id, status).await?, Vec::new());
        for part in after / PART_ROWS..selection.parts() {
            rows.extend(
                selection
                    .rows_of(part, after, limit + 1 - rows.len())
                    .await?,
            );
            if rows.len() > limit {
                rows.truncate(limit);
                let next = rows.last().map(|it| it.row.to_string());
                return Ok(PayoutRowPage { rows, next });
            }
        }
        Ok(PayoutRowPage { rows, next: None })
    }

    /// CSV, which is read a part at a time as the caller takes it.
    pub async fn report(
        self: &Arc<Self>,
        id: &str,
        status: Option<RowStatus>,
    ) -> Reply<impl Stream<Item = Reply<Vec<u8>>> + use<>> {
        let selection = Arc::new(self.select(id, status).await?);
        let parts =
            stream::iter(0..selection.parts()).then(move |part| selection.clone().lines_of(part));
        Ok(stream::iter([Ok(REPORT_HEAD.into())]).chain(parts))
    }

    async fn select(self: &Arc<Self>, id: &str, status: Option<RowStatus>) -> Reply<Selection> {
        let payout = self.find(read_id(id)?).await?;
        let manifest = Manifest::load(&self.books, payout.order.details).await?;
        Ok(Selection {
            payouts: self.clone(),
            payout,
            manifest,
            status,
        })
    }
}

impl Selection {
    fn parts(&self) -> u32 {
        self.payout.order.rows.div_ceil(PART_ROWS)
    }

    /// The first `most` of the part's rows that are wanted, and come `after` that one.
    async fn rows_of(&self, part: u32, after: u32, most: usize) -> Reply<Vec<PayoutRow>> {
        let (books, payout, wanted) = (&self.payouts.books, self.payout.id(), self.status);
        let (keys, is_cancelled) = (
            books.keys().clone(),
            self.payout.status() == PayoutStatus::Cancelled,
        );
        let found = books.look(move |rows| {
            let numbers = after.max(part * PART_ROWS) + 1..=(part + 1) * PART_ROWS;
            let found = numbers.filter_map(|row| {
                let rows::PayoutRow { attempt, stage } = rows.tables.payout_row(payout, row)?;
                let status = status_of(stage, is_cancelled);
                wanted.is_none_or(|it| it == status).then_some((
                    RowKey {
                        payout,
                        row,
                        attempt,
                    },
                    status,
                ))
            });
            Vec::from_iter(found.take(most))
        });
        let found = found.await?;
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let id_of = |(key, status): &(RowKey, _)| {
            let has_one = !matches!(status, RowStatus::Waiting | RowStatus::Cancelled);
            has_one.then(|| keys.id_of_key(&key.to_string()))
        };
        let ids = Vec::from_iter(found.iter().map(id_of));
        let answers = books
            .answers_with_messages(ids.iter().flatten().copied().collect())
            .await?;
        let mut items = match &self.manifest {
            Some(manifest) => manifest.part(books, part).await?.unwrap_or_default(),
            None => Vec::new(),
        };
        let show = |((key, status), id): ((RowKey, RowStatus), Option<Id>)| {
            let mut row = PayoutRow {
                row: key.row,
                status,
                attempt: key.attempt,
                item: items
                    .get_mut(PayoutPart::place_of(key.row).1)
                    .map(std::mem::take),
                payment: id.map(|id| format!("pay_{id}")),
                received_amount: None,
                received_asset: None,
                error: None,
                message: None,
            };
            if let Some((answer, message)) = id.and_then(|id| answers.get(&id)) {
                self.add_outcome(&mut row, answer, message.clone());
            }
            row
        };
        Ok(found.into_iter().zip(ids).map(show).collect())
    }

    fn add_outcome(&self, row: &mut PayoutRow, answer: &Answer, message: Option<String>) {
        let assets = self.payouts.books.assets();
        match (row.status, answer) {
            (RowStatus::Paid, Answer::Order(order, _)) => {
                row.received_amount =
                    Some(assets.format(order.received.asset, order.received.amount));
                row.received_asset = Some(assets.code(order.received.asset));
            }
            (RowStatus::Failed, Answer::Refused(refusal)) => {
                let error = ApiError::from(refusal.reason);
                (row.payment, row.error) = (None, Some(name_of(error.code)));
                row.message = message.or(Some(error.message));
            }
            (RowStatus::Failed, _) => {
                row.error = Some("expired".into());
                row.message = Some("its transfer lapsed or failed on the ledger".into());
            }
            _ => {}
        }
    }

    async fn lines_of(self: Arc<Self>, part: u32) -> Reply<Vec<u8>> {
        let books = &self.payouts.books;
        let asset = books.assets().code(self.payout.order.total.asset);
        let mut lines = csv::WriterBuilder::new()
            .terminator(csv::Terminator::CRLF)
            .from_writer(Vec::new());
        for row in self.rows_of(part, 0, usize::MAX).await? {
            let firm = (row.item.as_ref())
                .map(|it| it.firm.clone().unwrap_or_else(|| books.firm().into()));
            let item = row.item.unwrap_or_default();
            let cells = [
                Some(row.row.to_string()),
                Some(name_of(row.status)),
                firm,
                Some(item.to),
                item.name,
                Some(item.amount),
                Some(asset.clone()),
                row.received_amount,
                row.received_asset,
                item.reference,
                item.note,
                row.payment,
                Some(row.attempt.to_string()),
                row.error,
                row.message,
            ];
            let cells = cells
                .iter()
                .map(|it| as_text(it.as_deref().unwrap_or_default()));
            lines.write_record(cells).expect("it writes to memory");
        }
        Ok(lines.into_inner().expect("it writes to memory"))
    }
}

fn status_of(stage: RowStage, is_cancelled: bool) -> RowStatus {
    match stage {
        RowStage::Waiting | RowStage::Held if is_cancelled => RowStatus::Cancelled,
        RowStage::Waiting => RowStatus::Waiting,
        RowStage::Held => RowStatus::Held,
        RowStage::Pending => RowStatus::Pending,
        RowStage::Paid => RowStatus::Paid,
        RowStage::Failed { .. } => RowStatus::Failed,
    }
}
