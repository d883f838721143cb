use trellis_ledger::accounts::{Append, Move, Payee, Step, Terms};
use trellis_ledger::{Hash, Payment, PaymentBuilder, SupplyChange};
use trellis_sim::network::test_key;
use trellis_sim::{Writer, transfers_of};

use super::sound_run::{LEDGERS, Run};
use crate::check::Promise;

const EXPIRY_MS: u64 = 60_000;

/// After the sound run, one ledger opens two accounts. In the next, one pays the other, a wallet and the other's address,
/// and a clone of the payer comes too late. In the last, an authorization lapses. It also gives the transfer's id.
fn run_with_accounts() -> (Run, Hash) {
    let mut run = Run::sound();
    let (network, map) = (run.state.network(), run.state.roster().map().clone());
    let [mut payer, mut payee] =
        [0, 1].map(|at| Writer::new(network, &map.firms[at].name, 0, "main"));
    let mut close = |payments: &[Payment]| {
        run.close(payments.iter().flat_map(Payment::bytes).copied().collect())
    };
    let issue = PaymentBuilder {
        expiry_ms: EXPIRY_MS,
        supply_changes: vec![SupplyChange {
            asset: 0,
            issued: 100,
            redeemed: 0,
        }],
        ..PaymentBuilder::default()
    };
    let opening = |it: &Writer| it.opening(&test_key(&it.origin.sponsor), EXPIRY_MS);
    close(&[
        opening(&payer),
        opening(&payee),
        payer.write(issue, Append::default()),
    ]);
    let payees = [
        Payee::Account(payee.address),
        Payee::Address(test_key("a wallet").public()),
        Payee::Address(payee.address),
    ];
    let (from, asset, amount) = (payer.address, 0, 10);
    let terms = Terms {
        moves: payees
            .map(|to| Move {
                from,
                to,
                asset,
                amount,
            })
            .into(),
        expiry_ms: EXPIRY_MS,
        reference: Vec::new(),
    };
    let by_the_clone = payer.clone().append(Vec::new(), EXPIRY_MS);
    let initiation = payer.append(vec![Step::Initiate(terms)], EXPIRY_MS);
    let id = transfers_of(&network, &initiation)[0].view().id(&network);
    let steps = [id, Hash::default()].map(|transfer| Step::Authorize {
        transfer,
        initiator: from,
        expiry_ms: 3_000 * (LEDGERS + 2),
    });
    let leaves = close(&[
        initiation,
        payee.append(steps.into(), EXPIRY_MS),
        by_the_clone,
        payer.append(Vec::new(), EXPIRY_MS),
    ]);
    assert_eq!(leaves.len(), 4);
    close(&[]);
    (run, id)
}

fn said_of(doctor: impl FnOnce(&mut Run)) -> String {
    let (mut run, _) = run_with_accounts();
    doctor(&mut run);
    run.findings().broken[&Promise::Rules].examples.join("\n")
}

#[test]
fn a_sound_run_passes_and_its_transfer_has_outputs_of_which_one_is_born_spent() {
    let (run, transfer) = run_with_accounts();
    assert!(run.findings().is_clean(), "{:#?}", run.findings());
    let (replay, first) = (run.replay(), run.state.tip().output_count - 2);
    assert_eq!(replay.confirmation(&transfer), Some((LEDGERS + 2, first)));
    assert_eq!(
        [first, first + 1].map(|it| replay.is_spent(it)),
        [false, true]
    );
    assert_eq!(replay.accounts.check_state(&run.state), Ok(()));
}

#[test]
fn a_clones_append_that_a_ledger_accepted_is_caught() {
    let said = said_of(|run| run.ledgers[LEDGERS as usize + 1].results.applied[0] ^= 1 << 2);
    assert!(said.contains("conflicts with an accepted append"), "{said}");
}

#[test]
fn a_transfer_that_settled_without_its_authorization_is_caught() {
    let said = said_of(|run| run.ledgers[LEDGERS as usize + 1].results.applied[0] ^= 1 << 1);
    assert!(said.contains("passed over"), "{said}");
    assert!(said.contains("without the standing consent"), "{said}");
}

#[test]
fn a_lapse_that_no_ledger_told_is_caught() {
    let said = said_of(|run| run.ledgers[LEDGERS as usize + 2].results.applied.clear());
    assert!(said.contains("is owed 1 results"), "{said}");
}
