//! The record of whom partners have asked about.
//!
//! An answer shows whether a number is a customer's, so a partner could ask about every number in the country. What tells
//! that from honest use is whether a payment follows. So each new payee is recorded before the partner is answered, and only so
//! many may stay unpaid. Payouts have an allowance of their own, since a payroll can have thousands of stale numbers.
//!
//! An offer to a customer is the usual case, and uses up nothing unless it lapses. So a recent count in memory admits it, and its
//! row is written with its details.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use trellis_books::rows::{Counterparty, Entry, EntryKind};
use trellis_books::{DAY_MS, OPEN_PER_PARTNER, Text};

use super::rations::paid_lately;
use crate::books::Books;
use crate::books::batcher::Batcher;
use crate::books::spared::{Miss, Spared};
use crate::clock::now_ms;
use crate::config::{DailyLimit, PartnerLimits};
use crate::database::{Database, Result, Session};
use crate::error::Reply;

/// An offer that is older has been paid, or never will be.
const OFFER_MS: u64 = 15_000;
/// A count reads every offer in flight, which is too dear for each batch.
const RECOUNT_AFTER: Duration = Duration::from_millis(100);
/// A count that has many rows to read is used for this many times as long as it took.
const RECOUNT_FACTOR: u32 = 20;
/// For this much longer, a count still admits offers to customers. Halfway through, one of those has it renewed.
const SPARE_TIME: Duration = Duration::from_millis(900);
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
pub enum Admission {
    Admitted,
    /// It has too many offers under way.
    Later,
    Refused,
}

/// On whose behalf a partner asks, by its own word. A lie gains it no more than the sum of its two allowances.
#[derive(Clone, Default)]
pub struct Asker {
    pub is_offer: bool,
    pub is_payout: bool,
    /// It only wants to know whether it would be admitted, whoever the payee turns out to be.
    pub only_checks: bool,
    /// A pseudonym.
    pub sender: Option<String>,
}

/// A row of `inquiries`.
#[derive(Serialize)]
pub struct InquiryRow {
    firm: String,
    payee: String,
    customer: Option<String>,
    asked_ms: u64,
    is_offer: u8,
    is_payout: u8,
    sender: Option<String>,
}

impl InquiryRow {
    fn new(firm: &str, inquiry: Inquiry, asker: Asker) -> InquiryRow {
        InquiryRow {
            firm: firm.into(),
            is_offer: asker.kind(&inquiry),
            payee: inquiry.payee,
            customer: inquiry.customer,
            asked_ms: now_ms(),
            is_payout: asker.is_payout.into(),
            sender: asker.sender,
        }
    }
}

impl Asker {
    fn offers_to_a_customer(&self, inquiry: &Inquiry) -> bool {
        self.is_offer && inquiry.customer.is_some()
    }

    /// The column `is_offer`: 0 for nobody, 1 for a customer who was offered money, and 2 for one who was looked up.
    fn kind(&self, inquiry: &Inquiry) -> u8 {
        match (&inquiry.customer, self.is_offer) {
            (None, _) => 0,
            (Some(_), true) => 1,
            (Some(_), false) => 2,
        }
    }
}

/// One partner's.
pub struct Inquiries {
    firm: String,
    counted: Arc<Mutex<Option<Counted>>>,
    in_database: Batcher<(Inquiry, Asker), Admission>,
}

/// A partner's payees of the last day that it has not paid, either in payouts or outside them. Customers that it has only
/// looked up are left to the limit on look-ups.
#[derive(Clone, Default)]
struct Unpaid {
    all: i64,
    /// Those of them that it has just offered to pay.
    offered: i64,
    /// Those that it offered to pay earlier. Either firm's overload or outage leaves thousands, so they hardly use up its
    /// right to pay. Trying numbers at random ends at the misses anyway.
    lapsed: i64,
    /// The others, by sender.
    missed: HashMap<String, i64>,
    most: i64,
}

impl Unpaid {
    /// A sender must leave as much of the allowance free as it has used, so one with stale numbers holds back only itself.
    fn admit(&mut self, asker: &Asker, is_customer: bool) -> Admission {
        let free =
            self.most - self.all + self.offered + self.lapsed - self.lapsed / LAPSES_PER_MISS;
        let own = (asker.sender.as_ref()).and_then(|it| self.missed.get(it));
        if own.copied().unwrap_or(0) >= free {
            return Admission::Refused;
        } else if asker.is_offer && self.offered >= MOST_OFFERED.max(self.most) {
            return Admission::Later;
        }
        if !asker.only_checks && (asker.is_offer || !is_customer) {
            let sender = asker.sender.as_ref().filter(|_| !is_customer);
            self.count(sender.cloned(), 1, is_customer.into(), 0);
        }
        Admission::Admitted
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
    until: Instant,
    is_being_renewed: bool,
    /// Outside payouts, and in them.
    unpaid: [Unpaid; 2],
}

impl Counted {
    fn admit(&mut self, it: &Inquiry, asker: &Asker) -> Admission {
        self.unpaid[usize::from(asker.is_payout)].admit(asker, it.customer.is_some())
    }

    /// If not, the database must decide.
    fn admits_offer(&mut self, it: &Inquiry, asker: &Asker, now: Instant) -> bool {
        let is_aging = now > self.until + SPARE_TIME / 2;
        if is_aging && !std::mem::replace(&mut self.is_being_renewed, true) {
            return false;
        }
        now < self.until + SPARE_TIME && self.admit(it, asker) == Admission::Admitted
    }

    fn admits_all(&self, asked: &[(Inquiry, Asker)]) -> bool {
        let mut trial = self.clone();
        (asked.iter()).all(|(it, asker)| trial.admit(it, asker) == Admission::Admitted)
    }

    fn allow(&mut self, limits: [DailyLimit; 2], paid: i64) {
        for (unpaid, limit) in self.unpaid.iter_mut().zip(limits) {
            unpaid.most = limit.after(paid);
        }
    }

    /// What the partner has paid is read only if it would otherwise be turned away.
    async fn anew(
        session: &mut Session,
        firm: &str,
        limits: [DailyLimit; 2],
        asked: &[(Inquiry, Asker)],
    ) -> Result<Counted> {
        let began = Instant::now();
        let unpaid = count_unpaid(session, firm).await?;
        let until = began + RECOUNT_AFTER.max(RECOUNT_FACTOR * began.elapsed());
        let mut count = Counted {
            until,
            is_being_renewed: false,
            unpaid,
        };
        count.allow(limits, 0);
        if !count.admits_all(asked) {
            count.allow(limits, paid_lately(session, firm).await?);
        }
        Ok(count)
    }
}

impl Inquiries {
    pub fn new(books: &Books, firm: &str, limits: &PartnerLimits) -> Inquiries {
        let (database, firm) = (books.database.clone(), firm.to_owned());
        let limits = limits.unpaid_payees();
        let counted = Arc::<Mutex<_>>::default();
        Inquiries {
            firm: firm.clone(),
            counted: counted.clone(),
            in_database: Batcher::new(move |asked| {
                record(
                    database.clone(),
                    firm.clone(),
                    limits,
                    counted.clone(),
                    asked,
                )
            }),
        }
    }

    /// Before the firm's core is asked who the `payee` is. It uses nothing up, and it is [`Self::admit`] that decides.
    pub async fn check(&self, payee: &str, mut asker: Asker) -> Reply<Admission> {
        asker.only_checks = true;
        let inquiry = Inquiry {
            payee: payee.into(),
            customer: None,
        };
        let counted = (self.counted.lock().as_mut()).map(|it| it.admit(&inquiry, &asker));
        match counted {
            None | Some(Admission::Admitted) => Ok(Admission::Admitted),
            Some(_) => self.in_database.ask((inquiry, asker)).await,
        }
    }

    /// An offer to a customer that is admitted also gets its row, which must be committed before the partner is answered.
    pub async fn admit(
        &self,
        inquiry: Inquiry,
        asker: Asker,
    ) -> Reply<(Admission, Option<InquiryRow>)> {
        if !asker.offers_to_a_customer(&inquiry) {
            return Ok((self.in_database.ask((inquiry, asker)).await?, None));
        }
        let has_room = (self.counted.lock().as_mut())
            .is_some_and(|it| it.admits_offer(&inquiry, &asker, Instant::now()));
        let admission = match has_room {
            true => Admission::Admitted,
            false => {
                self.in_database
                    .ask((inquiry.clone(), asker.clone()))
                    .await?
            }
        };
        let row = InquiryRow::new(&self.firm, inquiry, asker);
        Ok((admission, (admission == Admission::Admitted).then_some(row)))
    }
}

/// Between two counts, twins can each give away the last places.
async fn record(
    database: Database,
    firm: String,
    limits: [DailyLimit; 2],
    counted: Arc<Mutex<Option<Counted>>>,
    asked: Vec<(Inquiry, Asker)>,
) -> Result<Vec<Admission>> {
    let mut session = database.as_saved().read().await?;
    let known = known(&mut session, &firm, &asked).await?;
    let payees = HashSet::<_>::from_iter(known.iter().map(|it| &it.payee));
    let is_new = |(it, asker): &(Inquiry, Asker)| match asker.only_checks {
        true => !payees.contains(&it.payee),
        false => !known.contains(it),
    };
    let new = Vec::from_iter(asked.iter().filter(|it| is_new(it)).cloned());
    let will_do = (counted.lock().as_ref())
        .is_some_and(|it| Instant::now() < it.until && (new.is_empty() || it.admits_all(&new)));
    if !will_do {
        let count = Counted::anew(&mut session, &firm, limits, &new).await?;
        *counted.lock() = Some(count);
    }
    drop(session);
    let (mut admissions, mut rows) = (HashMap::new(), Vec::new());
    for (it, asker) in new {
        let admission = *admissions
            .entry((it.clone(), asker.only_checks))
            .or_insert_with(|| {
                (counted.lock().as_mut()).map_or(Admission::Later, |count| count.admit(&it, &asker))
            });
        if admission == Admission::Admitted
            && !asker.only_checks
            && !asker.offers_to_a_customer(&it)
        {
            rows.push(InquiryRow::new(&firm, it, asker));
        }
    }
    if !rows.is_empty() {
        let mut session = database.short_transaction().await?;
        let misses = insert(&mut session, rows).await?;
        database.commit_with_spare(session, &misses).await?;
    }
    let of = |(it, asker): (Inquiry, Asker)| {
        *(admissions.get(&(it, asker.only_checks))).unwrap_or(&Admission::Admitted)
    };
    Ok(asked.into_iter().map(of).collect())
}

/// Passes over those that are there already. Returns the misses.
pub(super) async fn insert(
    session: &mut Session,
    mut rows: Vec<InquiryRow>,
) -> Result<Vec<Spared>> {
    fn key(it: &InquiryRow) -> (&str, &str, Option<&str>) {
        (&it.firm, &it.payee, it.customer.as_deref())
    }
    // Twins that write the same rows in two orders would wait for each other.
    rows.sort_by(|one, other| key(one).cmp(&key(other)));
    rows.dedup_by(|one, other| key(one) == key(other));
    // The conflict clause alone would wait for a save that is marking the row as paid.
    let sql = "INSERT INTO inquiries (firm, payee, customer, asked_ms, paid, is_offer, is_told, is_payout, sender)
        SELECT firm, payee, customer, asked_ms, 0, is_offer, 0, is_payout, sender FROM given WHERE (
            SELECT 1 FROM inquiries AS known WHERE known.firm = given.firm AND known.payee = given.payee
            AND COALESCE(known.customer, '') = COALESCE(given.customer, '')
        ) IS NULL ON CONFLICT DO NOTHING";
    session.execute_given("inquiries", &rows, sql).await?;
    let misses = rows.into_iter().filter(|it| it.customer.is_none());
    let spare = |it: InquiryRow| Miss::new(&it.firm, it.sender, it.is_payout != 0, it.asked_ms);
    Ok(misses.map(spare).map(Spared::Miss).collect())
}

async fn known(
    session: &mut Session,
    firm: &str,
    asked: &[(Inquiry, Asker)],
) -> Result<HashSet<Inquiry>> {
    let given = Vec::from_iter(
        asked
            .iter()
            .map(|(it, _)| json!({ "firm": firm, "payee": it.payee })),
    );
    let sql = "SELECT known.payee, known.customer
        FROM given CROSS JOIN inquiries AS known WHERE known.firm = given.firm AND known.payee = given.payee";
    let rows: Vec<(String, Option<String>)> = session
        .query_given("inquiries", &given, sql, vec![])
        .await?;
    let read = |(payee, customer)| Inquiry { payee, customer };
    Ok(rows.into_iter().map(read).collect())
}

/// Outside payouts, and in them.
async fn count_unpaid(session: &mut Session, firm: &str) -> Result<[Unpaid; 2]> {
    let sql = "SELECT is_payout, CASE WHEN is_offer = 0 THEN sender END, COUNT(*),
            COUNT(*) FILTER (WHERE is_offer = 1 AND asked_ms > $3), COUNT(*) FILTER (WHERE is_offer = 1 AND asked_ms <= $3)
        FROM inquiries WHERE firm = $1 AND paid = 0 AND is_offer < 2 AND asked_ms / 86400000 >= $2 / 86400000 AND asked_ms > $2 GROUP BY 1, 2";
    let since = |age_ms| now_ms().saturating_sub(age_ms).into();
    let counts: Vec<(i64, Option<String>, i64, i64, i64)> = session
        .query(sql, vec![firm.into(), since(DAY_MS), since(OFFER_MS)])
        .await?;
    let mut unpaid = <[Unpaid; 2]>::default();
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
                Some((firm, it.customer.key()))
            }
            _ => None,
        });
    #[derive(Serialize)]
    struct Paid<'a> {
        firm: &'a Text,
        customer: &'a Text,
    }
    let row = |(firm, customer)| Paid { firm, customer };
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
    use super::Admission::{Admitted, Refused};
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
            only_checks: false,
            sender: sender.map(String::from),
        }
    }

    #[test]
    fn customers_use_up_none_of_the_misses_and_are_refused_once_those_are_used_up() {
        let (mut unpaid, askers) = (allowing(2), [offer(None, false), Asker::default()]);
        let mut ask = |is_customer| askers.each_ref().map(|it| unpaid.admit(it, is_customer));
        assert_eq!([true, true, true, false].map(&mut ask), [[Admitted; 2]; 4]);
        assert_eq!([false, true].map(&mut ask), [[Refused; 2]; 2]);
    }

    #[test]
    fn memory_admits_an_offer_only_by_a_recent_count_that_has_room() {
        let (until, asker) = (Instant::now(), offer(None, false));
        let inquiry = Inquiry {
            payee: "ann".into(),
            customer: Some("ann".into()),
        };
        let admits = |most, ages_ms: &[u64]| {
            let unpaid = [allowing(most), allowing(most)];
            let mut count = Counted {
                until,
                is_being_renewed: false,
                unpaid,
            };
            let at = |ms: &u64| until + Duration::from_millis(*ms);
            Vec::from_iter(
                ages_ms
                    .iter()
                    .map(|ms| count.admits_offer(&inquiry, &asker, at(ms))),
            )
        };
        assert_eq!(
            admits(1, &[0, 400, 500, 500, 899, 900]),
            [true, true, false, true, true, false]
        );
        assert_eq!(admits(0, &[0]), [false]);
    }

    #[test]
    fn only_a_hundred_times_as_many_lapsed_offers_stop_payments() {
        let after = |lapsed| {
            let mut unpaid = allowing(2);
            unpaid.count(None, lapsed, 0, lapsed);
            unpaid.admit(&offer(None, false), true)
        };
        assert_eq!(
            [1, 2, 199, 200].map(after),
            [Admitted, Admitted, Admitted, Refused]
        );
    }

    #[test]
    fn each_sender_gets_half_of_what_is_left() {
        let mut unpaid = allowing(8);
        let misses = ["a", "b", "c", "d", "e"].map(|sender| {
            (0..9)
                .filter(|_| unpaid.admit(&offer(Some(sender), false), false) == Admitted)
                .count()
        });
        assert_eq!(misses, [4, 2, 1, 1, 0]);
    }
}
