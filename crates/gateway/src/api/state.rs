//! What every route works with.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;

use super::probe::Probe;
use crate::books::Books;
use crate::config::Token;
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::office::Office;
use crate::payments::Payments;
use crate::watch::Watch;

pub struct Api {
    pub firm: String,
    pub tokens: Vec<Token>,
    pub books: Arc<Books>,
    pub payments: Arc<Payments>,
    pub watch: Arc<Watch>,
    pub office: Office,
    pub probe: Probe,
    pub metrics: Arc<Metrics>,
}

pub type Shared = State<Arc<Api>>;
pub type Reply<T> = Result<Json<T>, ApiError>;
