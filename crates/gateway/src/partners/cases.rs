//! What the sender's firm tells the payee's of a recall, again and again until it has ended, and what it hears back.
//!
//! A message's own signature covers a batch of questions, encrypted. So each of these is signed by itself, and the other firm keeps it.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trellis_books::records::{CaseState, RecallReason};

use super::client::Partners;
use super::identity::{Context, Envelope};
use super::link::unavailable;
use crate::clock::now_ms;
use crate::error::{ErrorCode, Reply};
use crate::money::Money;

#[derive(Debug, Serialize, Deserialize)]
pub struct CaseNotice {
    /// The remittance's reference, its id at the sender's firm, and the ledger that paid it.
    #[serde(with = "hex")]
    pub reference: [u8; 16],
    #[serde(with = "hex")]
    pub id: [u8; 16],
    pub ledger: u64,
    /// Among its cases.
    pub number: u8,
    pub money: Money,
    pub reason: RecallReason,
    pub lifetime_ms: u64,
    pub is_withdrawn: bool,
}

/// It says nothing of a lock or a balance.
#[derive(Debug, Serialize, Deserialize)]
pub struct CaseReport {
    #[serde(with = "hex")]
    pub case: [u8; 16],
    pub state: CaseState,
    pub due_ms: u64,
    pub is_extended: bool,
    pub returned: u64,
}

/// What a partner has said, and its signed `statement` of that, for a record.
pub struct Signed<T> {
    pub content: T,
    pub statement: String,
}

impl Partners {
    /// `None` if that firm cannot take recalls until it is upgraded.
    pub async fn tell_of_case(
        &self,
        firm: &str,
        notice: &CaseNotice,
    ) -> Reply<Option<Signed<CaseReport>>> {
        let Some(report) = self.ask_about_case(firm, self.sign(firm, notice)).await? else {
            return Ok(None);
        };
        let read = self.read_signed(firm, &report).await;
        (read.map(Some)).map_err(|error| unavailable(firm, &error.message))
    }

    pub fn sign(&self, to: &str, content: &impl Serialize) -> Envelope {
        (self.identity).seal(Context::StatementFor(to), content, now_ms())
    }

    /// A record stays for good, so the text must be just what this gateway would write, with no room for a name.
    pub async fn read_signed<T: Serialize + DeserializeOwned>(
        &self,
        firm: &str,
        signed: &Envelope,
    ) -> Reply<Signed<T>> {
        let (context, roster) = (
            Context::StatementFor(self.books.firm()),
            self.books.roster(),
        );
        let verified = (self.identity).verify(signed, context, roster.map(), now_ms());
        verified.map_err(|why| ErrorCode::BadRequest.because(why))?;
        let content = serde_json::from_str::<T>(&signed.message)
            .ok()
            .filter(|it| {
                signed.certificate.firm == firm
                    && serde_json::to_string(it).is_ok_and(|text| text == signed.message)
            });
        let unfit = || ErrorCode::BadRequest.because("that is no statement of its about a recall");
        let content = content.ok_or_else(unfit)?;
        self.check_gateway(&signed.certificate).await?;
        let statement = serde_json::json!(signed).to_string();
        Ok(Signed { content, statement })
    }
}
