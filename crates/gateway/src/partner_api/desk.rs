//! The part of an exchange desk: quoting a price, and agreeing to a trade within the sender's transfer.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::json;
use tokio::time::Instant;
use trellis_books::records::Trade;
use trellis_books::{Id, Premise, Text};
use trellis_ledger::Hash;

use super::present::Present;
use super::price_board::{PRICE_GRACE, PriceBoard, is_within_grace};
use crate::books::{Books, Tariff};
use crate::clock::now_ms;
use crate::config::Remittances;
use crate::error::{ErrorCode, Reply, SetupError};
use crate::keys::Keys;
use crate::model::{HeldRequest, PaymentKind, Verdict, to_text};
use crate::money::Money;
use crate::orders::Orders;
use crate::partners::{DeskQuote, Path, PriceList, Wanted};

const QUOTE_MS: u64 = 60_000;

pub struct Desk {
    /// Whose money it trades with, if the firm is a desk.
    customer: Option<Text>,
    books: Arc<Books>,
    orders: Arc<Orders>,
    board: PriceBoard,
    /// The books have been shown to have every ledger that had closed by then.
    whole_until: Mutex<Option<Instant>>,
}

/// What a trade with no quote goes by.
pub struct Priced {
    /// The desk's present rate.
    pub premise: Premise,
    /// If its price is an earlier one, the writer must decide it by then.
    pub deadline: Option<Instant>,
}

impl Desk {
    pub fn new(
        settings: &Remittances,
        books: Arc<Books>,
        orders: Arc<Orders>,
    ) -> Result<Desk, SetupError> {
        let customer = settings.desk_customer.as_deref().map(Text::new).transpose();
        let customer =
            customer.map_err(|error| SetupError::Config(format!("`desk_customer`: {error}")))?;
        Ok(Desk {
            customer,
            books,
            orders,
            board: PriceBoard::default(),
            whole_until: Mutex::default(),
        })
    }

    pub async fn show_prices(self: Arc<Self>) -> Infallible {
        match self.customer {
            Some(_) => self.board.follow(&self.books).await,
            None => std::future::pending().await,
        }
    }

    /// `None` if the firm runs no desk.
    pub(super) async fn prices(&self, since: u64) -> Option<PriceList> {
        self.customer.as_ref()?;
        Some(self.board.list(since).await)
    }

    /// What the sender pays and what the payee gets, at the price in these books.
    pub async fn price(&self, wanted: Wanted) -> Reply<(Tariff, Money, Money)> {
        self.customer()?;
        let (_, tariff) = match wanted {
            Wanted::ToPay { price, payee_asset } => {
                self.books.tariff(price.asset, payee_asset).await?
            }
            Wanted::ToReceive { asset, received } => {
                self.books.tariff(asset, received.asset).await?
            }
        };
        if tariff.rate == 0 {
            return Err(ErrorCode::NoQuote.because("it does not make that exchange"));
        }
        let amounts = wanted.amounts(tariff, self.books.assets());
        let (price, received) = amounts
            .ok_or_else(|| ErrorCode::NoQuote.because("the amount is too small or too large"))?;
        Ok((tariff, price, received))
    }

    /// A quote binds the desk and makes no record, so it must come from books that have every change of price that was answered.
    pub async fn quote(
        &self,
        firm: &str,
        wanted: Wanted,
        present: &Present<'_>,
    ) -> Reply<DeskQuote> {
        self.customer()?;
        let is_fresh = self.is_fresh();
        let mut priced = self.price(wanted).await;
        if !is_fresh || priced.is_err() {
            present.reach().await?;
            self.note_whole_until(present.came);
            priced = self.price(wanted).await;
        }
        let (tariff, price, received) = priced?;
        let mut quote = DeskQuote {
            nonce: Hash(rand::random()),
            desk: self.books.firm().into(),
            firm: firm.into(),
            price,
            fee: tariff.fee,
            received,
            expires_ms: now_ms() + QUOTE_MS.min(self.books.lifetime_ms()),
            tag: Hash::default(),
        };
        quote.tag = tag(&self.seeds().1[0], &quote);
        Ok(quote)
    }

    /// Whether any change of price that the books lack is too new to have been answered. A slow clock makes an old ledger seem
    /// new, so the steady clock must agree. That one alone would miss the time for which the machine was suspended.
    fn is_fresh(&self) -> bool {
        is_within_grace(self.books.working.head().close_time_ms, now_ms())
            && (self.whole_until.lock()).is_some_and(|it| it.elapsed() < PRICE_GRACE)
    }

    fn note_whole_until(&self, moment: Instant) {
        let mut latest = self.whole_until.lock();
        *latest = latest.max(Some(moment));
    }

    /// `None` unless the amounts are those of the present price, or of one that has only just been replaced.
    pub async fn check_price(
        &self,
        &Path {
            price, received, ..
        }: &Path,
    ) -> Reply<Option<Priced>> {
        let (buys, sells) = (price.asset, received.asset);
        let wanted = Wanted::ToPay {
            price,
            payee_asset: sells,
        };
        let fits = |it: Tariff| {
            it.rate > 0 && wanted.amounts(it, self.books.assets()) == Some((price, received))
        };
        let (_, tariff @ Tariff { rate, fee }) = self.books.tariff(buys, sells).await?;
        let priced = Priced {
            premise: Premise::Rate {
                buys,
                sells,
                rate,
                fee,
            },
            deadline: (!fits(tariff)).then(|| Instant::now() + PRICE_GRACE / 4),
        };
        Ok((fits(tariff) || self.board.honours(buys, sells, fits)).then_some(priced))
    }

    /// The desk's part in the remittance `reference`, which can settle until `expires_ms`. It is yet to be screened, and without
    /// a quote its price is yet to be checked.
    pub fn trade(
        &self,
        firm: &str,
        path: &Path,
        quote: Option<&DeskQuote>,
        reference: Id,
        expires_ms: u64,
    ) -> Reply<Trade> {
        let (
            customer,
            Path {
                price, received, ..
            },
        ) = (self.customer()?.clone(), *path);
        if let Some(quote) = quote {
            self.recognize(firm, quote)?;
            if (quote.price, quote.received) != (price, received) || expires_ms > quote.expires_ms {
                return Err(ErrorCode::BadRequest
                    .because("the transfer is not as quoted, or outlasts the quote"));
            }
        }
        Ok(Trade {
            customer,
            gives: received.into(),
            gets: price.into(),
            quote: quote.map_or(reference, |it| Id::of(it.nonce)),
            firm: to_text("the firm", firm)?,
        })
    }

    /// A trade cannot wait for a person.
    pub async fn screen(&self, trade: &Trade, path: &Path, reference: Id) -> Reply<()> {
        let screens = self
            .books
            .look(|rows| rows.tables.rules().is_some_and(|it| it.screens));
        if !screens.await? {
            return Ok(());
        }
        let subject = HeldRequest {
            kind: PaymentKind::Exchange,
            request: json!({ "firm": trade.firm, "to": trade.firm, "paid_addresses": [path.to.address()] }),
        };
        let proposal = self.books.propose_order(
            &trade.customer.clone().into(),
            trade.gives,
            None,
            Some(subject),
        );
        let id = format!("pay_{}", Trade::id(reference));
        match self
            .orders
            .question(&id, &proposal)
            .await
            .map(|it| it.verdict)
        {
            Some(Verdict::Allow) => Ok(()),
            Some(_) => Err(ErrorCode::NoQuote.because("it cannot make this trade")),
            None => Err(ErrorCode::TryLater.because("it cannot screen trades now")),
        }
    }

    fn customer(&self) -> Reply<&Text> {
        (self.customer.as_ref()).ok_or_else(|| ErrorCode::NoQuote.because("it runs no desk"))
    }

    /// Whether this desk gave the quote to that firm, and it still holds.
    fn recognize(&self, firm: &str, quote: &DeskQuote) -> Reply<()> {
        // Comparing tags of the tags keeps the time taken from telling how much of a guess was right.
        let blind = |tag: Hash| self.books.seeds().last().tag("comparison", &tag.0);
        let is_by = |keys: &Arc<Keys>| blind(quote.tag) == blind(tag(keys, quote));
        let (replaced, valid) = self.seeds();
        let is_revoked = replaced.iter().any(is_by);
        if !(is_revoked || valid.iter().any(is_by)) || quote.firm != firm {
            Err(ErrorCode::NoQuote.because("it did not give that quote to this firm"))
        } else if is_revoked || quote.expires_ms < now_ms() {
            Err(ErrorCode::QuoteExpired.because("the quote has expired; get another"))
        } else {
            Ok(())
        }
    }

    /// Those that have been replaced, and may be stolen. Then the one in force, and any newer one, which a twin may have seen take over.
    fn seeds(&self) -> (Vec<Arc<Keys>>, Vec<Arc<Keys>>) {
        let signer = (self.books.postings().borrow().account.as_ref()).map(|it| it.key);
        let mut seeds = self.books.seeds().all();
        let in_force = seeds
            .iter()
            .position(|it| signer.is_some_and(|key| it.gives(&key)));
        let valid = seeds.split_off(in_force.unwrap_or(seeds.len() - 1));
        (seeds, valid)
    }
}

fn tag(keys: &Keys, quote: &DeskQuote) -> Hash {
    let untagged = DeskQuote {
        tag: Hash::default(),
        ..quote.clone()
    };
    keys.tag("quote", untagged.encode().as_bytes())
}
