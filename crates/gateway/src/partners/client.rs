//! Asking another firm's gateway. A reply counts only if that firm signed it, and is checked against the request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use trellis_ledger::Payment;

use super::identity::{Certificate, Context, Envelope, Identity, Impostor};
use super::messages::{Acceptance, DeskQuote, PATH, Request, Wanted};
use super::privacy::{Conversation, EncryptionKey, Unreadable};
use crate::announcement::{Accepted, Announcement, Sought};
use crate::books::DeskLeg;
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode};
use crate::follower::Feed;
use crate::http::MAX_PARTNER_BODY_BYTES;
use crate::model::Payee;

/// A gateway that leaves a request unanswered for this long may have hung, so later ones go to its twin first.
const SLOW_TIME: Duration = Duration::from_secs(1);

/// Why a URL gave no reply that the firm has signed.
#[derive(Debug, thiserror::Error)]
enum NoReply {
    #[error(transparent)]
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

struct Partner {
    urls: Vec<String>,
    /// The URL that is tried first, until it fails or is slow.
    favourite: AtomicUsize,
    /// The key that it last gave, with the certificate under which it did.
    key: Mutex<Option<(EncryptionKey, Certificate)>>,
}

pub struct Partners {
    identity: Arc<Identity>,
    firms: BTreeMap<String, Partner>,
    http: reqwest::Client,
    feed: Feed,
}

impl Partners {
    pub fn new(
        identity: Arc<Identity>,
        urls: &BTreeMap<String, Vec<String>>,
        http: reqwest::Client,
        feed: Feed,
    ) -> Partners {
        let partner = |urls: &[String]| Partner {
            urls: urls
                .iter()
                .map(|url| format!("{}{PATH}", url.trim_end_matches('/')))
                .collect(),
            favourite: AtomicUsize::new(0),
            key: Mutex::default(),
        };
        let firms = urls
            .iter()
            .map(|(firm, urls)| (firm.clone(), partner(urls)))
            .collect();
        Partners {
            identity,
            firms,
            http,
            feed,
        }
    }

    pub fn own_firm(&self) -> &str {
        self.identity.firm()
    }

    pub async fn look_up(&self, firm: &str, payee: &str) -> Result<Payee, ApiError> {
        let payee = payee.into();
        self.ask_privately(firm, &Request::LookUp { payee }).await
    }

    pub async fn announce(
        &self,
        firm: &str,
        announcement: Announcement,
    ) -> Result<Acceptance, ApiError> {
        let request = Request::Announce(announcement.into());
        let acceptance: Acceptance = self.ask_privately(firm, &request).await?;
        if acceptance.beneficiary.iter().any(|it| it.check().is_err()) {
            return Err(unavailable(
                firm,
                "its description of the payee is not IVMS101",
            ));
        }
        Ok(acceptance)
    }

    pub fn firms(&self) -> impl Iterator<Item = &str> {
        self.firms.keys().map(String::as_str)
    }

    pub async fn recall(&self, firm: &str, sought: Vec<Sought>) -> Result<Vec<Accepted>, ApiError> {
        self.ask_privately(firm, &Request::Recall(sought)).await
    }

    pub async fn quote(&self, desk: &str, wanted: Wanted) -> Result<DeskQuote, ApiError> {
        let text: String = self.ask(desk, &Request::Quote(wanted)).await?;
        let is_as_asked = |quote: &DeskQuote| quote.desk == desk && quote.is_for(wanted);
        DeskQuote::decode(&text)
            .ok()
            .filter(is_as_asked)
            .ok_or_else(|| unavailable(desk, "it quoted another trade"))
    }

    pub async fn lease(&self, quote: &DeskQuote) -> Result<DeskLeg, ApiError> {
        let text = quote.encode();
        let leg: DeskLeg = self
            .ask(
                &quote.desk,
                &Request::Lease {
                    quote: text.clone(),
                },
            )
            .await?;
        if leg.quote == text && leg.received == quote.received && leg.is_within_bounds() {
            Ok(leg)
        } else {
            Err(unavailable(&quote.desk, "it did not keep to its quote"))
        }
    }

    pub async fn settle(&self, quote: String, payment: Payment) -> Result<(), ApiError> {
        self.ask(
            &DeskQuote::decode(&quote)?.desk,
            &Request::Settle { quote, payment },
        )
        .await
    }

    async fn ask_privately<T: DeserializeOwned>(
        &self,
        firm: &str,
        request: &Request,
    ) -> Result<T, ApiError> {
        let unreadable = |error: Unreadable| unavailable(firm, &error.to_string());
        let mut conversation =
            Conversation::ask(self.own_firm(), self.key_of(firm).await?).map_err(unreadable)?;
        let request = Request::Private(conversation.write(request).map_err(unreadable)?);
        let reply: Result<String, _> = self.ask(firm, &request).await;
        if reply.is_err() {
            // It may have a new seed.
            self.partner(firm)?.key.lock().take();
        }
        let reply: Result<T, ApiError> = conversation.read(&reply?).map_err(unreadable)?;
        reply.map_err(|error| as_ours(firm, &error))
    }

    /// A key is used no longer than its certificate holds, so revoking a stolen gateway also ends its reading.
    async fn key_of(&self, firm: &str) -> Result<EncryptionKey, ApiError> {
        let kept = &self.partner(firm)?.key;
        let known = kept.lock().clone();
        if let Some((key, certificate)) = known
            && self
                .identity
                .accepts(&certificate, self.feed.roster().map(), now_ms())
        {
            return Ok(key);
        }
        let (key, certificate) = self.exchange(firm, &Request::Key).await?;
        *kept.lock() = Some((key, certificate));
        Ok(key)
    }

    fn partner(&self, firm: &str) -> Result<&Partner, ApiError> {
        self.firms.get(firm).ok_or_else(|| {
            ErrorCode::UnknownFirm.because(format!("{firm:?} is not among this gateway's partners"))
        })
    }

    async fn ask<T: DeserializeOwned>(&self, firm: &str, request: &Request) -> Result<T, ApiError> {
        Ok(self.exchange(firm, request).await?.0)
    }

    /// Tries each of the firm's gateways once. The reply comes with the certificate of the one that signed it.
    async fn exchange<T: DeserializeOwned>(
        &self,
        firm: &str,
        request: &Request,
    ) -> Result<(T, Certificate), ApiError> {
        let partner = self.partner(firm)?;
        let envelope = self
            .identity
            .seal(Context::RequestTo(firm), request, now_ms());
        let (first, mut trouble) = (
            partner.favourite.load(Ordering::Relaxed),
            "it has no URL".to_owned(),
        );
        for place in (first..partner.urls.len()).chain(0..first) {
            let mut posted = std::pin::pin!(self.post(&partner.urls[place], firm, &envelope));
            let prompt = timeout(SLOW_TIME, &mut posted).await;
            if !matches!(prompt, Ok(Ok(_))) {
                let (next, order) = ((place + 1) % partner.urls.len(), Ordering::Relaxed);
                let _ = partner
                    .favourite
                    .compare_exchange(place, next, order, order);
            }
            let outcome = match prompt {
                Ok(outcome) => outcome,
                Err(_) => posted.await,
            };
            match outcome {
                Ok((reply, certificate)) => {
                    return Ok((reply.map_err(|error| as_ours(firm, &error))?, certificate));
                }
                Err(error) => trouble = error.to_string(),
            }
        }
        Err(unavailable(firm, &trouble))
    }

    /// The outer error is about getting a signed reply, and the inner one is the firm's own word.
    async fn post<T: DeserializeOwned>(
        &self,
        url: &str,
        firm: &str,
        request: &Envelope,
    ) -> Result<(Result<T, ApiError>, Certificate), NoReply> {
        let post = self.http.post(url).header(CONTENT_TYPE, "application/json");
        let (mut response, mut body) = (
            post.body(serde_json::to_vec(request)?).send().await?,
            Vec::new(),
        );
        while let Some(chunk) = response.chunk().await? {
            body.extend(chunk);
            if body.len() > MAX_PARTNER_BODY_BYTES {
                return Err(NoReply::TooLong);
            }
        }
        if !response.status().is_success() {
            return Err(serde_json::from_slice::<ApiError>(&body)?.into());
        }
        let reply: Envelope = serde_json::from_slice(&body)?;
        self.identity.verify(
            &reply,
            Context::ReplyTo(request.signature),
            self.feed.roster().map(),
            now_ms(),
        )?;
        if reply.certificate.firm != firm {
            return Err(NoReply::OtherFirm(reply.certificate.firm));
        }
        Ok((serde_json::from_str(&reply.message)?, reply.certificate))
    }
}

/// A partner may give only the final answers that are its to give. It cannot say that our customer has no money.
fn as_ours(firm: &str, error: &ApiError) -> ApiError {
    use ErrorCode::{Declined, NoQuote, QuoteExpired, QuoteUsed, UnknownPayee};
    match error.code {
        UnknownPayee | Declined | NoQuote | QuoteExpired | QuoteUsed => {
            error.code.because(format!("{firm}: {error}"))
        }
        _ => unavailable(firm, &error.message),
    }
}

fn unavailable(firm: &str, why: &str) -> ApiError {
    ErrorCode::PartnerUnavailable.because(format!("the gateway of {firm} is unavailable: {why}"))
}
