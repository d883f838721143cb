//! Answering other firms' gateways, as a payee's firm and as an exchange desk.

mod allowance;
mod authorized;
mod authorizer;
mod beneficiaries;
mod cases;
mod desk;
mod guesses;
mod holders;
mod issuer;
mod naming;
mod payee;
mod present;
mod price_board;
mod redemptions;
mod refunds;
mod replays;
mod turns;

use std::borrow::Cow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::routing::post;
use axum::{Extension, Router};
use futures_util::future::{BoxFuture, FutureExt, TryFutureExt, join_all};
use serde::Serialize;
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout_at};
use trellis_books::{Authority, Id};
use trellis_net::Connection;

use self::allowance::{Allowance, FAILED_QUESTION_BYTES, LEAST_QUESTION_BYTES};
pub use self::authorizer::Authorizer;
use self::beneficiaries::Paid;
use self::cases::Cases;
pub use self::desk::Desk;
pub use self::issuer::Issuer;
pub use self::payee::Payees;
pub use self::present::Present;
pub use self::price_board::PRICE_GRACE;
use crate::books::Sought;
use crate::clock::now_ms;
use crate::config::Remittances;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::http::{InBody, MAX_PARTNER_BODY_BYTES, REPLY_TIME};
use crate::intake::grounds;
use crate::keys::Keys;
use crate::model::to_text;
use crate::partners::{
    AccountTag, ByPartner, Context, Conversation, DecryptionKey, Envelope, Greeting, Identity,
    MOST_QUESTIONS, MOST_SOUGHT, Message, PASS, PATH, Question, RECALLED_BYTES, Sessions, Told,
    Unreadable, VERSION, WithTerms,
};
use crate::policy::InForce;

/// So that one slow answer does not make the partner give up on the others in its message.
const ANSWER_TIME: Duration = REPLY_TIME.saturating_sub(Duration::from_secs(1));
const CREDITING_PAUSE: Duration = Duration::from_secs(1);

type Json = Box<RawValue>;

pub struct PartnerServer {
    identity: Arc<Identity>,
    partners: ByPartner<Allowance>,
    /// Firms that share an allowance must not share these.
    sessions: ByPartner<Sessions>,
    policy: InForce,
    key: DecryptionKey,
    greeting: Greeting,
    authorizer: Authorizer,
    issuer: Issuer,
}

impl PartnerServer {
    pub fn new(
        identity: Arc<Identity>,
        keys: &Keys,
        settings: &Remittances,
        policy: InForce,
        authorizer: Authorizer,
        issuer: Issuer,
    ) -> PartnerServer {
        let rate = settings.limits.requests_per_s;
        let key = DecryptionKey::of(keys);
        PartnerServer {
            identity,
            partners: ByPartner::new(move |_| Allowance::new(rate)),
            sessions: ByPartner::new(|_| Sessions::default()),
            policy,
            greeting: Greeting {
                key: key.public(),
                account: AccountTag::own(&authorizer.books),
                version: VERSION,
                has_sessions: true,
                has_recalls: true,
            },
            key,
            authorizer,
            issuer,
        }
    }

    pub fn router(self) -> Router {
        let server = Arc::new(self);
        tokio::spawn(keep_crediting(Arc::downgrade(&server)));
        Router::new()
            .route(PATH, post(receive))
            .layer(DefaultBodyLimit::max(MAX_PARTNER_BODY_BYTES))
            .with_state(server)
    }

    /// Raises each partner's limits by what it has paid since the last call.
    async fn credit_payments(&self) -> Reply<()> {
        let books = &self.authorizer.books;
        let mut counts = self.authorizer.authorized.count_paid(books);
        for (firm, paid) in &counts {
            self.partners
                .of(&self.policy.allowance_of(firm))
                .earn(*paid);
        }
        for (firm, paid) in counts.clone() {
            if let Cow::Owned(shared) = self.policy.allowance_of(&firm) {
                *counts.entry(shared).or_default() += paid;
            }
        }
        if !counts.is_empty() {
            books.note_paid(&counts).await?;
        }
        Ok(())
    }

    /// The allowance of the partner that has signed `envelope`, whose `connection` this then is. A twin may just have struck it,
    /// so it must be [confirmed](Self::confirm) before it is told anything.
    async fn admit(&self, envelope: &Envelope, connection: &Connection) -> Reply<Arc<Allowance>> {
        let (identity, firm) = (&self.identity, &envelope.certificate.firm);
        if !self.policy.config().admits(firm) {
            return Err(unlisted(firm));
        }
        let roster = self.authorizer.books.roster();
        identity
            .verify(
                envelope,
                Context::RequestTo(identity.firm()),
                roster.map(),
                now_ms(),
            )
            .map_err(|why| ErrorCode::Unauthorized.because(why))?;
        self.policy.settled().await?;
        if !self.policy.admits_partner(firm) {
            self.confirm(firm).await?;
        }
        let partners = &self.authorizer.partners;
        partners.check_gateway(&envelope.certificate).await?;
        let allowance = self.partners.of(&self.policy.allowance_of(firm));
        allowance.connections.take_in(connection);
        Ok(allowance)
    }

    async fn confirm(&self, firm: &str) -> Reply<()> {
        self.policy.current().await?;
        (self.policy.admits_partner(firm).then_some(())).ok_or_else(|| unlisted(firm))
    }

    /// Only the questions that each remittance waits for are begun before the firm is `confirmed`. The writer checks an offer's
    /// firm itself.
    async fn receive(
        &self,
        firm: &str,
        allowance: &Allowance,
        request: &Envelope,
        confirmed: &SetOnce<()>,
    ) -> Reply<Json> {
        let message = &request.message;
        let turn = allowance.turn(message.len()).await?;
        let answer_all = async |questions: Vec<Question>, turn| {
            let only_waits = |it: &Question| matches!(it, Question::Beneficiary { .. });
            if !(questions.iter()).all(|it| only_waits(it) || matches!(it, Question::Offer(_))) {
                confirmed.wait().await;
            }
            let _place = match questions.iter().all(only_waits) {
                true => allowance.stand_aside(turn),
                false => turn,
            };
            allowance
                .charge((questions.len() * LEAST_QUESTION_BYTES).saturating_sub(message.len()));
            let answers = self.answer_all(firm, questions).await?;
            allowance
                .charge(answers.iter().filter(|it| it.is_err()).count() * FAILED_QUESTION_BYTES);
            Reply::Ok(answers)
        };
        let message =
            serde_json::from_str(message).map_err(|error| ErrorCode::BadRequest.because(error))?;
        if !matches!(message, Message::Ask(_) | Message::Private(_)) {
            confirmed.wait().await;
        }
        match message {
            Message::Hello => Ok(to_json(WithTerms {
                greeting: &self.greeting,
                terms: self.policy.with_dealing(|it| Told::to(firm, it)),
            })),
            Message::Prices { since } => Ok(to_json(self.authorizer.desk.prices(since).await)),
            Message::Prefixes => Ok(to_json(&self.authorizer.payees.naming.prefixes)),
            Message::Ask(questions) => Ok(to_json(answer_all(questions, turn).await?)),
            // Only these name people, and no two are alike.
            Message::Private(text) if !allowance.heard.is_new(request.sent_ms, &text, now_ms()) => {
                Err(ErrorCode::TryLater.because("it has had that very message before"))
            }
            Message::Private(text) => {
                let unreadable = |error: Unreadable| ErrorCode::BadRequest.because(error);
                let heard = Conversation::hear(firm, &self.key, &self.sessions.of(firm), &text);
                let (conversation, questions) = heard.map_err(unreadable)?;
                let answers = answer_all(questions, turn).await?;
                Ok(to_json(conversation.reply(&answers).map_err(unreadable)?))
            }
        }
    }

    async fn answer_all(&self, firm: &str, questions: Vec<Question>) -> Reply<Vec<Reply<Json>>> {
        if questions.len() > MOST_QUESTIONS {
            return Err(ErrorCode::BadRequest.because("it asks too many questions at once"));
        }
        let Authorizer {
            books, authorized, ..
        } = &self.authorizer;
        let awaited = Vec::from_iter(questions.iter().filter_map(|it| match it {
            Question::Beneficiary { reference, id } => Some([Id(*reference), Id(*id)]),
            _ => None,
        }));
        // An error for the whole message sends the partner to this gateway's twin.
        books.check_recent(&books.working.head())?;
        let paid = &beneficiaries::await_any(books, authorized, firm, awaited).await?;
        let (is_alone, deadline) = (questions.len() == 1, Instant::now() + ANSWER_TIME);
        let answer = |question| async move {
            let late = |_| ErrorCode::TryLater.because("it could not answer in time");
            let answer = self.answer(firm, question, paid, is_alone);
            timeout_at(deadline, answer).await.map_err(late)?
        };
        Ok(join_all(questions.into_iter().map(answer)).await)
    }

    /// Each kind has its own allocation, so a question takes only the memory that its kind needs.
    fn answer<'a>(
        &'a self,
        firm: &'a str,
        question: Question,
        paid: &'a Paid,
        is_alone: bool,
    ) -> BoxFuture<'a, Reply<Json>> {
        fn boxed<'a, T: Serialize + 'a>(
            answer: impl Future<Output = Reply<T>> + Send + 'a,
        ) -> BoxFuture<'a, Reply<Json>> {
            answer.map_ok(to_json).boxed()
        }
        let Authorizer {
            payees,
            desk,
            intake,
            books,
            authorized,
            ..
        } = &self.authorizer;
        let now = move || {
            Reply::Ok((
                Instant::now(),
                grounds(Authority::Partner(to_text("a firm", firm)?)),
            ))
        };
        match question {
            Question::LookUp { payee, sender } => {
                boxed(async move { payees.look_up(firm, &payee, sender).await })
            }
            Question::Find { phone, sender } => boxed(async move {
                payees
                    .naming
                    .find(&payees.holders, firm, &phone, sender)
                    .await
            }),
            Question::Scan(request) => boxed(payees.scan(firm, Id(request))),
            Question::Reserve => boxed(async { self.issuer.reserve() }),
            Question::Treasury(notice) => {
                boxed(async move { self.issuer.hear(firm, &notice).await })
            }
            Question::Case(notice) => boxed(async move {
                let (orders, partners) = (&self.issuer.orders, &self.authorizer.partners);
                let cases = Cases {
                    books,
                    orders,
                    partners,
                };
                cases.hear(firm, &notice).await
            }),
            Question::Quote(wanted) => boxed(async move {
                let (came, grounds) = &now()?;
                desk.quote(
                    firm,
                    wanted,
                    &Present {
                        intake,
                        grounds,
                        came: *came,
                    },
                )
                .await
            }),
            Question::Offer(offer) => boxed(async move {
                let (came, grounds) = &now()?;
                let present = &Present {
                    intake,
                    grounds,
                    came: *came,
                };
                (self
                    .authorizer
                    .consider(firm, &offer, present, &self.issuer))
                .await
            }),
            Question::Beneficiary { reference, id } => boxed(beneficiaries::find(
                books,
                authorized,
                paid,
                [Id(reference), Id(id)],
            )),
            Question::Recall(sought) => boxed(async move {
                if !is_alone || sought.len() > MOST_SOUGHT {
                    return Err(ErrorCode::BadRequest.because("it asks about too many remittances"));
                }
                self.recall(firm, &sought).await
            }),
        }
    }

    async fn recall(&self, firm: &str, sought: &[Sought]) -> Reply<Vec<Json>> {
        let books = &self.authorizer.books;
        let (found, mut bytes) = (books.recall_for(firm, sought).await?, 0);
        if let count @ 1.. = found.iter().flatten().count() {
            let (asker, detail) = (format!("partner {firm}"), json!({ "count": count }));
            books
                .audit(&asker, "fetched the details of remittances", &detail)
                .await?;
        }
        let fits = |recalled: &Json| {
            let before = bytes;
            bytes += recalled.get().len();
            before < RECALLED_BYTES
        };
        Ok(found.iter().map(to_json).take_while(fits).collect())
    }
}

fn unlisted(firm: &str) -> ApiError {
    ErrorCode::Unauthorized.because(format!("it does not list {firm} among its partners"))
}

fn to_json(answer: impl Serialize) -> Json {
    to_raw_value(&answer).expect("an answer has only strings for keys")
}

async fn keep_crediting(server: Weak<PartnerServer>) {
    loop {
        sleep(CREDITING_PAUSE).await;
        let Some(server) = server.upgrade() else {
            return;
        };
        if let Err(error) = server.credit_payments().await {
            tracing::debug!(%error, "cannot count what partners have paid");
        }
    }
}

async fn receive(
    State(server): State<Arc<PartnerServer>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
) -> Reply<axum::Json<Envelope>> {
    if connection.is_strangers()
        && let Some(pass) = request.headers().get(PASS)
        && let Ok(pass) = serde_json::from_slice(pass.as_bytes())
    {
        // If this fails, so does the message, whose sender then hears why.
        let _ = server.admit(&pass, &connection).await;
    }
    let InBody(request) = InBody::<Envelope>::from_request(request, &()).await?;
    let allowance = server.admit(&request, &connection).await?;
    let (identity, firm) = (&server.identity, &request.certificate.firm);
    let confirmed = SetOnce::new();
    let (_, reply) = tokio::try_join!(
        (server.confirm(firm)).map_ok(|()| confirmed.set(())),
        (server.receive(firm, &allowance, &request, &confirmed)).map(Ok)
    )?;
    Ok(axum::Json(identity.seal(
        Context::ReplyTo(request.signature),
        &reply,
        now_ms(),
    )))
}
