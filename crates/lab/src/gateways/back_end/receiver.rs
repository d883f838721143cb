//! Takes a gateway's webhooks, singly or in batches, and its questions of screening, and checks their signatures.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use anyhow::Context;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use standardwebhooks::HEADER_WEBHOOK_ID;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use super::BackEnd;
use super::bodies::{Data, Envelope};
use crate::gateways::record::Webhook;
use crate::gateways::terms::{CORE_PATH, SCREENING_PATH};

impl BackEnd {
    pub async fn receive_calls(self: Arc<Self>, listener: TcpListener, tls: Option<TlsAcceptor>) {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                continue;
            };
            _ = stream.set_nodelay(true);
            let (back_end, tls) = (self.clone(), tls.clone());
            tokio::spawn(async move {
                match tls {
                    Some(tls) => back_end.serve(tls.accept(stream).await.ok()?).await,
                    None => back_end.serve(stream).await,
                }
                .ok()
            });
        }
    }

    async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> hyper::Result<()> {
        let answer = service_fn(|call: Request<Incoming>| async move {
            let (status, body) = match call.uri().path() {
                SCREENING_PATH => (self.screen(call).await, r#"{"verdict":"allow"}"#.into()),
                CORE_PATH => (StatusCode::OK, self.take_questions(call).await),
                _ => (self.take_webhook(call).await, String::new()),
            };
            Response::builder().status(status).body(body)
        });
        (http1::Builder::new().serve_connection(TokioIo::new(stream), answer)).await
    }

    async fn take_questions(&self, call: Request<Incoming>) -> String {
        let (head, body) = call.into_parts();
        let Ok(body) = body.collect().await.map(|it| it.to_bytes()) else {
            return String::new();
        };
        let answer = || {
            self.verifier.verify(&body, &head.headers)?;
            self.answer_questions(&body)
        };
        let note = |error: &_| self.note_nonsense(&format!("questions ({error})"), &body);
        answer().inspect_err(note).unwrap_or_default()
    }

    async fn screen(&self, call: Request<Incoming>) -> StatusCode {
        let (head, body) = call.into_parts();
        let Ok(body) = body.collect().await.map(|it| it.to_bytes()) else {
            return StatusCode::BAD_REQUEST;
        };
        match self.verifier.verify(&body, &head.headers) {
            Ok(()) => self.record.lock().screenings += 1,
            Err(error) => self.note_nonsense(&format!("a question ({error})"), &body),
        }
        tokio::time::sleep(self.screening_time).await;
        StatusCode::OK
    }

    async fn take_webhook(&self, call: Request<Incoming>) -> StatusCode {
        let ((head, body), mood) = (call.into_parts(), *self.mood.lock());
        let (Ok(body), 0) = (body.collect().await, mood.failures) else {
            return StatusCode::SERVICE_UNAVAILABLE;
        };
        if !mood.delay.is_zero() {
            tokio::time::sleep(mood.delay).await;
        }
        let body = body.to_bytes();
        match self.read(&head.headers, &body) {
            Ok(webhooks) => self.record.lock().webhooks.extend(webhooks),
            Err(error) => self.note_nonsense(&format!("a webhook ({error})"), &body),
        }
        StatusCode::NO_CONTENT
    }

    fn read(&self, headers: &HeaderMap, body: &[u8]) -> anyhow::Result<Vec<Webhook>> {
        self.verifier.verify(body, headers)?;
        let (id, heard) = (headers[HEADER_WEBHOOK_ID].to_str()?, self.now());
        let webhook = |it: &Envelope<Data>| {
            Ok(Webhook {
                firm: self.firm,
                id: BuildHasherDefault::<DefaultHasher>::new().hash_one(it.id.unwrap_or(id)),
                heard,
                event: it.event(self.firm).context("no order leads to it")?,
            })
        };
        let body = str::from_utf8(body)?;
        if id.starts_with("batch_") {
            let batch: Envelope<Vec<Envelope<Data>>> = serde_json::from_str(body)?;
            batch.data.iter().map(webhook).collect()
        } else {
            Ok(vec![webhook(&serde_json::from_str(body)?)?])
        }
    }
}
