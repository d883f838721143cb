//! A network in memory that closes ledgers by the real rules, the firms on it, and their requests. The gateway's tests and
//! its benchmark use this file too.
#![allow(dead_code)]

#[path = "rehearsal.rs"]
mod rehearsal;

use std::cell::Cell;
use std::convert::Infallible;

use trellis_books::records::{Profile, *};
use trellis_books::rows::{Head, Link};
use trellis_books::*;
use trellis_ledger::accounts::*;
use trellis_ledger::trust::{self, NamedQuorumSet, Node, Role, TrustMap};
use trellis_ledger::*;

/// That in which accounts are opened. The test `books_2` is all of `books` again, in version 2.
pub const VERSION: RecordsVersion = match env!("CARGO_CRATE_NAME").as_bytes() {
    b"books_2" => RecordsVersion::Two,
    _ => RecordsVersion::One,
};
/// Both can be frozen.
pub const USD: AssetId = 0;
pub const KES: AssetId = 1;
pub const GAP_MS: u64 = 1_000;
pub const LIFETIME_MS: u64 = 8 * GAP_MS;
/// It is the network's one member, and sponsors every account.
pub const MEMBER: &str = "member";
pub const NORTH: Firm = Firm("north");
pub const DESK: Firm = Firm("desk");
pub const EAST: Firm = Firm("east");
/// What each of the wallet's outputs holds. Those with even numbers are in `USD`.
pub const WALLET_OUTPUT: u64 = 1 << 40;

const NAMES: Domain = Domain::new("trellis/test-name");

pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(NAMES.hash_of(name).0)
}

pub fn id(name: &str) -> Id {
    Id::of(NAMES.hash_of(name))
}

pub fn text(text: &str) -> Text {
    Text::new(text).unwrap()
}

/// A customer's id, or `POOL/ACCOUNT`.
pub fn party(key: &str) -> Party {
    let (customer, account) = Party::split_key(key);
    Party::new(text(customer), account.map(text))
}

pub fn usd(amount: u64) -> Money {
    Money { asset: USD, amount }
}

pub fn kes(amount: u64) -> Money {
    Money { asset: KES, amount }
}

#[derive(Clone)]
pub struct Network {
    pub genesis: Genesis,
    pub hash: Hash,
    pub state: State,
    pub outputs: Vec<Output>,
    /// From ledger 1.
    pub ledgers: Vec<Ledger>,
    start: Link,
    used_pairs: Cell<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Firm(pub &'static str);

impl Network {
    /// The wallet, which is also the issuer, can make this many payments.
    pub fn new(payments: usize) -> Network {
        Network::with_outputs(payments, &[])
    }

    /// The genesis has `others` after the wallet's outputs.
    pub fn with_outputs(payments: usize, others: &[Output]) -> Network {
        let asset = |code: &str| Asset {
            code: code.into(),
            decimals: 2,
            freezable: true,
            issuer: key("wallet").public(),
            supply: 0,
        };
        let member = trust::Firm {
            name: MEMBER.into(),
            admin: key(MEMBER).public(),
            trusts: NamedQuorumSet::of_firms(1, [MEMBER]),
            nodes: vec![Node::new(
                MEMBER,
                "validator",
                Role::Validator,
                "validator.example:7400",
                &key("validator"),
            )],
        };
        let mut genesis = Genesis {
            name: "books".into(),
            close_time_ms: 20_000 * DAY_MS,
            charter: Charter {
                protocol: match VERSION {
                    RecordsVersion::One => ACCOUNTS_PROTOCOL,
                    RecordsVersion::Two => GUARDS_PROTOCOL,
                },
                ..Charter::default()
            },
            assets: vec![asset("USD"), asset("KES")],
            map: TrustMap {
                firms: vec![member],
            },
            output_count: 0,
            chunks: Vec::new(),
        };
        let owner = key("wallet").public();
        let outputs = [USD, KES]
            .map(|asset| Output {
                owner,
                asset,
                amount: WALLET_OUTPUT,
            })
            .repeat(payments);
        let outputs = [&outputs, others].concat();
        genesis.fund(&outputs).unwrap();
        let state = State::at_genesis(&genesis);
        Network {
            hash: genesis.hash(),
            start: Link::of(state.tip()),
            genesis,
            state,
            outputs,
            ledgers: Vec::new(),
            used_pairs: Cell::new(0),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.state.tip().close_time_ms
    }

    pub fn id(&self, payment: &Payment) -> Hash {
        payment.view().id(&self.hash)
    }

    pub fn close(&mut self, payments: &[Payment]) -> &Ledger {
        self.close_after(GAP_MS, payments)
    }

    /// It must take them all.
    #[track_caller]
    pub fn accept(&mut self, payments: &[Payment]) {
        let taken = Vec::from_iter(
            self.close(payments)
                .payments()
                .map(|(_, is_applied)| is_applied),
        );
        assert_eq!(taken, vec![true; payments.len()]);
    }

    pub fn close_after(&mut self, gap_ms: u64, payments: &[Payment]) -> &Ledger {
        let (author, mut lists) = (key("validator"), vec![Vec::new()]);
        for payment in payments {
            if lists.last().unwrap().len() + payment.bytes().len() > MAX_BATCH_BYTES {
                lists.push(Vec::new());
            }
            lists.last_mut().unwrap().extend(payment.bytes());
        }
        let numbered = lists
            .into_iter()
            .zip(self.state.lane_tip(&author.public()) + 1..);
        let sign = |(list, number)| Batch::sign(&self.hash, &author, number, vec![], list).unwrap();
        let batches = Vec::from_iter(numbered.map(sign));
        let proposal = self
            .state
            .propose(&author, self.now_ms() + gap_ms, &batches);
        let checked = check_batches(&self.hash, &batches).concat();
        let read = |number| Ok::<_, Infallible>(self.outputs[number as usize]);
        let (ledger, applied) = self.state.close(proposal, batches, &checked, read).unwrap();
        (self.outputs).extend(applied.created.as_chunks().0.iter().map(Output::from_bytes));
        self.ledgers.push(ledger);
        self.ledgers.last().unwrap()
    }

    pub fn unspent(&self) -> impl Iterator<Item = (u64, Output)> {
        let numbers = self
            .state
            .spent()
            .unspent_in(0..self.state.tip().output_count);
        numbers.map(|number| (number, self.outputs[number as usize]))
    }

    fn wallets_draft(
        &self,
        owners: &[PublicKey],
        Money { asset, amount }: Money,
    ) -> PaymentBuilder {
        let pair = self.used_pairs.replace(self.used_pairs.get() + 1);
        let paid = owners.iter().map(|&owner| Output {
            owner,
            asset,
            amount,
        });
        let change = Output {
            owner: key("wallet").public(),
            asset,
            amount: WALLET_OUTPUT - amount * owners.len() as u64,
        };
        PaymentBuilder {
            expiry_ms: self.now_ms() + LIFETIME_MS,
            inputs: vec![2 * pair + u64::from(asset)],
            outputs: paid.chain([change]).collect(),
            ..PaymentBuilder::default()
        }
    }

    /// The wallet pays that much to each.
    pub fn deposit(&self, owners: &[PublicKey], money: Money) -> Payment {
        self.wallets_draft(owners, money)
            .sign(&self.hash, &[&key("wallet")])
            .unwrap()
    }

    pub fn freeze(&self, owner: PublicKey, asset: AssetId, frozen: bool) -> Payment {
        let mut draft = self.wallets_draft(&[], usd(0));
        draft.freezes.push(Freeze {
            asset,
            owner,
            frozen,
        });
        draft.sign(&self.hash, &[&key("wallet")]).unwrap()
    }

    pub fn spend(&self, number: u64, holder: &SecretKey, to: PublicKey) -> Payment {
        let draft = PaymentBuilder {
            expiry_ms: self.now_ms() + LIFETIME_MS,
            inputs: vec![number],
            outputs: vec![Output {
                owner: to,
                ..self.outputs[number as usize]
            }],
            ..PaymentBuilder::default()
        };
        draft.sign(&self.hash, &[holder]).unwrap()
    }

    /// One for each output that the customer has.
    pub fn sweeps(&self, firm: Firm, customer: &str) -> Vec<Payment> {
        let holder = firm.customer(customer);
        let held = self.unspent().filter(|(_, it)| it.owner == holder.public());
        held.map(|(number, _)| self.spend(number, &holder, self.address(firm)))
            .collect()
    }

    pub fn address(&self, firm: Firm) -> PublicKey {
        firm.origin().address(&self.hash)
    }

    pub fn empty_head(&self, firm: Firm) -> Head {
        Head::new(self.address(firm), self.start)
    }

    pub fn opening(&self, firm: Firm) -> Payment {
        let (origin, mandate) = (firm.origin(), self.mandate(firm, 0));
        let opening = Opening {
            origin,
            mandate,
            urls: Vec::new(),
        };
        self.act(firm, Act::Open(opening), &[0])
    }

    /// To the seed with this number, from the one before.
    pub fn rekeying(&self, firm: Firm, seed: u32) -> Payment {
        let mandate = self.mandate(firm, seed);
        self.act(firm, Act::Rekey(Rekeying { mandate }), &[seed - 1, seed])
    }

    /// From version 1 of the first seed's keys to version 2.
    pub fn upgrading(&self, firm: Firm) -> Payment {
        let [old, new] = [RecordsVersion::One, RecordsVersion::Two].map(|it| firm.keys_in(it, 0));
        let account = self.address(firm);
        let mandate = Mandate::sign(&key(MEMBER), &account, firm.0, 1, new.view.signer);
        let act = Act::Rekey(Rekeying { mandate });
        let draft = Action { account, act }.draft(self.now_ms() + LIFETIME_MS);
        draft
            .sign(&self.hash, &[&old.signing, &new.signing])
            .unwrap()
    }

    fn mandate(&self, firm: Firm, seed: u32) -> Mandate {
        let signer = firm.keys(seed).view.signer;
        Mandate::sign(&key(MEMBER), &self.address(firm), firm.0, seed, signer)
    }

    pub fn act(&self, firm: Firm, act: Act, seeds: &[u32]) -> Payment {
        let keys = Vec::from_iter(seeds.iter().map(|seed| firm.keys(*seed).signing));
        let account = self.address(firm);
        let draft = Action { account, act }.draft(self.now_ms() + LIFETIME_MS);
        draft.sign(&self.hash, &Vec::from_iter(&keys)).unwrap()
    }

    /// By someone who has seen every ledger.
    pub fn next_append(&self, firm: Firm, steps: Vec<Step>) -> Append {
        let basis = self
            .state
            .accounts()
            .get(&self.address(firm))
            .unwrap()
            .basis();
        Append {
            basis,
            steps,
            ..Append::default()
        }
    }

    /// With the first seed, and past every rule of deciding.
    pub fn forge(&self, firm: Firm, steps: Vec<Step>, records: &[Record]) -> Payment {
        let (append, expiry_ms) = (self.next_append(firm, steps), self.now_ms() + LIFETIME_MS);
        sign_append(
            &firm.keys(0),
            &self.hash,
            self.address(firm),
            append,
            records,
            expiry_ms,
        )
        .unwrap()
    }

    pub fn transfers_in(&self, append: &Payment) -> Vec<Transfer> {
        let (view, id) = (append.view(), self.id(append));
        view.append()
            .unwrap()
            .transfers(view.account().unwrap(), id)
            .collect()
    }

    pub fn terms(&self, moves: &[(Firm, Payee, Money)]) -> Terms {
        let moves = moves
            .iter()
            .map(|&(from, to, Money { asset, amount })| Move {
                from: self.address(from),
                to,
                asset,
                amount,
            });
        Terms {
            moves: moves.collect(),
            expiry_ms: self.now_ms() + LIFETIME_MS,
            reference: Vec::new(),
        }
    }

    pub fn party(&self, firm: Firm) -> Payee {
        Payee::Account(self.address(firm))
    }

    pub fn payout(
        &self,
        firm: Firm,
        key: &str,
        payer: &str,
        to: PublicKey,
        money: Money,
    ) -> Request {
        let terms = self.terms(&[(firm, Payee::Address(to), money)]);
        ordering(
            order(key, payer, Destination::Address(to), money),
            Some(terms),
        )
    }

    pub fn remittance(
        &self,
        from: Firm,
        key: &str,
        payer: &str,
        to: Firm,
        money: Money,
    ) -> Request {
        let terms = self.terms(&[(from, self.party(to), money)]);
        ordering(
            order(
                key,
                payer,
                Destination::Remittance { firm: text(to.0) },
                money,
            ),
            Some(terms),
        )
    }

    /// `DESK` gives twice as many shillings as it gets dollars.
    pub fn exchange(
        &self,
        from: Firm,
        key: &str,
        payer: &str,
        to: Firm,
        dollars: u64,
        quote: &str,
    ) -> Request {
        let (paid, received) = (usd(dollars), kes(2 * dollars));
        let terms = self.terms(&[
            (from, self.party(DESK), paid),
            (DESK, self.party(to), received),
        ]);
        let order = order(
            key,
            payer,
            Destination::Remittance { firm: text(to.0) },
            paid,
        );
        ordering(
            Order {
                received,
                quote: Some(id(quote)),
                ..order
            },
            Some(terms),
        )
    }
}

impl Firm {
    pub fn seed(self, number: u32) -> [u8; 32] {
        NAMES.hash_of(&(self.0, number)).0
    }

    pub fn keys(self, seed: u32) -> AccountKeys {
        self.keys_in(VERSION, seed)
    }

    pub fn keys_in(self, version: RecordsVersion, seed: u32) -> AccountKeys {
        AccountKeys::of_version(&self.seed(seed), version)
    }

    fn origin(self) -> AccountOrigin {
        AccountOrigin {
            sponsor: MEMBER.into(),
            admission: 0,
            tag: AccountKeys::tag(&self.seed(0)),
        }
    }

    pub fn customer(self, id: &str) -> SecretKey {
        key(&format!("{} {id}", self.0))
    }

    pub fn profile(self, id: &str) -> Profile {
        Profile {
            id: text(id),
            address: self.customer(id).public(),
            seed: 0,
            accepts_remittances: true,
            details: None,
        }
    }
}

pub fn controls(customer: &str, blocked: bool, daily_limits: &[Money]) -> Controls {
    Controls {
        customer: text(customer),
        blocked,
        daily_limits: daily_limits.into(),
        written: Vec::new(),
    }
}

pub fn order(key: &str, payer: &str, to: Destination, paid: Money) -> Order {
    Order {
        key: Key {
            id: id(key),
            text: text(key),
            request: match (VERSION, NAMES.hash_of(&(payer, &to, paid))) {
                (RecordsVersion::One, whole) => whole,
                (RecordsVersion::Two, whole) => shortened(whole),
            },
            token: text("back-end"),
        },
        payer: party(payer),
        paid,
        to,
        received: paid,
        fee: 0,
        quote: None,
        reference: Vec::new(),
        details: None,
        purpose: None,
    }
}

pub fn ordering(order: Order, terms: Option<Terms>) -> Request {
    Request::Order(Box::new(Placement {
        terms,
        is_screened: true,
        ..Placement::new(order)
    }))
}

/// Between two customers of one firm.
pub fn payment(key: &str, payer: &str, payee: &str, money: Money) -> Request {
    ordering(
        order(key, payer, Destination::Customer(party(payee)), money),
        None,
    )
}

/// By the payee's firm, which gets the last move.
pub fn acceptance(transfer: &Transfer, sender: Firm, payee: &str) -> Request {
    let &Move { asset, amount, .. } = transfer.terms.moves.last().unwrap();
    let credit = Credit {
        customer: party(payee),
        money: Money { asset, amount },
        firm: text(sender.0),
        source: Source::Remittance {
            senders_id: id("the sender's"),
        },
        request: None,
        details: None,
    };
    Request::Authorize {
        transfer: transfer.clone(),
        trade: None,
        credit: Some(credit),
        is_screened: true,
        phone: None,
        settle_by_ms: None,
    }
}

/// By `DESK`, with the money of its customer `ann`.
pub fn trading(transfer: &Transfer, sender: Firm, quote: &str) -> Request {
    let dollars = transfer.terms.moves[0].amount;
    let trade = Trade {
        customer: text("ann"),
        gives: kes(2 * dollars),
        gets: usd(dollars),
        quote: id(quote),
        firm: text(sender.0),
    };
    Request::Authorize {
        transfer: transfer.clone(),
        trade: Some(trade),
        credit: None,
        is_screened: true,
        phone: None,
        settle_by_ms: None,
    }
}

/// As the gateway's own, for which any books are recent enough.
pub fn asked(requests: &[Request]) -> Vec<Asked> {
    requests.iter().cloned().map(Asked::from).collect()
}

/// One copy of a gateway, whose books are all in memory.
#[derive(Clone)]
pub struct Gateway {
    /// Whether each posting and decision is also tried with parts of the rows.
    pub rehearses: bool,
    pub books: Books,
    /// All that posting has added.
    pub history: Posted,
    pub reader: Reader,
    pub writer: Writer,
}

impl Gateway {
    /// With empty books, and that many seeds, each in both versions.
    pub fn new(net: &Network, firm: Firm, seeds: u32) -> Gateway {
        let in_both =
            |seed| [RecordsVersion::One, RecordsVersion::Two].map(|it| firm.keys_in(it, seed));
        let keys = Vec::from_iter((0..seeds).flat_map(in_both));
        let views = keys.iter().map(|it| it.view.clone()).collect();
        let mut writer = Writer::new(net.hash, keys, LIFETIME_MS);
        writer.freezable = vec![USD, KES];
        Gateway {
            rehearses: true,
            books: Books::whole(net.empty_head(firm)),
            history: Posted::default(),
            reader: Reader::new(net.hash, net.address(firm), views, 64),
            writer,
        }
    }

    /// Posts one run of up to that many ledgers.
    pub fn post_some(&mut self, net: &Network, ledgers: usize) -> Result<(), Stop> {
        if let known = self.reader.known()
            && known < self.books.head.addresses
        {
            let mut new = Vec::from_iter(
                self.books
                    .tables
                    .addresses
                    .rows()
                    .filter(|it| it.serial >= known),
            );
            new.sort_by_key(|it| it.serial);
            new.into_iter().for_each(|it| self.reader.learn(it));
        }
        let next = net
            .ledgers
            .iter()
            .skip(self.books.head.last.sequence as usize);
        let run = Vec::from_iter(next.take(ledgers).map(|it| self.reader.read(it)));
        if self.rehearses {
            rehearsal::rehearse(&mut self.books, |books| post(books, &run));
        }
        let posted = post(&mut self.books, &run).unwrap()?;
        self.books.commit();
        let now_ms = self.books.head.close_time_ms;
        let is_ours = |id: &Hash| self.writer.flights().iter().any(|it| it.id == *id);
        let is_overtaken = !posted.appends.iter().all(is_ours);
        (self.writer).release(|it| {
            is_overtaken
                || posted.appends.contains(&it.id)
                || it.payment.view().expiry_ms() <= now_ms
        });
        self.writer.note_freezes(&posted.freezes);
        self.history.entries.extend(posted.entries);
        self.history.events.extend(posted.events);
        self.history.alarms.extend(posted.alarms);
        self.history.erased.extend(posted.erased);
        Ok(())
    }

    pub fn catch_up(&mut self, net: &Network) -> Result<(), Stop> {
        while self.books.head.last.sequence < net.state.tip().sequence {
            self.post_some(net, usize::MAX)?;
        }
        Ok(())
    }

    pub fn decide(&mut self, requests: &[Request]) -> (Vec<Decision>, Option<Payment>) {
        self.decide_on_grounds(&asked(requests))
    }

    pub fn decide_on_grounds(&mut self, requests: &[Asked]) -> (Vec<Decision>, Option<Payment>) {
        let blocks = requests.iter().filter_map(Asked::block);
        blocks.for_each(|it| self.writer.blocks.owe(it));
        if self.rehearses {
            let decide =
                |books: &mut Books| Ok(self.writer.clone().decide(books, requests)?.decisions);
            rehearsal::rehearse(&mut self.books, decide);
        }
        let written = self.writer.decide(&mut self.books, requests).unwrap();
        (written.decisions, written.flight.map(|it| it.payment))
    }

    /// All of them must be recorded.
    #[track_caller]
    pub fn write(&mut self, requests: &[Request]) -> Payment {
        let (decisions, append) = self.decide(requests);
        assert_eq!(decisions, vec![Decision::Recorded; requests.len()]);
        append.unwrap()
    }

    pub fn changing(&self, change: Change) -> Request {
        Request::Change {
            change,
            since: self.books.head.last.sequence,
        }
    }

    pub fn answer(&mut self, key: &str) -> Option<Answer> {
        Some(self.books.tables.answers.get(&id(key))?.answer.clone())
    }

    pub fn balance(&mut self, customer: &str, asset: AssetId) -> rows::Balance {
        self.books.tables.balance(&text(customer), asset)
    }

    /// The head, and every row of every table.
    pub fn contents(&self) -> Vec<Vec<u8>> {
        fn all<R: Row>(table: &Table<R>) -> Vec<u8> {
            encode(&Vec::from_iter(table.rows()))
        }
        let it = &self.books.tables;
        vec![
            encode(&self.books.head),
            all(&it.customers),
            all(&it.addresses),
            all(&it.balances),
            all(&it.deposits),
            all(&it.answers),
            all(&it.transfers),
            all(&it.received),
            all(&it.claims),
            all(&it.reviews),
            all(&it.payouts),
            all(&it.payout_parts),
            all(&it.token_spending),
            all(&it.settings),
            all(&it.bases),
            all(&it.chunks),
            all(&it.intents),
            all(&it.refusals),
            all(&it.treasury_orders),
        ]
    }
}

pub fn policy(rules: Rules) -> Setting {
    policy_with(rules, Vec::new())
}

/// Each token has those `daily_limits`.
pub fn policy_with(rules: Rules, daily_limits: Vec<Money>) -> Setting {
    let grant = Grant {
        hash: Hash::default(),
        scopes: Vec::new(),
        daily_limits,
    };
    Setting::Policy(Box::new(Policy {
        tokens: ["back-end", "officer"]
            .map(|name| (text(name), grant.clone()))
            .into(),
        rules: Some(rules),
        ..Policy::default()
    }))
}
