//! The rules that need no state: what is well formed, and what follows from an action's own bytes.

use std::collections::BTreeSet;

use trellis_ledger::accounts::{Act, Action, Append, Mandate, Payee, ShortId, Step, Terms};
use trellis_ledger::{Domain, Hash, Output, Payment, PaymentView, PublicKey, encode};

const ADDRESS: Domain = Domain::new("trellis/account-address");
const MANDATE: Domain = Domain::new("trellis/account-mandate");

pub fn is_well_formed(network: &Hash, payment: PaymentView, action: &Action) -> bool {
    let holds = |mandate: &Mandate| {
        let signed = (action.account, &mandate.name, mandate.serial, mandate.key);
        payment.inputs().len() + payment.outputs().len() + payment.supply_changes().len() == 0
            && is_name(&mandate.name)
            && payment.signers().any(|signer| signer == mandate.key)
            && (mandate.admin).verifies(&MANDATE.hash_of(&signed), &mandate.signature)
    };
    match &action.act {
        Act::Append(append) => is_sound_append(action.account, append),
        Act::Open(it) => {
            is_name(&it.origin.sponsor)
                && ADDRESS.hash_of(&(network, &it.origin)).0 == action.account.0
                && are_urls(&it.urls)
                && it.mandate.serial == 0
                && holds(&it.mandate)
        }
        Act::Rekey(it) => it.mandate.serial > 0 && holds(&it.mandate),
    }
}

pub fn is_sound_append(account: PublicKey, append: &Append) -> bool {
    let are_sound = |terms: &Terms| {
        (1..=4).contains(&terms.moves.len())
            && terms.reference.len() <= 64
            && parties_of(terms).contains(&account)
            && (terms.moves.iter()).all(|it| it.amount > 0 && it.to != Payee::Account(it.from))
    };
    append.names.len() <= 256
        && append.names.windows(2).all(|pair| pair[0].0 < pair[1].0)
        && append.steps.len() <= 512
        && payouts(append) <= 255
        && append.freezes.len() <= 64
        && initiated(append).all(are_sound)
        && append.urls.as_deref().is_none_or(are_urls)
}

fn is_name(name: &str) -> bool {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    (1..=32).contains(&name.len()) && name.bytes().all(is_allowed)
}

fn are_urls(urls: &[String]) -> bool {
    let is_url = |url: &String| {
        matches!(url.split_once("://"), Some(("http" | "https", _)))
            && url.len() <= 255
            && url.bytes().all(|byte| (33..=126).contains(&byte))
    };
    urls.len() <= 4 && urls.iter().all(is_url)
}

fn initiated(append: &Append) -> impl Iterator<Item = &Terms> {
    append.steps.iter().filter_map(|step| match step {
        Step::Initiate(terms) => Some(terms),
        _ => None,
    })
}

fn payouts(append: &Append) -> usize {
    initiated(append).map(|terms| outputs_of(terms).len()).sum()
}

/// By how many outputs the payment counts against its firm's bucket.
pub fn growth_of(payment: PaymentView) -> i128 {
    let payouts = payment.append().map_or(0, |append| payouts(&append));
    (payment.outputs().len() + payouts) as i128 - payment.inputs().len() as i128
}

/// Whether `names` has the append with this id.
pub fn is_named(id: &Hash, names: &[ShortId]) -> bool {
    names.iter().any(|name| name.0 == id.0[..8])
}

/// In the order in which they first appear.
pub fn parties_of(terms: &Terms) -> Vec<PublicKey> {
    let named = terms.moves.iter().flat_map(|it| match it.to {
        Payee::Account(to) => vec![it.from, to],
        Payee::Address(_) => vec![it.from],
    });
    let mut seen = BTreeSet::new();
    named.filter(|party| seen.insert(*party)).collect()
}

pub fn outputs_of(terms: &Terms) -> Vec<Output> {
    let outputs = terms.moves.iter().filter_map(|it| match it.to {
        Payee::Account(_) => None,
        Payee::Address(owner) => Some(Output {
            owner,
            asset: it.asset,
            amount: it.amount,
        }),
    });
    outputs.collect()
}

/// The transfer that `initiator` begins at this place of that append, written as the payment whose id it has. Its terms
/// must be well formed.
pub fn transfer_as_payment(
    (append, place, initiator): (Hash, u16, PublicKey),
    terms: &Terms,
) -> Payment {
    let (outputs, reference) = (outputs_of(terms), &terms.reference);
    let extension = encode(&(append, place, initiator, &terms.moves));
    let mut bytes = vec![2, 0, outputs.len() as u8, 0, 0, reference.len() as u8];
    bytes.extend(terms.expiry_ms.to_le_bytes());
    bytes.extend(outputs.iter().flat_map(Output::to_bytes));
    bytes.extend(reference);
    bytes.extend((extension.len() as u16).to_le_bytes());
    bytes.extend(extension);
    Payment::parse(bytes).expect("the terms are well formed")
}
