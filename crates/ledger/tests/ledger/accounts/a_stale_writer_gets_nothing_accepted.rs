//! The conflict check.

use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;

impl Network {
    pub fn append_naming(&self, name: &str, others: &[Payment]) -> Payment {
        let mut names = Vec::from_iter(others.iter().map(|it| ShortId::of(&self.world.id(it))));
        names.sort();
        self.append_with(name, |it| it.names = names)
    }

    /// Appends of one writer that are all in flight together.
    pub fn in_flight(&self, name: &str, count: usize) -> Vec<Payment> {
        let mut appends = Vec::new();
        for _ in 0..count {
            appends.push(self.append_naming(name, &appends));
        }
        appends
    }
}

#[test]
fn of_two_copies_that_do_not_know_each_other_only_the_first_is_accepted() {
    let mut net = Network::new();
    let copies = [net.append("north", vec![]), net.append("north", vec![])];
    let ledger = net.close(&copies);
    assert!(ledger.results.is_applied(0) && !ledger.results.is_applied(1));
    net.refuse(&copies[1], Rejection::Conflict { append: 2 });
    net.accept(&[net.append("north", vec![])]);
    net.refuse(&copies[1], Rejection::Conflict { append: 2 });
}

#[test]
fn appends_in_flight_are_accepted_in_any_order_and_whichever_are_lost() {
    let net = Network::new();
    let appends = net.in_flight("north", 3);
    let orders: [&[usize]; 6] = [
        &[0, 1, 2],
        &[2, 1, 0],
        &[1, 2, 0],
        &[2, 0, 1],
        &[2],
        &[2, 0],
    ];
    for order in orders {
        let (mut together, mut apart) = (net.clone(), net.clone());
        let arrivals = Vec::from_iter(order.iter().map(|it| appends[*it].clone()));
        together.accept(&arrivals);
        arrivals.into_iter().for_each(|it| _ = apart.accept(&[it]));
        assert_eq!(
            together.account("north").basis(),
            apart.account("north").basis()
        );
    }
}

#[test]
fn an_append_that_was_given_up_is_never_accepted_beside_its_successor() {
    let mut net = Network::new();
    let [kept, given_up] = net.in_flight("north", 2).try_into().unwrap();
    let successor = net.append_naming("north", std::slice::from_ref(&kept));
    net.accept(&[successor, kept]);
    net.refuse(&given_up, Rejection::Conflict { append: 2 });
}

#[test]
fn an_append_is_accepted_once_and_a_copy_is_never_called_rejected_unasked() {
    let mut net = Network::new();
    let appends = net.in_flight("north", 2);
    net.accept(&appends);
    for append in &appends {
        net.refuse(append, Rejection::AlreadyDone);
    }
    assert!(Rejection::AlreadyDone.may_be_a_copy() && Rejection::BasisTooOld.may_be_a_copy());
}

#[test]
fn a_basis_must_be_a_true_prefix_of_the_log() {
    let mut net = Network::new();
    let (mut fork, first) = (net.clone(), net.append("north", vec![]));
    fork.accept(std::slice::from_ref(&first));
    let second = fork.append("north", vec![]);
    net.refuse(&second, Rejection::BasisAhead);
    assert!(!Rejection::BasisAhead.is_for_good());

    let mut level = net.clone();
    level.accept(&[first]);
    level.accept(std::slice::from_ref(&second));
    net.accept(&[net.append_with("north", |it| it.records.clear())]);
    net.refuse(&second, Rejection::FalseBasis);
}

#[test]
fn a_writer_computes_its_basis_from_the_ledgers_alone() {
    let mut net = Network::new();
    net.accept(&net.in_flight("north", 3));
    let mut basis = Basis::default();
    for (payment, _) in net.ledgers.iter().flat_map(Ledger::applied) {
        if let Some(Action {
            account,
            act: Act::Append(append),
        }) = payment.action()
            && account == net.address("north")
        {
            basis = basis.after(&payment.id(&net.world.network), &append.names);
        }
    }
    assert_eq!((basis.count, basis), (4, net.account("north").basis()));
}

#[test]
fn a_basis_from_before_the_remembered_appends_is_refused() {
    let mut net = Network::new();
    let late = net.append("north", vec![]);
    let (mut basis, mut appends) = (net.account("north").basis(), Vec::new());
    for _ in 0..=REMEMBERED_APPENDS {
        let names = vec![ShortId::of(&net.world.id(&late))];
        let append = net.append_with("north", |it| (it.basis, it.names) = (basis, names.clone()));
        basis = basis.after(&net.world.id(&append), &names);
        appends.push(append);
    }
    net.accept(&appends[..REMEMBERED_APPENDS]);
    assert_eq!(net.judge(&late), Ok(()));
    net.accept(&appends[REMEMBERED_APPENDS..]);
    net.refuse(&late, Rejection::BasisTooOld);
    net.refuse(&appends[0], Rejection::BasisTooOld);
}

#[test]
fn only_the_accounts_key_can_append_and_only_in_time() {
    let net = Network::new();
    let action = net.append_action("north", |_| {});
    for signers in [&[][..], &["north"], &[&signer("east")]] {
        net.refuse(
            &net.sign(action.clone(), signers),
            Rejection::WrongAccountKey,
        );
    }
    let expired = net
        .world
        .sign(action.draft(net.now_ms() - 1), &[&signer("north")]);
    net.refuse(&expired, Rejection::Expired);
    net.refuse(&net.append("west", vec![]), Rejection::UnknownAccount);
    assert!(
        !net.clone()
            .takes(&crate::world::damaged(&net.append("north", vec![])))
    );
}
