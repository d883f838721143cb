//! What a client is told of one payment, and the line of JSON that says it.
//!
//! Nearly every line is a confirmation or, under overload, a refusal. Those two are written without going through serde.

use std::sync::LazyLock;

use trellis_client::api::{Answer, AnswerLine, ApiError, PaymentStatus};
use trellis_ledger::Hash;
use trellis_replica::TryLater;

use super::from_replica;
use super::media::push_line;

/// The fields of that status, with the braces that enclose them.
static OVERLOADED: LazyLock<Vec<u8>> = LazyLock::new(|| {
    serde_json::to_vec(&from_replica::try_later(TryLater::Overloaded))
        .expect("a status has only strings for keys")
});

pub(crate) enum Reply {
    Answer(Answer),
    Error(ApiError),
    Overloaded { id: Hash, as_of: u64 },
}

impl Reply {
    pub fn into_result(self) -> Result<Answer, ApiError> {
        match self {
            Reply::Answer(answer) => Ok(answer),
            Reply::Error(error) => Err(error),
            Reply::Overloaded { id, as_of } => Ok(Answer {
                id,
                as_of: Some(as_of),
                status: from_replica::try_later(TryLater::Overloaded),
            }),
        }
    }

    /// Adds the [`AnswerLine`] for the payment at `index`.
    pub fn push_to(self, lines: &mut Vec<u8>, index: u32) {
        match self {
            Reply::Answer(Answer {
                id,
                as_of: Some(as_of),
                status:
                    PaymentStatus::Confirmed {
                        ledger,
                        first_output,
                    },
            }) => {
                begin_answer(lines, index, id, as_of);
                push_number(lines, r#""status":"confirmed","ledger":"#, ledger);
                push_number(lines, r#","first_output":"#, first_output);
                lines.extend_from_slice(b"}}\n");
            }
            Reply::Answer(answer) => push_line(
                lines,
                &AnswerLine {
                    index,
                    answer: Some(answer),
                    error: None,
                },
            ),
            Reply::Error(error) => push_line(
                lines,
                &AnswerLine {
                    index,
                    answer: None,
                    error: Some(error),
                },
            ),
            Reply::Overloaded { id, as_of } => {
                begin_answer(lines, index, id, as_of);
                lines.extend_from_slice(&OVERLOADED[1..]);
                lines.extend_from_slice(b"}\n");
            }
        }
    }
}

/// All that comes before the status.
fn begin_answer(lines: &mut Vec<u8>, index: u32, id: Hash, as_of: u64) {
    push_number(lines, r#"{"index":"#, index.into());
    lines.extend_from_slice(br#","answer":{"id":""#);
    lines.extend_from_slice(const_hex::Buffer::<32>::new().format(&id.0).as_bytes());
    push_number(lines, r#"","as_of":"#, as_of);
    lines.push(b',');
}

fn push_number(lines: &mut Vec<u8>, before: &str, number: u64) {
    lines.extend_from_slice(before.as_bytes());
    lines.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}
