//! Takes a gateway's webhooks, singly or in batches, and checks their signatures.

use std::convert::Infallible;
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
use tokio::net::TcpListener;

use super::BackEnd;
use super::bodies::{Data, Envelope};
use crate::gateways::record::Webhook;

impl BackEnd {
    pub async fn receive_webhooks(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                continue;
            };
            let back_end = self.clone();
            tokio::spawn(async move {
                let answer = service_fn(|call| async {
                    let mut reply = Response::new(String::new());
                    *reply.status_mut() = back_end.answer(call).await;
                    Ok::<_, Infallible>(reply)
                });
                _ = stream.set_nodelay(true);
                _ = http1::Builder::new()
                    .serve_connection(TokioIo::new(stream), answer)
                    .await;
            });
        }
    }

    async fn answer(&self, call: Request<Incoming>) -> StatusCode {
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
