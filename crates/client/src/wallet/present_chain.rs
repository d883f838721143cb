//! Telling the nodes that have gone through a restart from those that it left out.
//!
//! The latter are honest, and have seals for all that they say. But they speak of a chain that was given up.

use trellis_ledger::{Header, Verifier};

use super::Nodes;
use super::following::{followed, updated};
use crate::api::{ErrorCode, MAX_PAGE};
use crate::{Client, ClientError};

/// The longest run of headers that is read to tie a ledger to a restart.
const MAX_LINKS: u64 = 100_000;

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

/// Whether the ledger with this sealed header is proved to have outlasted all of `known`'s restarts: it comes after them, or the
/// node's headers lead from it to one of the maps on the way through them.
pub(super) async fn is_kept(node: &Client, known: &Verifier, header: &Header) -> bool {
    let mut anchors = known.maps().iter().map(|it| &it.header);
    let Some(anchor) = anchors.find(|it| it.sequence >= header.sequence) else {
        return known.outlasts_restarts(header);
    };
    if known.anew_for_a_restart().is_some() || anchor.sequence - header.sequence > MAX_LINKS {
        return false;
    }
    let (mut sequence, mut hash) = (header.sequence, header.hash());
    while sequence < anchor.sequence {
        let page = node.headers(sequence + 1, MAX_PAGE).await.ok();
        let Some(page) = page.filter(|it| !it.headers.is_empty()) else {
            return false;
        };
        for next in page
            .headers
            .iter()
            .take((anchor.sequence - sequence) as usize)
        {
            if next.parent != hash {
                return false;
            }
            (sequence, hash) = (sequence + 1, next.hash());
        }
    }
    hash == anchor.hash()
}
