//! How programs talk to a node: the HTTP API's JSON types in [`api`], a [`Client`] that speaks them, and a
//! [`wallet`] built on that.
//!
//! `docs/api.md` describes the routes, and every node serves their OpenAPI document at `/openapi.json`.

#![deny(missing_docs)]

pub mod api;
mod client;
pub mod dispatch;
pub mod folders;
pub mod restarts;
pub mod wallet;

pub use client::{Answers, Client, ClientError, ClientOptions, LedgerStream, MAX_REPLY_BYTES};
