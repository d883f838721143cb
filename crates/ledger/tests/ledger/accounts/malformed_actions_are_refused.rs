use trellis_ledger::accounts::ActionFlaw::*;
use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

/// A payment of the accounts' format with any extension, signed by north's gateway.
fn with_extension(net: &Network, extension: &[u8]) -> Result<Payment, Malformed> {
    let gateway = key(&signer("north"));
    let head = [ACCOUNT_FORMAT, 0, 0, 0, 1, 0];
    let mut bytes = encode(&(head, net.now_ms(), gateway.public(), extension.len() as u16));
    bytes.extend(extension);
    bytes.extend([0; 64]);
    let unsigned = Payment::parse(bytes)?;
    let signature = gateway.sign(&net.world.id(&unsigned));
    Ok(unsigned
        .with_signature(&gateway.public(), signature)
        .unwrap())
}

fn names(count: usize) -> Vec<ShortId> {
    (0..count as u64)
        .map(|it| ShortId(it.to_be_bytes()))
        .collect()
}

fn url(bytes: usize) -> String {
    format!("{:a<bytes$}", "https://")
}

fn freezes(count: usize) -> Vec<Freeze> {
    vec![
        Freeze {
            asset: EUR,
            owner: PublicKey::default(),
            frozen: false
        };
        count
    ]
}

pub fn cases(net: &Network) -> Vec<(Payment, ActionFlaw)> {
    let raw = |bytes: &[u8]| with_extension(net, bytes).unwrap();
    let append = |edit: &dyn Fn(&mut Append)| net.append_with("north", edit);
    let initiation = |edit: &dyn Fn(&mut trellis_ledger::accounts::Terms)| {
        let mut terms = net.terms(&[("north", "east", USD, 1)]);
        edit(&mut terms);
        net.append("north", vec![Step::Initiate(terms)])
    };
    let opening = |edit: &dyn Fn(&mut Opening)| {
        let mut action = net.opening_action(origin("west", 0, "shop"), "shop", "west");
        if let Act::Open(it) = &mut action.act {
            edit(it);
            let Mandate {
                name,
                serial,
                key: new,
                ..
            } = &it.mandate;
            it.mandate = Mandate::sign(&key("west"), &action.account, name, *serial, *new);
        }
        net.sign(action, &[&signer("shop")])
    };
    let sound = encode(&net.append_action("north", |_| {}));
    let payout = Step::Initiate(net.terms(&[("north", "bob", USD, 1); 4]));
    let cancel = Step::Cancel {
        transfer: Hash::default(),
    };
    let mut paying = net.draft(net.rekeying("north", 1, "new", "north"));
    paying.supply_changes = change(USD, 1, 0);
    let old = &signer("north");
    vec![
        (raw(&[]), Encoding),
        (raw(&sound[..sound.len() - 1]), Encoding),
        (raw(&[&sound[..], &[0]].concat()), Encoding),
        (raw(&[&sound[..32], &[3], &sound[33..]].concat()), Encoding),
        (
            raw(&[&sound[..73], &[255; 4], &sound[77..]].concat()),
            Encoding,
        ),
        (append(&|it| it.names = names(MAX_NAMES + 1)), Names),
        (append(&|it| it.names = names(1).repeat(2)), Names),
        (
            append(&|it| it.names = names(2).into_iter().rev().collect()),
            Names,
        ),
        (
            append(&|it| it.steps = vec![cancel.clone(); MAX_STEPS + 1]),
            TooLarge,
        ),
        (append(&|it| it.steps = vec![payout.clone(); 64]), TooLarge),
        (
            append(&|it| it.freezes = freezes(MAX_APPEND_FREEZES + 1)),
            TooLarge,
        ),
        (initiation(&|it| it.moves.clear()), ActionFlaw::Terms),
        (
            initiation(&|it| it.moves = it.moves.repeat(MAX_MOVES + 1)),
            ActionFlaw::Terms,
        ),
        (initiation(&|it| it.moves[0].amount = 0), ActionFlaw::Terms),
        (
            initiation(&|it| it.moves[0].to = Payee::Account(it.moves[0].from)),
            ActionFlaw::Terms,
        ),
        (
            initiation(&|it| it.moves[0].from = net.address("south")),
            ActionFlaw::Terms,
        ),
        (
            initiation(&|it| it.reference = vec![0; MAX_REFERENCE_BYTES + 1]),
            ActionFlaw::Terms,
        ),
        (
            append(&|it| it.urls = Some(vec![url(9); MAX_URLS + 1])),
            Urls,
        ),
        (
            append(&|it| it.urls = Some(vec![url(MAX_URL_BYTES + 1)])),
            Urls,
        ),
        (
            append(&|it| it.urls = Some(vec!["javascript:x".into()])),
            Urls,
        ),
        (opening(&|it| it.urls = vec!["https://a\nb".into()]), Urls),
        (opening(&|it| it.mandate.name = "<Shop>".into()), Name),
        (opening(&|it| it.origin.sponsor = String::new()), Name),
        (opening(&|it| it.origin.admission = 1), Address),
        (opening(&|it| it.mandate.serial = 1), Serial),
        (
            opening(&|it| it.mandate.key = key("other").public()),
            NewKeyMissing,
        ),
        (
            net.sign(net.rekeying("north", 0, "new", "north"), &[old, "new"]),
            Serial,
        ),
        (net.world.sign(paying, &[old, "new", "mint"]), MovesMoney),
    ]
}

#[test]
fn each_by_name_and_for_good_and_the_ledger_goes_on() {
    let mut net = Network::new();
    let (mut payments, before) = (Vec::new(), encode(net.state().accounts()));
    for (place, (payment, flaw)) in cases(&net).into_iter().enumerate() {
        let rejection = Rejection::BadAction { flaw };
        assert_eq!(net.judge(&payment), Err(rejection), "case {place}");
        assert!(rejection.is_for_good());
        payments.push(payment);
    }
    assert_eq!(net.close(&payments).header.confirmed_count, 0);
    assert_eq!(encode(net.state().accounts()), before);
}

#[test]
fn an_append_at_every_bound_is_accepted_and_one_more_byte_is_no_payment() {
    let mut net = Network::new();
    let mut action = net.append_action("north", |it| {
        it.names = names(MAX_NAMES);
        it.steps = vec![Step::Initiate(net.terms(&[("north", "bob", USD, 1)])); MAX_PAYOUTS];
        it.steps.resize(
            MAX_STEPS,
            Step::Cancel {
                transfer: Hash::default(),
            },
        );
        it.freezes = freezes(MAX_APPEND_FREEZES);
        it.urls = Some(vec![url(MAX_URL_BYTES); MAX_URLS]);
    });
    let room = MAX_ACTION_BYTES - encode(&action).len();
    let mut pad = |bytes| {
        if let Act::Append(append) = &mut action.act {
            append.records.extend(vec![0; bytes]);
        }
        action.clone()
    };
    let (largest, larger) = (pad(room), pad(1));
    let too_long = Err(Malformed::TooMany("extension bytes"));
    assert_eq!(with_extension(&net, &encode(&larger)), too_long);
    assert_eq!(net.draft(larger).sign(&net.world.network, &[]), too_long);

    let payment = net.sign(largest, &[&signer("north"), "mint"]);
    assert!(payment.bytes().len() <= MAX_PAYMENT_BYTES && payment.view().weight() > 50);
    assert_eq!(net.accept(&[payment]).len(), MAX_PAYOUTS);
}
