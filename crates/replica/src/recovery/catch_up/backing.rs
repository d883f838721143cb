//! Proving a run of headers whose last has too few seals, by the commit certificates of its last window.
//!
//! Lockstep needs no certificates, but only a node of the run's map can follow slots. One whose key comes in with the run's
//! last ledger has no other way.

use trellis_ledger::{Backed, Commit, Header, PublicKey};
use trellis_quorum::NodeSet;

use super::UnprovedRun;
use crate::Halt;
use crate::commits::Commits;
use crate::context::{Context, View};
use crate::recovery::Recovery;
use crate::recovery::proof::Records;

#[derive(Default)]
pub(super) struct Backing {
    commits: Commits,
    /// The run's deadline when we last asked for commits. We ask again whenever it is put off.
    asked_until_ms: u64,
    /// The sealers with whom the commits were last judged. That takes some hundred checks of signatures.
    judged: NodeSet,
    /// Whether commits, or the seals of later keys, have made up for the seals that the last header lacks.
    pub is_proved: bool,
}

impl UnprovedRun {
    fn last_window(&self, view: &View) -> Vec<Header> {
        let first = self.headers.len().saturating_sub(view.window() as usize);
        self.headers.range(first..).cloned().collect()
    }
}

impl Recovery {
    /// Asks for commits once seals are overdue, and judges the run when they are all in.
    pub fn step_backing(&mut self, cx: &mut Context, records: Records) -> Result<(), Halt> {
        let Some(run) = &mut self.catch_up.unproved else {
            return Ok(());
        };
        let Some(last) = run
            .headers
            .back()
            .filter(|_| !run.backing.is_proved)
            .cloned()
        else {
            return Ok(());
        };
        let sealers = records.seals.sealers(&last, cx.roster());
        if !cx.is_due(run.seals_overdue_ms()) && run.backing.asked_until_ms == 0
            || sealers == run.backing.judged
            || !cx.roster().cannot_do_without(&sealers)
        {
            return Ok(());
        }
        if !run
            .last_window(cx)
            .iter()
            .all(|it| run.backing.commits.has(it))
        {
            if std::mem::replace(&mut run.backing.asked_until_ms, run.until_ms) != run.until_ms {
                Commits::request(cx, sealers, last.sequence);
            }
            return Ok(());
        }
        let commits = run.backing.commits.to_vec();
        let backed = Backed {
            header: &last,
            sealers,
            commits: &commits,
        };
        let is_trusted = |it: &NodeSet| self.is_convinced_by(cx, records.journal, it);
        let is_proved = is_trusted(&backed.participants(cx.network, cx.roster()))
            && backed.is_proved(cx.network, cx.roster(), cx.window(), cx.tip(), is_trusted);
        if is_proved && last.trust_map != cx.roster().hash() {
            // Whoever comes from this map after us needs the same proof.
            cx.disk.keep_commits(last.sequence, &commits)?;
        }
        if let Some(UnprovedRun { backing, .. }) = &mut self.catch_up.unproved {
            (backing.judged, backing.is_proved) = (sealers, is_proved);
        }
        Ok(())
    }

    pub fn on_commits(&mut self, cx: &mut Context, from: &PublicKey, offered: &[Commit]) {
        let run = self.catch_up.unproved.as_mut();
        if let Some(run) = run.filter(|run| run.backing.asked_until_ms > 0) {
            let (roster, wanted) = (cx.membership.roster.clone(), run.last_window(cx));
            (run.backing.commits).receive(cx, from, &roster, &wanted, offered);
        }
    }

    /// Whether `header` ends a run that is proved in spite of its missing seals.
    pub(in crate::recovery) fn is_backed(&self, header: &Header) -> bool {
        let run = self.catch_up.unproved.as_ref();
        run.is_some_and(|run| run.backing.is_proved && run.headers.back() == Some(header))
    }
}
