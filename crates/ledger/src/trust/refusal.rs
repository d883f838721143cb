//! Why the gate refuses a map, with a witness that anyone can check.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Refusal {
    /// The edit leaves no well-formed map.
    Unusable { reason: String },
    /// If the firms in `liars` lied, the two groups of nodes in `sides` could close different ledgers.
    Split {
        liars: Vec<String>,
        sides: [Vec<String>; 2],
    },
    /// These firms, few enough that all might lie, would be a quorum, and so could endorse any edit.
    Capture { firms: Vec<String> },
    /// `firm` would have no quorum without the firms in `down` and the validators in `absent`.
    Stranded {
        firm: String,
        down: Vec<String>,
        absent: Vec<String>,
    },
}

impl std::error::Error for Refusal {}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Refusal::Unusable { reason } => f.write_str(reason),
            Refusal::Split {
                liars,
                sides: [left, right],
            } => {
                write!(
                    f,
                    "the group ({}) and the group ({}) could close different ledgers ",
                    left.join(", "),
                    right.join(", ")
                )?;
                match liars.as_slice() {
                    [] => f.write_str("even if nobody lied"),
                    liars => write!(f, "if {} lied", liars.join(" and ")),
                }
            }
            Refusal::Capture { firms } => {
                write!(
                    f,
                    "{} would be a quorum alone, and by lying could pass any edit",
                    firms.join(" and ")
                )
            }
            Refusal::Stranded { firm, down, absent } => {
                write!(f, "{firm} would have no quorum")?;
                if !down.is_empty() {
                    write!(f, " if {} went down", down.join(" and "))?;
                }
                if !absent.is_empty() {
                    write!(
                        f,
                        " while these validators are absent: {}",
                        absent.join(", ")
                    )?;
                }
                Ok(())
            }
        }
    }
}
