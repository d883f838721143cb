//! Asking other firms' gateways. Each question joins the next message to its firm, and its answer is checked against it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde_json::value::to_raw_value;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use trellis_books::{AUTHORIZATION_MS, Id, Text};
use trellis_ledger::PublicKey;

use super::by_partner::ByPartner;
use super::contact::Contact;
use super::contacts::Contacts;
use super::health::Health;
use super::identity::{Certificate, Envelope, Identity, Impostor};
use super::link::{Json, Link, OTHER_ACCOUNT, as_ours, unavailable};
use super::messages::{HOLDING_TIME, MOST_QUESTIONS, Match, Question, VERSION};
use super::offer::{Acceptance, Beneficiary, Offer};
use super::published_urls::PublicOnly;
use super::quote::{DeskQuote, PriceList, Wanted};
use super::terms::Told;
use super::treasury::{TreasuryNotice, TreasuryReport};
use super::unpaid::release_the_unpaid;
use crate::books::{Books, Recalled, Sought};
use crate::door::REMITTANCES_AT_ONCE;
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::http::{self, REPLY_TIME};
use crate::ivms101::Person;
use crate::model::{PartnerTerms, Payee, ScannedRequest, check_id, check_text, is_phone, to_text};
use crate::phone_prefix::PhonePrefix;
use crate::policy::InForce;
use crate::typed::masked;

/// Encrypted, in base64 and with its envelope, that much still fits in a request.
const MESSAGE_BYTES: usize = 23 << 10;
const PROMPT: Lane = Lane {
    gathering: Duration::from_millis(5),
    messages_at_once: 512,
    holding: Duration::ZERO,
};
/// For questions that wait for a ledger, which must hold up no offer.
const PATIENT: Lane = Lane {
    gathering: Duration::from_millis(20),
    messages_at_once: 64,
    holding: HOLDING_TIME,
};
/// The offers of one append come within about this time, so the first waits for the rest.
const BURST_TIME: Duration = Duration::from_millis(1);
/// While a partner takes longer than this over an offer, another party's authorization of the same transfer may lapse.
const SLOW_OFFER: Duration = Duration::from_millis(AUTHORIZATION_MS * 3 / 4);
const SLOW_MEMORY: Duration = Duration::from_secs(600);
const WAITING_QUESTIONS: usize = 16_384;

type Reply<T> = Result<T, ApiError>;

/// How one queue of questions for one partner becomes messages.
#[derive(Clone, Copy)]
struct Lane {
    /// After a message that had room to spare, questions gather for this long.
    gathering: Duration,
    /// Each takes a connection.
    messages_at_once: usize,
    /// How long the partner may hold one.
    holding: Duration,
}

struct Asked {
    question: Json,
    is_private: bool,
    /// The id of the remittance whose payment it waits for.
    awaits: Option<Id>,
    answer: oneshot::Sender<Reply<Json>>,
}

struct Partner {
    /// The policy's version under which it was last found to be a partner, with its link's contact.
    checked: AtomicU64,
    link: Arc<Link>,
    prompt: mpsc::Sender<Asked>,
    patient: mpsc::Sender<Asked>,
    /// For patient questions that are asked again. Their ledger is next, and would end the wait of new ones in their message.
    again: mpsc::Sender<Asked>,
    /// For recalls, which each wait for a ledger of their own.
    cases: mpsc::Sender<Asked>,
    /// When it was last slow to accept an offer.
    slow_at: Mutex<Option<Instant>>,
}

pub struct Partners {
    /// Each is made on first use, and again when it moves.
    firms: RwLock<HashMap<String, Arc<Partner>>>,
    remittances: ByPartner<Semaphore>,
    pub health: ByPartner<Health>,
    pub contacts: Contacts,
    first_listed: BTreeSet<String>,
    pub(super) identity: Arc<Identity>,
    http: reqwest::Client,
    /// For published URLs.
    public_http: reqwest::Client,
    pub(super) books: Arc<Books>,
    pub policy: InForce,
}

impl Partners {
    pub fn new(
        identity: &Arc<Identity>,
        roots_pem: Option<&[u8]>,
        contacts: Contacts,
        books: &Arc<Books>,
        policy: InForce,
    ) -> Result<Partners, SetupError> {
        Ok(Partners {
            firms: RwLock::default(),
            remittances: ByPartner::new(|_| Semaphore::new(REMITTANCES_AT_ONCE)),
            first_listed: policy.config().partners().map(String::from).collect(),
            identity: identity.clone(),
            health: ByPartner::new(Health::new),
            contacts,
            http: http::client(roots_pem)?,
            public_http: http::client_with(roots_pem, |it| it.dns_resolver(PublicOnly))?,
            books: books.clone(),
            policy,
        })
    }

    /// Those that this gateway could reach. The log may have struck some.
    pub fn firms(&self) -> BTreeSet<String> {
        self.contacts.firms()
    }

    /// Runs `work` for each of those, for as long as it is one.
    pub async fn for_each<F: Future<Output = Infallible>>(
        &self,
        work: impl Fn(String) -> F,
    ) -> Infallible {
        let (mut versions, mut running) = (self.policy.versions(), FuturesUnordered::new());
        let mut handles = HashMap::<String, AbortHandle>::new();
        loop {
            let firms = self.firms();
            (handles.extract_if(|firm, _| !firms.contains(firm))).for_each(|(_, it)| it.abort());
            for firm in firms {
                handles.entry(firm).or_insert_with_key(|firm| {
                    let (work, handle) = abortable(work(firm.clone()));
                    running.push(work);
                    handle
                });
            }
            tokio::select! {
                _ = versions.changed() => {}
                Some(_) = running.next() => {}
            }
        }
    }

    pub async fn account(&self, firm: &str) -> Reply<PublicKey> {
        let link = &self.partner(firm).await?.link;
        if firm == self.books.firm() {
            return Ok(self.books.address());
        }
        Ok((link.greeting().await?.account).address(&self.books.network(), firm))
    }

    /// Whether `firm` has the newest version of the messages.
    pub async fn is_up_to_date(&self, firm: &str) -> Reply<bool> {
        let link = &self.partner(firm).await?.link;
        Ok(firm == self.books.firm() || link.greeting().await?.version >= VERSION)
    }

    /// For a gateway whose certificate holds, under a name that the policy admits.
    pub async fn check_gateway(&self, certificate: &Certificate) -> Reply<()> {
        let (firm, key) = (&certificate.firm, certificate.gateway_key);
        let has_key = async || Reply::Ok(self.partner(firm).await?.link.contact.has_key(key));
        let checked = async {
            // It may just have published a new key.
            Ok(has_key().await? || {
                self.contacts.cards.fresh().await?;
                has_key().await?
            })
        };
        match checked.await {
            Ok(true) => Ok(()),
            Ok(false) => Err(ErrorCode::Unauthorized.because(Impostor::NotOnCard)),
            Err(ApiError { code: ErrorCode::UnknownFirm, .. }) => Err(ErrorCode::Unauthorized.because(format!(
                "it does not list {firm} among its partners, and finds no card of that firm; set `urls` to publish one"
            ))),
            Err(error) => Err(error),
        }
    }

    /// For the account from which `firm` offers a transfer.
    pub async fn check_account(&self, firm: &str, account: PublicKey) -> Reply<()> {
        match self.partner(firm).await?.link.may_have(account).await? {
            true => Ok(()),
            false => Err(ErrorCode::Unauthorized.because(OTHER_ACCOUNT)),
        }
    }

    pub fn is_turned_away_by(&self, firm: &str) -> bool {
        (self.firms.read().get(firm)).is_some_and(|it| it.link.is_turned_away())
    }

    /// To be held while a remittance that needs `firm` is under way (a bulkhead).
    pub fn place_at(&self, firm: &str) -> Reply<OwnedSemaphorePermit> {
        let place = self.remittances.of(firm).try_acquire_owned();
        place.map_err(|_| unavailable(firm, "too many remittances wait for it"))
    }

    pub async fn look_up(&self, firm: &str, payee: &str, sender: Option<String>) -> Reply<Payee> {
        let payee = payee.into();
        let mut found: Payee = self.ask(firm, &Question::LookUp { payee, sender }).await?;
        found.masked_name = found.name.as_deref().map(masked).or(found.masked_name);
        check_masked(firm, found.masked_name.as_deref())?;
        Ok(found)
    }

    pub async fn prefixes(&self, firm: &str) -> Reply<BTreeSet<PhonePrefix>> {
        let note = |error: &ApiError| self.health.of(firm).note_failure(&error.message);
        self.partner(firm)
            .await
            .inspect_err(note)?
            .link
            .prefixes()
            .await
    }

    pub async fn terms(&self, firm: &str) -> Reply<Option<BTreeMap<String, PartnerTerms>>> {
        let told = self.partner(firm).await?.link.terms().await?;
        Ok(told.map(|it| Told::show(it, self.books.assets())))
    }

    pub async fn find(
        &self,
        firm: &str,
        phone: &str,
        sender: Option<String>,
    ) -> Reply<Option<Match>> {
        let phone = phone.into();
        let found: Option<Match> = self.ask(firm, &Question::Find { phone, sender }).await?;
        check_masked(
            firm,
            found.as_ref().and_then(|it| it.masked_name.as_deref()),
        )?;
        Ok(found)
    }

    pub async fn scan(&self, firm: &str, request: Id) -> Reply<ScannedRequest> {
        let scanned = self.ask(firm, &Question::Scan(request.0)).await?;
        // It cannot pass itself off as another firm.
        Ok(ScannedRequest {
            firm: firm.into(),
            ..scanned
        })
    }

    pub async fn reserve(&self, issuer: &str) -> Reply<Text> {
        self.check_listed(issuer)?;
        let id: String = self.ask(issuer, &Question::Reserve).await?;
        let checked = check_id(&id).and_then(|()| to_text("an id", &id));
        checked.map_err(|_| unavailable(issuer, "it named no customer as its reserve"))
    }

    pub async fn tell_issuer(&self, issuer: &str, notice: TreasuryNotice) -> Reply<TreasuryReport> {
        self.check_listed(issuer)?;
        self.ask(issuer, &Question::Treasury(notice)).await
    }

    pub(super) async fn ask_about_case(
        &self,
        firm: &str,
        notice: Envelope,
    ) -> Reply<Option<Envelope>> {
        if !self.partner(firm).await?.link.has_recalls().await? {
            return Ok(None);
        }
        (self.ask_in(firm, |it| &it.cases, &Question::Case(notice.into()))).await
    }

    pub async fn quote(&self, desk: &str, wanted: Wanted) -> Reply<DeskQuote> {
        self.check_listed(desk)?;
        let quote: DeskQuote = self.ask(desk, &Question::Quote(wanted)).await?;
        let is_as_asked = quote.desk == desk && quote.is_for(wanted);
        (is_as_asked.then_some(quote)).ok_or_else(|| unavailable(desk, "it quoted another trade"))
    }

    pub async fn offer(&self, firm: &str, offer: Offer) -> Reply<Acceptance> {
        let (partner, began) = (self.partner(firm).await?, Instant::now());
        let needs_name = (offer.announcement.as_ref())
            .is_some_and(|it| it.beneficiary.is_none() && is_phone(&it.payee));
        let failures = partner.link.failures();
        let acceptance = self.ask(firm, &Question::Offer(offer.into())).await?;
        if began.elapsed() > SLOW_OFFER {
            *partner.slow_at.lock() = Some(Instant::now());
        }
        match acceptance {
            // Another of its gateways may have authorized an earlier copy of the offer, for another holder of the number.
            Acceptance::Authorized(_) if needs_name && partner.link.failures() != failures => {
                Ok(Acceptance::NamedOncePaid)
            }
            Acceptance::Authorized(Some(payee)) => {
                Ok(Acceptance::Authorized(Some(checked(firm, payee)?)))
            }
            acceptance => Ok(acceptance),
        }
    }

    /// Whether `firm` has lately been slow to accept an offer, as with a slow screening service.
    pub fn is_slow(&self, firm: &str) -> bool {
        let slow_at = (self.firms.read().get(firm)).and_then(|it| *it.slow_at.lock());
        slow_at.is_some_and(|it| it.elapsed() < SLOW_MEMORY)
    }

    /// Waits until `firm` has seen the remittance paid. `id` is that of its announcement.
    pub async fn beneficiary(
        &self,
        firm: &str,
        Id(reference): Id,
        id: [u8; 16],
    ) -> Reply<Option<Box<Person>>> {
        let question = Question::Beneficiary { reference, id };
        let mut answer = self.ask_in(firm, |it| &it.patient, &question).await?;
        loop {
            match answer {
                Beneficiary::Paid(payee) => return payee.map(|it| checked(firm, it)).transpose(),
                Beneficiary::NotYet => {
                    answer = self.ask_in(firm, |it| &it.again, &question).await?
                }
            }
        }
    }

    /// It waits a while for a change after the ledger `since`. `None` means that the firm runs no desk.
    pub async fn prices(&self, firm: &str, since: u64) -> Reply<Option<PriceList>> {
        if self.check_listed(firm).is_err() {
            return Ok(None);
        }
        self.partner(firm).await?.link.prices(since).await
    }

    pub async fn recall(&self, firm: &str, sought: Vec<Sought>) -> Reply<Vec<Option<Recalled>>> {
        let (asked, answer) = Asked::new(&Question::Recall(sought));
        send(firm, &self.partner(firm).await?.link, PROMPT, vec![asked]).await;
        read(firm, answer).await
    }

    async fn ask<T: DeserializeOwned>(&self, firm: &str, question: &Question) -> Reply<T> {
        self.ask_in(firm, |it| &it.prompt, question).await
    }

    async fn ask_in<T: DeserializeOwned>(
        &self,
        firm: &str,
        outbox: fn(&Partner) -> &mpsc::Sender<Asked>,
        question: &Question,
    ) -> Reply<T> {
        let (asked, answer) = Asked::new(question);
        let queued = outbox(&*self.partner(firm).await?).try_send(asked);
        queued.map_err(|_| unavailable(firm, "too many requests wait for it"))?;
        read(firm, answer).await
    }

    async fn partner(&self, firm: &str) -> Reply<Arc<Partner>> {
        let version = self.policy.version();
        let known = self.firms.read().get(firm).cloned();
        if let Some(known) = known.filter(|it| it.checked.load(Ordering::Relaxed) == version) {
            return Ok(known);
        }
        let contact = self.contacts.find(firm).await?;
        let mut firms = self.firms.write();
        let known = firms
            .get(firm)
            .filter(|it| it.link.contact == contact)
            .cloned();
        let partner = known.unwrap_or_else(|| self.connect(firm, contact));
        partner.checked.store(version, Ordering::Relaxed);
        firms.insert(firm.into(), partner.clone());
        Ok(partner)
    }

    /// A desk sets the prices that customers pay, and an issuer gets the firm's money, so only an operator can choose those.
    fn check_listed(&self, firm: &str) -> Reply<()> {
        match self.policy.deals_with(firm) && !self.policy.lists_partner(firm) {
            true => Err(ErrorCode::UnknownFirm.because(format!(
                "{firm:?} is not listed under [remittances.partners], as a desk and an issuer must be"
            ))),
            false => Ok(()),
        }
    }

    fn connect(&self, firm: &str, contact: Contact) -> Arc<Partner> {
        let http = match contact.published.is_some_and(|it| !it.may_be_private) {
            true => self.public_http.clone(),
            false => self.http.clone(),
        };
        let (health, cards) = (self.health.of(firm), self.contacts.cards.clone());
        let (identity, books) = (self.identity.clone(), self.books.clone());
        let link = Arc::new(Link::new(
            firm, contact, health, cards, identity, http, books,
        ));
        let [prompt, patient, again, cases] = [PROMPT, PATIENT, PATIENT, PATIENT].map(|lane| {
            let (outbox, waiting) = mpsc::channel(WAITING_QUESTIONS);
            tokio::spawn(send_all(firm.into(), link.clone(), lane, waiting));
            outbox
        });
        Arc::new(Partner {
            checked: AtomicU64::default(),
            link,
            prompt,
            patient,
            again,
            cases,
            slow_at: Mutex::default(),
        })
    }

    /// Whether it was a partner when the gateway started, and is one no longer.
    pub fn has_struck(&self, firm: &str) -> bool {
        self.first_listed.contains(firm) && !self.policy.lists_partner(firm)
    }
}

impl Asked {
    fn new(question: &Question) -> (Asked, oneshot::Receiver<Reply<Json>>) {
        let (answer, answered) = oneshot::channel();
        let asked = Asked {
            question: to_raw_value(question).expect("a question has only strings for keys"),
            is_private: question.names_people(),
            awaits: match question {
                Question::Beneficiary { id, .. } => Some(Id(*id)),
                _ => None,
            },
            answer,
        };
        (asked, answered)
    }
}

fn check_masked(firm: &str, name: Option<&str>) -> Reply<()> {
    let checked = name.map_or(Ok(()), |it| check_text("a name", it));
    checked.map_err(|error| unavailable(firm, &error.message))
}

fn checked(firm: &str, payee: Box<Person>) -> Reply<Box<Person>> {
    let unfit = |_| unavailable(firm, "its description of the payee is not IVMS101");
    payee.check().map_err(unfit).and(Ok(payee))
}

/// It waits long enough for one gateway to hang, and for its twin to answer.
async fn read<T: DeserializeOwned>(firm: &str, answer: oneshot::Receiver<Reply<Json>>) -> Reply<T> {
    let answer = timeout(2 * REPLY_TIME, answer)
        .await
        .ok()
        .and_then(Result::ok);
    let json = answer.ok_or_else(|| unavailable(firm, "it gave no answer"))??;
    serde_json::from_str(json.get())
        .map_err(|error| unavailable(firm, &format!("its answer is garbled: {error}")))
}

/// Runs until the outbox is dropped.
async fn send_all(firm: String, link: Arc<Link>, lane: Lane, mut waiting: mpsc::Receiver<Asked>) {
    let (places, mut left_over) = (Arc::new(Semaphore::new(lane.messages_at_once)), None);
    let mut not_before = Instant::now();
    while let Ok(place) = places.clone().acquire_owned().await {
        if left_over.is_none() {
            left_over = waiting.recv().await;
            sleep_until(not_before.max(Instant::now() + BURST_TIME)).await;
        }
        let Some(first) = left_over else { return };
        let message;
        (message, left_over) = fill(first, &mut waiting);
        let (firm, link) = (firm.clone(), link.clone());
        tokio::spawn(async move {
            send(&firm, &link, lane, message).await;
            drop(place);
        });
        not_before = Instant::now() + lane.gathering;
    }
}

/// The questions of one message, and the one that did not fit. Those that nobody waits for any more are dropped.
fn fill(first: Asked, waiting: &mut mpsc::Receiver<Asked>) -> (Vec<Asked>, Option<Asked>) {
    let (mut bytes, mut message) = (first.question.get().len(), vec![first]);
    let more = std::iter::from_fn(|| waiting.try_recv().ok());
    for next in more.filter(|it| !it.answer.is_closed()) {
        bytes += 1 + next.question.get().len();
        if bytes > MESSAGE_BYTES || message.len() == MOST_QUESTIONS {
            return (message, Some(next));
        }
        message.push(next);
    }
    (message, None)
}

async fn send(firm: &str, link: &Link, lane: Lane, message: Vec<Asked>) {
    let is_private = message.iter().any(|it| it.is_private);
    let (questions, mut askers): (Vec<_>, Vec<_>) = message
        .into_iter()
        .map(|it| (it.question, (it.awaits, Some(it.answer))))
        .unzip();
    let from_partner = |error: ApiError| {
        if error.code == ErrorCode::BadRequest {
            link.forget_greeting();
        }
        as_ours(firm, &error)
    };
    let reply = tokio::select! {
        biased;
        reply = link.ask(questions, is_private, lane.holding) => reply,
        never = release_the_unpaid(&link.books, &mut askers) => match never {},
    };
    let answers = match reply {
        Ok(answers) => Vec::from_iter(answers.into_iter().map(|it| it.map_err(from_partner))),
        Err(error) => vec![Err(error); askers.len()],
    };
    for ((_, asker), answer) in askers.into_iter().zip(answers) {
        if let Some(asker) = asker {
            let _ = asker.send(answer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many questions each message has, if all wait at once and have that many bytes.
    fn message_sizes(count: usize, bytes: usize) -> Vec<usize> {
        let (outbox, mut waiting) = mpsc::channel(count);
        let _answers = Vec::from_iter((0..count).map(|_| {
            let (asked, answer) = Asked::new(&Question::LookUp {
                payee: "a".repeat(bytes),
                sender: None,
            });
            assert!(outbox.try_send(asked).is_ok());
            answer
        }));
        let mut next = waiting.try_recv().ok();
        Vec::from_iter(std::iter::from_fn(|| {
            let message;
            (message, next) = fill(next.take()?, &mut waiting);
            Some(message.len())
        }))
    }

    #[test]
    fn questions_share_messages_that_a_partner_can_read_and_none_is_lost() {
        assert_eq!(message_sizes(150, 10), [64, 64, 22]);
        assert_eq!(message_sizes(5, 10_000), [2, 2, 1]);
    }
}
