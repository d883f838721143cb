//! The nodes, the messages between them, and the checks that hold at every step.

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use trellis_quorum::{NodeId, QuorumSet};
use trellis_scp::{
    Audience, Certificate, Federation, Kind, Output, Paths, Signed, Statement, Value,
};

use super::maps::{Mask, Setting, mask_of, members};
use super::node::{GOOD, Node, bit};

#[derive(Clone, Debug)]
pub enum Message {
    Statement(Signed),
    Certificate(Certificate),
    Seal(NodeId, Value),
    Pledge(NodeId, Value),
}

pub struct Network<'a> {
    pub setting: &'a Setting,
    pub rng: ChaCha8Rng,
    /// A liar has one too, which never runs.
    pub nodes: Vec<Node>,
    /// The honest nodes that have not died.
    pub live: Mask,
    /// Every message that was ever sent.
    pub messages: Vec<Message>,
    /// For each node, the messages that are on their way to it.
    pub in_flight: Vec<Vec<usize>>,
    /// Every statement that an honest node has signed. Liars see them all.
    pub signed: Vec<Signed>,
    pub paths: Paths,
    pub has_forked: bool,
    pub failure: Option<String>,
    is_traced: bool,
}

impl<'a> Network<'a> {
    pub fn new(setting: &'a Setting, rng: ChaCha8Rng, is_traced: bool) -> Network<'a> {
        let count = setting.map.sets.len();
        let mut network = Network {
            setting,
            rng,
            nodes: Vec::with_capacity(count),
            live: setting.map.all() & !setting.liars,
            messages: Vec::with_capacity(128),
            in_flight: vec![Vec::new(); count],
            signed: Vec::with_capacity(64),
            paths: Paths::default(),
            has_forked: false,
            failure: None,
            is_traced,
        };
        for (node, leaders) in (0..).zip(network.draw_leaders(&setting.federation)) {
            let federation = setting.federation.clone();
            (network.nodes).push(Node::new(federation, NodeId(node), leaders));
        }
        network.trace(|| {
            let (margin, liars) = (setting.margin, setting.liars);
            let sets = Vec::from_iter(setting.map.sets.iter().map(describe));
            let survivors = setting.restart.as_ref().map_or(0, |it| it.survivors);
            format!("{sets:?}\nmargin {margin}, liars {liars:#b}, survivors {survivors:#b}")
        });
        network
    }

    /// For each node, a first leader that the others may not share, and then every voter.
    pub fn draw_leaders(&mut self, federation: &Federation) -> Vec<Vec<NodeId>> {
        let mut voters = Vec::from_iter(federation.voters().iter());
        voters.shuffle(&mut self.rng);
        let (choices, rng) = (1 + usize::from(self.rng.random_bool(0.25)), &mut self.rng);
        let firsts = [(); 2].map(|_| voters[rng.random_range(0..voters.len())]);
        let list = |_| [&[firsts[rng.random_range(0..choices)]], &voters[..]].concat();
        self.setting.map.sets.iter().map(list).collect()
    }

    pub fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{}", line());
        }
    }

    pub fn fail(&mut self, what: String) {
        self.trace(|| what.clone());
        self.failure.get_or_insert(what);
    }

    pub fn has_restarted(&self) -> bool {
        self.nodes.iter().any(|it| it.has_installed_restart)
    }

    pub fn send(&mut self, to: Mask, message: Message) {
        self.trace(|| format!("    to {:?}: {message:?}", Vec::from_iter(members(to))));
        for node in members(to & self.live) {
            self.in_flight[node].push(self.messages.len());
        }
        self.messages.push(message);
    }

    pub fn deliver(&mut self, at: usize, message: usize) {
        self.trace(|| format!("{at} gets {:?}", self.messages[message]));
        let Node { slot, bodies, .. } = &mut self.nodes[at];
        match &self.messages[message] {
            // A statement that was relayed has been checked, and one from its signer's own link has not.
            Message::Statement(it) => {
                slot.receive(*it, it.signature == GOOD && message.is_multiple_of(3))
            }
            Message::Certificate(it) if slot.wants(it) => {
                slot.receive_certificate(it.clone(), bodies)
            }
            Message::Certificate(_) => {}
            Message::Seal(node, value) => slot.receive_seal(*node, *value),
            Message::Pledge(node, value) => slot.receive_pledge(*node, *value),
        }
    }

    /// One turn of a node: it runs the rules, syncs what it has signed, and sends.
    pub fn advance(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        if node.result().is_some() {
            return;
        }
        node.slot.propose(node.proposal);
        let outputs = (node.slot).advance(node.now_ms, &node.timing, &mut node.bodies);
        if outputs.iter().any(|it| matches!(it, Output::Statement(..))) {
            node.journal = node.slot.saved();
        }
        self.paths = self.paths | node.slot.paths();
        for output in outputs {
            let (to, message) = match output {
                Output::Certificate(to, it) => (to, Message::Certificate(it)),
                Output::Statement(to, it) => {
                    self.note_signed(it);
                    (to, Message::Statement(it))
                }
            };
            let to = match to {
                Audience::Only(nodes) => mask_of(nodes),
                Audience::Everyone | Audience::Dependents => self.live,
            };
            self.send(to & !(1 << at), message);
        }
        self.check_for_fork(at);
    }

    /// What `from` sends when `to` says that it is waiting.
    pub fn repair(&mut self, from: usize, to: usize) {
        let (helper, progress) = (&self.nodes[from], self.nodes[to].slot.progress());
        let (node, mut saved) = (helper.config.node, helper.slot.saved());
        if helper.seal.is_some() {
            saved = helper.journal.clone();
            for sealer in members(helper.seals_kept | 1 << from) {
                let value = self.nodes[sealer].seal.unwrap();
                self.send(1 << to, Message::Seal(NodeId(sealer as u16), value));
            }
        } else if helper.config.may_sign {
            let is_voter = (helper.config.federation.voters()).contains(NodeId(to as u16));
            for (statement, signature) in saved.statements {
                let signed = Signed {
                    node,
                    statement,
                    signature,
                };
                if is_voter || statement.kind() >= Kind::Commit {
                    self.send(1 << to, Message::Statement(signed));
                }
            }
        }
        for certificate in saved.certificates {
            if certificate.claim().is_some_and(|it| progress.lacks(it)) {
                self.send(1 << to, Message::Certificate(certificate));
            }
        }
    }

    fn note_signed(&mut self, new: Signed) {
        let (statement, node) = (new.statement, &mut self.nodes[new.node.index()]);
        if let Some(value) = statement
            .value()
            .filter(|_| statement.kind() == Kind::Prepare)
        {
            node.synced_bodies |= bit(value) & node.bodies.held;
        }
        if let Some((pledged, accepted)) = node.pledge.zip(statement.accepted())
            && pledged != accepted
        {
            self.fail(format!("a pledge of {pledged:?}, then {new:?}"));
        }
        let own = self.signed.iter().filter(|old| old.node == new.node);
        let contradicted = own
            .copied()
            .find(|old| old.statement.contradicts(&statement));
        if let Some(old) = contradicted.or_else(|| self.rival_of(new)) {
            self.fail(format!("rival statements: {old:?}, then {new:?}"));
        }
        self.signed.push(new);
    }

    /// Within the margin, once a value has a commit certificate or the liars could make one, honest nodes prepare no other
    /// in a later round and accept no other. A breach is a wedge in waiting, though few schedules would go on to find it.
    fn rival_of(&self, new: Signed) -> Option<Signed> {
        let value = new
            .statement
            .value()
            .filter(|_| self.setting.is_within_margin())?;
        let is_certain = |vote: Statement| {
            let voters = self.signed.iter().filter(|it| it.statement == vote);
            let voters = voters.fold(self.setting.liars, |all, it| all | 1 << it.node.0);
            self.setting.widest_map().greatest_quorum(voters) != 0
        };
        let is_rival = |old: &Signed| match (old.statement, new.statement) {
            (Statement::Accept(theirs), Statement::Accept(_)) => theirs != value,
            (Statement::Commit(it), Statement::Accept(_)) => {
                it.value != value && is_certain(old.statement)
            }
            (Statement::Commit(it), Statement::Prepare(later)) => {
                it.value != value && it.round < later.round && is_certain(old.statement)
            }
            _ => false,
        };
        self.signed.iter().copied().find(is_rival)
    }

    fn check_for_fork(&mut self, at: usize) {
        let Some(ours) = self.nodes[at].result() else {
            return;
        };
        self.trace(|| format!("{at} externalizes {ours:?}"));
        for other in 0..self.nodes.len() {
            if self.nodes[other].result().is_some_and(|it| it != ours) {
                self.has_forked = true;
                if !(self.setting.widest_map()).can_split(self.setting.liars, 1 << at, 1 << other) {
                    self.fail(format!("fork between {at} and {other}"));
                }
            }
        }
    }
}

fn describe(set: &QuorumSet) -> String {
    let nodes = set.nodes.iter().map(|it| it.0.to_string());
    match Vec::from_iter(nodes.chain(set.inner.iter().map(describe))).as_slice() {
        [only] => only.clone(),
        members => format!("{} of ({})", set.threshold, members.join(" ")),
    }
}
