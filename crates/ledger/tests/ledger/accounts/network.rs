//! A network of protocol 2 with three accounts. After every ledger it checks what must always hold.

use std::cell::Cell;
use std::collections::BTreeMap;

use trellis_ledger::accounts::*;
use trellis_ledger::trust::{Change, Edit, Notice};
use trellis_ledger::*;

use crate::world::*;

/// It is freezable.
pub const EUR: AssetId = 2;
/// Each has an account of its own name, with this much of each asset.
pub const HOLDERS: [&str; 3] = ["north", "east", "south"];
pub const FUNDS: u64 = 1_000;
pub const GAP_MS: u64 = 3_000;

/// The results of one ledger, by the accounts' names.
pub type Ends = Vec<(String, Hash, Outcome)>;

#[derive(Clone)]
pub struct Network {
    pub world: World,
    pub ledgers: Vec<Ledger>,
    /// As the ledgers' effects alone give them.
    balances: BTreeMap<(PublicKey, AssetId), i128>,
    /// Makes each append differ from the others.
    written: Cell<u64>,
}

/// The name of an account's first signing key.
pub fn signer(name: &str) -> String {
    format!("{name}'s gateway")
}

pub fn origin(sponsor: &str, admission: u32, name: &str) -> AccountOrigin {
    AccountOrigin {
        sponsor: sponsor.into(),
        admission,
        tag: Hash(key(name).seed()),
    }
}

pub fn ends(list: &[(&str, Hash, Outcome)]) -> Ends {
    let owned = |&(name, id, outcome): &(&str, _, _)| (name.to_string(), id, outcome);
    list.iter().map(owned).collect()
}

impl Network {
    pub fn at_protocol(protocol: u16) -> Network {
        let mut charter = World::new().genesis.charter;
        charter.protocol = protocol;
        Network::with_charter(charter)
    }

    pub fn with_charter(charter: Charter) -> Network {
        Network {
            world: World::with_charter(charter),
            ledgers: Vec::new(),
            balances: BTreeMap::new(),
            written: Cell::new(0),
        }
    }

    pub fn new() -> Network {
        let mut net = Network::at_protocol(2);
        net.set_up();
        net
    }

    pub fn move_to_protocol_2(&mut self) {
        let mut charter = self.state().rulebook().charter.clone();
        charter.protocol = 2;
        self.pass(Change::Amend(Amendment::SetCharter(charter)), &[]);
    }

    /// Adds `EUR`, and opens and funds the accounts of `HOLDERS`.
    pub fn set_up(&mut self) {
        let euro = AssetRules {
            code: "EUR".into(),
            decimals: 2,
            freezable: true,
            issuer: key_set(1, &["mint"]),
        };
        self.pass(Change::Amend(Amendment::AddAsset(euro)), &["mint"]);
        self.accept(&HOLDERS.map(|name| self.opening(origin(name, 0, name), name, name)));
        let issues = [USD, KES, EUR]
            .map(|asset| change(asset, FUNDS, 0))
            .concat();
        self.accept(&HOLDERS.map(|name| self.order(name, issues.clone(), vec![])));
    }

    pub fn state(&self) -> &State {
        &self.world.state
    }

    /// The close time of the next ledger.
    pub fn now_ms(&self) -> u64 {
        self.state().tip().close_time_ms + GAP_MS
    }

    /// That of the account with this name, or else the one that a firm of this name would open for itself.
    pub fn address(&self, name: &str) -> PublicKey {
        let mut accounts = self.state().accounts().iter();
        let found = accounts.find(|(_, it)| it.profile().name == name);
        found.map_or_else(
            || origin(name, 0, name).address(&self.world.network),
            |it| *it.0,
        )
    }

    pub fn account(&self, name: &str) -> &Account {
        self.state().accounts().get(&self.address(name)).unwrap()
    }

    pub fn opening_action(&self, origin: AccountOrigin, name: &str, admin: &str) -> Action {
        let account = origin.address(&self.world.network);
        let opening = Opening {
            origin,
            mandate: Mandate::sign(&key(admin), &account, name, 0, key(&signer(name)).public()),
            urls: vec![format!("https://{name}.example:7500")],
        };
        let act = Act::Open(opening);
        Action { account, act }
    }

    pub fn opening(&self, origin: AccountOrigin, name: &str, admin: &str) -> Payment {
        self.sign(self.opening_action(origin, name, admin), &[&signer(name)])
    }

    pub fn rekeying(&self, name: &str, serial: u32, new: &str, admin: &str) -> Action {
        let account = self.address(name);
        let mandate = Mandate::sign(&key(admin), &account, name, serial, key(new).public());
        let act = Act::Rekey(Rekeying { mandate });
        Action { account, act }
    }

    pub fn draft(&self, action: Action) -> PaymentBuilder {
        action.draft(self.now_ms() + 60_000)
    }

    pub fn sign(&self, action: Action, signers: &[&str]) -> Payment {
        self.world.sign(self.draft(action), signers)
    }

    /// An append by a writer that has posted every ledger and has nothing in flight, once `edit` has changed it.
    pub fn append_action(&self, name: &str, edit: impl FnOnce(&mut Append)) -> Action {
        self.written.set(self.written.get() + 1);
        let account = self.address(name);
        let held = self.state().accounts().get(&account);
        let mut append = Append {
            basis: held.map(Account::basis).unwrap_or_default(),
            records: self.written.get().to_le_bytes().into(),
            ..Append::default()
        };
        edit(&mut append);
        let act = Act::Append(append);
        Action { account, act }
    }

    pub fn append_with(&self, name: &str, edit: impl FnOnce(&mut Append)) -> Payment {
        self.sign(self.append_action(name, edit), &[&signer(name)])
    }

    pub fn append(&self, name: &str, steps: Vec<Step>) -> Payment {
        self.append_with(name, |it| it.steps = steps)
    }

    /// An append with an issuer's orders, which the issuer signs too.
    pub fn order(&self, name: &str, changes: Vec<SupplyChange>, freezes: Vec<Freeze>) -> Payment {
        let mut draft = self.draft(self.append_action(name, |it| it.freezes = freezes));
        draft.supply_changes = changes;
        self.world.sign(draft, &[&signer(name), "mint"])
    }

    /// Each move is `(from, to, asset, amount)`. A payee that has no account is a wallet's key.
    pub fn terms(&self, moves: &[(&str, &str, AssetId, u64)]) -> Terms {
        let payee = |name| match self.state().accounts().get(&self.address(name)) {
            Some(_) => Payee::Account(self.address(name)),
            None => Payee::Address(key(name).public()),
        };
        let moves = moves.iter().map(|&(from, to, asset, amount)| Move {
            from: self.address(from),
            to: payee(to),
            asset,
            amount,
        });
        Terms {
            moves: moves.collect(),
            expiry_ms: self.now_ms() + 10 * GAP_MS,
            reference: Vec::new(),
        }
    }

    /// An append that initiates one transfer, and that transfer's id.
    pub fn initiation(&self, name: &str, terms: Terms) -> (Payment, Hash) {
        let append = self.append(name, vec![Step::Initiate(terms)]);
        let id = self.transfer_ids(&append)[0];
        (append, id)
    }

    pub fn transfer_ids(&self, payment: &Payment) -> Vec<Hash> {
        let Some(Action {
            account,
            act: Act::Append(append),
        }) = payment.view().action()
        else {
            panic!("it is no append");
        };
        let transfers = append.transfers(account, self.world.id(payment));
        transfers
            .map(|it| it.id(&self.world.network).unwrap())
            .collect()
    }

    /// It lasts for the next ledger and the one after.
    pub fn authorize(&self, transfer: Hash, initiator: &str) -> Step {
        Step::Authorize {
            transfer,
            initiator: self.address(initiator),
            expiry_ms: self.now_ms() + GAP_MS,
        }
    }

    pub fn authorization(&self, name: &str, transfer: Hash, initiator: &str) -> Payment {
        self.append(name, vec![self.authorize(transfer, initiator)])
    }

    pub fn judge(&self, payment: &Payment) -> Result<(), Rejection> {
        self.world.judge_at(payment, self.now_ms())
    }

    /// Closes a ledger that must apply all of `payments`.
    pub fn accept(&mut self, payments: &[Payment]) -> Ends {
        let ledger = self.close(payments);
        for (payment, is_applied) in ledger.payments() {
            assert!(is_applied, "{:?}", self.judge(&payment.to_payment()));
        }
        self.ends_in(&ledger)
    }

    /// Requires `payment` to be judged so, and a ledger to pass over it.
    #[track_caller]
    pub fn refuse(&self, payment: &Payment, rejection: Rejection) {
        assert_eq!(self.judge(payment), Err(rejection));
        assert!(!self.clone().takes(payment));
    }

    pub fn takes(&mut self, payment: &Payment) -> bool {
        self.close(std::slice::from_ref(payment))
            .results
            .is_applied(0)
    }

    pub fn close(&mut self, payments: &[Payment]) -> Ledger {
        self.close_batches(self.batches("north-1", payments))
    }

    /// The lane's next batches, as few as hold `payments`.
    pub fn batches(&self, lane: &str, payments: &[Payment]) -> Vec<Batch> {
        let (author, mut lists) = (key(lane), vec![Vec::new()]);
        for payment in payments {
            if lists.last().unwrap().len() + payment.bytes().len() > MAX_BATCH_BYTES {
                lists.push(Vec::new());
            }
            lists.last_mut().unwrap().extend(payment.bytes());
        }
        let numbered = lists
            .into_iter()
            .zip(self.state().lane_tip(&author.public()) + 1..);
        let sign = |(list, number)| Batch::sign(&self.world.network, &author, number, vec![], list);
        numbered.map(|it| sign(it).unwrap()).collect()
    }

    pub fn close_batches(&mut self, batches: Vec<Batch>) -> Ledger {
        let before = self.state().clone();
        let ledger = self.world.close_batches(batches);
        self.check(before, &ledger);
        self.ledgers.push(ledger.clone());
        ledger
    }

    /// Enacts a motion that the three `HOLDERS` and `others` sign.
    pub fn pass(&mut self, change: Change, others: &[&str]) {
        let governance = self.state().governance();
        let edit = Edit {
            network: self.world.network,
            firm: "north".into(),
            serial: self.state().tip().sequence + 1,
            expiry_ms: u64::MAX,
            follows: governance.decisions().precedent(&change),
            change,
        };
        let (id, map) = (edit.id(), self.state().roster().hash());
        let signers = HOLDERS.iter().chain(others);
        let signed = signers.fold(edit.unsigned(), |it, name| it.signed_by(&key(name)));
        let notices = vec![
            Notice::Edit(signed.into()),
            Notice::Endorsement { edit: id, map },
        ];
        let batch = |name: &&str| self.world.batch(name, notices.clone(), &[]);
        self.close_batches(VALIDATORS[..5].iter().map(batch).collect());
        let stage = self.state().governance().motions()["north"].stage;
        assert!(matches!(stage, trust::Stage::Enacted { .. }), "{stage:?}");
    }

    pub fn ends_in(&self, ledger: &Ledger) -> Ends {
        let name = |account| {
            &self
                .state()
                .accounts()
                .get(&account)
                .unwrap()
                .profile()
                .name
        };
        let end = |effect| match effect {
            Effect::Ended {
                account,
                transfer,
                outcome,
            } => Some((name(account).clone(), transfer, outcome)),
            _ => None,
        };
        ledger
            .effects(&self.world.network)
            .filter_map(end)
            .collect()
    }

    fn check(&mut self, mut before: State, ledger: &Ledger) {
        let stored: Ledger = borsh::from_slice(&encode(ledger)).unwrap();
        stored.check_body().unwrap();
        let replayed = before.replay(&stored).unwrap();
        assert_eq!(
            replayed.confirmations,
            ledger.confirmations(&self.world.network)
        );
        // Going on from a snapshot shows that it holds all that later ledgers depend on.
        self.world.state = borsh::from_slice(&encode(self.state())).unwrap();
        assert_eq!(encode(&before), encode(self.state()));
        self.post(ledger);

        let state = self.state();
        let mut totals = vec![0; state.supplies().len()];
        for number in state.spent().unspent_in(0..state.tip().output_count) {
            let output = self.world.outputs[number as usize];
            totals[usize::from(output.asset)] += output.amount;
        }
        let mut held = BTreeMap::new();
        for (address, account) in state.accounts().iter() {
            for (&asset, &balance) in account.balances() {
                totals[usize::from(asset)] += balance;
                held.insert((*address, asset), i128::from(balance));
            }
        }
        assert_eq!(totals, state.supplies(), "money is not conserved");
        assert_eq!(
            held, self.balances,
            "the effects do not explain the balances"
        );
    }

    fn post(&mut self, ledger: &Ledger) {
        let mut add = |account, asset, amount: i128| {
            *self.balances.entry((account, asset)).or_default() += amount;
        };
        for effect in ledger.effects(&self.world.network) {
            match effect {
                Effect::Applied { payment, .. } => {
                    for (it, account) in payment
                        .supply_changes()
                        .filter_map(|it| Some((it, payment.account()?)))
                    {
                        add(
                            account,
                            it.asset,
                            i128::from(it.issued) - i128::from(it.redeemed),
                        );
                    }
                }
                Effect::Settled { transfer, .. } => {
                    for it in transfer.terms.moves {
                        add(it.from, it.asset, -i128::from(it.amount));
                        if let Payee::Account(to) = it.to {
                            add(to, it.asset, it.amount.into());
                        }
                    }
                }
                Effect::Credited { number, output } => {
                    assert_eq!(self.world.outputs[number as usize], output);
                    add(output.owner, output.asset, output.amount.into());
                }
                Effect::Ended { .. } | Effect::Expelled { .. } => {}
            }
        }
        self.balances.retain(|_, balance| *balance != 0);
    }
}
