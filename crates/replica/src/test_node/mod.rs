//! What a component needs in order to be tested alone: a view and a context, with no router and no other component.
//!
//! The network has the firms `a` to `e`, each with one validator that needs four of the five. So two peers block a node,
//! and one does not. The node under test is [`ME`], and it has a link to each of [`PEERS`].

mod a_links_end_overtakes_nothing;
mod a_stranded_ledger_contradicts_nothing;
mod old_ledgers_are_read_elsewhere;
mod replies_fit_in_a_message;
mod store;

use std::sync::Arc;

use trellis_ledger::trust::{Change, Edit, NetworkFile, Notice, Restarts, SignedEdit};
use trellis_ledger::{
    Amendment, Asset, Batch, Genesis, Hash, Ledger, NEWEST_PROTOCOL, Output, Payment,
    PaymentBuilder, PublicKey, SecretKey, State, check_batches,
};

use self::store::MemoryStore;
use crate::context::{Context, Shared, View};
use crate::{Config, Effect, Message, Now, Tuning};

pub const ME: &str = "a-1";
pub const PEERS: [&str; 4] = ["b-1", "c-1", "d-1", "e-1"];
pub const WINDOW: u64 = 4;
/// Every payment expires this long after the network was founded.
pub const LIFETIME_MS: u64 = 60_000;
/// A firm's table in the usual network.
pub const ALL_FIVE: &str = "validators = 1\ntrusts = ['a', 'b', 'c', 'd', 'e']\nneed = 4";
const FOUNDED_MS: u64 = 1_800_000_000_000;

/// The key of a node, of a firm's admin, or of a wallet.
pub fn secret(name: &str) -> SecretKey {
    let mut seed = [0; 32];
    seed[..name.len()].copy_from_slice(name.as_bytes());
    SecretKey::from_seed(seed)
}

pub fn key(name: &str) -> PublicKey {
    secret(name).public()
}

fn coin(owner: &str) -> Output {
    Output {
        owner: key(owner),
        asset: 0,
        amount: 100,
    }
}

/// `own` is firm `a`'s table, and `others` that of each other firm.
pub fn network_file(safety_margin: u32, own: &str, others: &str) -> NetworkFile {
    let mut text = format!(
        "[charter]\nmax_open_slots = {WINDOW}\nsafety_margin = {safety_margin}\nrollback_margin = 0\n"
    );
    for firm in ["a", "b", "c", "d", "e"] {
        let table = if firm == "a" { own } else { others };
        text += &format!("[[firm]]\nname = '{firm}'\n{table}\n");
    }
    NetworkFile::parse(&text).unwrap()
}

fn genesis(file: &NetworkFile, outputs: &[Output]) -> Genesis {
    let mut genesis = Genesis {
        name: "test".into(),
        close_time_ms: FOUNDED_MS,
        map: file
            .to_map(secret, |node| format!("127.0.0.1:{}", 1 + node))
            .unwrap(),
        charter: file.charter.clone(),
        assets: vec![Asset {
            code: "USD".into(),
            decimals: 2,
            freezable: false,
            issuer: key("mint"),
            supply: 0,
        }],
        output_count: 0,
        chunks: Vec::new(),
    };
    genesis.fund(outputs).unwrap();
    genesis
}

/// A message, and whom it was for.
pub struct Sent {
    pub to: Vec<PublicKey>,
    pub message: Message,
}

pub struct TestNode {
    shared: Shared,
    store: MemoryStore,
    now: Now,
}

impl TestNode {
    pub fn new() -> TestNode {
        TestNode::of(&network_file(1, ALL_FIVE, ALL_FIVE))
    }

    /// [`ME`] is the first firm's watcher, and has no link with that firm's validator.
    pub fn watcher() -> TestNode {
        let file = network_file(1, &format!("{ALL_FIVE}\nwatchers = 1"), ALL_FIVE);
        TestNode::with_map(&file, |map| {
            let nodes = &mut map.firms[0].nodes;
            (nodes[0].key, nodes[1].key) = (nodes[1].key, nodes[0].key);
        })
    }

    pub fn of(file: &NetworkFile) -> TestNode {
        TestNode::with_map(file, |_| ())
    }

    fn with_map(
        file: &NetworkFile,
        change: impl FnOnce(&mut trellis_ledger::trust::TrustMap),
    ) -> TestNode {
        let outputs = vec![coin("alice"); 4];
        let mut genesis = genesis(file, &outputs);
        change(&mut genesis.map);
        let now = Now {
            steady_ms: 10_000,
            wall_ms: FOUNDED_MS,
        };
        TestNode::start(
            State::at_genesis(&genesis),
            MemoryStore::new(genesis, outputs),
            now,
            None,
            Tuning::default(),
        )
    }

    fn start(
        state: State,
        store: MemoryStore,
        now: Now,
        override_amnesia_from: Option<u64>,
        tuning: Tuning,
    ) -> TestNode {
        let config = Config {
            key: secret(ME),
            seed: [1; 32],
            override_amnesia_from,
            newest_protocol: NEWEST_PROTOCOL,
            restarts: Restarts::default(),
            tuning,
        };
        let mut shared = Shared::new(config, Box::new(store.clone()), state, now).unwrap();
        for peer in PEERS {
            shared.link_up(key(peer));
        }
        TestNode { shared, store, now }
    }

    /// Keeps only the state and the store.
    pub fn restarted(self) -> TestNode {
        let state = self.view().state.clone();
        TestNode::start(state, self.store, self.now, None, Tuning::default())
    }

    /// Its log holds this ledger beyond a torn one.
    pub fn strand(&self, ledger: &Ledger) {
        self.store.strand(ledger.clone());
    }

    /// Restarts with that setting.
    pub fn override_amnesia_from(&mut self, slot: u64) {
        let (state, store) = (self.view().state.clone(), self.store.clone());
        *self = TestNode::start(state, store, self.now, Some(slot), Tuning::default());
    }

    /// Restarts as a node of a large network.
    pub fn use_forwarders(&mut self) {
        let (state, store) = (self.view().state.clone(), self.store.clone());
        let tuning = Tuning {
            spread_from_nodes: 0,
            ..Tuning::default()
        };
        *self = TestNode::start(state, store, self.now, None, tuning);
    }

    /// `peer` says that it has applied this ledger.
    pub fn reach(&mut self, peer: &str, sequence: u64) {
        self.shared.peers_mut().reached(&key(peer), sequence);
    }

    pub fn declines(&mut self, peer: &str, for_ms: u64) {
        let until_ms = self.view().now.steady_ms + for_ms;
        self.shared.peers_mut().is_far_behind(key(peer), until_ms);
    }

    pub fn hear(&mut self, peer: &str) {
        let now = self.view().now;
        self.shared.peers_mut().heard_from(now, &key(peer));
    }

    pub fn measure_round_trip(&mut self, peer: &str, ms: u64) {
        let sent_ms = self.now.wall_ms - ms;
        (self.shared.peers_mut()).measured(self.now, &key(peer), sent_ms, sent_ms + ms / 2);
    }

    /// Sets our wall clock forward or back.
    pub fn move_clock(&mut self, by_ms: i64) {
        self.now.wall_ms = self.now.wall_ms.saturating_add_signed(by_ms);
        self.shared.begin_turn(self.now);
    }

    /// With the time between slots, it is short of processor time.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.shared.set_lateness(u64::from(is_busy) * 2_400);
    }

    pub fn link_down(&mut self, peer: &str) {
        self.shared.link_down(&key(peer));
    }

    pub fn link_up(&mut self, peer: &str) {
        self.shared.link_up(key(peer));
    }

    pub fn view(&self) -> View<'_> {
        self.shared.view()
    }

    pub fn cx(&mut self) -> Context<'_> {
        self.shared.context()
    }

    pub fn network(&self) -> Hash {
        *self.view().network
    }

    /// How often the node itself has read seals from its log.
    pub fn seal_reads(&self) -> usize {
        self.store.seal_reads()
    }

    /// Begins a turn this much later.
    pub fn wait(&mut self, ms: u64) {
        self.now.steady_ms += ms;
        self.now.wall_ms += ms;
        self.shared.begin_turn(self.now);
    }

    /// In how long the node wants its next turn.
    pub fn next_turn_in_ms(&self) -> u64 {
        self.shared.deadline() - self.now.steady_ms
    }

    /// Those since the last call of this or of [`TestNode::sent`].
    pub fn effects(&mut self) -> Vec<Effect> {
        self.shared.take_effects()
    }

    pub fn sent(&mut self) -> Vec<Sent> {
        let as_sent = |effect| match effect {
            Effect::Send { to, message } => Some(Sent { to, message }),
            _ => None,
        };
        self.effects().into_iter().filter_map(as_sent).collect()
    }

    /// Alice gives `payee` one of her outputs, which are numbered 0 to 3.
    pub fn payment(&self, input: u64, payee: &str) -> Payment {
        let draft = PaymentBuilder {
            expiry_ms: FOUNDED_MS + LIFETIME_MS,
            inputs: vec![input],
            outputs: vec![coin(payee)],
            ..PaymentBuilder::default()
        };
        draft.sign(&self.network(), &[&secret("alice")]).unwrap()
    }

    /// Alice divides one of her outputs into equal `parts`.
    pub fn split(&self, input: u64, parts: u64) -> Payment {
        let mut part = coin("alice");
        part.amount /= parts;
        let draft = PaymentBuilder {
            expiry_ms: FOUNDED_MS + LIFETIME_MS,
            inputs: vec![input],
            outputs: vec![part; parts as usize],
            ..PaymentBuilder::default()
        };
        draft.sign(&self.network(), &[&secret("alice")]).unwrap()
    }

    pub fn id(&self, payment: &Payment) -> Hash {
        payment.view().id(&self.network())
    }

    pub fn checked(&self, payment: &Payment) -> trellis_ledger::Checked {
        trellis_ledger::check_payments(self.view().network, &[payment.view()])[0]
    }

    /// The next batch of `author`'s lane.
    pub fn batch(&self, author: &str, notices: Vec<Notice>, payments: &[&Payment]) -> Batch {
        let number = self.view().state.lane_tip(&key(author)) + 1;
        let bytes = payments.iter().flat_map(|it| it.bytes().to_vec()).collect();
        Batch::sign(&self.network(), &secret(author), number, notices, bytes).unwrap()
    }

    /// The firm's first edit.
    pub fn edit(&self, firm: &str, change: Change) -> Edit {
        Edit {
            network: self.network(),
            firm: firm.into(),
            serial: 1,
            expiry_ms: u64::MAX,
            follows: None,
            change,
        }
    }

    /// Closes ledgers until one has made this amendment, which every firm signs.
    pub fn amend(&mut self, amendment: Amendment) {
        let edit = self.edit("a", Change::Amend(amendment)).unsigned();
        let firms = ["a", "b", "c", "d", "e"].map(secret);
        self.endorse(firms.iter().fold(edit, |edit, firm| edit.signed_by(firm)));
    }

    /// Closes ledgers until one has made this change to the map.
    pub fn enact(&mut self, firm: &str, change: Change) {
        let map = self.view().roster().hash();
        self.endorse(self.edit(firm, change).unsigned().signed_by(&secret(firm)));
        assert_ne!(self.view().roster().hash(), map);
    }

    /// Closes ledgers until one has enacted this edit.
    pub fn endorse(&mut self, signed: SignedEdit) {
        let endorsement = Notice::Endorsement {
            edit: signed.edit.id(),
            map: self.view().roster().hash(),
        };
        let signed = Notice::Edit(Box::new(signed));
        self.close(vec![self.batch(ME, vec![signed], &[])]);
        let endorsed = PEERS.map(|peer| self.batch(peer, vec![endorsement.clone()], &[]));
        self.close(endorsed.into());
        (1..WINDOW).for_each(|_| drop(self.close(Vec::new())));
    }

    /// Applies a ledger of these batches that closes now, and that every peer has applied too.
    pub fn close(&mut self, batches: Vec<Batch>) -> Arc<Ledger> {
        let proposal = self
            .view()
            .state
            .propose(&secret(PEERS[0]), self.now.wall_ms, &batches);
        let checked = check_batches(&self.network(), &batches).concat();
        let (ledger, applied) = self
            .shared
            .apply_agreed(proposal, batches, &checked)
            .unwrap();
        for peer in PEERS {
            self.shared
                .peers_mut()
                .reached(&key(peer), ledger.header.sequence);
        }
        self.shared.append(ledger, None, applied, None).unwrap()
    }
}
