//! Daily limits on how many people a partner may learn about. They limit what it is told, and never what it can pay.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde_json::json;
use trellis_books::DAY_MS;

use crate::books::Books;
use crate::books::batcher::Batcher;
use crate::books::spared::Spared;
use crate::clock::now_ms;
use crate::config::DailyLimit;
use crate::database::{Database, Result, Session};
use crate::error::Reply;

/// Stands for the partner as a whole, among its senders.
const ALL: &str = "";
/// The kind of row that counts a partner's paid remittances, with which its limits grow.
const PAID: &str = "paid";
const ADD: &str = "INSERT INTO rations (firm, what, day, sender, used) SELECT firm, what, day, sender, used FROM given WHERE true
    ON CONFLICT (firm, what, day, sender) DO UPDATE SET used = rations.used + excluded.used RETURNING *";

/// One partner's, of one kind.
pub struct Ration(Batcher<Draw, bool>);

/// One question about one person.
pub struct Draw {
    pub answer: Drawn,
    /// A pseudonym of the person on whose behalf the partner asks, by its own word.
    pub sender: Option<String>,
}

pub enum Drawn {
    Customer(Told),
    /// It counts each time, so the number need not be kept.
    Nobody,
    /// Another limit counts it. It still needs room here, or the refusal would tell that somebody has the number.
    Free,
}

impl Draw {
    fn told(&self) -> Option<&Told> {
        match &self.answer {
            Drawn::Customer(told) => Some(told),
            Drawn::Nobody | Drawn::Free => None,
        }
    }
}

pub struct Told {
    /// It is the same whenever the answer is, and a partner may hear the same answer again for nothing.
    pub id: String,
    pub customer: String,
}

#[derive(Clone)]
struct Keeper {
    database: Database,
    firm: String,
    what: &'static str,
    limit: DailyLimit,
}

/// What was used today, by sender.
#[derive(Default)]
struct Used {
    before: HashMap<String, i64>,
    added: BTreeMap<String, i64>,
}

impl Used {
    fn by(&self, sender: &str) -> i64 {
        self.before.get(sender).unwrap_or(&0) + self.added.get(sender).unwrap_or(&0)
    }

    /// A sender must leave as much free as it has used, so one who tries every number holds back only itself.
    fn has_room(&self, sender: Option<&str>, per_day: i64) -> bool {
        sender.map_or(0, |it| self.by(it)) < per_day - self.by(ALL)
    }

    fn draw(&mut self, sender: Option<&str>, per_day: i64) -> bool {
        if !self.has_room(sender, per_day) {
            return false;
        }
        for sender in sender.into_iter().chain([ALL]) {
            *self.added.entry(sender.into()).or_default() += 1;
        }
        true
    }
}

impl Ration {
    pub fn new(books: &Books, firm: &str, what: &'static str, limit: DailyLimit) -> Ration {
        let keeper = Keeper {
            database: books.database.clone(),
            firm: firm.into(),
            what,
            limit,
        };
        Ration(Batcher::new(move |draws| keeper.clone().decide(draws)))
    }

    /// Whether the partner may be answered. If so, that has been recorded.
    pub async fn draw(&self, draw: Draw) -> Reply<bool> {
        self.0.ask(draw).await
    }
}

impl Keeper {
    /// Twins that answer at the same moment can each give away the last places.
    async fn decide(self, draws: Vec<Draw>) -> Result<Vec<bool>> {
        let (day, mut session) = (now_ms() / DAY_MS, self.database.as_saved().read().await?);
        let mut known = known(&mut session, &draws).await?;
        let mut used = self.used(&mut session, day, &draws).await?;
        let per_day = match self.limit.grows() {
            true => self
                .limit
                .after(paid_lately(&mut session, &self.firm).await?),
            false => self.limit.after(0),
        };
        drop(session);
        let mut new = Vec::new();
        let answers = Vec::from_iter(draws.iter().map(|draw| {
            let sender = draw.sender.as_deref();
            let may_hear = match &draw.answer {
                Drawn::Customer(told) if known.contains(&told.id) => true,
                Drawn::Customer(_) | Drawn::Nobody => used.draw(sender, per_day),
                Drawn::Free => used.has_room(sender, per_day),
            };
            new.extend((draw.told()).filter(|it| may_hear && known.insert(it.id.clone())));
            may_hear
        }));
        if !used.added.is_empty() {
            self.save(day, &used, &new).await?;
            if used.by(ALL) == per_day {
                tracing::warn!(
                    firm = self.firm,
                    what = self.what,
                    "a partner has reached its daily limit; see the view `disclosed_names`"
                );
            }
        }
        Ok(answers)
    }

    async fn used(&self, session: &mut Session, day: u64, draws: &[Draw]) -> Result<Used> {
        let senders = draws.iter().filter_map(|it| it.sender.as_deref());
        let senders = BTreeSet::from_iter(senders.chain([ALL]));
        let row =
            |sender| json!({ "firm": self.firm, "what": self.what, "day": day, "sender": sender });
        let given = Vec::from_iter(senders.into_iter().map(row));
        let sql = "SELECT kept.sender, kept.used FROM given CROSS JOIN rations AS kept
            WHERE kept.firm = given.firm AND kept.what = given.what AND kept.day = given.day AND kept.sender = given.sender";
        let rows: Vec<(String, i64)> = session.query_given("rations", &given, sql, vec![]).await?;
        Ok(Used {
            before: rows.into_iter().collect(),
            added: BTreeMap::new(),
        })
    }

    /// The partner's total is written first, so twins take turns and cannot deadlock.
    async fn save(&self, day: u64, used: &Used, new: &[&Told]) -> Result<()> {
        let Keeper { firm, what, .. } = self;
        let counts = Vec::from_iter(used.added.iter().map(|(sender, used)| {
            json!({ "firm": firm, "what": what, "day": day, "sender": sender, "used": used })
        }));
        let told = Vec::from_iter(new.iter().map(|it| {
            json!({ "id": it.id, "firm": firm, "what": what, "customer": it.customer, "told_ms": now_ms() })
        }));
        let mut session = self.database.transaction().await?;
        let totals = session.query_given("rations", &counts, ADD, vec![]).await?;
        session
            .upsert("told", &told, "ON CONFLICT DO NOTHING")
            .await?;
        if used.before.is_empty() {
            let sql = "DELETE FROM rations WHERE firm = $1 AND what IN ($2, $3) AND day < $4";
            let params = vec![
                firm.as_str().into(),
                (*what).into(),
                PAID.into(),
                (day - 1).into(),
            ];
            session.execute(sql, params).await?;
        }
        let totals = Vec::from_iter(totals.into_iter().map(Spared::Ration));
        self.database.commit_with_spare(session, &totals).await
    }
}

impl Books {
    /// Adds to the remittances that each partner has paid today.
    pub async fn note_paid(&self, counts: &BTreeMap<String, u32>) -> Result<()> {
        let day = now_ms() / DAY_MS;
        let row = |(firm, used)| json!({ "firm": firm, "what": PAID, "day": day, "sender": ALL, "used": used });
        let rows = Vec::from_iter(counts.iter().map(row));
        let mut session = self.database.transaction().await?;
        let totals = session.query_given("rations", &rows, ADD, vec![]).await?;
        let totals = Vec::from_iter(totals.into_iter().map(Spared::Ration));
        self.database.commit_with_spare(session, &totals).await
    }
}

/// Today and yesterday, so that midnight takes nothing away.
pub(super) async fn paid_lately(session: &mut Session, firm: &str) -> Result<i64> {
    let sql = "SELECT used FROM rations WHERE firm = $1 AND what = $2 AND day >= $3";
    let params = vec![firm.into(), PAID.into(), (now_ms() / DAY_MS - 1).into()];
    let days: Vec<(i64,)> = session.query(sql, params).await?;
    Ok(days.into_iter().map(|(paid,)| paid).sum())
}

async fn known(session: &mut Session, draws: &[Draw]) -> Result<HashSet<String>> {
    let told = draws.iter().filter_map(Draw::told);
    let given = Vec::from_iter(told.map(|it| json!({ "id": it.id })));
    let sql = "SELECT told.id FROM given CROSS JOIN told WHERE told.id = given.id";
    let rows: Vec<(String,)> = session.query_given("told", &given, sql, vec![]).await?;
    Ok(rows.into_iter().map(|(id,)| id).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sender_gets_half_of_what_is_left_and_nobody_more_than_all() {
        let mut used = Used::default();
        let drawn = [Some("a"), Some("b"), Some("a"), None, Some("c")]
            .map(|sender| (0..20).filter(|_| used.draw(sender, 16)).count());
        assert_eq!(drawn, [8, 4, 0, 4, 0]);
    }
}
