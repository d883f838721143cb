//! Every answer that a client got, against what the ledgers did.

use trellis_ledger::Rejection;

use super::{Findings, Promise, Replay};
use crate::record::{Ask, Exchange, Word};
use crate::workload::Flaw;
use trellis_sim::network::Network;

pub fn check_answers(
    network: &Network,
    replay: &Replay,
    exchanges: &[Exchange],
    findings: &mut Findings,
) {
    for exchange in exchanges {
        if let Some((promise, why)) = fault_in(replay, exchange) {
            let Exchange {
                node,
                id,
                ask,
                word,
                heard,
                ..
            } = exchange;
            let node = network.name((*node).into());
            findings.violate(
                promise,
                format!("{node} answered {word:?} to {ask:?} {id} at {heard} µs, but {why}"),
            );
        }
    }
    let garbled = exchanges
        .iter()
        .filter(|exchange| exchange.word == Word::Garbled)
        .count();
    if garbled > 0 {
        findings.miss(format!(
            "{garbled} replies were not of the API's form, or were about another payment"
        ));
    }
}

fn fault_in(
    replay: &Replay,
    Exchange {
        id,
        ask,
        word,
        as_of,
        ..
    }: &Exchange,
) -> Option<(Promise, String)> {
    let wrong_final = |why: &str| Some((Promise::FinalAnswers, why.into()));
    let invalid = matches!(ask, Ask::Invalid(_));
    // A spoiled copy has the id of a valid payment.
    let of_valid_id = !invalid || *ask == Ask::Invalid(Flaw::SpoiledCopy);
    match (*word, replay.confirmation(id)) {
        (_, Some((ledger, _))) if !of_valid_id => {
            Some((Promise::Rules, format!("ledger {ledger} applied it")))
        }
        (Word::Confirmed { .. }, _) if invalid => {
            Some((Promise::Rules, "those bytes are invalid".into()))
        }
        (Word::Confirmed { .. }, None) => Some((Promise::Durability, "no ledger has it".into())),
        (
            Word::Confirmed {
                ledger,
                first_output,
            },
            Some(truth),
        ) if truth != (ledger, first_output) => Some((
            Promise::Durability,
            format!("it is in ledger {} with first output {}", truth.0, truth.1),
        )),
        (Word::Rejected(_) | Word::Expired { .. }, Some((ledger, _))) => {
            wrong_final(&format!("ledger {ledger} applied it"))
        }
        (Word::Rejected(Rejection::SpentInput { input }), None) if !replay.is_spent(input) => {
            wrong_final("no ledger spent that output")
        }
        (Word::Rejected(Rejection::SpentInput { .. }), None) => None,
        (Word::Rejected(rejection), None) if of_valid_id || !rejection.is_for_good() => {
            wrong_final("a ledger could still take it")
        }
        (Word::Expired { expiry_ms }, None) => {
            let closed = as_of.and_then(|sequence| replay.ledger(sequence));
            let too_late = closed.is_some_and(|closed| closed.header.close_time_ms >= expiry_ms);
            if too_late {
                None
            } else {
                wrong_final("by the close times it had not expired")
            }
        }
        (Word::Refused, _) if !invalid => wrong_final("nothing is wrong with the request"),
        _ => None,
    }
}
