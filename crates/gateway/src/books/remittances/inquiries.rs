//! The record of whom partners have asked about.
//!
//! A partner learns a payee's name when it pays, and could as well ask about every phone number in the country. What tells
//! the two apart is whether a payment follows. So each new payee is recorded before the partner is answered, and only so
//! many may stay unpaid. Payouts have an allowance of their own, since a payroll can have thousands of stale numbers.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use trellis_books::rows::{Counterparty, Entry, EntryKind};
use trellis_books::{DAY_MS, OPEN_PER_PARTNER};

use crate::books::Books;
use crate::books::batcher::Batcher;
use crate::books::spared::{Miss, Spared};
use crate::clock::now_ms;
use crate::config::PartnerLimits;
use crate::database::{Database, Result, Session};
use crate::error::Reply;

/// An offer that is older has been paid, or never will be.
const OFFER_MS: u64 = 15_000;
/// A count reads every offer in flight, which is too dear for each batch.
const RECOUNT_AFTER: Duration = Duration::from_millis(100);
/// As many as can be open, and as many again that are paid and not yet saved.
const MOST_OFFERED: i64 = 2 * OPEN_PER_PARTNER as i64;
const LAPSES_PER_MISS: i64 = 100;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Inquiry {
    pub payee: String,
    /// Whom that names.
    pub customer: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disclosure {
    Now,
    /// A busy partner has more new payees in flight than may stay unpaid. It can pay this one, and learns the name then.
    OncePaid,
    /// It has too many offers under way.
    Later,
    Refused,
}

/// On whose behalf a partner asks, by its own word. A lie gains it no more than the sum of its two allowances.
#[derive(Clone, Default)]
pub struct Asker {
    pub is_offer: bool,
    pub is_payout: bool,
    /// A pseudonym.
    pub sender: Option<String>,
}

/// One partner's.
pub struct Inquiries(Batcher<(Inquiry, Asker), Disclosure>);

/// A partner's payees of the last day that it has not paid, either in payouts or outside them.
#[derive(Clone, Default)]
struct Unpaid {
    all: i64,
    /// Those of them that it has just offered to pay.
    offered: i64,
    /// Those that it offered to pay earlier. Either firm's overload or outage leaves thousands, so they use up its names, and
    /// hardly its right to pay. Trying numbers at random ends at the misses anyway.
    lapsed: i64,
    /// The others, by sender.
    missed: HashMap<String, i64>,
    most: i64,
}

impl Unpaid {
    /// A sender must leave as much of the allowance free as it has used, so one with stale numbers holds back only itself.
    fn admit(&mut self, asker: &Asker, is_customer: bool) -> Disclosure {
        let (free, is_payable) = (
            self.most - self.all + self.offered + self.lapsed - self.lapsed / LAPSES_PER_MISS,
            asker.is_offer && is_customer,
        );
        let own = (asker.sender.as_ref()).and_then(|it| self.missed.get(it));
        let has_names = self.all < self.most && !asker.is_payout;
        if own.copied().unwrap_or(0) >= free || !(has_names || asker.is_offer) {
            return Disclosure::Refused;
        } else if !has_names && self.offered >= MOST_OFFERED {
            return Disclosure::Later;
        }
        self.count(asker.sender.clone(), 1, is_payable.into(), 0);
        match is_payable && !has_names {
            true => Disclosure::OncePaid,
            false => Disclosure::Now,
        }
    }

    fn count(&mut self, sender: Option<String>, all: i64, offered: i64, lapsed: i64) {
        self.lapsed += lapsed;
        (self.all, self.offered) = (self.all + all, self.offered + offered);
        if let Some(sender) = sender {
            *self.missed.entry(sender).or_default() += all - offered - lapsed;
        }
    }
}

/// The last count in the database, and all that this gateway has admitted since. It lacks what was paid meanwhile, so it
/// turns nobody away.
#[derive(Clone)]
struct Counted {
    at: Instant,
    /// Outside payouts, and in them.
    unpaid: [Unpaid; 2],
}

impl Counted {
    fn admit(&mut self, it: &Inquiry, asker: &Asker) -> Disclosure {
        self.unpaid[usize::from(asker.is_payout)].admit(asker, it.customer.is_some())
    }

    fn admits_all(&self, asked: &[(Inquiry, Asker)]) -> bool {
        let mut trial = self.clone();
        (asked.iter()).all(|(it, asker)| asker.is_offer && trial.admit(it, asker).is_admitted())
    }
}

impl Disclosure {
    fn is_admitted(self) -> bool {
        matches!(self, Disclosure::Now | Disclosure::OncePaid)
    }
}

impl Inquiries {
    pub fn new(books: &Books, firm: &str, limits: &PartnerLimits) -> Inquiries {
        let (database, firm) = (books.database.clone(), firm.to_owned());
        let most = [
            limits.unpaid_payees_per_day,
            limits.unpaid_payout_payees_per_day,
        ];
        let counted = Arc::<Mutex<_>>::default();
        Inquiries(Batcher::new(move |asked| {
            record(database.clone(), firm.clone(), most, counted.clone(), asked)
        }))
    }

    pub async fn record(&self, inquiry: Inquiry, asker: Asker) -> Reply<Disclosure> {
        self.0.ask((inquiry, asker)).await
    }
}

/// Twins that answer within [`RECOUNT_AFTER`] of each other can each give away the last places.
async fn record(
    database: Database,
    firm: String,
    most: [u32; 2],
    counted: Arc<Mutex<Option<Counted>>>,
    asked: Vec<(Inquiry, Asker)>,
) -> Result<Vec<Disclosure>> {
    let mut session = database.as_saved().read().await?;
    let mut known = known(&mut session, &firm, &asked).await?;
    let mut new = Vec::new();
    if asked.iter().any(|(it, _)| !known.contains_key(it)) {
        let recent = counted.lock().take();
        let recent = recent.filter(|it| it.at.elapsed() < RECOUNT_AFTER && it.admits_all(&asked));
        let mut count = match recent {
            Some(recent) => recent,
            None => Counted {
                at: Instant::now(),
                unpaid: count_unpaid(&mut session, &firm, most).await?,
            },
        };
        for (it, asker) in &asked {
            known.entry(it.clone()).or_insert_with(|| {
                let disclosure = count.admit(it, asker);
                new.push((it, asker, disclosure));
                disclosure
            });
        }
        *counted.lock() = Some(count);
    }
    drop(session);
    new.retain(|(.., disclosure)| disclosure.is_admitted());
    if !new.is_empty() {
        // Twins that write the same rows in two orders would wait for each other.
        new.sort_by_key(|(it, ..)| *it);
        let misses = new.iter().filter(|(it, ..)| it.customer.is_none());
        let misses = Vec::from_iter(misses.map(|(_, asker, _)| {
            Spared::Miss(Miss::new(
                &firm,
                asker.sender.clone(),
                asker.is_payout,
                now_ms(),
            ))
        }));
        let rows = Vec::from_iter(new.into_iter().map(|(it, asker, disclosure)| {
            json!({
                "firm": firm, "payee": it.payee, "customer": it.customer, "asked_ms": now_ms(), "paid": 0,
                "is_offer": u8::from(asker.is_offer && it.customer.is_some()), "is_told": u8::from(disclosure == Disclosure::Now),
                "is_payout": u8::from(asker.is_payout), "sender": asker.sender,
            })
        }));
        let mut session = database.short_transaction().await?;
        session
            .upsert("inquiries", &rows, "ON CONFLICT DO NOTHING")
            .await?;
        database.commit_with_spare(session, &misses).await?;
    }
    let answer = |(it, asker): &(Inquiry, Asker)| match known[it] {
        Disclosure::OncePaid if !asker.is_offer => Disclosure::Refused,
        disclosure => disclosure,
    };
    Ok(asked.iter().map(answer).collect())
}

async fn known(
    session: &mut Session,
    firm: &str,
    asked: &[(Inquiry, Asker)],
) -> Result<HashMap<Inquiry, Disclosure>> {
    let given = Vec::from_iter(
        asked
            .iter()
            .map(|(it, _)| json!({ "firm": firm, "payee": it.payee })),
    );
    let sql = "SELECT known.payee, known.customer, known.is_told + known.paid
        FROM given CROSS JOIN inquiries AS known WHERE known.firm = given.firm AND known.payee = given.payee";
    let rows: Vec<(String, Option<String>, i64)> = session
        .query_given("inquiries", &given, sql, vec![])
        .await?;
    let read = |(payee, customer, is_told)| {
        let disclosure = if is_told > 0 {
            Disclosure::Now
        } else {
            Disclosure::OncePaid
        };
        (Inquiry { payee, customer }, disclosure)
    };
    Ok(rows.into_iter().map(read).collect())
}

/// Outside payouts, and in them.
async fn count_unpaid(session: &mut Session, firm: &str, most: [u32; 2]) -> Result<[Unpaid; 2]> {
    let sql = "SELECT is_payout, CASE WHEN is_offer = 0 THEN sender END, COUNT(*),
            COUNT(*) FILTER (WHERE is_offer = 1 AND asked_ms > $3), COUNT(*) FILTER (WHERE is_offer = 1 AND asked_ms <= $3)
        FROM inquiries WHERE firm = $1 AND paid = 0 AND asked_ms / 86400000 >= $2 / 86400000 AND asked_ms > $2 GROUP BY 1, 2";
    let since = |age_ms| now_ms().saturating_sub(age_ms).into();
    let counts: Vec<(i64, Option<String>, i64, i64, i64)> = session
        .query(sql, vec![firm.into(), since(DAY_MS), since(OFFER_MS)])
        .await?;
    let mut unpaid = most.map(|most| Unpaid {
        most: most.into(),
        ..Unpaid::default()
    });
    for (is_payout, sender, all, offered, lapsed) in counts {
        unpaid[usize::from(is_payout != 0)].count(sender, all, offered, lapsed);
    }
    Ok(unpaid)
}

pub(super) async fn mark_paid(session: &mut Session, entries: &[Entry]) -> Result<()> {
    let paid = entries
        .iter()
        .filter_map(|it| match (it.kind, &it.counterparty) {
            (EntryKind::RemittanceReceived, Some(Counterparty::Firm(firm))) => {
                Some((firm, &it.customer))
            }
            _ => None,
        });
    let row = |(firm, customer)| json!({ "firm": firm, "customer": customer });
    let rows = Vec::from_iter(BTreeSet::from_iter(paid).into_iter().map(row));
    // As a join, PostgreSQL would compare each unpaid row with each given one, whenever its statistics say that none is unpaid.
    let customers = session.either(
        "= ANY (ARRAY (SELECT customer FROM given))",
        "IN (SELECT customer FROM given)",
    );
    let sql = &format!(
        "UPDATE inquiries SET paid = 1
        WHERE customer {customers} AND paid = 0 AND ((customer, firm) IN (SELECT customer, firm FROM given)) IS TRUE"
    );
    session.execute_given("inquiries", &rows, sql).await
}

#[cfg(test)]
mod tests {
    use super::Disclosure::{Now, OncePaid, Refused};
    use super::*;

    fn allowing(most: i64) -> Unpaid {
        Unpaid {
            most,
            ..Unpaid::default()
        }
    }

    fn offer(sender: Option<&str>, is_payout: bool) -> Asker {
        Asker {
            is_offer: true,
            is_payout,
            sender: sender.map(String::from),
        }
    }

    #[test]
    fn offers_beyond_the_allowance_can_be_paid_but_buy_no_name_and_no_more_misses() {
        let (mut unpaid, offer) = (allowing(2), offer(None, false));
        assert_eq!(
            [(); 3].map(|()| unpaid.admit(&offer, true)),
            [Now, Now, OncePaid]
        );
        assert_eq!(unpaid.admit(&Asker::default(), true), Refused);
        assert_eq!(
            [(); 3].map(|()| unpaid.admit(&offer, false)),
            [Now, Now, Refused]
        );
        assert_eq!(unpaid.admit(&offer, true), Refused);
    }

    #[test]
    fn lapsed_offers_use_up_the_names_and_only_a_hundred_times_as_many_stop_payments() {
        let after = |lapsed| {
            let mut unpaid = allowing(2);
            unpaid.count(None, lapsed, 0, lapsed);
            unpaid.admit(&offer(None, false), true)
        };
        assert_eq!(
            [1, 2, 199, 200].map(after),
            [Now, OncePaid, OncePaid, Refused]
        );
    }

    #[test]
    fn each_sender_gets_half_of_what_is_left() {
        let mut unpaid = allowing(8);
        let misses = ["a", "b", "c", "d", "e"].map(|sender| {
            (0..9)
                .filter(|_| unpaid.admit(&offer(Some(sender), false), false) == Now)
                .count()
        });
        assert_eq!(misses, [4, 2, 1, 1, 0]);
    }

    #[test]
    fn the_allowance_for_payouts_buys_no_name() {
        assert_eq!(allowing(8).admit(&offer(None, true), true), OncePaid);
    }
}
