use proptest::collection::vec;
use proptest::option::of;
use proptest::prelude::*;
use trellis_ledger::accounts::{Move, Payee, Terms};
use trellis_ledger::{Hash, PublicKey};

use super::*;
use crate::party::Party;
use crate::records::*;
use crate::values::{Id, Money, Text};

const NOW_MS: u64 = 1_800_000_000_000;

fn text() -> impl Strategy<Value = Text> {
    let texts = prop_oneof![
        "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
        "[0-9a-fA]{8}(-[0-9a-f]{4}){3}-[0-9a-f-]{11,13}",
        "[0-9a-f]{1,256}",
        "[0-9a-zA-Z_-]{1,256}",
        "\\PC{1,64}",
        "po_(0{32}|a{32}|A{32})·[+0]?[0-9]{1,10}·[0-9]",
        "[ab]",
    ];
    texts.prop_map(|it| Text::new(it).unwrap())
}

fn party() -> impl Strategy<Value = Party> {
    let account =
        |(pool, id): (Text, Text)| Party::checked(pool.clone(), id).unwrap_or(pool.into());
    prop_oneof![
        text().prop_map(Party::from),
        (text(), text()).prop_map(account)
    ]
}

fn id() -> impl Strategy<Value = Id> {
    any::<[u8; 16]>().prop_map(Id)
}

fn hash() -> impl Strategy<Value = Hash> {
    let whole = || any::<[u8; 32]>().prop_map(Hash);
    prop_oneof![whole(), whole().prop_map(shortened)]
}

/// Often the same, so that amounts match each other and their steps'.
fn money() -> impl Strategy<Value = Money> {
    prop_oneof![3 => (0..1u16, 1..3u64), 1 => any::<(u16, u64)>()]
        .prop_map(|(asset, amount)| Money { asset, amount })
}

fn reference() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![Just(Vec::new()), vec(any::<u8>(), 0..200)]
}

prop_compose! {
    fn key()(id in id(), text in text(), request in hash(), token in text()) -> Key {
        Key { id, text, request, token }
    }
}

fn destination() -> impl Strategy<Value = Destination> {
    prop_oneof![
        party().prop_map(Destination::Customer),
        text().prop_map(|firm| Destination::Remittance { firm }),
        (text(), id()).prop_map(|(firm, of)| Destination::Refund { firm, of }),
        hash().prop_map(|it| Destination::Address(PublicKey(it.0))),
    ]
}

prop_compose! {
    fn order()(
        key in key(), payer in party(), paid in money(), to in destination(), received in money(), fee in 0..2u64,
        quote in of(id()), reference in reference(), details in of(hash()), purpose in of(id().prop_map(Purpose::Capture)),
    ) -> Order {
        Order { key, payer, paid, to, received, fee, quote, reference, details, purpose }
    }
}

prop_compose! {
    fn trade()(customer in text(), gives in money(), gets in money(), quote in id(), firm in text()) -> Trade {
        Trade { customer, gives, gets, quote, firm }
    }
}

prop_compose! {
    fn credit()(
        customer in party(), money in money(), firm in text(), senders_id in id(), refunded in of((id(), any::<u64>())),
        request in of(id()), details in of(hash()),
    ) -> Credit {
        let source = refunded.map_or(Source::Remittance { senders_id }, |(of, part)| Source::Refund { of, senders_id, part });
        Credit { customer, money, firm, source, request, details }
    }
}

prop_compose! {
    fn refusal()(key in key(), details in of(hash()), attempt in of((party(), money(), reference()))) -> Refusal {
        let attempt = attempt.map(|(customer, money, reference)| Attempt { customer, money, reference });
        Refusal { key, reason: Reason::Blocked, details, attempt }
    }
}

prop_compose! {
    fn deal()(deadline_ms in of(any::<u64>()), order in of(order()), trade in of(trade()), credit in of(credit())) -> Deal {
        Deal { route: Route::WithinFirm, decided_ms: NOW_MS, deadline_ms, order, trade, credit }
    }
}

fn initiation(moves: &[Money]) -> Step {
    let (from, to) = (PublicKey([1; 32]), Payee::Account(PublicKey([2; 32])));
    let moves = moves.iter().map(|&Money { asset, amount }| Move {
        from,
        to,
        asset,
        amount,
    });
    Step::Initiate(Terms {
        moves: moves.collect(),
        ..Terms::default()
    })
}

fn authorization(transfer: Hash) -> Step {
    Step::Authorize {
        transfer,
        initiator: PublicKey([2; 32]),
        expiry_ms: NOW_MS,
    }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        vec(money(), 0..3).prop_map(|moves| initiation(&moves)),
        hash().prop_map(authorization),
        hash().prop_map(|transfer| Step::Cancel { transfer }),
    ]
}

/// A record, and the step that came with it.
type Item = (Record, Option<Step>);

fn items() -> impl Strategy<Value = Vec<Item>> {
    let record = prop_oneof![
        6 => deal().prop_map(|it| Record::Deal(it.into())),
        1 => refusal().prop_map(Record::Refusal),
        1 => refusal().prop_map(Record::Shortfall),
        1 => party().prop_map(|customer| Record::Erasure { customer }),
    ];
    let as_a_writer_has_them = |(record, step): Item| match (&record, &step) {
        (Record::Deal(_), _) | (_, Some(Step::Cancel { .. })) => (record, step),
        _ => (record, None),
    };
    vec((record, of(step())).prop_map(as_a_writer_has_them), 0..8)
}

/// Gives each deal the route of its step. Also returns the most that the records can take.
fn append(items: Vec<Item>) -> (Vec<Record>, Vec<Step>, usize) {
    let (mut records, mut steps, mut most) = (Vec::new(), Vec::new(), MOST_FIXED_BYTES);
    for (mut record, step) in items {
        let place = steps.len() as u16;
        if let Record::Deal(deal) = &mut record {
            deal.route = match step {
                Some(Step::Initiate(_)) => Route::Initiation { step: place },
                Some(Step::Authorize { transfer, .. }) => Route::Authorization { transfer },
                _ => Route::WithinFirm,
            };
            // The short ones stand for those that are tied.
            let tie = deal.tie().unwrap_or(Id([0; 16]));
            let ordered = deal.order.iter_mut().map(|it| &mut it.details);
            let details = ordered.chain(deal.credit.iter_mut().map(|it| &mut it.details));
            (details.flatten().filter(|it| **it == shortened(**it)))
                .for_each(|it| *it = tied(*it, tie));
        }
        most += most_bytes(&record, step.as_ref().map(|it| (place, it)));
        records.push(record);
        steps.extend(step);
    }
    (records, steps, most)
}

fn length(deals: impl IntoIterator<Item = (Deal, Option<Step>)>) -> usize {
    let items = (deals.into_iter()).map(|(deal, step)| (Record::Deal(deal.into()), step));
    let (records, steps, _) = append(items.collect());
    encode(&records, &steps).len()
}

/// A text of up to that many bytes, in any form.
fn text_within(bytes: usize) -> impl Strategy<Value = Text> {
    let cut = move |it: Text| it.as_str()[..it.as_str().floor_char_boundary(bytes)].to_owned();
    text().prop_map(move |it| Text::new(cut(it)).unwrap())
}

proptest! {
    #[test]
    fn records_decode_to_themselves_and_take_no_more_than_was_counted(items in items()) {
        let (records, steps, most) = append(items);
        let bytes = encode(&records, &steps);
        prop_assert!(bytes.len() <= most);
        prop_assert_eq!(decode(&bytes, &steps), Some(records));
    }

    #[test]
    fn so_do_those_that_no_writer_would_make(items in items(), steps in vec(step(), 0..6), late in 0..8usize) {
        let (mut records, ..) = append(items);
        if let Some(Record::Deal(deal)) = records.get_mut(late) {
            deal.decided_ms += 1;
        }
        prop_assert_eq!(decode(&encode(&records, &steps), &steps), Some(records));
    }

    #[test]
    fn damaged_or_arbitrary_bytes_decode_to_nothing_or_to_records(
        items in items(), damage in vec(any::<(prop::sample::Index, u8)>(), 1..4), noise in vec(any::<u8>(), 0..400),
    ) {
        let (records, steps, _) = append(items);
        let mut damaged = encode(&records, &steps);
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut damaged) = *byte);
        let one_record = [&[0][..], &[1], &noise].concat();
        for bytes in [&damaged[..damage[0].0.index(damaged.len())], &damaged, &noise, &one_record] {
            if let Some(records) = decode(bytes, &steps) {
                prop_assert_eq!(decode(&encode(&records, &steps), &steps), Some(records));
            }
        }
    }

    #[test]
    fn the_length_of_a_lone_transfer_says_nothing_of_its_texts(
        deal in deal(), order in order(), credit in credit(),
        texts in [(text_within(64), text_within(64), text_within(16), vec(any::<u8>(), 0..=16)), (text_within(64), text_within(64), text_within(16), vec(any::<u8>(), 0..=16))],
    ) {
        let [one, other] = texts.map(|(customer, text, token, reference)| {
            // Or it might be a firm's name too.
            let token = Text::new(token.as_str().replace(|_| true, ".")).unwrap();
            let key = Key { text, token, ..order.key.clone() };
            let order = Some(Order { key, payer: customer.clone().into(), reference, ..order.clone() });
            let sent = Deal { order, trade: None, credit: None, ..deal.clone() };
            let credit = Some(Credit { customer: customer.into(), ..credit.clone() });
            let received = Deal { order: None, credit, ..sent.clone() };
            [(sent, initiation(&[])), (received, authorization(Hash::default()))].map(|(deal, step)| length([(deal, Some(step))]))
        });
        prop_assert_eq!(one, other);
    }

    #[test]
    fn no_length_says_how_much_is_paid_within_the_firm_or_whether_two_orders_have_the_same_texts(
        deal in deal(), order in order(), amounts in [money(), money()],
    ) {
        let paying = |paid, customer: &str| {
            let customer = Text::new(customer).unwrap();
            let key = Key { text: customer.clone(), ..order.key.clone() };
            let (to, reference) = (Destination::Customer(customer.clone().into()), customer.as_str().into());
            let order = Order { key, payer: customer.into(), to, reference, paid, received: paid, ..order.clone() };
            (Deal { order: Some(order), ..deal.clone() }, None)
        };
        let same = length([paying(amounts[0], "customer-1"), paying(amounts[0], "customer-1")]);
        prop_assert_eq!(same, length([paying(amounts[0], "customer-1"), paying(amounts[1], "guessed-it")]));
    }
}

#[test]
fn the_bytes_that_later_kinds_will_begin_with_are_refused() {
    for head in (0xa0..REFUSAL).chain(SHORTFALL + 1..=u8::MAX) {
        assert_eq!(
            decode(&[&[0][..], &[1, head], &[0; 64]].concat(), &[]),
            None
        );
    }
    assert!(decode(&[&[0][..], &[1, DEAL]].concat(), &[]).is_some());
}
