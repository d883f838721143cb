//! Answering other firms' gateways, as a payee's firm and as an exchange desk.

mod allowance;
mod authorized;
mod authorizer;
mod beneficiaries;
mod desk;
mod guesses;
mod issuer;
mod naming;
mod payee;
mod present;
mod price_board;
mod redemptions;
mod refunds;
mod replays;
mod turns;

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::routing::post;
use axum::{Extension, Json, Router};
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use trellis_books::{Authority, Id};
use trellis_net::Connection;

use self::allowance::{Allowance, FAILED_QUESTION_BYTES, LEAST_QUESTION_BYTES};
pub use self::authorizer::Authorizer;
pub use self::desk::Desk;
pub use self::issuer::Issuer;
pub use self::payee::Payees;
pub use self::present::Present;
pub use self::price_board::PRICE_GRACE;
use crate::books::Sought;
use crate::clock::now_ms;
use crate::config::Remittances;
use crate::error::{ErrorCode, Reply};
use crate::http::{InBody, MAX_PARTNER_BODY_BYTES, REPLY_TIME};
use crate::intake::grounds;
use crate::keys::Keys;
use crate::model::to_text;
use crate::partners::{
    AccountTag, ByPartner, Context, Conversation, DecryptionKey, Envelope, Greeting, Identity,
    MOST_QUESTIONS, MOST_SOUGHT, Message, PASS, PATH, Question, RECALLED_BYTES, Unreadable,
    VERSION,
};
use crate::policy::InForce;

/// So that one slow answer does not make the partner give up on the others in its message.
const ANSWER_TIME: Duration = REPLY_TIME.saturating_sub(Duration::from_secs(1));
const CREDITING_PAUSE: Duration = Duration::from_secs(1);

pub struct PartnerServer {
    identity: Arc<Identity>,
    partners: ByPartner<Allowance>,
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
            policy,
            greeting: Greeting {
                key: key.public(),
                account: AccountTag::own(&authorizer.books),
                version: VERSION,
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
        let counts = self.authorizer.authorized.count_paid(books).await?;
        for (firm, paid) in &counts {
            self.partners.of(firm).earn(*paid);
        }
        if !counts.is_empty() {
            books.note_paid(&counts).await?;
        }
        Ok(())
    }

    /// The allowance of the partner that has signed `envelope`, whose `connection` this then is.
    async fn admit(&self, envelope: &Envelope, connection: &Connection) -> Reply<Arc<Allowance>> {
        let (identity, firm) = (&self.identity, &envelope.certificate.firm);
        let unlisted = || {
            ErrorCode::Unauthorized.because(format!("it does not list {firm} among its partners"))
        };
        if !self.policy.config().admits(firm) {
            return Err(unlisted());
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
        self.policy.current().await?;
        if !self.policy.admits_partner(firm) {
            return Err(unlisted());
        }
        let allowance = self.partners.of(firm);
        allowance.connections.take_in(connection);
        Ok(allowance)
    }

    async fn receive(&self, firm: &str, allowance: &Allowance, request: &Envelope) -> Reply<Value> {
        let message = &request.message;
        let turn = allowance.turn(message.len()).await?;
        let answer_all = async |questions: Vec<Question>, turn| {
            let only_waits = |it: &Question| matches!(it, Question::Beneficiary { .. });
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
        match serde_json::from_str(message).map_err(|error| ErrorCode::BadRequest.because(error))? {
            Message::Hello => Ok(json!(self.greeting)),
            Message::Prices { since } => Ok(json!(self.authorizer.desk.prices(since).await)),
            Message::Prefixes => Ok(json!(self.authorizer.payees.naming.prefixes)),
            Message::Ask(questions) => Ok(json!(answer_all(questions, turn).await?)),
            // Only these name people, and no two are alike.
            Message::Private(text) if !allowance.heard.is_new(request.sent_ms, &text, now_ms()) => {
                Err(ErrorCode::TryLater.because("it has had that very message before"))
            }
            Message::Private(text) => {
                let unreadable = |error: Unreadable| ErrorCode::BadRequest.because(error);
                let mut conversation = Conversation::answer(firm, &self.key).map_err(unreadable)?;
                let questions = conversation.read(&text).map_err(unreadable)?;
                let answers = answer_all(questions, turn).await?;
                Ok(conversation.write(&answers).map_err(unreadable)?.into())
            }
        }
    }

    async fn answer_all(&self, firm: &str, questions: Vec<Question>) -> Reply<Vec<Reply<Value>>> {
        if questions.len() > MOST_QUESTIONS {
            return Err(ErrorCode::BadRequest.because("it asks too many questions at once"));
        }
        let books = &self.authorizer.books;
        let awaited = questions.iter().filter_map(|it| match it {
            Question::Beneficiary { reference, id } => Some([Id(*reference), Id(*id)]),
            _ => None,
        });
        beneficiaries::await_any(books, firm, awaited.collect()).await?;
        let is_alone = questions.len() == 1;
        let answer = async |question| {
            let late = |_| ErrorCode::TryLater.because("it could not answer in time");
            timeout(ANSWER_TIME, self.answer(firm, question, is_alone))
                .await
                .map_err(late)?
        };
        let answers = async { Ok(join_all(questions.into_iter().map(answer)).await) };
        // An error for the whole message sends the partner to this gateway's twin.
        let ready = async {
            books.check_recent(&books.working.head())?;
            books.look(|_| ()).await
        };
        Ok(tokio::try_join!(ready, answers)?.1)
    }

    async fn answer(&self, firm: &str, question: Question, is_alone: bool) -> Reply<Value> {
        let Authorizer {
            payees,
            desk,
            intake,
            books,
            authorized,
            ..
        } = &self.authorizer;
        let came = Instant::now();
        let grounds = &grounds(Authority::Partner(to_text("a firm", firm)?));
        let present = &Present {
            intake,
            grounds,
            came,
        };
        Ok(match question {
            Question::LookUp { payee, sender } => {
                json!(payees.look_up(firm, &payee, sender).await?)
            }
            Question::Find { phone, sender } => {
                json!(payees.naming.find(firm, &phone, sender).await?)
            }
            Question::Scan(request) => json!(payees.scan(firm, Id(request)).await?),
            Question::Reserve => json!(self.issuer.reserve()?),
            Question::Treasury(notice) => json!(self.issuer.hear(firm, &notice).await?),
            Question::Quote(wanted) => json!(desk.quote(firm, wanted, present).await?),
            Question::Offer(offer) => json!(
                self.authorizer
                    .consider(firm, &offer, present, &self.issuer)
                    .await?
            ),
            Question::Beneficiary { reference, id } => {
                json!(beneficiaries::find(books, authorized, firm, [Id(reference), Id(id)]).await?)
            }
            Question::Recall(sought) if is_alone && sought.len() <= MOST_SOUGHT => {
                self.recall(firm, &sought).await?
            }
            Question::Recall(_) => {
                return Err(ErrorCode::BadRequest.because("it asks about too many remittances"));
            }
        })
    }

    async fn recall(&self, firm: &str, sought: &[Sought]) -> Reply<Value> {
        let books = &self.authorizer.books;
        let (found, mut bytes) = (books.recall_for(firm, sought).await?, 0);
        if let count @ 1.. = found.iter().flatten().count() {
            let (asker, detail) = (format!("partner {firm}"), json!({ "count": count }));
            books
                .audit(&asker, "fetched the details of remittances", &detail)
                .await?;
        }
        let fits = |recalled: &Value| {
            let before = bytes;
            bytes += recalled.to_string().len();
            before < RECALLED_BYTES
        };
        Ok(found.iter().map(|it| json!(it)).take_while(fits).collect())
    }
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
) -> Reply<Json<Envelope>> {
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
    let reply = server.receive(firm, &allowance, &request).await;
    Ok(Json(identity.seal(
        Context::ReplyTo(request.signature),
        &reply,
        now_ms(),
    )))
}
