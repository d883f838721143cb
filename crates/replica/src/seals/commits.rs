//! Serving the commit certificates that make up for withheld seals.

use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{MAX_WINDOW, PublicKey};

use super::Seals;
use crate::common::commits::in_the_log;
use crate::context::{Context, View};
use crate::{Halt, Message};

impl Seals {
    /// Sends the commit of `slot`. If that proves no header, the nearest one before it that does goes first.
    pub fn serve_commits(&self, cx: &mut Context, to: PublicKey, slot: u64) -> Result<(), Halt> {
        if !(1..=cx.tip()).contains(&slot) {
            return Ok(());
        }
        let mut commits = cx.chain.commits(slot)?;
        if commits.is_empty()
            && let Some(roster) = roster_of_slot(cx, slot)?
        {
            for sequence in (1..=slot).rev().take(MAX_WINDOW as usize) {
                let Some(header) = cx.chain.header(sequence)? else {
                    break;
                };
                let found = in_the_log(cx, &roster, header)?;
                let is_proof = found.as_ref().is_some_and(|it| it.inner.is_some());
                commits.splice(..0, found.filter(|_| is_proof || sequence == slot));
                if is_proof {
                    break;
                }
            }
        }
        if !commits.is_empty() {
            cx.send(to, Message::Commits(commits));
        }
        Ok(())
    }
}

/// The map that a closed slot ran under.
fn roster_of_slot(view: &View, slot: u64) -> Result<Option<Arc<Roster>>, Halt> {
    let parent = view.chain.header(slot - 1)?;
    if parent.is_some_and(|it| it.trust_map == view.roster().hash()) {
        return Ok(Some(view.membership.roster.clone()));
    }
    let map = view.chain.map_history().map_after(slot - 1).ok().flatten();
    Ok(map.map(|map| Arc::new(Roster::new(map))))
}
