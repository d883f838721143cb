//! The only way in which the books change.
//!
//! The same ledgers give the same books, however they are cut into runs. Nothing that a ledger can hold makes posting fail,
//! so whoever steals a key cannot stop it: what makes no sense raises an alarm, and its money goes to the suspense customer.

mod balances;
mod base;
mod cases;
mod customers;
mod deals;
mod deposits;
mod intents;
mod payouts;
mod reviews;
mod takings;
mod treasury;

pub use deals::reference_within_firm;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::accounts::{Basis, Outcome, Terms};
use trellis_ledger::{AssetId, Hash, PublicKey};

use crate::books::{Books, RowsNeeded, Tables};
use crate::foresight::foresee_ledgers;
use crate::reader::{Appended, Extract, Fact};
use crate::records::{Record, Refusal, net_of_moves};
use crate::rows::{Account, Alarm, Entry, Event, Events, Head, Holdings, Link, Stage, Trouble};
use crate::table::AnyTable;
use crate::values::Text;

/// What a run adds to the books, beside the changes of their head and their tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posted {
    pub entries: Vec<Entry>,
    pub events: Vec<Events>,
    pub alarms: Vec<Alarm>,
    /// For each day since 1970 and each asset that has entries.
    pub days: BTreeMap<(u64, AssetId), Holdings>,
    /// The [keys](crate::Party::key) of those whose personal details must be deleted, if they were written before that ledger.
    pub erased: Vec<(Text, u64)>,
    /// The account's appends that these ledgers accepted.
    pub appends: Vec<Hash>,
    /// Each asset in which a ledger has frozen anyone at all, with its close time. See [`Writer::note_freezes`](crate::Writer::note_freezes).
    pub freezes: Vec<(AssetId, u64)>,
}

impl Posted {
    /// As if both had been one run.
    pub fn add(&mut self, later: Posted) {
        let Posted {
            entries,
            events,
            alarms,
            days,
            erased,
            appends,
            freezes,
        } = later;
        self.entries.extend(entries);
        self.events.extend(events);
        self.alarms.extend(alarms);
        for (day, holdings) in days {
            self.days.entry(day).or_insert(holdings).closing = holdings.closing;
        }
        self.erased.extend(erased);
        self.appends.extend(appends);
        self.freezes.extend(freezes);
    }
}

/// Why the books cannot go past their last ledger.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("ledger {given} is not the one after the books' ledger {last}")]
    OutOfTurn { given: u64, last: u64 },
    #[error(
        "the ledgers were read without all of the books' addresses, so deposits could be missed"
    )]
    AddressesUnknown,
    #[error(
        "the network no longer has the books' ledger {0}, so answers since may be lost; stop the gateways and run `trellis gateway rebuild`"
    )]
    OtherChain(u64),
    #[error(
        "in ledger {ledger} the account's signing key is {key}, which none of the seeds gives; add the next seed's file, or upgrade this program"
    )]
    MissingSeed { ledger: u64, key: PublicKey },
    #[error(
        "the account was opened before the books' first ledger; start them from an earlier one"
    )]
    StartedLate,
    #[error(
        "after ledger {ledger} the customers' balances of asset {asset} would differ from the firm's money by {surplus} units; stop the gateways and run `trellis gateway rebuild`"
    )]
    LawBroken {
        ledger: u64,
        asset: AssetId,
        surplus: i128,
    },
}

/// Posts consecutive ledgers, the first of which follows the books' last.
///
/// It may end before the run does, and while it looks for [the base](Stage) it may go back. So always go on from
/// [`Head::last`]. After an error of either kind the books are as they were. Otherwise their head has moved, and the tables'
/// changes are there for a database to write, until [`Books::commit`] or the next posting.
pub fn post(books: &mut Books, run: &[Extract]) -> Result<Result<Posted, Stop>, RowsNeeded> {
    books.commit();
    // These ledgers may give a number to a customer whose row was written after the last look.
    books.tables.phones.forget();
    if run.iter().any(|it| it.known < books.head.addresses) {
        return Ok(Err(Stop::AddressesUnknown));
    }
    if books.head.stage == Stage::Live {
        foresee_ledgers(run, &mut books.tables);
        books.check_loaded()?;
    }
    let (mut head, mut posted, mut stopped) = (books.head.clone(), Posted::default(), None);
    for (place, extract) in run.iter().enumerate() {
        match post_ledger(&mut head, &mut books.tables, extract, &mut posted) {
            Ok(Next::Onward) => {}
            Ok(Next::BackToTheOpening) => break,
            Err(stop) => {
                stopped = Some((place, stop));
                break;
            }
        }
    }
    let loaded = books.check_loaded();
    if loaded.is_err() || stopped.is_some() {
        books.tables.each().for_each(AnyTable::discard);
    }
    loaded?;
    match stopped {
        Some((0, stop)) => Ok(Err(stop)),
        Some((place, _)) => post(books, &run[..place]),
        None => {
            books.head = head;
            Ok(Ok(posted))
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    Onward,
    BackToTheOpening,
}

/// The posting of one ledger.
struct Posting<'a> {
    head: &'a mut Head,
    tables: &'a mut Tables,
    ledger: u64,
    now_ms: u64,
    /// The payment, append or transfer that is being posted.
    cause: Hash,
    entries: Vec<Entry>,
    events: Vec<Event>,
    alarms: Vec<Alarm>,
    /// They wait for the ledger's end, each with its append.
    shortfalls: Vec<(Hash, Refusal)>,
    posted: &'a mut Posted,
}

fn post_ledger(
    head: &mut Head,
    tables: &mut Tables,
    Extract {
        header,
        facts,
        freezes,
        signers,
        ..
    }: &Extract,
    posted: &mut Posted,
) -> Result<Next, Stop> {
    let (ledger, last) = (header.sequence, head.last.sequence);
    if ledger != last + 1 {
        return Err(Stop::OutOfTurn {
            given: ledger,
            last,
        });
    } else if header.parent != head.last.hash {
        return Err(Stop::OtherChain(last));
    }
    // The key in force counts too, since a twin with more seeds may have posted the ledger that brought it.
    let new_keys = facts.iter().filter_map(|fact| match fact {
        Fact::Keyed { key, .. } => Some(*key),
        _ => None,
    });
    let mut keys = head.account.iter().map(|it| it.key).chain(new_keys);
    if let Some(key) = keys.find(|key| !signers.contains(key)) {
        return Err(Stop::MissingSeed { ledger, key });
    }
    let mut posting = Posting {
        head,
        tables,
        ledger,
        now_ms: header.close_time_ms,
        cause: Hash::default(),
        entries: Vec::new(),
        events: Vec::new(),
        alarms: Vec::new(),
        shortfalls: Vec::new(),
        posted,
    };
    for fact in facts {
        if posting.take(fact)? == Next::BackToTheOpening {
            posting.head.last = posting.account().before;
            posting.head.account = None;
            return Ok(Next::BackToTheOpening);
        }
    }
    posting.close(Link::of(header))?;
    (posted.freezes).extend(freezes.iter().map(|it| (*it, header.close_time_ms)));
    Ok(Next::Onward)
}

impl Posting<'_> {
    fn take(&mut self, fact: &Fact) -> Result<Next, Stop> {
        match (fact, self.head.account.is_some()) {
            (
                &Fact::Keyed {
                    key,
                    is_opening: true,
                    ..
                },
                _,
            ) => self.open_account(key),
            // Until it is opened, its address is like any other for which nobody has the key.
            (Fact::Paid { .. }, false) => {}
            (_, false) => return Err(Stop::StartedLate),
            (&Fact::Keyed { key, .. }, _) => self.account().key = key,
            (Fact::Expelled, _) => self.account().is_expelled = true,
            (Fact::Appended(appended), _) => return Ok(self.take_append(appended)),
            (
                &Fact::Paid {
                    id,
                    payment,
                    first_output,
                },
                _,
            ) => {
                self.cause = id;
                self.take_payment(payment, first_output);
            }
            (Fact::Settled { id, terms }, _) => self.take_settlement(*id, terms),
            // The account's first entry for that transfer is still open.
            (
                Fact::Ended {
                    outcome: Outcome::Repeated,
                    ..
                },
                _,
            ) => {}
            (&Fact::Ended { transfer, outcome }, _) => {
                self.cause = transfer;
                self.end_unsettled(transfer, outcome);
            }
        }
        Ok(Next::Onward)
    }

    fn open_account(&mut self, key: PublicKey) {
        self.head.account = Some(Account {
            before: self.head.last,
            key,
            basis: Basis::default(),
            recent: VecDeque::new(),
            balances: BTreeMap::new(),
            frozen: BTreeSet::new(),
            is_expelled: false,
        });
    }

    fn take_append(&mut self, appended: &Appended) -> Next {
        self.cause = appended.id;
        self.posted.appends.push(appended.id);
        let account = self.account();
        account.accept(&appended.id, &appended.append.names);
        let contents = appended.contents.as_ref();
        let contents = contents.and_then(|(key, it)| (*key == account.key).then_some(it));
        match (self.head.stage, contents) {
            (Stage::Seeking | Stage::Loading { .. }, Some(records)) => {
                return self.look_for_base(records);
            }
            (Stage::Live, Some(records)) => {
                for (index, record) in (0..).zip(records) {
                    self.take_record(record, appended, index);
                }
            }
            (Stage::Rejoining { .. } | Stage::Live, None) => self.raise(Trouble::Unreadable),
            _ => {}
        }
        Next::Onward
    }

    fn take_record(&mut self, record: &Record, appended: &Appended, index: u32) {
        let fits = match record {
            // Another copy's, or the ones that were loaded.
            Record::Base(_) => Ok(()),
            Record::Customer(profile) => self.put_customer(profile),
            Record::Controls(controls) => self.put_controls(controls),
            Record::Erasure { customer } => self.erase(customer),
            Record::Deal(deal) => self.begin_deal(deal, appended, index),
            Record::Cancellation(cancellation) => {
                self.note_cancellation(cancellation);
                Ok(())
            }
            Record::Refusal(refusal) => self.refuse(refusal),
            Record::Shortfall(refusal) => {
                self.shortfalls.push((appended.id, refusal.clone()));
                Ok(())
            }
            Record::Ping => Ok(()),
            Record::Payout(order) => self.open_payout(order),
            Record::Steering(steering) => self.steer(steering),
            Record::Referral(referral) => self.refer(referral),
            Record::Intent(intent) => self.open_intent(intent),
            Record::Ending(ending) => self.end_intent(ending),
            Record::Treasury(order) => self.put_treasury_order(order),
            Record::Case(opening) => self.open_case(opening),
            Record::CaseStep(step) => self.step_case(step),
            Record::Verdict(verdict) => self.give_verdict(verdict),
            Record::Setting(setting) => {
                self.put_setting(setting);
                Ok(())
            }
        };
        if let Err(Contradiction) = fits {
            self.raise(Trouble::Contradiction);
        }
    }

    fn take_settlement(&mut self, id: Hash, terms: &Terms) {
        self.cause = id;
        let moved = net_of_moves(terms, &self.head.address);
        for (asset, amount) in &moved {
            self.change_account(*asset, *amount);
        }
        if self.head.stage == Stage::Live {
            self.settle(id, moved);
        }
    }

    fn close(mut self, ledger: Link) -> Result<(), Stop> {
        for (append, refusal) in std::mem::take(&mut self.shortfalls) {
            self.cause = append;
            if let Err(Contradiction) = self.refuse_if_short(&refusal) {
                self.raise(Trouble::Contradiction);
            }
        }
        if self.head.stage
            == (Stage::Rejoining {
                ledger: self.ledger,
            })
        {
            self.go_live(ledger);
        }
        if self.head.stage == Stage::Live
            && let Some((asset, surplus)) = self.head.surplus().pop_first()
        {
            return Err(Stop::LawBroken {
                ledger: self.ledger,
                asset,
                surplus,
            });
        }
        (self.head.last, self.head.close_time_ms) = (ledger, self.now_ms);
        self.note_holdings();
        self.note_low_balances();
        match self.posted.entries.is_empty() {
            true => self.posted.entries = self.entries,
            false => self.posted.entries.extend(self.entries),
        }
        self.posted.alarms.extend(self.alarms);
        if !self.events.is_empty() {
            let (close_time_ms, events) = (self.now_ms, self.events);
            self.posted.events.push(Events {
                ledger,
                close_time_ms,
                events,
            });
        }
        Ok(())
    }

    fn account(&mut self) -> &mut Account {
        let account = self.head.account.as_mut();
        account.expect("nothing is posted before the opening")
    }

    fn change_account(&mut self, asset: AssetId, amount: i128) {
        *self.account().balances.entry(asset).or_default() += amount;
    }

    fn raise(&mut self, trouble: Trouble) {
        let is_same = |it: &Alarm| it.ledger_payment == self.cause && it.trouble == trouble;
        if !self.alarms.last().is_some_and(is_same) {
            self.alarms.push(Alarm {
                ledger: self.ledger,
                place: self.alarms.len() as u32,
                ledger_payment: self.cause,
                trouble,
            });
        }
    }
}

/// No copy that had these books would have written the record. It has changed nothing.
struct Contradiction;

fn require(holds: bool) -> Result<(), Contradiction> {
    holds.then_some(()).ok_or(Contradiction)
}
