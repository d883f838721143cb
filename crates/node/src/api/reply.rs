//! What a client is told of one payment, and the line of JSON that says it.
//!
//! Under overload a node refuses ten payments for each that it takes, so that one refusal is written without going through serde.

use std::io::Write;
use std::sync::LazyLock;

use trellis_client::api::{Answer, AnswerLine, ApiError};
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
                write!(
                    lines,
                    r#"{{"index":{index},"answer":{{"id":"{id}","as_of":{as_of},"#
                )
                .expect("a vector takes all");
                lines.extend_from_slice(&OVERLOADED[1..]);
                lines.extend_from_slice(b"}\n");
            }
        }
    }
}
