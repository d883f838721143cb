//! Replays whose runs a restore has lost or a rebuild has deleted.

use super::{ROWS_AT_ONCE, RUN, Run};
use crate::books::spared::Replay;
use crate::database::{Result, Session};

const REPLAYS_AT_ONCE: u64 = 100;

impl Run {
    fn last_id(&self) -> String {
        self.id_at(self.events as usize - 1)
    }

    pub(super) fn as_replay(&self) -> Replay {
        Replay {
            id: self.id.clone(),
            last_id: self.last_id(),
        }
    }
}

/// For a rebuild, which deletes the runs.
pub async fn keep_replays(session: &mut Session) -> Result<()> {
    let sql =
        "SELECT * FROM webhooks WHERE due_ms IS NOT NULL AND taken_ms IS NOT NULL AND body IS NULL";
    let runs: Vec<Run> = session.query(sql, vec![]).await?;
    for part in runs.chunks(ROWS_AT_ONCE) {
        let owed = Vec::from_iter(part.iter().map(Run::as_replay));
        session
            .upsert("owed_replays", &owed, "ON CONFLICT DO NOTHING")
            .await?;
    }
    Ok(())
}

/// Every event must have its row by now. Returns whether any replay was owed.
pub async fn make_due(session: &mut Session, now_ms: u64) -> Result<bool> {
    let sql = "SELECT * FROM owed_replays ORDER BY id LIMIT $1";
    let owed: Vec<Replay> = session.query(sql, vec![REPLAYS_AT_ONCE.into()]).await?;
    for Replay { id, last_id } in &owed {
        let ends = || vec![id.as_str().into(), last_id.as_str().into()];
        let sql = "DELETE FROM owed_replays WHERE id = $1 AND last_id = $2";
        session.execute(sql, ends()).await?;
        // Restored books may have joined or split the runs otherwise.
        let sql = "DELETE FROM webhooks WHERE id BETWEEN $1 AND $2 AND (id = $1 OR body IS NULL)
            OR id = (SELECT id FROM webhooks WHERE id <= $1 AND body IS NULL ORDER BY id DESC LIMIT 1) RETURNING *";
        for run in session.query::<Run>(sql, ends()).await? {
            let is_owed =
                |place| run.due_ms.is_none() && (id..=last_id).contains(&&run.id_at(place));
            let are_owed = Vec::from_iter((0..run.events as usize).map(is_owed));
            let parts = run
                .split_by(&are_owed)
                .map(|(part, is_owed)| match is_owed {
                    true => Run {
                        attempts: 0,
                        due_ms: Some(now_ms),
                        ..part
                    },
                    false => part,
                });
            session.insert(RUN.table, &Vec::from_iter(parts)).await?;
        }
    }
    Ok(!owed.is_empty())
}
