//! Answering other firms' gateways, as a payee's firm and as an exchange desk.

mod allowance;
mod desk;
mod payee;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use trellis_net::Connection;

pub use self::allowance::Allowance;
use self::allowance::Lane;
pub use self::desk::Desk;
pub use self::payee::Payees;
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode};
use crate::follower::Feed;
use crate::http::{InBody, MAX_PARTNER_BODY_BYTES};
use crate::partners::{
    Context, Conversation, DecryptionKey, Envelope, Identity, PATH, Request, Unreadable,
};

pub struct PartnerServer {
    pub identity: Arc<Identity>,
    /// The firms that may ask.
    pub partners: BTreeMap<String, Allowance>,
    pub key: DecryptionKey,
    pub feed: Feed,
    pub payees: Payees,
    pub desk: Option<Desk>,
}

impl PartnerServer {
    pub fn router(self) -> Router {
        Router::new()
            .route(PATH, post(receive))
            .layer(DefaultBodyLimit::max(MAX_PARTNER_BODY_BYTES))
            .with_state(Arc::new(self))
    }

    async fn receive(
        &self,
        firm: &str,
        allowance: &Allowance,
        message: &str,
    ) -> Result<Value, ApiError> {
        let request = serde_json::from_str(message);
        let lane = match request {
            Ok(Request::Lease { .. }) => Lane::Leases,
            _ => Lane::Others,
        };
        let _turn = allowance.turn(lane, message.len()).await?;
        match request.map_err(|error| ErrorCode::BadRequest.because(error))? {
            Request::Private(text) => {
                let unreadable = |error: Unreadable| ErrorCode::BadRequest.because(error);
                let mut conversation = Conversation::answer(firm, &self.key).map_err(unreadable)?;
                let reply = self
                    .answer(firm, conversation.read(&text).map_err(unreadable)?)
                    .await;
                Ok(json!(conversation.write(&reply).map_err(unreadable)?))
            }
            request => self.answer(firm, request).await,
        }
    }

    async fn answer(&self, firm: &str, request: Request) -> Result<Value, ApiError> {
        let desk = || {
            self.desk
                .as_ref()
                .ok_or_else(|| ErrorCode::NoQuote.because("it runs no desk"))
        };
        Ok(match request {
            Request::Key => json!(self.key.public()),
            Request::Private(_) => {
                return Err(ErrorCode::BadRequest.because("it is encrypted twice"));
            }
            Request::LookUp { payee } => json!(self.payees.look_up(firm, &payee).await?),
            Request::Announce(announcement) => {
                json!(self.payees.accept(firm, *announcement).await?)
            }
            Request::Recall(sought) => json!(self.payees.recall(firm, &sought).await?),
            Request::Quote(wanted) => {
                json!(desk()?.quote(firm, wanted).await?.encode())
            }
            Request::Lease { quote } => json!(desk()?.lease(firm, quote).await?),
            Request::Settle { quote, payment } => {
                json!(desk()?.settle(firm, &quote, payment).await?)
            }
        })
    }
}

async fn receive(
    State(server): State<Arc<PartnerServer>>,
    Extension(connection): Extension<Arc<Connection>>,
    InBody(request): InBody<Envelope>,
) -> Result<Json<Envelope>, ApiError> {
    let (identity, firm) = (&server.identity, &request.certificate.firm);
    let Some(allowance) = server.partners.get(firm) else {
        return Err(
            ErrorCode::Unauthorized.because(format!("it does not list {firm} among its partners"))
        );
    };
    identity
        .verify(
            &request,
            Context::RequestTo(identity.firm()),
            server.feed.roster().map(),
            now_ms(),
        )
        .map_err(|why| ErrorCode::Unauthorized.because(why))?;
    allowance.connections.take_in(&connection);
    let reply = server.receive(firm, allowance, &request.message).await;
    Ok(Json(identity.seal(
        Context::ReplyTo(request.signature),
        &reply,
        now_ms(),
    )))
}
