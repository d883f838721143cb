//! One message to one partner. A reply counts only if that firm signed it for this message.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use trellis_ledger::PublicKey;

use super::cards::Cards;
use super::contact::Contact;
use super::health::Health;
use super::identity::{Certificate, Context, Envelope, Identity, Impostor};
use super::messages::{Greeting, HOLDING_TIME, LEAST_VERSION, Message, PASS, PATH};
use super::privacy::{Asking, LastSession, Unreadable};
use super::published_urls::describe;
use super::quote::PriceList;
use super::terms::{Told, WithTerms};
use crate::books::Books;
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode};
use crate::firm_name::sponsor_of;
use crate::phone_prefix::PhonePrefix;

/// A gateway that leaves a request unanswered for this long may have hung, so later ones go to its twin first.
const SLOW_TIME: Duration = Duration::from_secs(1);
/// A message that fails is sent again until this long after the firm's last answer. That covers a restart or a failover, which
/// would otherwise cost each remittance a ledger for its cancellation and another for its next try.
const OUTAGE_TIME: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A partner takes a pass for a minute, less the difference between the clocks.
const PASS_MS: u64 = 1_000;
/// The longest encrypted message, in base64, and its envelope.
const MAX_REPLY_BYTES: usize = 96 << 10;

pub(super) const OTHER_ACCOUNT: &str = "another account has dealt under that name; a sponsored firm with a new account needs a new name";

pub type Json = Box<RawValue>;
type Reply<T> = Result<T, ApiError>;

/// Why a URL gave no reply that the firm has signed.
#[derive(Debug, thiserror::Error)]
enum NoReply {
    #[error("{}", describe(.0))]
    Unreachable(#[from] reqwest::Error),
    #[error("it turned the request away: {0}")]
    TurnedAway(#[from] ApiError),
    #[error("its reply is garbled: {0}")]
    Garbled(#[from] serde_json::Error),
    #[error("its reply is too long")]
    TooLong,
    #[error(transparent)]
    Impostor(#[from] Impostor),
    #[error("{0} answered instead")]
    OtherFirm(String),
}

pub struct Link {
    firm: String,
    pub contact: Contact,
    health: Arc<Health>,
    cards: Arc<Cards>,
    urls: Vec<String>,
    /// The URL that is tried first, until it fails or is slow.
    favourite: AtomicUsize,
    /// At the last attempt, all its URLs said that this gateway is unauthorized. Nobody has signed that.
    is_turned_away: AtomicBool,
    /// How many of its messages with questions have failed at a URL. Each may have been acted on, and be sent again.
    failures: AtomicUsize,
    /// The address of a sponsored firm's account.
    first_account: OnceCell<String>,
    greeted: Mutex<Option<Greeted>>,
    /// Held while it is asked for its greeting, so that a thousand remittances ask once.
    greeting: tokio::sync::Mutex<()>,
    /// When it last answered questions.
    answered: Mutex<Option<Instant>>,
    /// With when it was signed.
    pass: Mutex<(u64, String)>,
    session: LastSession,
    identity: Arc<Identity>,
    http: reqwest::Client,
    pub(super) books: Arc<Books>,
}

/// A greeting, and what it rests on: a certificate that has not expired, from the firm's present admin key.
#[derive(Clone, Copy)]
struct Greeted {
    greeting: Greeting,
    admin: Option<PublicKey>,
    expires_ms: u64,
}

impl Link {
    pub fn new(
        firm: &str,
        contact: Contact,
        health: Arc<Health>,
        cards: Arc<Cards>,
        identity: Arc<Identity>,
        http: reqwest::Client,
        books: Arc<Books>,
    ) -> Link {
        let with_path = |url: &String| format!("{}{PATH}", url.trim_end_matches('/'));
        Link {
            firm: firm.into(),
            urls: contact.urls.iter().map(with_path).collect(),
            contact,
            health,
            cards,
            favourite: AtomicUsize::new(0),
            is_turned_away: AtomicBool::new(false),
            failures: AtomicUsize::new(0),
            first_account: OnceCell::new(),
            greeted: Mutex::default(),
            greeting: tokio::sync::Mutex::default(),
            answered: Mutex::default(),
            pass: Mutex::default(),
            session: LastSession::default(),
            identity,
            http,
            books,
        }
    }

    pub fn is_turned_away(&self) -> bool {
        self.is_turned_away.load(Ordering::Relaxed)
    }

    pub fn failures(&self) -> usize {
        self.failures.load(Ordering::Relaxed)
    }

    /// A sponsor can certify a gateway of its own under its firm's name. So that name stays with the account that first used it
    /// (trust on first use), unless a card has settled that.
    pub async fn may_have(&self, account: PublicKey) -> Reply<bool> {
        if sponsor_of(&self.firm) == self.firm {
            return Ok(true);
        } else if let Some(vouched) = &self.contact.vouched {
            return Ok(vouched.account == account);
        }
        let named = account.address();
        let find = || self.books.first_account_of(&self.firm, &named);
        Ok(*self.first_account.get_or_try_init(find).await? == named)
    }

    /// It is used no longer than its certificate holds, so revoking a stolen gateway also ends its reading.
    pub async fn greeting(&self) -> Reply<Greeting> {
        let admin = (self.books.roster().map().firm(sponsor_of(&self.firm))).map(|it| it.admin);
        let known =
            || (*self.greeted.lock()).filter(|it| it.admin == admin && it.expires_ms >= now_ms());
        if let Some(known) = known() {
            return Ok(known.greeting);
        }
        let Ok(_asking) = self.greeting.try_lock() else {
            drop(self.greeting.lock().await);
            let greeting = known().map(|it| it.greeting);
            return greeting.ok_or_else(|| unavailable(&self.firm, "it has just failed to answer"));
        };
        let (greeting, certificate) = self
            .exchange::<Greeting>(&Message::Hello, Duration::ZERO)
            .await?;
        if greeting.version < LEAST_VERSION {
            return Err(unavailable(
                &self.firm,
                "it runs an older release of Trellis, and must be upgraded before it can deal with this one",
            ));
        }
        let account = greeting.account.address(&self.books.network(), &self.firm);
        if !self.may_have(account).await? {
            return Err(unavailable(&self.firm, OTHER_ACCOUNT));
        }
        *self.greeted.lock() = Some(Greeted {
            greeting,
            admin,
            expires_ms: certificate.expires_ms,
        });
        Ok(greeting)
    }

    /// A firm that had none is asked anew, since it may have been upgraded.
    pub async fn has_recalls(&self) -> Reply<bool> {
        if self.greeting().await?.has_recalls {
            return Ok(true);
        }
        let hello = self.exchange::<Greeting>(&Message::Hello, Duration::ZERO);
        Ok(hello.await?.0.has_recalls)
    }

    pub async fn prices(&self, since: u64) -> Reply<Option<PriceList>> {
        Ok(self
            .exchange(&Message::Prices { since }, HOLDING_TIME)
            .await?
            .0)
    }

    pub async fn prefixes(&self) -> Reply<BTreeSet<PhonePrefix>> {
        Ok(self.exchange(&Message::Prefixes, Duration::ZERO).await?.0)
    }

    pub async fn terms(&self) -> Reply<Option<Vec<Told>>> {
        let hello = self.exchange::<WithTerms<IgnoredAny>>(&Message::Hello, Duration::ZERO);
        Ok(hello.await?.0.terms)
    }

    /// The partner may hold the message for as long as `holding`.
    pub async fn ask(
        &self,
        questions: Vec<Json>,
        is_private: bool,
        holding: Duration,
    ) -> Reply<Vec<Reply<Json>>> {
        if !is_private {
            return self.insist(&Message::Ask(questions), holding).await;
        }
        let unreadable = |error: Unreadable| unavailable(&self.firm, &error.to_string());
        let greeting = self.greeting().await?;
        let session = greeting.has_sessions.then_some(&self.session);
        let begun = Asking::begin(self.identity.firm(), greeting.key, session, &questions);
        let (asking, request) = begun.map_err(unreadable)?;
        let reply: String = self.insist(&Message::Private(request), holding).await?;
        asking.read(&reply).map_err(unreadable)
    }

    /// Tries again through a short outage, until the firm takes the message.
    async fn insist<T: DeserializeOwned>(
        &self,
        message: &Message<Json>,
        holding: Duration,
    ) -> Reply<T> {
        let mut reply = self.exchange::<Json>(message, holding).await;
        let answered = *self.answered.lock();
        // Without its greeting, the message may be encrypted to a key that the firm no longer has.
        let may_pass = || {
            answered.is_some_and(|it| it.elapsed() < OUTAGE_TIME) && self.greeted.lock().is_some()
        };
        while reply.is_err() && may_pass() {
            sleep(RETRY_PAUSE).await;
            reply = self.exchange(message, holding).await;
        }
        let (answers, _) = reply?;
        *self.answered.lock() = Some(Instant::now());
        let garbled = |error| unavailable(&self.firm, &NoReply::Garbled(error).to_string());
        serde_json::from_str(answers.get()).map_err(garbled)
    }

    /// After an answer which suggests that the firm has another seed or another account.
    pub fn forget_greeting(&self) {
        self.greeted.lock().take();
    }

    /// Tries each of the firm's gateways once. The reply comes with the certificate of the one that signed it.
    async fn exchange<T: DeserializeOwned>(
        &self,
        message: &Message<Json>,
        holding: Duration,
    ) -> Reply<(T, Certificate)> {
        let first = self.favourite.load(Ordering::Relaxed);
        let (mut trouble, mut is_turned_away) = (None, true);
        for place in (first..self.urls.len()).chain(0..first) {
            // Two URLs may lead to one gateway, which takes each envelope once.
            let envelope = (self.identity).seal(Context::RequestTo(&self.firm), message, now_ms());
            let mut posted = std::pin::pin!(self.post(&self.urls[place], &envelope));
            let prompt = timeout(holding + SLOW_TIME, &mut posted).await;
            if !matches!(prompt, Ok(Ok((Ok(_), _)))) {
                let (next, order) = ((place + 1) % self.urls.len(), Ordering::Relaxed);
                let _ = self.favourite.compare_exchange(place, next, order, order);
            }
            let outcome = match prompt {
                Ok(outcome) => outcome,
                Err(_) => posted.await,
            };
            is_turned_away &= matches!(&outcome, Err(NoReply::TurnedAway(it)) if it.code == ErrorCode::Unauthorized);
            trouble = Some(match outcome {
                Ok((Ok(reply), certificate)) => {
                    self.is_turned_away.store(false, Ordering::Relaxed);
                    self.health.note_answer();
                    return Ok((reply, certificate));
                }
                Ok((Err(error), _)) => {
                    if error.code == ErrorCode::BadRequest {
                        self.forget_greeting();
                    }
                    error.message
                }
                Err(error) => error.to_string(),
            });
            if matches!(message, Message::Ask(_) | Message::Private(_)) {
                self.failures.fetch_add(1, Ordering::Relaxed);
            }
        }
        self.is_turned_away.store(is_turned_away, Ordering::Relaxed);
        let trouble = trouble.as_ref().unwrap_or(&self.contact.why_no_url);
        self.health.note_failure(trouble);
        if self.contact.may_change() {
            self.cards.doubt();
        }
        Err(unavailable(&self.firm, trouble))
    }

    fn pass(&self) -> String {
        let (mut pass, now_ms) = (self.pass.lock(), now_ms());
        if pass.0.abs_diff(now_ms) > PASS_MS {
            let hello = (self.identity).seal(
                Context::RequestTo(&self.firm),
                &Message::<Json>::Hello,
                now_ms,
            );
            *pass = (now_ms, serde_json::json!(hello).to_string());
        }
        pass.1.clone()
    }

    /// The outer error is about getting a signed reply, and the inner one is the firm's own word.
    async fn post<T: DeserializeOwned>(
        &self,
        url: &str,
        request: &Envelope,
    ) -> Result<(Reply<T>, Certificate), NoReply> {
        let post = self
            .http
            .post(url)
            .header(CONTENT_TYPE, "application/json")
            .header(PASS, self.pass());
        let mut response = post.body(serde_json::to_vec(request)?).send().await?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_REPLY_BYTES {
                return Err(NoReply::TooLong);
            }
        }
        if !response.status().is_success() {
            return Err(serde_json::from_slice::<ApiError>(&body)?.into());
        }
        let reply: Envelope = serde_json::from_slice(&body)?;
        let context = Context::ReplyTo(request.signature);
        (self.identity).verify(&reply, context, self.books.roster().map(), now_ms())?;
        if reply.certificate.firm != self.firm {
            return Err(NoReply::OtherFirm(reply.certificate.firm));
        } else if !self.contact.has_key(reply.certificate.gateway_key) {
            return Err(Impostor::NotOnCard.into());
        }
        Ok((serde_json::from_str(&reply.message)?, reply.certificate))
    }
}

/// A partner may give only the final answers that are its to give. It cannot say that our customer has no money.
pub(super) fn as_ours(firm: &str, error: &ApiError) -> ApiError {
    use ErrorCode::{
        AlreadyPaid, Declined, NoLongerOpen, NoQuote, PayeeChanged, QuoteExpired, QuoteUsed,
        TooManyLookUps, UnknownPayee, WrongAmount,
    };
    match error.code {
        UnknownPayee | Declined | NoQuote | QuoteExpired | QuoteUsed | AlreadyPaid
        | NoLongerOpen | WrongAmount | TooManyLookUps | PayeeChanged => {
            error.code.because(format!("{firm}: {error}"))
        }
        _ => unavailable(firm, &error.message),
    }
}

pub fn unavailable(firm: &str, why: &str) -> ApiError {
    ErrorCode::PartnerUnavailable.because(format!("the gateway of {firm} is unavailable: {why}"))
}
