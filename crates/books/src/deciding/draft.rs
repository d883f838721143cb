//! An append that is being filled.

use std::collections::BTreeSet;

use trellis_ledger::accounts::{
    Append, MAX_ACTION_BYTES, MAX_NAMES, MAX_PAYOUTS, MAX_STEPS, ShortId, Step,
};
use trellis_ledger::{AssetId, Freeze, Hash, SecretKey};

use super::flight::Flight;
use super::guards::Freezes;
use super::open_orders::OpenOrders;
use super::refusals::Refusals;
use super::request::Decision;
use super::reserved::{Ahead, Budget, Reserving, Subject};
use super::uncredited::Uncredited;
use crate::bindings::Bindings;
use crate::books::{Books, RowsNeeded};
use crate::envelope::{draft_append, most_bytes, most_fixed_bytes};
use crate::keys::{AccountKeys, RecordsVersion};
use crate::party::Party;
use crate::records::{Reason, Record, Refusal, Route};
use crate::rows::Stage;
use crate::values::{DAY_MS, Id, Text};

/// What is left beside the names, and 256 bytes for the basis, the root, the lengths and the cipher's tag.
const ROOM_BYTES: usize = MAX_ACTION_BYTES - 8 * MAX_NAMES - 256;

/// Its tag, an asset and a time.
const GUARD_BYTES: usize = 1 + 2 + 8;

/// `Ok` means that the request is recorded.
pub type Decided = Result<(), Decision>;

pub struct Draft<'a> {
    pub books: &'a mut Books,
    pub network: Hash,
    /// That of the keys in force.
    pub version: RecordsVersion,
    pub expiry_ms: u64,
    pub clock_ms: u64,
    pub least_amounts: &'a [u64],
    pub freezable: &'a [AssetId],
    /// `None` unless it may have guards.
    pub freezes: Option<&'a Freezes>,
    /// Their guards come after its other steps.
    guarded: BTreeSet<AssetId>,
    /// Whether the books are present for the request that is being decided, and whether its grounds hold.
    pub is_present: bool,
    pub grounds: Decided,
    pub uncredited: &'a Uncredited,
    earlier_refusals: &'a Refusals,
    pub refusals: Refusals,
    ahead: &'a Ahead,
    pub open_orders: OpenOrders,
    pub reserved: Reserving,
    /// A request has had to wait only because of what this append already has.
    pub lacked_room: bool,
    /// With the places of their steps.
    pub bindings: Vec<(u16, Hash)>,
    append: Append,
    /// The append's own expiry. Its transfers may last until `expiry_ms`.
    last_ms: u64,
    records: Vec<Record>,
    bytes: usize,
    payouts: usize,
    /// Of its freezes.
    issuer: Option<SecretKey>,
}

/// One decision's part of an append.
pub struct Item {
    pub record: Record,
    pub step: Option<Step>,
    pub subjects: Vec<Subject>,
}

impl Item {
    pub fn new(record: Record, subject: Subject) -> Item {
        Item {
            record,
            step: None,
            subjects: vec![subject],
        }
    }
}

impl<'a> Draft<'a> {
    pub fn new(
        books: &'a mut Books,
        network: Hash,
        expiry_ms: u64,
        least_amounts: &'a [u64],
        earlier_refusals: &'a Refusals,
        ahead: &'a Ahead,
        uncredited: &'a Uncredited,
    ) -> Draft<'a> {
        Draft {
            books,
            network,
            version: RecordsVersion::One,
            expiry_ms,
            clock_ms: 0,
            least_amounts,
            freezable: &[],
            freezes: None,
            guarded: BTreeSet::new(),
            is_present: true,
            grounds: Ok(()),
            uncredited,
            earlier_refusals,
            refusals: Refusals::default(),
            ahead,
            open_orders: OpenOrders::default(),
            reserved: Reserving::default(),
            lacked_room: false,
            bindings: Vec::new(),
            append: Append::default(),
            last_ms: expiry_ms,
            records: Vec::new(),
            bytes: 0,
            payouts: 0,
            issuer: None,
        }
    }

    pub fn is_live(&self) -> bool {
        self.books.head.stage == Stage::Live
    }

    /// The close time of the last posted ledger. By any other clock, a node could hide a freeze for as long as it liked.
    pub fn now_ms(&self) -> u64 {
        self.books.head.close_time_ms
    }

    pub fn next_step(&self) -> u16 {
        self.append.steps.len() as u16
    }

    /// A request waits while a row that it reads or writes has a change in flight.
    pub fn await_changes(&self, subject: &Subject) -> Decided {
        wait_unless(!self.ahead.has(subject) && !self.reserved.has(subject))
    }

    /// For whatever rests on a fact that no append brings, such as a deposit or a freeze.
    pub fn await_the_present(&self) -> Decided {
        stop_if(!self.is_present, Decision::Behind)
    }

    /// For a debit. It goes on only if the books are present, or the ledger will refuse the append after a freeze that they lack.
    pub fn rule_out_freezes(&mut self, asset: AssetId) -> Decided {
        if self.is_present || !self.freezable.contains(&asset) || self.guarded.contains(&asset) {
            return Ok(());
        }
        let may_guard = (self.freezes).is_some_and(|it| it.is_calm(asset, self.now_ms()));
        stop_if(!may_guard, Decision::Behind)?;
        self.await_next_append_unless(self.has_room_for(GUARD_BYTES))?;
        self.bytes += GUARD_BYTES;
        self.guarded.insert(asset);
        Ok(())
    }

    fn room(&self) -> usize {
        ROOM_BYTES - most_fixed_bytes(self.version)
    }

    /// And for a step.
    fn has_room_for(&self, bytes: usize) -> bool {
        self.bytes + bytes <= self.room()
            && self.append.steps.len() + self.guarded.len() < MAX_STEPS
            && self.issuer.is_none()
    }

    /// Waits unless `amount` fits in what the posted books have `left`, beside all that is in flight.
    pub fn await_room(&self, budget: &Budget, left: i128, amount: u64) -> Decided {
        wait_unless(self.taken(budget) + i128::from(amount) <= left)
    }

    pub fn await_next_append_unless(&mut self, fits: bool) -> Decided {
        self.lacked_room |= !fits;
        wait_unless(fits)
    }

    /// By all that is in flight.
    pub fn taken(&self, budget: &Budget) -> i128 {
        self.ahead.taken(budget) + self.reserved.taken(budget)
    }

    pub fn push(
        &mut self,
        Item {
            mut record,
            step,
            subjects,
        }: Item,
    ) -> Decided {
        self.grounds?;
        stop_if(record.since() > self.version, Decision::Malformed)?;
        if self.version >= RecordsVersion::Two {
            record.shorten_request();
        }
        subjects.iter().try_for_each(|it| self.await_changes(it))?;
        let placed = step.as_ref().map(|it| (self.next_step(), it));
        let bytes =
            borsh::object_length(&step).map(|it| it + most_bytes(self.version, &record, placed));
        let bytes = bytes
            .ok()
            .filter(|it| *it <= self.room())
            .ok_or(Decision::Malformed)?;
        let payouts = match &step {
            Some(Step::Initiate(terms)) => terms.outputs().count(),
            _ => 0,
        };
        self.await_next_append_unless(
            self.has_room_for(bytes) && self.payouts + payouts <= MAX_PAYOUTS,
        )?;
        (self.bytes, self.payouts) = (self.bytes + bytes, self.payouts + payouts);
        if let Record::Deal(deal) = &record {
            self.reserved.add_deal(deal, step.is_some());
        }
        self.records.push(record);
        self.append.steps.extend(step);
        subjects.into_iter().for_each(|it| self.reserved.add(it));
        Ok(())
    }

    /// Both are in one append or neither is, so nobody sees the books between them.
    pub fn push_pair(&mut self, first: Record, second: Item) -> Decided {
        let (place, bytes) = (
            self.records.len(),
            most_bytes(self.version, &first, None) + 1,
        );
        self.bytes += bytes;
        self.push(second).inspect_err(|_| self.bytes -= bytes)?;
        self.records.insert(place, first);
        Ok(())
    }

    /// The same append makes `urls` the account's.
    pub fn push_with_urls(&mut self, item: Item, urls: Vec<String>) -> Decided {
        let bytes = borsh::object_length(&urls).expect("counting cannot fail");
        self.bytes += bytes;
        self.push(item).inspect_err(|_| self.bytes -= bytes)?;
        self.append.urls = Some(urls);
        Ok(())
    }

    pub fn push_refusal(&mut self, refusal: Refusal, payer: &Party) -> Decided {
        self.await_the_present()?;
        self.push_unwitnessed(refusal, payer)
    }

    /// For a reason that no later ledger can undo, unless that has an append.
    pub fn push_unwitnessed(&mut self, mut refusal: Refusal, payer: &Party) -> Decided {
        let (key, customers) = (refusal.key.id, &mut self.books.tables.customers);
        // What is no customer's id may be a phone number, which no record may have.
        refusal
            .attempt
            .take_if(|it| customers.get(&it.customer.customer).is_none());
        self.push_unpaid(Record::Refusal(refusal), key, payer)
    }

    /// A record under an idempotency key that costs its payer nothing.
    pub fn push_unpaid(&mut self, record: Record, key: Id, payer: &Party) -> Decided {
        let payer = payer.key();
        self.await_changes(&Subject::Key(key))?;
        stop_if(
            !self.earlier_refusals.has_room_for(payer, &self.refusals),
            Decision::TooManyRefusals,
        )?;
        self.push(Item::new(record, Subject::Key(key)))?;
        self.refusals.count(payer);
        Ok(())
    }

    /// The customers whom it blocks.
    pub fn blocked(&self) -> BTreeSet<Text> {
        let blocked = self.records.iter().filter_map(|record| match record {
            Record::Controls(it) if it.blocked => Some(it.customer.clone()),
            _ => None,
        });
        blocked.collect()
    }

    /// A deal counts toward the day of the last posted ledger. If that day ends first, the append must expire, and its
    /// requests be decided again. Otherwise they would be paid on one day out of the limit of another.
    pub fn expire_with_the_day(&mut self) {
        self.last_ms = self.last_ms.min((self.now_ms() / DAY_MS + 1) * DAY_MS - 1);
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// The ledger refuses a whole append for one freeze that it cannot make, so an issuer's order shares its append with nothing.
    pub fn close_with(&mut self, freezes: Vec<Freeze>, issuer: SecretKey) {
        (self.append.freezes, self.issuer) = (freezes, Some(issuer));
    }

    /// Gives each step that has a binding the reference of them all.
    pub fn bind(&mut self) -> Option<Bindings> {
        let bindings = Bindings::new(&self.bindings)?;
        for (place, _) in &self.bindings {
            if let Step::Initiate(terms) = &mut self.append.steps[usize::from(*place)] {
                terms.reference = bindings.reference().0.into();
            }
        }
        Some(bindings)
    }

    /// `None` if nothing was recorded.
    pub fn sign(
        self,
        keys: &AccountKeys,
        names: BTreeSet<ShortId>,
    ) -> Result<Option<Flight>, RowsNeeded> {
        self.books.check_loaded()?;
        let (head, mut append) = (&self.books.head, self.append);
        let Some(account) = head.account.as_ref().filter(|_| !self.records.is_empty()) else {
            return Ok(None);
        };
        (append.basis, append.names) = (account.basis, names.into_iter().collect());
        let since_ms = head.close_time_ms;
        let guards = self
            .guarded
            .iter()
            .map(|&asset| Step::Guard { asset, since_ms });
        append.steps.extend(guards);
        let signers = Vec::from_iter([&keys.signing].into_iter().chain(&self.issuer));
        let unsigned = draft_append(
            &keys.view,
            head.address,
            append.clone(),
            &self.records,
            self.last_ms,
        );
        let payment = unsigned.sign(&self.network, &signers);
        let payment = payment.expect("each item was let in only if it fitted");
        let id = payment.view().id(&self.network);
        let initiated = append.transfers(head.address, id);
        let initiated = Vec::from_iter(initiated.filter_map(|it| it.id(&self.network)));
        // Their ids cover the basis, which covers every record that these books have posted. So none of those can name them.
        self.books.tables.transfers.note_absent(&initiated);
        let steps = self.records.iter().filter_map(|record| {
            let Record::Deal(deal) = record else {
                return None;
            };
            let Route::Initiation { step } = deal.route else {
                return None;
            };
            Some((deal.order.as_ref()?.key.id, step))
        });
        let mut steps = Vec::from_iter(steps);
        steps.sort_unstable();
        Ok(Some(Flight {
            id,
            payment,
            basis: account.basis.count,
            decided_ms: head.close_time_ms,
            steps,
            reserved: self.reserved.finish(&initiated).into(),
        }))
    }
}

pub fn stop_if(holds: bool, decision: Decision) -> Decided {
    if holds { Err(decision) } else { Ok(()) }
}

pub fn wait_unless(holds: bool) -> Decided {
    stop_if(!holds, Decision::Wait)
}

pub fn decline_if(holds: bool, reason: Reason) -> Decided {
    stop_if(holds, Decision::Declined(reason))
}
