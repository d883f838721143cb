//! Telling the nodes that have gone through a restart from those that it left out.
//!
//! The latter are honest, and have seals for all that they say. But they speak of a chain that was given up.

use trellis_ledger::Verifier;

use super::Nodes;
use super::following::{followed, updated};
use crate::api::ErrorCode;
use crate::{Client, ClientError};

impl Nodes {
    /// `known`, after those of its restarts that any node shows to have taken effect.
    pub(super) async fn across_restarts(&self, known: Verifier) -> Verifier {
        let has_crossed = |it: &Verifier| it.anew_for_a_restart().is_none();
        let reader = &known;
        let all = self.ask_all(
            |node| async move { updated(&node, reader).await },
            |all| has_crossed(reader) || all.iter().any(has_crossed),
        );
        let further = |best, it: Verifier| if it.supersedes(&best) { it } else { best };
        all.await.into_iter().fold(known, further)
    }
}

/// Fails unless the node has gone through each restart that `known` has. It may only lag, so the error invites a retry.
pub(super) async fn check_chain(node: &Client, known: &Verifier) -> Result<(), ClientError> {
    let crossed = known.crossed();
    if crossed.is_empty() {
        return Ok(());
    }
    let theirs = followed(node, known.anew(), Verifier::follow).await?;
    if theirs.crossed().is_superset(&crossed) {
        return Ok(());
    }
    let problem = format!("{} has not gone through the network's restart", node.url());
    Err(ErrorCode::NotYet.because(problem).into())
}
