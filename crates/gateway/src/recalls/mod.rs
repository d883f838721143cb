//! Recalls: the sender's firm asks for a remittance back, and the payee's firm locks it, returns it or refuses.
//!
//! Each of the two records its own side of the case. The sender's keeps telling the other until that has ended, so no message needs
//! to survive a crash or a restore, and any gateway may send it.

mod answering;
mod asking;
mod following;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::books::{Books, CaseWork};
use crate::clock::now_ms;
use crate::model::read_id;
use crate::orders::Orders;
use crate::policy::InForce;
use crate::remittances::Remittances;

const PAUSE: Duration = Duration::from_secs(1);
/// A case is asked about again after an eighth of its age, but at least this often.
const LONGEST_GAP_MS: u64 = 60_000;
/// So recalls leave the firm's allowance at that partner to its remittances, and one partner that hangs holds up no other's.
const AT_ONCE_PER_PARTNER: usize = 64;

pub struct Recalls {
    pub books: Arc<Books>,
    pub orders: Arc<Orders>,
    pub remittances: Arc<Remittances>,
    pub policy: InForce,
}

impl Recalls {
    pub async fn run(self: Arc<Self>) -> Infallible {
        let (mut tasks, mut busy) = (JoinSet::new(), HashMap::<String, HashSet<String>>::new());
        // By case: when its last turn began, and the ledger of its last change by then.
        let mut turns = HashMap::<String, (u64, u64)>::new();
        loop {
            sleep(PAUSE).await;
            while let Some(ended) = tasks.try_join_next() {
                let CaseWork { id, partner, .. } = ended.expect("no step panics");
                busy.entry(partner).or_default().remove(&id);
            }
            let close_time_ms = self.books.postings().borrow().close_time_ms;
            let Ok(mut work) = self.books.case_work(close_time_ms).await else {
                continue;
            };
            let ids = HashSet::<&String>::from_iter(work.iter().map(|it| &it.id));
            turns.retain(|id, _| ids.contains(id));
            let now_ms = now_ms();
            work.sort_by_cached_key(|it| next_turn_ms(it, turns.get(&it.id)));
            for it in work {
                let theirs = busy.entry(it.partner.clone()).or_default();
                if next_turn_ms(&it, turns.get(&it.id)) <= now_ms
                    && theirs.len() < AT_ONCE_PER_PARTNER
                    && theirs.insert(it.id.clone())
                {
                    turns.insert(it.id.clone(), (now_ms, it.changed));
                    tasks.spawn(self.clone().take_turn(it));
                }
            }
        }
    }

    async fn take_turn(self: Arc<Self>, work: CaseWork) -> CaseWork {
        if let Some(id) = read_id("", &work.id) {
            self.advance(id).await;
        }
        work
    }
}

/// One that has changed is due at once, since money that has come back may be its answer.
fn next_turn_ms(work: &CaseWork, last: Option<&(u64, u64)>) -> u64 {
    match last {
        Some(&(began_ms, changed)) if changed == work.changed => {
            began_ms + (began_ms.saturating_sub(work.created_ms) / 8).min(LONGEST_GAP_MS)
        }
        _ => 0,
    }
}
