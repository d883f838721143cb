//! `trellis trust plan`: the safety check that validators run, run here first.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use trellis_ledger::trust::{Change, Edit, EditSafety, Refusal, Roster, Verdict};

use super::amendment::within_check_time;
use super::draft::{Draft, Situation, describe};
use crate::files;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: Draft,
    /// If it would be accepted, write it here, for `trust sign` and then `trust propose --edit`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let node = args.remote.client()?;
    let situation = Situation::read(&node).await?;
    let signed = args.draft.edit(&node, &situation).await?;
    let verdict = situation.judge(&signed.edit);
    if let (Verdict::Endorse, Some(path)) = (&verdict, &args.out) {
        files::write_json(path, &signed)?;
    }
    if args.json {
        let refusal = if let Verdict::Refuse(refusal) = &verdict {
            Some(refusal)
        } else {
            None
        };
        let report = json!({
            "edit": signed.edit,
            "accepted": (verdict != Verdict::Unknown).then_some(refusal.is_none()),
            "refusal": refusal,
            "reason": refusal.map(Refusal::to_string),
            "liveness_shortfall": (verdict == Verdict::Endorse).then(|| situation.shortfall(&signed.edit)),
            "nearest_threshold": refusal.and_then(|_| situation.nearest_threshold(&signed.edit)),
        });
        println!("{report:#}");
    } else {
        println!(
            "{}\n{}",
            describe(&signed.edit),
            situation.explain(&signed.edit, &verdict)
        );
    }
    Ok(if verdict == Verdict::Endorse {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

impl Situation {
    fn with_edit_safety<T>(&self, ask: impl FnOnce(EditSafety<'_>) -> T) -> T {
        ask(EditSafety {
            charter: &self.network.charter,
            keep_going: &within_check_time(),
        })
    }

    pub fn judge(&self, edit: &Edit) -> Verdict {
        let rulebook = self.network.rulebook();
        self.with_edit_safety(|safety| {
            edit.verdict(&self.roster, &rulebook, &self.presence, safety.keep_going)
        })
    }

    fn nearest_threshold(&self, edit: &Edit) -> Option<u32> {
        self.with_edit_safety(|safety| {
            safety.nearest_threshold(&self.roster, edit, &self.presence.present)
        })
        .ok()
        .flatten()
    }

    /// Why the map that `edit` leaves lacks the charter's liveness margin, if it does.
    fn shortfall(&self, edit: &Edit) -> Option<String> {
        let after = Roster::new(edit.applied_to(self.roster.map()).ok()?);
        match self.with_edit_safety(|safety| safety.judge_liveness(&after)) {
            Verdict::Endorse => None,
            Verdict::Refuse(refusal) => Some(refusal.to_string()),
            Verdict::Unknown => Some("the margin could not be shown in time".into()),
        }
    }

    fn explain_pass(&self, edit: &Edit) -> String {
        let charter = &self.network.charter;
        let (liars, down) = (charter.safety_margin, charter.liveness_margin);
        let restores = charter.rollback_margin;
        match self.shortfall(edit) {
            None => format!(
                "It passes: the network keeps its margins of {liars} for lying firms, {restores} for restored ones and {down} for failed ones."
            ),
            Some(why) => format!(
                "It passes, and the network keeps its margin of {liars} for lying firms.\n\
                 But it leaves the network short of its liveness margin of {down}: {why}.\n\
                 To win that back, firms lower their thresholds with --rely-on, or admit another firm."
            ),
        }
    }

    pub fn explain(&self, edit: &Edit, verdict: &Verdict) -> String {
        match verdict {
            Verdict::Endorse if matches!(edit.change, Change::Amend(_)) => "It passes.".into(),
            Verdict::Endorse => self.explain_pass(edit),
            Verdict::Unknown => {
                "Unknown: it could not be shown to be safe in time, so nobody would endorse it."
                    .into()
            }
            Verdict::Refuse(refusal) => match self.nearest_threshold(edit) {
                Some(need) => format!(
                    "Refused: {refusal}.\nThe nearest threshold that would be accepted is {need}."
                ),
                None => format!("Refused: {refusal}."),
            },
        }
    }
}
