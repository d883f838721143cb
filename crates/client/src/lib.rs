//! How programs talk to a node: the HTTP API's JSON types in [`api`], and a [`Client`] that speaks them.
//!
//! `docs/api.md` describes the routes, and every node serves their OpenAPI document at `/openapi.json`.

pub mod api;
mod client;

pub use client::{Answers, Client, ClientError, ClientOptions, LedgerStream};
