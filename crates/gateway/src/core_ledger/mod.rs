//! Asking the firm's core ledger who has an account, and whether that takes a payment. `docs/gateway/rail.md` is the core's side.
//!
//! No answer moves money, and none is stored. So a question that is lost, repeated or answered late costs only a retry.

mod calls;

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;

use self::calls::Calls;
use crate::SetupError;
use crate::config;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::iso_reason::IsoReason;
use crate::model::{CoreOffer, CoreQuestion, CoreQuestionKind};

pub use self::calls::{Account, Verdict};

/// How long after an offer is put to the core it may be paid. The core's answer and an authorization both fit.
pub const SETTLING_TIME: Duration = Duration::from_secs(6);

pub struct CoreLedger {
    pub pool: String,
    calls: Calls,
    unanswered: Counter,
}

impl CoreLedger {
    pub fn new(
        config: &config::Core,
        http: reqwest::Client,
        unanswered: Counter,
    ) -> Result<CoreLedger, SetupError> {
        Ok(CoreLedger {
            pool: config.pool.clone(),
            calls: Calls::start(config, http)?,
            unanswered,
        })
    }

    /// Without an `offer`, it is a look-up.
    pub async fn ask(&self, firm: &str, payee: &str, offer: Option<CoreOffer>) -> Reply<Verdict> {
        let question = CoreQuestion {
            kind: match offer {
                Some(_) => CoreQuestionKind::Offer,
                None => CoreQuestionKind::LookUp,
            },
            firm: firm.into(),
            payee: payee.into(),
            offer,
        };
        match self.calls.ask(&question).await {
            None | Some(Err(IsoReason::AB05)) => {
                self.unanswered.inc();
                Err(refusal(IsoReason::AB05))
            }
            Some(verdict) => Ok(verdict),
        }
    }
}

/// What the payer's firm is told.
pub fn refusal(reason: IsoReason) -> ApiError {
    let code = match reason {
        IsoReason::AB05 => ErrorCode::PartnerUnavailable,
        IsoReason::AC01 => ErrorCode::UnknownPayee,
        _ => ErrorCode::Declined,
    };
    code.because(reason.message())
}
