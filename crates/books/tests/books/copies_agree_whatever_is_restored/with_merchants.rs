//! The same schedules, with payment requests, holds and partial refunds among the orders.

use trellis_books::rows::{Intended, IntentState};

use super::*;
use crate::merchants::*;

impl Run {
    /// Some copy is asked about something that any copy has reported, so its own books may not know of that yet.
    fn ask_as_merchant(&mut self, step: u32) {
        let key = &format!("sale-{}", step / 2 + self.rng.random_range(0..2));
        let asked = match self.rng.random_range(0..12) {
            0 => Some(self.begin_sale(key)),
            1..4 => self.end_sale(key),
            4 | 5 => self.refund(key),
            _ => None,
        };
        let Some((firm, request)) = asked else { return };
        if let Some(id) = request.payment() {
            self.asked.insert((firm, id), request.clone());
        }
        let mut copies = Vec::from_iter(self.processes.iter_mut().filter(|it| it.firm == firm));
        copies.shuffle(&mut self.rng);
        copies[0].requests.push(request);
    }

    fn begin_sale(&mut self, key: &str) -> (Firm, Request) {
        let lifetime_ms = GAP_MS * *[3, 8, 500].choose(&mut self.rng).unwrap();
        let request = match self.rng.random_range(0..4) {
            0 => holding(payment(key, "ann", "bob", usd(3)), lifetime_ms),
            1 => holding(payment(key, "bob", "ann", usd(3)), lifetime_ms),
            _ => asking(key, usd(3), lifetime_ms),
        };
        (*FIRMS.choose(&mut self.rng).unwrap(), request)
    }

    fn end_sale(&mut self, key: &str) -> Option<(Firm, Request)> {
        let copy = self.processes.choose(&mut self.rng)?;
        let mut rows = Vec::from_iter(copy.gateway.books.tables.intents.rows());
        rows.sort_by_key(|it| std::cmp::Reverse(it.created_ms));
        rows.truncate(2);
        let (firm, intent) = (copy.firm, rows.choose(&mut self.rng)?.intent.clone());
        let (id, sender) = (intent.key.id, *FIRMS.choose(&mut self.rng)?);
        let money = usd(*[2, 3, 3, 3, 3, 4].choose(&mut self.rng)?);
        let within = |payer: &str, purpose| {
            with_purpose(
                payment(key, payer, intent.payee.key().as_str(), money),
                purpose,
            )
        };
        Some(match &intent.payer {
            _ if self.rng.random_bool(0.25) => (firm, ending(id, self.rng.random_bool(0.3))),
            Some(payer) => (firm, within(payer.as_str(), Purpose::Capture(id))),
            None if sender == firm => (firm, within("ann", Purpose::Request(id))),
            None => {
                let sent = self.net.remittance(sender, key, "ann", firm, money);
                let source = Source::Remittance { senders_id: id };
                (
                    sender,
                    self.announce(sender, sent, intent.payee.customer, source, Some(id)),
                )
            }
        })
    }

    fn refund(&mut self, key: &str) -> Option<(Firm, Request)> {
        let mut paid = Vec::from_iter(self.told.iter().filter_map(|((firm, _), it)| match it {
            Answer::Order(order, progress) if Is::of(Some(it)) == Is::Confirmed => {
                Some((*firm, order.clone(), *progress))
            }
            _ => None,
        }));
        paid.retain(|(_, it, _)| (2..=5).contains(&it.received.amount));
        let (firm, original, progress) = paid.choose(&mut self.rng)?;
        let (of, part) = (original.key.id, self.rng.random_range(1..=2));
        let money = Money {
            amount: part,
            ..original.received
        };
        if let Some(payee) = original.payee() {
            let back = payment(
                key,
                payee.key().as_str(),
                original.payer.key().as_str(),
                money,
            );
            return Some((*firm, with_purpose(back, Purpose::Refund(of))));
        }
        let is_payees = |it: &Firm| original.to == Destination::Remittance { firm: text(it.0) };
        let sender = FIRMS.into_iter().find(is_payees)?;
        let mut back = placement(self.net.remittance(sender, key, "bob", *firm, money));
        // A lying partner does not count its refunds.
        if self.rng.random_bool(0.6) {
            back.order.to = Destination::Refund {
                firm: text(firm.0),
                of: Id::of(progress.ledger_payment),
            };
        }
        let source = Source::Refund {
            of,
            senders_id: back.order.key.id,
            part,
        };
        Some((
            sender,
            self.announce(
                sender,
                Request::Order(back),
                original.payer.customer.clone(),
                source,
                None,
            ),
        ))
    }

    /// Gives the remittance a reference, by which its payee's firm will be offered that credit.
    fn announce(
        &mut self,
        sender: Firm,
        remittance: Request,
        customer: Text,
        source: Source,
        request: Option<Id>,
    ) -> Request {
        let (mut it, reference) = (
            placement(remittance),
            self.announced.len().to_string().into_bytes(),
        );
        let credit = Credit {
            customer: customer.into(),
            money: it.order.received,
            firm: text(sender.0),
            source,
            request,
            details: None,
        };
        self.announced.insert(reference.clone(), credit);
        it.terms.as_mut().unwrap().reference = reference.clone();
        it.order.reference = reference;
        Request::Order(it)
    }

    /// Holds what the payers' back ends were told against the promises. Returns what became of requests and holds.
    fn check_sales(&self) -> Vec<String> {
        let (mut payments, mut refunds) = (BTreeMap::new(), BTreeMap::<_, Vec<u64>>::new());
        for (sender, order) in self.confirmed() {
            let (credit, firm) = (
                self.announced.get(&order.reference),
                payees_firm(order).unwrap_or(sender),
            );
            match (order.purpose, credit.map(|it| (it.source, it.request))) {
                (Some(Purpose::Refund(of)), _) | (_, Some((Source::Refund { of, .. }, _))) => {
                    refunds
                        .entry((firm, of))
                        .or_default()
                        .push(order.paid.amount);
                }
                (Some(Purpose::Request(id) | Purpose::Capture(id)), _)
                | (_, Some((_, Some(id)))) => {
                    let earlier = payments.insert((firm, id), &self.told[&(sender, order.key.id)]);
                    assert!(earlier.is_none(), "a request or a hold was paid twice");
                }
                _ => {}
            }
        }
        let mut seen = Vec::new();
        for (of, parts) in refunds {
            let Answer::Order(order, _) = &self.told[&of] else {
                panic!("it refunds no order")
            };
            assert!(
                parts.iter().sum::<u64>() <= order.received.amount,
                "refunds passed the amount"
            );
            seen.extend(
                (parts.len() > 1)
                    .then(|| format!("refunds within the firm: {}", order.payee().is_some())),
            );
        }
        for Process { firm, gateway, .. } in &self.processes[..FIRMS.len()] {
            let (tables, mut on_hold) = (&gateway.books.tables, 0);
            for row in tables.intents.rows() {
                let state = self.check_intent(row, payments.remove(&(*firm, row.intent.key.id)));
                let kind = row.intent.payer.as_ref().map_or("request", |_| "hold");
                on_hold += i128::from((kind, state) == ("hold", "open"))
                    * i128::from(row.intent.money.amount);
                seen.push(format!("{kind} {state}"));
            }
            assert_eq!(
                tables.balances.rows().map(|it| it.on_hold).sum::<i128>(),
                on_hold
            );
            assert!(
                tables.balances.rows().all(|it| it.own() >= 0),
                "money on hold was spent"
            );
        }
        assert!(payments.is_empty(), "a request that nobody made was paid");
        seen
    }

    fn check_intent(&self, row: &Intended, payment: Option<&Answer>) -> &'static str {
        match (&row.state, payment) {
            (IntentState::Paid(paid), Some(Answer::Order(order, progress))) => {
                let (got, asked) = (order.received.amount, row.intent.money.amount);
                assert!(
                    got == asked || (got < asked && row.intent.payer.is_some()),
                    "another amount was paid"
                );
                assert_eq!(
                    (progress.status, got),
                    (
                        Status::Confirmed {
                            ledger: paid.ledger
                        },
                        paid.amount
                    )
                );
                let header = &self.net.ledgers[paid.ledger as usize - 1].header;
                assert!(
                    header.close_time_ms <= row.expires_ms(),
                    "it was paid after its expiry"
                );
                paid.firm.as_ref().map_or("paid", |_| "paid by a partner")
            }
            (IntentState::Open, None) => "open",
            (IntentState::Cancelled, None) => "cancelled",
            (IntentState::Expired, None) => "expired",
            both => panic!("the books and the payer disagree: {both:?}"),
        }
    }
}

/// Set `SCHEDULES` for more.
#[test]
fn a_request_is_paid_once_a_hold_is_captured_once_and_refunds_never_pass_the_amount() {
    let (scene, mut seen) = (scene_with_limits(), BTreeMap::<String, u64>::new());
    for seed in 0..schedules() {
        println!("seed {seed}");
        let mut run = Run::new(seed, scene.clone());
        for step in 0..STEPS {
            run.ask_as_merchant(step);
            run.step(step);
        }
        run.heal();
        run.check();
        let answers = run
            .told
            .values()
            .map(|it| format!("{:?}", Is::of(Some(it))));
        for outcome in answers.chain(run.check_sales()) {
            *seen.entry(outcome).or_default() += 1;
        }
    }
    println!("{seen:?}");
    for outcome in [
        "request paid",
        "request paid by a partner",
        "request cancelled",
        "request expired",
        "hold paid",
        "hold cancelled",
        "hold expired",
        "refunds within the firm: true",
        "refunds within the firm: false",
        "Refused(AlreadyPaid)",
        "Refused(NoLongerOpen)",
        "Refused(WrongAmount)",
        "Refused(AlreadyRefunded)",
    ] {
        assert!(seen.contains_key(outcome), "no schedule came to {outcome}");
    }
}
