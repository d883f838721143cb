//! Bringing the log to what `gateway.toml` says.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_books::records::{Dealing, Policy, Setting};
use trellis_books::{Authority, Change, Decision, Grounds, Premise, Request, Stamp};

use super::file::{File, Standing};
use super::numbering::Numbering;
use super::succession::next_policy;
use super::{InForce, Recorded, dealing};
use crate::error::SetupError;
use crate::intake::Intake;

const RECORDING_TIME: Duration = Duration::from_secs(30);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

impl InForce {
    /// Records the file's edits, once the books have caught up. It fails only if an operator must mend the file.
    pub async fn record_file(&self, intake: &Intake) -> Result<(), SetupError> {
        let mut numbering = Numbering::of(&self.config());
        while !self.take_a_step(intake, &mut numbering).await? {}
        self.0.has_file.send_replace(true);
        self.note_change();
        Ok(())
    }

    /// Returns whether nothing was left to do.
    async fn take_a_step(
        &self,
        intake: &Intake,
        numbering: &mut Numbering,
    ) -> Result<bool, SetupError> {
        let Ok(Recorded {
            changed,
            policy: recorded,
        }) = self.read().await
        else {
            sleep(PAUSE_AFTER_FAILURE).await;
            return Ok(false);
        };
        // An earlier edit may still be in flight, and would come into force after this file had been judged.
        if ask(intake, Request::CatchUp, changed).await != Some(Decision::Done) {
            return Ok(false);
        }
        let (config, assets, recorded) = (self.config(), self.0.books.assets(), recorded.as_ref());
        let (file, last) = (self.file(&config), recorded.map_or(0, |it| it.revision));
        let card = || dealing::card(&config, &self.0.books, recorded.map(|it| &it.dealing));
        match file.checked_standing(recorded, assets)? {
            Standing::Edited => {}
            Standing::InForce => {
                if config.revision < last {
                    numbering.write_revision(last);
                }
                // The gateway's key is no part of the file.
                let card = card()?;
                let Some(mut next) = recorded.filter(|it| it.dealing.card != card).cloned() else {
                    return Ok(true);
                };
                next.dealing = Dealing {
                    card,
                    ..dealing::of(&config, assets)?
                };
                return record(intake, &file, next, changed).await;
            }
            Standing::Older | Standing::Unclear => {
                tracing::warn!(
                    "gateway.toml is an older file, so it adds no token or partner and changes no rule, and the tokens and partners that it lacks are refused only here; \
                     if it is meant to replace the newest, set `revision = {}`",
                    last + 1
                );
                return Ok(true);
            }
        }
        if let Some(code) = file.unknown_asset(assets) {
            tracing::warn!(
                code,
                "gateway.toml names an asset that the books lack, and nothing is done until they have it"
            );
            sleep(5 * PAUSE_AFTER_FAILURE).await;
            return Ok(false);
        }
        dealing::check_version(&config, self.records_version())?;
        let card = card()?;
        let mut wanted = file.propose(recorded, assets, numbering)?;
        wanted.dealing.card = card;
        let Ok(next) = next_policy(&self.0.books, intake, recorded, wanted).await else {
            sleep(PAUSE_AFTER_FAILURE).await;
            return Ok(false);
        };
        record(intake, &file, next, changed).await
    }
}

/// The next step finds out what became of it.
async fn record(
    intake: &Intake,
    file: &File<'_>,
    next: Policy,
    changed: u64,
) -> Result<bool, SetupError> {
    let request = Request::Change {
        change: Change::Setting(Setting::Policy(next.into())),
        since: changed,
    };
    match ask(intake, request, changed).await {
        Some(Decision::Malformed) => Err(file.too_large()),
        _ => Ok(false),
    }
}

/// It waits for any policy that is in flight, and is overtaken if the one in force is no longer that of the ledger `changed`.
async fn ask(intake: &Intake, request: Request, changed: u64) -> Option<Decision> {
    let grounds =
        Grounds::new(Authority::Gateway, Stamp::default()).given([Premise::Policy { changed }]);
    let outcome = intake
        .ask(request, &grounds, Instant::now() + RECORDING_TIME)
        .await;
    if outcome.is_err() {
        sleep(PAUSE_AFTER_FAILURE).await;
    }
    Some(outcome.ok()?.decision)
}
