//! Signatures whose bodies are on their way. Delete each when its own module lands, and then this file.
#![allow(unused)]

use std::collections::HashMap;

use trellis_books::{records, rows::Answered};
use trellis_ledger::Hash;

use super::Books;
use crate::database::{Result, Session};
use crate::{ApiError, model};

type Reply<T> = std::result::Result<T, ApiError>;

impl Books {
    pub async fn show_payments(
        &self,
        _: &mut Session,
        _: &[Answered],
    ) -> Result<Vec<model::Payment>> {
        todo!()
    }
    pub async fn show_reviews(
        &self,
        _: &mut Session,
        _: &[records::Review],
    ) -> Result<Vec<model::Review>> {
        todo!()
    }
    pub async fn details_of(&self, _: &mut Session, _: Vec<Hash>) -> Result<HashMap<Hash, String>> {
        todo!()
    }
    pub async fn customer(&self, _: &str) -> Reply<Option<model::Customer>> {
        todo!()
    }
    pub async fn seek_customer(&self, _: &str) -> Reply<Option<model::Customer>> {
        todo!()
    }
    pub async fn audit(&self, _: &str, _: &str, _: &serde_json::Value) -> Result<()> {
        todo!()
    }
    pub async fn check_audit(&self) -> Reply<model::AuditCheck> {
        todo!()
    }
}

#[derive(Clone, Default, serde::Deserialize)]
#[serde(default)]
pub struct Particulars {
    pub to: Option<String>,
    pub details: model::Details,
    pub ivms101: Option<crate::ivms101::Ivms101>,
}
