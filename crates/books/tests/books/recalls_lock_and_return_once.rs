//! `NORTH`'s `ann` has paid `EAST`'s `bob` 40, and wants it back.

use trellis_books::records::*;
use trellis_books::rows::Case;
use trellis_books::*;
use trellis_ledger::accounts::Transfer;

use crate::network::*;
use crate::scene::*;

const LOCK: CaseAction = CaseAction::Lock { more: 0 };
const WITHDRAW: CaseAction = CaseAction::Become(CaseState::Withdrawn);
const EXPIRE: CaseAction = CaseAction::Become(CaseState::Expired);

#[derive(Clone)]
struct Recalled {
    it: Scene,
    /// `EAST`'s.
    opening: CaseOpening,
}

impl Recalled {
    fn new(rules: Rules) -> Recalled {
        let mut it = Scene::new();
        it.set(EAST, policy(rules));
        let order = (it.net).remittance(NORTH, "the sender's", "ann", EAST, usd(40));
        let transfer = it.record(NORTH, order).unwrap();
        it.record(EAST, acceptance(&transfer, NORTH, "bob"));
        let received = it.at(EAST).books.tables.received.rows().next().cloned();
        let opening = CaseOpening {
            reference: received.unwrap().reference,
            number: 0,
            senders_id: id("the sender's"),
            ledger: 0,
            key: None,
            partner: text(NORTH.0),
            customer: text("bob").into(),
            money: usd(40),
            reason: RecallReason::Fraud,
            lifetime_ms: CASE_LIFETIME_MS,
            details: None,
            statement: None,
        };
        let own = CaseOpening {
            key: Some(crate::network::order("recall", "ann", refund_to(&opening), usd(1)).key),
            partner: text(EAST.0),
            customer: text("ann").into(),
            ..opening.clone()
        };
        it.record(NORTH, Request::Case(own.into()));
        it.record(EAST, Request::Case(opening.clone().into()));
        Recalled { it, opening }
    }

    fn step(&self, action: CaseAction) -> Request {
        Request::CaseStep(CaseStep {
            case: self.opening.id(),
            action,
            by: None,
            statement: None,
        })
    }

    fn take(&mut self, action: CaseAction) {
        self.it.record(EAST, self.step(action));
    }

    fn would(&mut self, firm: Firm, action: CaseAction) -> Decision {
        self.it.would(firm, self.step(action))
    }

    fn refund(&self, key: &str, amount: u64, is_return: bool) -> Request {
        let net = &self.it.net;
        let mut order = order(key, "bob", refund_to(&self.opening), usd(amount));
        order.purpose = is_return.then(|| Purpose::Return(self.opening.id()));
        let terms = net.terms(&[(EAST, net.party(NORTH), usd(amount))]);
        ordering(order, Some(terms))
    }

    fn begin(&mut self, key: &str, amount: u64, is_return: bool) -> Transfer {
        let refund = self.refund(key, amount, is_return);
        self.it.record(EAST, refund).unwrap()
    }

    fn settle(&mut self, transfer: &Transfer) {
        let mut request = acceptance(transfer, EAST, "ann");
        if let Request::Authorize {
            credit: Some(credit),
            ..
        } = &mut request
        {
            credit.source = Source::Refund {
                of: self.opening.senders_id,
                senders_id: id("back"),
                part: credit.money.amount,
            };
        }
        self.it.record(NORTH, request);
    }

    fn case(&mut self, firm: Firm) -> Case {
        assert_eq!(self.it.troubles(firm), []);
        let cases = &mut self.it.at(firm).books.tables.cases;
        cases.get(&self.opening.id()).unwrap().clone()
    }

    /// What `bob` has, and how much of that he can spend now.
    fn bobs(&mut self) -> (i128, i128) {
        let balance = self.it.at(EAST).balance("bob", USD);
        (balance.amount, balance.own() - balance.held)
    }
}

fn refund_to(case: &CaseOpening) -> Destination {
    Destination::Refund {
        firm: text(NORTH.0),
        of: case.reference,
    }
}

fn spend(key: &str, amount: u64) -> Request {
    payment(key, "bob", "ann", usd(amount))
}

#[test]
fn what_is_left_is_locked_and_returns_past_both_blocks_and_a_limit() {
    let mut case = Recalled::new(Rules::default());
    case.it.record(EAST, spend("spent", 15));
    for (firm, id) in [(EAST, "bob"), (NORTH, "ann")] {
        (case.it).change(firm, Change::Controls(controls(id, true, &[usd(0)])));
    }
    case.take(LOCK);
    assert_eq!((case.case(EAST).locked, case.bobs()), (25, (25, 0)));
    let plain = case.refund("plain", 25, false);
    assert_eq!(case.it.outcome(EAST, plain), Is::Refused(Reason::Blocked));
    let too_much = case.refund("all", 26, true);
    assert_eq!(
        case.it.outcome(EAST, too_much),
        Is::Refused(Reason::InsufficientFunds)
    );
    let returned = CaseAction::Become(CaseState::Returned);
    assert_eq!(case.would(NORTH, returned), Decision::Done);
    let transfer = case.begin("back", 25, true);
    case.settle(&transfer);
    assert_eq!(
        (case.case(EAST).state, case.bobs()),
        (CaseState::Returned, (0, 0))
    );
    assert_eq!(case.it.at(NORTH).balance("ann", USD).under_review, 25);
    assert_eq!(case.would(NORTH, returned), Decision::Recorded);
}

#[test]
fn a_lock_and_a_payment_in_flight_never_take_the_same_money() {
    let mut case = Recalled::new(Rules::default());
    let (lock, mut other) = (case.step(LOCK), case.clone());
    let appends = [spend("first", 30), lock.clone()].map(|it| case.it.at(EAST).write(&[it]));
    case.it.accept(&appends);
    assert_eq!((case.case(EAST).locked, case.bobs()), (10, (10, 0)));

    other.it.at(EAST).write(&[lock]);
    assert_eq!(other.it.would(EAST, spend("second", 1)), Decision::Wait);
}

#[test]
fn nothing_ends_a_case_or_frees_its_lock_while_its_return_is_open() {
    let mut case = Recalled::new(Rules::default());
    case.take(LOCK);
    case.begin("lapses", 30, true);
    assert_eq!(case.bobs(), (40, 0));
    for action in [WITHDRAW, EXPIRE, LOCK] {
        assert_eq!(case.would(EAST, action), Decision::Wait);
    }
    let second = case.refund("second", 10, true);
    assert_eq!(case.it.would(EAST, second), Decision::Wait);
    case.it.pass_ms(2 * LIFETIME_MS);
    assert_eq!(case.it.is(EAST, "lapses"), Is::Expired);
    assert_eq!((case.case(EAST).locked, case.bobs()), (40, (40, 0)));
    case.take(WITHDRAW);
    assert_eq!(case.bobs(), (40, 40));
    let late = case.refund("late", 10, true);
    assert_eq!(
        case.it.outcome(EAST, late),
        Is::Refused(Reason::NoLongerOpen)
    );
}

#[test]
fn a_refund_lowers_the_lock_also_if_it_settles_while_that_is_in_flight() {
    for (refunded, state) in [(30, CaseState::Open), (40, CaseState::Returned)] {
        let mut case = Recalled::new(Rules::default());
        case.it.record(EAST, payment("gift", "ann", "bob", usd(50)));
        let (transfer, lock) = (case.begin("plain", refunded, false), case.step(LOCK));
        let late = case.it.at(EAST).write(&[lock]);
        case.settle(&transfer);
        case.it.accept(&[late]);
        let row = case.case(EAST);
        assert_eq!((row.state, row.locked), (state, 40 - refunded));
        assert_eq!(case.bobs().1, 50);
        let more = case.refund("more", 11, true);
        assert!(matches!(case.it.outcome(EAST, more), Is::Refused(_)));
    }
}

#[test]
fn money_under_review_passes_to_the_lock_when_it_is_allowed() {
    let mut case = Recalled::new(Rules {
        screens: true,
        ..Rules::default()
    });
    case.take(LOCK);
    assert_eq!((case.case(EAST).locked, case.bobs()), (0, (40, 0)));
    let verdict = Request::Verdict(Verdict {
        review: text(&format!("in_{}", case.opening.reference)),
        state: ReviewState::Allowed,
        by: None,
        details: None,
    });
    case.it.record(EAST, verdict);
    assert_eq!((case.case(EAST).locked, case.bobs()), (40, (40, 0)));
}

#[test]
fn a_case_expires_after_seven_days_or_thirty_and_a_remittance_has_two_in_turn() {
    let mut case = Recalled::new(Rules::default());
    let numbered = |case: &Recalled, number| {
        let opening = case.opening.clone();
        Request::Case(CaseOpening { number, ..opening }.into())
    };
    assert_eq!(case.it.would(EAST, numbered(&case, 1)), Decision::Overtaken);
    case.take(LOCK);
    let mut extended = case.clone();
    extended.take(CaseAction::Extend);
    assert_eq!(extended.would(EAST, CaseAction::Extend), Decision::Done);
    for (case, days) in [(&mut extended, 30), (&mut case, 7)] {
        case.it.pass_ms(days * DAY_MS - 60_000);
        assert_eq!(case.would(EAST, EXPIRE), Decision::Wait);
        case.it.pass_ms(60_000);
        case.take(EXPIRE);
        assert_eq!(case.bobs(), (40, 40));
    }
    assert_eq!(case.it.would(EAST, numbered(&case, 2)), Decision::Overtaken);
    assert_eq!(case.it.would(EAST, numbered(&case, 1)), Decision::Recorded);
}
