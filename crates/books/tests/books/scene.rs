//! Three firms whose gateways post every ledger. After each, their books must match the ledger's state and rebuilt books.

use std::collections::BTreeMap;

use trellis_books::records::{Answer, Chunk, Reason, Setting, Status};
use trellis_books::rows::{Stage, Trouble};
use trellis_books::{Change, Decision, Request};
use trellis_ledger::accounts::Transfer;
use trellis_ledger::{AssetId, Payment};

use crate::network::*;

pub const FIRMS: [Firm; 3] = [NORTH, DESK, EAST];
pub const CUSTOMERS: [&str; 2] = ["ann", "bob"];
/// What each firm's `ann` begins with, in both assets.
pub const FUNDS: i128 = 100;

#[derive(Clone)]
pub struct Scene {
    pub net: Network,
    pub gateways: BTreeMap<Firm, Gateway>,
}

/// What a key has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Is {
    Undecided,
    Pending,
    Confirmed,
    Expired,
    Refused(Reason),
}

impl Is {
    pub fn of(answer: Option<&Answer>) -> Is {
        match answer {
            None => Is::Undecided,
            Some(Answer::Intent(_)) => Is::Confirmed,
            Some(Answer::Refused(refusal)) => Is::Refused(refusal.reason),
            Some(
                Answer::Order(_, progress)
                | Answer::Trade(_, progress)
                | Answer::Keyless(_, progress),
            ) => match progress.status {
                Status::Pending => Is::Pending,
                Status::Confirmed { .. } => Is::Confirmed,
                Status::Expired => Is::Expired,
            },
        }
    }
}

impl Scene {
    /// The accounts are open, and have no base.
    pub fn opened() -> Scene {
        let net = Network::new(400);
        let gateways = FIRMS.map(|firm| (firm, Gateway::new(&net, firm, 2))).into();
        let mut scene = Scene { net, gateways };
        scene.accept(&FIRMS.map(|firm| scene.net.opening(firm)));
        scene
    }

    pub fn new() -> Scene {
        let mut it = Scene::opened();
        let base = Vec::from_iter(Chunk::split(1, std::iter::empty()).map(Request::Base));
        let appends = FIRMS.map(|firm| it.at(firm).write(&base));
        it.accept(&appends);
        let appends = FIRMS.map(|firm| {
            let requests = CUSTOMERS.map(|id| it.at(firm).changing(Change::from(firm.profile(id))));
            it.at(firm).write(&requests)
        });
        it.accept(&appends);
        let owners = FIRMS.map(|firm| firm.customer("ann").public());
        it.accept(&[usd, kes].map(|money| it.net.deposit(&owners, money(FUNDS as u64))));
        it.accept(&FIRMS.map(|firm| it.net.sweeps(firm, "ann")).concat());
        it
    }

    pub fn at(&mut self, firm: Firm) -> &mut Gateway {
        self.gateways.get_mut(&firm).unwrap()
    }

    #[track_caller]
    pub fn accept(&mut self, payments: &[Payment]) {
        self.net.accept(payments);
        self.post();
    }

    pub fn pass_ms(&mut self, gap_ms: u64) {
        self.net.close_after(gap_ms, &[]);
        self.post();
    }

    pub fn post(&mut self) {
        for (firm, gateway) in &mut self.gateways {
            gateway.catch_up(&self.net).unwrap();
            check_against_the_ledger(gateway, &self.net);
            let mut rebuilt = Gateway::new(&self.net, *firm, 2);
            rebuilt.catch_up(&self.net).unwrap();
            assert!(
                rebuilt.contents() == gateway.contents(),
                "rebuilt books differ"
            );
            assert_eq!(rebuilt.history, gateway.history);
        }
    }

    /// Decides it, and closes a ledger with that. Returns the transfer that it initiates, if any.
    #[track_caller]
    pub fn record(&mut self, firm: Firm, request: Request) -> Option<Transfer> {
        let append = self.at(firm).write(&[request]);
        self.accept(std::slice::from_ref(&append));
        self.net.transfers_in(&append).pop()
    }

    #[track_caller]
    pub fn change(&mut self, firm: Firm, change: Change) {
        let request = self.at(firm).changing(change);
        self.record(firm, request);
    }

    pub fn set(&mut self, firm: Firm, setting: Setting) {
        self.change(firm, Change::Setting(setting));
    }

    /// What a request would become now. Nothing is left in flight.
    pub fn would(&mut self, firm: Firm, request: Request) -> Decision {
        self.at(firm).clone().decide(&[request]).0[0]
    }

    /// What an order comes to by itself.
    #[track_caller]
    pub fn outcome(&mut self, firm: Firm, request: Request) -> Is {
        let Request::Order(placement) = &request else {
            panic!("it is no order")
        };
        let key = placement.order.key.text.clone();
        self.record(firm, request);
        self.is(firm, key.as_str())
    }

    pub fn is(&mut self, firm: Firm, key: &str) -> Is {
        Is::of(self.at(firm).answer(key).as_ref())
    }

    /// Those of `ann`, `bob` and the suspense customer.
    pub fn amounts(&mut self, firm: Firm, asset: AssetId) -> [i128; 3] {
        ["ann", "bob", "_suspense"].map(|id| self.at(firm).balance(id, asset).amount)
    }

    pub fn troubles(&mut self, firm: Firm) -> Vec<Trouble> {
        let alarms = self.at(firm).history.alarms.iter();
        alarms.map(|it| it.trouble.clone()).collect()
    }
}

/// The law, from the rows and the validators' own state, and not from the sums that posting keeps.
pub fn check_against_the_ledger(gateway: &Gateway, net: &Network) {
    let (head, tables) = (&gateway.books.head, &gateway.books.tables);
    let account = net.state.accounts().get(&head.address).unwrap();
    assert_eq!(head.account.as_ref().unwrap().basis, account.basis());
    if head.stage != Stage::Live {
        return;
    }
    for deposit in tables.deposits.rows().flat_map(|it| &it.unswept) {
        assert!(net.unspent().any(|(number, _)| number == deposit.number));
    }
    for asset in [USD, KES] {
        let deposits = tables
            .deposits
            .rows()
            .flat_map(|it| &it.unswept)
            .filter(|it| it.money.asset == asset);
        let unswept: i128 = deposits.map(|it| i128::from(it.money.amount)).sum();
        let balances = || tables.balances.rows().filter(|it| it.asset == asset);
        assert_eq!(balances().map(|it| it.unswept).sum::<i128>(), unswept);
        assert_eq!(
            balances().map(|it| it.amount).sum::<i128>(),
            i128::from(account.balance(asset)) + unswept
        );
    }
}
