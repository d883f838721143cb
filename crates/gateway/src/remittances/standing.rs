//! Which desks have failed to keep to their quotes.
//!
//! A quote sets no money aside, so a desk could win every comparison with a price at which it never trades. One that fails is
//! passed over for a minute, and four times as long for each further failure. Each gateway goes by its memory, which it fills from the books as it starts.

use std::collections::HashMap;

use parking_lot::Mutex;
use trellis_books::DAY_MS;

use crate::books::{Books, Penalty};
use crate::clock::now_ms;
use crate::error::{ErrorCode, Reply};
use crate::partners::DeskQuote;

const FIRST_PENALTY_MS: u64 = 60_000;
/// A failure this long after the last penalty has ended counts as a first one.
const MEMORY_MS: u64 = 3_600_000;
/// A trade can fail through nobody's fault if less than this is left of its quote.
const LAST_MOMENTS_MS: u64 = 3_000;

/// By desk.
#[derive(Default)]
pub struct Standing(Mutex<HashMap<String, Penalty>>);

impl Standing {
    /// No money rests on a penalty, so a database that fails only forgives the desks.
    pub async fn recall(books: &Books) -> Standing {
        let warn = |error: &_| tracing::warn!(%error, "the desks' penalties cannot be read");
        Standing(
            books
                .penalties()
                .await
                .inspect_err(warn)
                .unwrap_or_default()
                .into(),
        )
    }

    pub fn passed_over_until(&self, desk: &str, now_ms: u64) -> Option<u64> {
        Some(self.0.lock().get(desk)?.until_ms).filter(|it| *it > now_ms)
    }

    pub async fn note_failure(&self, books: &Books, conduct: &Conduct, payees_firm: &str) {
        for firm in conduct.culprits(payees_firm) {
            if let Some(penalty) = self.blame(firm, now_ms())
                && let Err(error) = books.keep_penalty(firm, penalty).await
            {
                tracing::warn!(%error, firm, "a restart will end this desk's penalty");
            }
        }
    }

    /// Failures during a penalty are of quotes from before it, and add nothing.
    fn blame(&self, desk: &str, now_ms: u64) -> Option<Penalty> {
        let mut all = self.0.lock();
        let penalty = all.entry(desk.into()).or_default();
        let length_ms = match now_ms.checked_sub(penalty.until_ms)? {
            MEMORY_MS.. => FIRST_PENALTY_MS,
            _ => (4 * penalty.length_ms).min(DAY_MS),
        };
        let until_ms = now_ms + length_ms;
        *penalty = Penalty {
            length_ms,
            until_ms,
        };
        tracing::warn!(
            firm = desk,
            seconds = length_ms / 1_000,
            "a quoted trade failed, so this firm's quotes are passed over"
        );
        Some(*penalty)
    }
}

/// What firms have said to the offers of one remittance.
pub struct Conduct {
    /// The one that is held to a quote, if any.
    desk: Option<String>,
    /// By firm. It is `None` until that firm answers.
    said: Mutex<HashMap<String, Option<Result<(), ErrorCode>>>>,
}

impl Conduct {
    pub fn under(quote: Option<&DeskQuote>) -> Conduct {
        let binding = quote.filter(|it| it.expires_ms > now_ms() + LAST_MOMENTS_MS);
        Conduct {
            desk: binding.map(|it| it.desk.clone()),
            said: Mutex::default(),
        }
    }

    fn note(&self, firm: &str, said: Option<Result<(), ErrorCode>>) {
        if self.desk.is_some() {
            self.said.lock().insert(firm.into(), said);
        }
    }

    pub async fn watch<T>(&self, firm: &str, offer: impl Future<Output = Reply<T>>) -> Reply<T> {
        self.note(firm, None);
        let answer = offer.await;
        let said = answer.as_ref().map(drop).map_err(|it| it.code);
        self.note(firm, Some(said));
        answer
    }

    /// For a remittance that was not paid. If both said yes, either may have lied. Both are then blamed, so that a payee's firm
    /// gains nothing for its own desk by spoiling a rival's trade.
    fn culprits<'a>(&'a self, payees_firm: &'a str) -> Vec<&'a str> {
        use ErrorCode::{NoQuote, QuoteExpired, QuoteUsed};
        let Some(desk) = self.desk.as_deref() else {
            return vec![];
        };
        let said = self.said.lock();
        match (said.get(desk), said.get(payees_firm)) {
            (None, _) => vec![],
            (Some(Some(Err(NoQuote | QuoteExpired | QuoteUsed))), _) | (_, None) => vec![desk],
            (Some(Some(Ok(()))), Some(Some(Ok(())))) => vec![desk, payees_firm],
            _ if desk == payees_firm => vec![],
            (Some(Some(Err(_))), _) | (Some(None), Some(Some(Ok(())))) => vec![desk],
            _ => vec![],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_desk_that_keeps_failing_is_passed_over_for_ever_longer_and_one_slip_is_forgotten() {
        let (standing, mut now_ms) = (Standing::default(), DAY_MS);
        let minutes = [0, 0, 0, 0, 0, 0, 0, MEMORY_MS].map(|pause_ms| {
            let failed_ms = now_ms + pause_ms;
            standing.blame("west", failed_ms);
            standing.blame("west", failed_ms + 1);
            now_ms = standing.passed_over_until("west", failed_ms).unwrap();
            (now_ms - failed_ms) / 60_000
        });
        assert_eq!(minutes, [1, 4, 16, 64, 256, 1_024, 1_440, 1]);
        assert_eq!(standing.passed_over_until("west", now_ms), None);
    }

    #[test]
    fn a_payees_firm_cannot_spoil_a_desks_standing_without_its_own() {
        let culprits = |desk, payee| {
            let said = HashMap::from([("desk".into(), desk), ("payee".into(), payee)]);
            let (desk, said) = (Some("desk".into()), said.into());
            Conduct { desk, said }.culprits("payee").join(" ")
        };
        let (yes, no) = (Some(Ok(())), Some(Err(ErrorCode::NoQuote)));
        assert_eq!(culprits(yes, yes), "desk payee");
        assert_eq!([culprits(no, yes), culprits(None, yes)], ["desk"; 2]);
        for (desk, payee) in [(yes, no), (yes, None), (None, no), (None, None)] {
            assert!(culprits(desk, payee).is_empty());
        }
    }
}
