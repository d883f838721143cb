//! What a component needs in order to be tested alone: a view and a context, with no router and no other component.
//!
//! The network has the firms `a` to `e`, each with one validator that needs four of the five. So two peers block a node,
//! and one does not. The node under test is [`ME`], and it has a link to each of [`PEERS`].

mod store;

use std::sync::Arc;

use trellis_ledger::trust::{NetworkFile, Notice, Restarts};
use trellis_ledger::{
    Asset, Batch, Genesis, Hash, Ledger, NEWEST_PROTOCOL, Output, Payment, PaymentBuilder,
    PublicKey, SecretKey, State, check_batches,
};

use self::store::MemoryStore;
use crate::context::{Context, Shared, View};
use crate::{Config, Effect, Message, Now, Tuning};

pub const ME: &str = "a-1";
pub const PEERS: [&str; 4] = ["b-1", "c-1", "d-1", "e-1"];
pub const WINDOW: u64 = 4;
/// Every payment expires this long after the network was founded.
pub const LIFETIME_MS: u64 = 60_000;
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

fn genesis(outputs: &[Output]) -> Genesis {
    let mut text = format!("[charter]\nmax_open_slots = {WINDOW}\nsafety_margin = 1\n");
    for firm in ["a", "b", "c", "d", "e"] {
        text += &format!("[[firm]]\nname = '{firm}'\nvalidators = 1\n");
        text += "trusts = ['a', 'b', 'c', 'd', 'e']\nneed = 4\n";
    }
    let file = NetworkFile::parse(&text).unwrap();
    let mut genesis = Genesis {
        name: "test".into(),
        close_time_ms: FOUNDED_MS,
        map: file
            .to_map(secret, |node| format!("127.0.0.1:{}", 1 + node))
            .unwrap(),
        charter: file.charter,
        assets: vec![Asset {
            code: "USD".into(),
            decimals: 2,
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
        let outputs = vec![coin("alice"); 4];
        let genesis = genesis(&outputs);
        let now = Now {
            steady_ms: 10_000,
            wall_ms: FOUNDED_MS,
        };
        TestNode::start(
            State::at_genesis(&genesis),
            MemoryStore::new(genesis, outputs),
            now,
        )
    }

    fn start(state: State, store: MemoryStore, now: Now) -> TestNode {
        let config = Config {
            key: secret(ME),
            seed: [1; 32],
            override_amnesia_from: None,
            newest_protocol: NEWEST_PROTOCOL,
            restarts: Restarts::default(),
            tuning: Tuning::default(),
        };
        let mut shared = Shared::new(config, Box::new(store.clone()), state, now).unwrap();
        for peer in PEERS {
            shared.link_up(key(peer));
        }
        TestNode { shared, store, now }
    }

    /// Keeps only the state and the store.
    pub fn restarted(self) -> TestNode {
        TestNode::start(self.view().state.clone(), self.store, self.now)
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

    /// Begins a turn this much later.
    pub fn wait(&mut self, ms: u64) {
        self.now.steady_ms += ms;
        self.now.wall_ms += ms;
        self.shared.begin_turn(self.now);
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

    pub fn id(&self, payment: &Payment) -> Hash {
        payment.view().id(&self.network())
    }

    /// The next batch of `author`'s lane.
    pub fn batch(&self, author: &str, notices: Vec<Notice>, payments: &[&Payment]) -> Batch {
        let number = self.view().state.lane_tip(&key(author)) + 1;
        let bytes = payments.iter().flat_map(|it| it.bytes().to_vec()).collect();
        Batch::sign(&self.network(), &secret(author), number, notices, bytes).unwrap()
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
            self.shared.peers_mut().closed(&key(peer), &ledger.header);
        }
        self.shared.append(ledger, applied, None).unwrap()
    }
}
