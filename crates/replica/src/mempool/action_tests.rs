//! An account's actions have no inputs, by which other payments are told apart and found in ledgers.

use trellis_ledger::accounts::{
    AccountOrigin, Act, Action, Append, Mandate, Opening, Rekeying, Step,
};
use trellis_ledger::{Hash, Payment, PublicKey, Rejection};

use super::Mempool;
use super::limits::MAX_PENDING_ACTIONS;
use super::tests::PACE;
use crate::test_node::{TestNode, key, secret};
use crate::{Answer, Effect, TryLater};

/// A node of a network in which firm `b` has an account.
struct WithAccount {
    node: TestNode,
    mempool: Mempool,
    account: PublicKey,
}

impl WithAccount {
    fn new() -> WithAccount {
        let (node, mempool) = (TestNode::new(), Mempool::default());
        let origin = AccountOrigin {
            sponsor: "b".into(),
            admission: 0,
            tag: Hash::default(),
        };
        let account = origin.address(&node.network());
        let mut it = WithAccount {
            node,
            mempool,
            account,
        };
        let (mandate, urls) = (it.mandate(0), Vec::new());
        it.close(&[&it.sign(Act::Open(Opening {
            origin,
            mandate,
            urls,
        }))]);
        it
    }

    fn mandate(&self, serial: u32) -> Mandate {
        Mandate::sign(&secret("b"), &self.account, "b", serial, key("holder"))
    }

    fn now_ms(&self) -> u64 {
        self.node.view().state.tip().close_time_ms
    }

    fn sign(&self, act: Act) -> Payment {
        let draft = Action {
            account: self.account,
            act,
        }
        .draft(self.now_ms() + 5_000);
        draft
            .sign(&self.node.network(), &[&secret("holder")])
            .unwrap()
    }

    /// Any two of these conflict.
    fn append(&self, number: usize) -> Payment {
        let records = number.to_le_bytes().into();
        self.sign(Act::Append(Append {
            records,
            ..Append::default()
        }))
    }

    fn take_on(&mut self, payment: &Payment) {
        let checked = self.node.checked(payment);
        self.mempool.take_on(
            &self.node.view(),
            checked,
            payment.clone(),
            super::Origin::Client,
        );
    }

    fn answer_at_once(&mut self, payment: &Payment) -> Option<Answer> {
        let mut checked = self.node.checked(payment);
        let answer = self
            .mempool
            .answer_at_once(&mut self.node.cx(), payment, &mut checked);
        answer.unwrap()
    }

    /// Closes a ledger that has `payments` in another firm's lane, and returns the answers that clients get.
    fn close(&mut self, payments: &[&Payment]) -> Vec<(Hash, Answer)> {
        let batch = self.node.batch("c-1", Vec::new(), payments);
        let ledger = self.node.close(vec![batch]);
        (self.mempool.on_ledger(&mut self.node.cx(), &ledger, PACE)).unwrap();
        let answers = self.node.effects().into_iter().flat_map(|it| match it {
            Effect::Answers(answers) => answers,
            _ => Vec::new(),
        });
        answers.collect()
    }
}

#[test]
fn an_append_is_answered_by_the_ledger_that_accepts_it_and_so_is_each_copy() {
    let mut it = WithAccount::new();
    let (append, rival) = (it.append(0), it.append(1));
    let (id, confirmed) = (
        it.node.id(&append),
        Answer::Confirmed {
            ledger: 2,
            first_output: 4,
        },
    );
    it.take_on(&append);
    assert_eq!(it.close(&[&append]), [(id, confirmed)]);

    assert!(
        it.mempool
            .may_have_answer(&it.node.view(), append.view(), &id)
    );
    assert_eq!(it.answer_at_once(&append), Some(confirmed));
    let conflict = Answer::Rejected(Rejection::Conflict { append: 1 });
    assert_eq!(it.answer_at_once(&rival), Some(conflict));
}

#[test]
fn an_account_has_a_bounded_number_pending_and_a_new_key_gets_past_them() {
    let mut it = WithAccount::new();
    for number in 0..MAX_PENDING_ACTIONS {
        assert_eq!(it.mempool.conflict(&it.append(number)), None);
        it.take_on(&it.append(number));
    }
    let one_more = it.append(MAX_PENDING_ACTIONS);
    assert_eq!(it.mempool.conflict(&one_more), Some(TryLater::AccountBusy));
    let rekeying = it.sign(Act::Rekey(Rekeying {
        mandate: it.mandate(1),
    }));
    assert_eq!(it.mempool.conflict(&rekeying), None);
    assert_eq!(it.close(&[&it.append(0)]).len(), 1);
    assert_eq!(it.mempool.conflict(&one_more), None);
}

#[test]
fn the_network_does_not_rest_past_the_lapse_of_an_entry() {
    let mut it = WithAccount::new();
    let (transfer, initiator, expiry_ms) = (Hash::default(), it.account, it.now_ms() + 4_000);
    let steps = vec![Step::Authorize {
        transfer,
        initiator,
        expiry_ms,
    }];
    it.close(&[&it.sign(Act::Append(Append {
        steps,
        ..Append::default()
    }))]);
    it.node.wait(expiry_ms - it.node.view().now.wall_ms);
    assert!(!it.mempool.wants_ledgers(&mut it.node.cx()));
    it.node.wait(1);
    assert!(it.mempool.wants_ledgers(&mut it.node.cx()));
}
