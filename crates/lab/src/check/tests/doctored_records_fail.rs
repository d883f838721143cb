use trellis_ledger::{Hash, JunkRules, Rejection};

use super::sound_run::{FLAWS, Run, VALID};
use crate::check::Promise;
use crate::record::{Ask, Word};
use crate::workload::Flaw;

fn broken_by(doctor: impl FnOnce(&mut Run)) -> Vec<Promise> {
    let mut run = Run::sound();
    doctor(&mut run);
    run.broken()
}

/// What the checker says once the last ledger has changed its mind about one payment.
fn said_of_flipped(position: usize, promise: Promise) -> String {
    let mut run = Run::sound();
    run.ledgers.last_mut().unwrap().results.applied[position / 8] ^= 1 << (position % 8);
    run.findings()
        .broken
        .get(&promise)
        .map(|breaches| breaches.examples.join("\n"))
        .unwrap_or_default()
}

fn position_of(flaw: Flaw) -> usize {
    VALID + 1 + FLAWS.iter().position(|listed| *listed == flaw).unwrap()
}

#[test]
fn a_sound_record_passes() {
    let findings = Run::sound().findings();
    assert!(findings.is_clean(), "{findings:#?}");
}

#[test]
fn a_node_that_ends_with_another_ledger_breaks_agreement() {
    assert_eq!(
        broken_by(|run| run.headers[1].state = Hash::default()),
        [Promise::Agreement]
    );
}

#[test]
fn a_node_that_once_served_another_ledger_breaks_agreement() {
    assert_eq!(
        broken_by(|run| run.record.polls[1].served.as_mut().unwrap().hash = Hash::default()),
        [Promise::Agreement]
    );
}

#[test]
fn a_confirmed_payment_that_no_ledger_has_breaks_durability() {
    assert_eq!(
        broken_by(|run| run.record.exchanges[0].id = Hash::default()),
        [Promise::Durability]
    );
}

#[test]
fn a_confirmation_with_the_wrong_outputs_breaks_durability() {
    let doctor = |run: &mut Run| run.record.exchanges[0].word = run.record.exchanges[1].word;
    assert_eq!(broken_by(doctor), [Promise::Durability]);
}

#[test]
fn a_node_that_lacks_a_confirmed_ledger_breaks_durability() {
    assert_eq!(
        broken_by(|run| _ = run.headers.pop()),
        [Promise::Durability]
    );
}

#[test]
fn a_served_ledger_that_every_node_has_lost_breaks_durability() {
    let doctor = |run: &mut Run| run.record.polls[2].served.as_mut().unwrap().sequence += 1;
    assert_eq!(broken_by(doctor), [Promise::Durability]);
}

#[test]
fn an_output_spent_twice_is_caught() {
    for position in [
        VALID,
        position_of(Flaw::SpentInput),
        position_of(Flaw::RepeatedInput),
    ] {
        assert!(said_of_flipped(position, Promise::SingleSpend).contains("a second time"));
    }
}

#[test]
fn a_poll_that_goes_backward_breaks_order() {
    assert_eq!(
        broken_by(|run| run.record.polls[2].served = run.record.polls[0].served),
        [Promise::Order]
    );
}

#[test]
fn an_answer_that_goes_backward_breaks_order() {
    assert_eq!(
        broken_by(|run| run.record.exchanges.last_mut().unwrap().as_of = Some(1)),
        [Promise::Order]
    );
}

#[test]
fn reads_that_overlap_may_come_in_either_order() {
    let doctor = |run: &mut Run| {
        let slow = run.record.exchanges.last_mut().unwrap();
        (slow.as_of, slow.sent) = (Some(1), 0);
    };
    assert_eq!(broken_by(doctor), []);
}

#[test]
fn ledgers_out_of_sequence_break_order() {
    assert_eq!(broken_by(|run| run.headers.swap(0, 1)), [Promise::Order]);
    assert!(
        broken_by(|run| run.ledgers[1].header.parent = Hash::default()).contains(&Promise::Order)
    );
}

#[test]
fn money_from_nowhere_breaks_conservation() {
    for flaw in [
        Flaw::Overspend,
        Flaw::Overflow,
        Flaw::WrongAsset,
        Flaw::UnknownInput,
    ] {
        assert!(
            said_of_flipped(position_of(flaw), Promise::Conservation).contains("changed the total"),
            "{flaw:?}"
        );
    }
}

#[test]
fn a_header_that_names_other_outputs_breaks_conservation() {
    assert!(
        broken_by(|run| run.ledgers[2].header.created = Hash::default())
            .contains(&Promise::Conservation)
    );
}

#[test]
fn a_payment_that_its_owner_did_not_sign_is_caught() {
    for flaw in [Flaw::BadSignature, Flaw::WrongOwner] {
        assert!(
            said_of_flipped(position_of(flaw), Promise::Rules).contains("lacks a good signature"),
            "{flaw:?}"
        );
    }
}

#[test]
fn a_payment_applied_after_its_expiry_is_caught() {
    assert!(
        broken_by(|run| run.ledgers[2].header.close_time_ms += 141_000).contains(&Promise::Rules)
    );
}

#[test]
fn a_valid_payment_that_a_ledger_passed_over_is_caught() {
    assert!(said_of_flipped(VALID - 1, Promise::Rules).contains("which is valid"));
}

#[test]
fn an_invalid_submission_may_never_confirm() {
    assert_eq!(
        broken_by(|run| run.record.exchanges[0].ask = Ask::Invalid(Flaw::Overspend)),
        [Promise::Rules]
    );
    assert_eq!(
        broken_by(|run| run.record.exchanges[0].ask = Ask::Invalid(Flaw::SpoiledCopy)),
        [Promise::Rules]
    );
}

#[test]
fn a_confirmed_payment_may_never_be_called_rejected_or_expired() {
    let spent = Run::sound().record.exchanges[VALID].word;
    for (place, word) in [
        (0, spent),
        (0, Word::Expired { expiry_ms: 0 }),
        (0, Word::Refused),
        (VALID + 1, spent),
    ] {
        assert_eq!(
            broken_by(|run| run.record.exchanges[place].word = word),
            [Promise::FinalAnswers],
            "{word:?}"
        );
    }
}

#[test]
fn a_final_answer_needs_a_reason_that_the_ledgers_bear_out() {
    let unspent = Word::Rejected(Rejection::SpentInput { input: 1 << 40 });
    for word in [
        unspent,
        Word::Rejected(Rejection::TooEarly),
        Word::Expired {
            expiry_ms: u64::MAX,
        },
    ] {
        assert_eq!(
            broken_by(|run| run.record.exchanges[VALID].word = word),
            [Promise::FinalAnswers],
            "{word:?}"
        );
    }
}

#[test]
fn rules_that_change_without_a_motion_break_the_rules() {
    let broken = broken_by(|run| run.ledgers[1].header.rulebook = Hash::default());
    assert!(broken.contains(&Promise::Rules), "{broken:?}");
}

#[test]
fn a_map_that_changes_without_an_edit_breaks_the_rules() {
    let broken = broken_by(|run| run.ledgers[1].header.trust_map = Hash::default());
    assert!(broken.contains(&Promise::Rules), "{broken:?}");
}

#[test]
fn a_ledger_that_ignores_the_junk_rules_breaks_the_rules() {
    let under = |growth_per_s, growth_burst, least| {
        let min_amounts = vec![least; 8];
        broken_by(|run| {
            run.junk = JunkRules {
                growth_per_s,
                growth_burst,
                min_amounts,
            }
        })
    };
    assert_eq!(under(1, 255, 1), []);
    assert_eq!(under(1, 5, 1), [Promise::Rules]);
    assert_eq!(under(0, 0, u64::MAX), [Promise::Rules]);
}
