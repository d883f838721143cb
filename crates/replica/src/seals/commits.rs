//! Serving the commit certificates that make up for withheld seals.

use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Commit, Header, PublicKey};

use super::Seals;
use crate::commits::commit_of;
use crate::context::{Context, View};
use crate::{Halt, Message};

impl Seals {
    pub fn serve_commits(&self, cx: &mut Context, to: PublicKey, last: u64) -> Result<(), Halt> {
        if !(1..=cx.tip()).contains(&last) {
            return Ok(());
        }
        let mut commits = cx.chain.commits(last)?;
        if commits.is_empty()
            && let Some(roster) = roster_of_slot(cx, last)?
        {
            commits = in_the_log(cx, &roster, last)?;
        }
        if !commits.is_empty() {
            cx.send(to, Message::Commits(commits));
        }
        Ok(())
    }
}

fn roster_of_slot(view: &View, slot: u64) -> Result<Option<Arc<Roster>>, Halt> {
    let parent = view.chain.header(slot - 1)?;
    if parent.is_some_and(|it| it.trust_map == view.roster().hash()) {
        return Ok(Some(view.membership.roster.clone()));
    }
    let map = view.chain.map_history().map_after(slot - 1).ok().flatten();
    Ok(map.map(|map| Arc::new(Roster::new(map))))
}

/// Those that are at hand, of the window that ends with ledger `last`.
pub(super) fn last_headers(view: &View, last: u64) -> Result<Vec<Header>, Halt> {
    let mut headers = Vec::new();
    for sequence in last.saturating_sub(view.window()) + 1..=last {
        headers.extend(view.chain.header(sequence)?);
    }
    Ok(headers)
}

/// We have a certificate only for the slots in which we took part, and only until they are pruned.
pub(super) fn in_the_log(view: &View, roster: &Roster, last: u64) -> Result<Vec<Commit>, Halt> {
    let mut commits = Vec::new();
    for header in last_headers(view, last)? {
        let certificate = view.chain.certificate(header.sequence)?;
        commits.extend(certificate.and_then(|it| commit_of(header, &it, roster)));
    }
    Ok(commits)
}
