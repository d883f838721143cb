//! Why the safety check refuses a map, with a witness that anyone can check.

use std::fmt;

use serde::{Deserialize, Serialize};
use trellis_quorum::NodeSet;
use trellis_quorum::analysis::Split;

use super::Roster;

/// In `sides`, `absent` and `outdated`, a firm's name stands for all its validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Refusal {
    /// The edit leaves no well-formed map or rulebook.
    Unusable { reason: String },
    /// If the firms in `liars` lied, the two groups of validators in `sides` could close different ledgers.
    Split {
        liars: Vec<String>,
        sides: [Vec<String>; 2],
        /// If this is given, the second side is empty, and it is this watcher that could be led to another ledger.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        watcher: Option<String>,
    },
    /// These firms, few enough that all might lie, would be a quorum, and so could endorse any edit.
    Capture { firms: Vec<String> },
    /// If `firm` were put back from a snapshot, and the firms in `liars` lied, it could close two different ledgers.
    Rollback { firm: String, liars: Vec<String> },
    /// `firm` would have no quorum without the firms in `down` and the validators in `absent`, on which it relies.
    Stranded {
        firm: String,
        down: Vec<String>,
        absent: Vec<String>,
    },
    /// Under version `protocol`, `firm` would have no validator, or no quorum without the firms in `down`, because the validators in
    /// `outdated` would stop.
    Outdated {
        protocol: u16,
        firm: String,
        down: Vec<String>,
        outdated: Vec<String>,
    },
}

impl Refusal {
    /// Puts `split` in terms of firms. All nodes of a firm have one quorum set, so a side that has any of them can take
    /// every validator of that firm that the other side does not have.
    pub(super) fn split(roster: &Roster, split: &Split) -> Refusal {
        let whole_firms = |side: &NodeSet| validators_of_firms(roster, side);
        let split = &between_firms(roster, split).unwrap_or_else(|| split.clone());
        let [mut first, mut second] = split.sides;
        if (whole_firms(&first) - second).is_empty() {
            std::mem::swap(&mut first, &mut second);
        }
        let left = whole_firms(&first) - second;
        let right = whole_firms(&second) - left;
        let watcher = second.iter().next().filter(|_| right.is_empty());
        Refusal::Split {
            liars: roster.firm_names(&split.liars),
            sides: [left, right].map(|side| roster.short_names(&side)),
            watcher: watcher.map(|node| roster.node(node).name.clone()),
        }
    }
}

/// All the validators of the firms that have a node in `nodes`.
fn validators_of_firms(roster: &Roster, nodes: &NodeSet) -> NodeSet {
    let firms = nodes
        .iter()
        .map(|node| roster.nodes_of(roster.firm_index(node)));
    firms.fold(NodeSet::EMPTY, |all, firm| all | firm) & roster.validators()
}

/// A split that keeps one side's firms whole, if the same liars can make one. The search is as likely to set a firm's
/// nodes against each other, which says less.
fn between_firms(roster: &Roster, Split { liars, sides }: &Split) -> Option<Split> {
    sides.iter().find_map(|side| {
        let kept = validators_of_firms(roster, side);
        let rest = roster
            .fbas()
            .greatest_quorum(&(roster.validators() - kept), liars)
            - *liars;
        let split = Split {
            liars: *liars,
            sides: [rest, kept],
        };
        (!rest.is_empty()).then(|| split.trimmed(roster.fbas(), &roster.parties()))
    })
}

impl std::error::Error for Refusal {}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Refusal::Unusable { reason } => f.write_str(reason),
            Refusal::Split {
                liars,
                sides: [left, right],
                watcher,
            } => {
                let other = match watcher {
                    Some(watcher) => format!("the watcher {watcher}"),
                    None => format!("the group ({})", right.join(", ")),
                };
                write!(
                    f,
                    "the group ({}) and {other} could close different ledgers ",
                    left.join(", ")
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
            Refusal::Rollback { firm, liars } => {
                write!(
                    f,
                    "{firm} could close two different ledgers if it were put back from a snapshot"
                )?;
                if !liars.is_empty() {
                    write!(f, " and {} lied", liars.join(" and "))?;
                }
                Ok(())
            }
            Refusal::Outdated {
                protocol,
                firm,
                down,
                outdated,
            } => {
                write!(f, "{firm} could not go on")?;
                if !down.is_empty() {
                    write!(f, " if {} went down", down.join(" and "))?;
                }
                write!(
                    f,
                    ", because these cannot run protocol version {protocol} yet: {}",
                    outdated.join(", ")
                )
            }
            Refusal::Stranded { firm, down, absent } => {
                write!(f, "{firm} would have no quorum")?;
                if !down.is_empty() {
                    write!(f, " if {} went down", down.join(" and "))?;
                }
                if !absent.is_empty() {
                    write!(f, " while these are absent: {}", absent.join(", "))?;
                }
                Ok(())
            }
        }
    }
}
