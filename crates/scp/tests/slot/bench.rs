//! One node, to which a test plays all the others by hand.

use std::sync::Arc;

use trellis_quorum::analysis::Parties;
use trellis_quorum::{Fbas, NodeId, QuorumSet};
use trellis_scp::{
    Ballot, Certificate, Config, Federation, Output, Saved, Signed, Slot, Statement, Timing, Value,
};

use crate::fuzzer::{Bodies, GOOD};

pub const X: Value = Value([1; 32]);
pub const Y: Value = Value([2; 32]);

pub fn prepare(round: u32, value: Value) -> Statement {
    Statement::Prepare(Ballot { round, value })
}

pub fn commit(round: u32, value: Value) -> Statement {
    Statement::Commit(Ballot { round, value })
}

pub fn request(round: u32, locked_in: u32) -> Statement {
    Statement::Request { round, locked_in }
}

pub fn signed(node: u16, statement: Statement) -> Signed {
    Signed {
        node: NodeId(node),
        statement,
        signature: GOOD,
    }
}

pub fn certificate(nodes: &[u16], statement: Statement) -> Certificate {
    nodes.iter().map(|it| signed(*it, statement)).collect()
}

pub fn needs(threshold: usize, nodes: std::ops::Range<u16>) -> QuorumSet {
    QuorumSet::flat(threshold, nodes.map(NodeId))
}

/// Each node is a firm.
pub fn federation(sets: Vec<QuorumSet>, margin: usize) -> Federation {
    let map = Arc::new(Fbas::new(sets));
    Federation::new(map.clone(), Parties::each_node(&map), margin)
}

/// Each input returns the statements that the node signs because of it.
pub struct Bench {
    pub config: Config,
    pub slot: Slot,
    pub bodies: Bodies,
    pub certificates_sent: Vec<Output>,
    pub journal: Saved,
    pub timing: Timing,
    now_ms: u64,
}

pub const TIMING: Timing = Timing {
    start_ms: Some(0),
    step_ms: 100,
    absent: trellis_quorum::NodeSet::EMPTY,
    down: trellis_quorum::NodeSet::EMPTY,
    overtime_ms: 0,
    leader_overtime_ms: 0,
};

impl Bench {
    /// Node 0 of four that each need three, with a margin of one.
    pub fn new() -> Bench {
        Bench::in_federation(federation(vec![needs(3, 0..4); 4], 1))
    }

    /// Node 0. Rounds 1 to 4 are led by nodes 1, 2, 3 and 0.
    pub fn in_federation(federation: Federation) -> Bench {
        let config = Config {
            federation: Arc::new(federation),
            node: NodeId(0),
            may_sign: true,
            leaders: [1, 2, 3, 0].map(NodeId).to_vec(),
        };
        Bench {
            slot: Slot::new(config.clone(), &Saved::default()),
            config,
            bodies: Bodies {
                held: u32::MAX,
                timely: u32::MAX,
                foreseen: 0,
            },
            certificates_sent: Vec::new(),
            journal: Saved::default(),
            timing: TIMING,
            now_ms: 0,
        }
    }

    /// It has voted to commit `X` in round 1.
    pub fn locked() -> Bench {
        let mut node = Bench::new();
        let said = node.hear(&[1, 2], prepare(1, X));
        assert_eq!(said, [prepare(1, X), commit(1, X)]);
        node
    }

    pub fn hear(&mut self, nodes: &[u16], statement: Statement) -> Vec<Statement> {
        (nodes.iter()).for_each(|it| self.slot.receive(signed(*it, statement), false));
        self.advance()
    }

    pub fn show(&mut self, certificate: Certificate) -> Vec<Statement> {
        self.slot.receive_certificate(certificate, &mut self.bodies);
        self.advance()
    }

    pub fn see_seals(&mut self, nodes: &[u16], value: Value) -> Vec<Statement> {
        (nodes.iter()).for_each(|it| self.slot.receive_seal(NodeId(*it), value));
        self.advance()
    }

    /// Lets a long time pass.
    pub fn wait(&mut self) -> Vec<Statement> {
        self.wait_for(1_000_000)
    }

    pub fn wait_for(&mut self, ms: u64) -> Vec<Statement> {
        self.now_ms += ms;
        self.advance()
    }

    pub fn restart(&mut self) -> Vec<Statement> {
        self.slot = Slot::new(self.config.clone(), &self.journal);
        self.advance()
    }

    pub fn advance(&mut self) -> Vec<Statement> {
        let mut said = Vec::new();
        for output in self
            .slot
            .advance(self.now_ms, &self.timing, &mut self.bodies)
        {
            match output {
                Output::Statement(_, signed) => said.push(signed.statement),
                Output::Certificate(..) => self.certificates_sent.push(output),
            }
        }
        if !said.is_empty() {
            self.journal = self.slot.saved();
        }
        said
    }
}
