//! Liars act as one. They sign anything, see all that honest nodes have signed, and tell each node what they like.

use rand::RngExt;
use trellis_quorum::NodeId;
use trellis_scp::{Ballot, Signed, Statement, Value};

use super::maps::{Mask, members};
use super::network::{Message, Network};
use super::node::{BAD, GOOD, value};

/// The numbers of two values that only liars propose.
const LIARS_VALUES: std::ops::Range<usize> = 8..10;

impl Network<'_> {
    /// Sends one lie to some of the nodes, and returns those.
    pub fn lie(&mut self) -> Mask {
        let (liars, to) = (self.setting.liars, self.some_live_nodes());
        let Some(victim) = members(to).next().filter(|_| liars != 0) else {
            return 0;
        };
        let statement = self.draw_statement(victim);
        let signature = if self.rng.random_bool(0.1) { BAD } else { GOOD };
        let lies = members(liars).map(|it| Signed {
            node: NodeId(it as u16),
            statement,
            signature,
        });
        match (self.rng.random_range(0..3), statement) {
            (0, Statement::Accept(value)) => {
                lies.for_each(|it| self.send(to, Message::Seal(it.node, value)))
            }
            (0, _) => {
                let certificate = self.add_honest_signers(lies.collect()).into_iter();
                self.send(to, Message::Certificate(certificate.collect()));
            }
            _ => lies.for_each(|it| self.send(to, Message::Statement(it))),
        }
        to
    }

    /// Mostly one that `victim` could take for true.
    fn draw_statement(&mut self, victim: usize) -> Statement {
        let round = self.nodes[victim].slot.round();
        let round = match self.rng.random_range(0..16) {
            0 => u32::MAX - 1,
            1 => round.saturating_add(1),
            2 | 3 => self.rng.random_range(0..=round),
            _ => round,
        };
        let ballot = Ballot {
            round,
            value: self.draw_value(),
        };
        match self.rng.random_range(0..8) {
            0..3 => Statement::Prepare(ballot),
            3..5 => Statement::Commit(ballot),
            5 => Statement::Accept(ballot.value),
            _ => Statement::Request {
                round: round.saturating_add(1),
                locked_in: self.rng.random_range(0..=round) * self.rng.random_range(0..=1),
            },
        }
    }

    pub fn draw_value(&mut self) -> Value {
        let back = self.rng.random_range(0..8);
        let mut recent = self
            .signed
            .iter()
            .rev()
            .filter_map(|it| it.statement.value());
        let recent = recent.nth(back).filter(|_| self.rng.random_bool(0.7));
        recent.unwrap_or_else(|| value(self.rng.random_range(LIARS_VALUES)))
    }

    /// Adds the honest statements that go with the liars' own. Now and then it also adds what must spoil a certificate: a
    /// forgery, a statement that does not go with the others, or a signer twice.
    fn add_honest_signers(&mut self, mut signers: Vec<Signed>) -> Vec<Signed> {
        let (lie, trick) = (signers[0], self.rng.random_range(0..12));
        let fits = |it: &&Signed| match (it.statement, lie.statement) {
            _ if trick == 0 => it.statement.kind() == lie.statement.kind(),
            (Statement::Request { round, .. }, Statement::Request { round: wanted, .. }) => {
                round >= wanted
            }
            (theirs, ours) => theirs == ours,
        };
        for node in members(self.setting.map.all() & !self.setting.liars) {
            let node = NodeId(node as u16);
            match self.signed.iter().filter(|it| it.node == node).find(fits) {
                Some(signed) if self.rng.random_bool(0.9) => signers.push(*signed),
                None if trick == 1 => signers.push(Signed {
                    node,
                    signature: BAD,
                    ..lie
                }),
                None if trick == 2 => signers.push(lie),
                _ => {}
            }
        }
        signers
    }
}
