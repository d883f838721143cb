//! An honest node: a slot, and the little of a replica that it needs around it.

use std::sync::Arc;

use trellis_quorum::NodeId;
use trellis_scp::{
    Config, Federation, Host, Saved, Signature, Signed, Slot, Statement, Timing, Validity, Value,
};

use super::maps::Mask;

/// Signatures are not computed. The liars are trusted to put the good one only on what was really signed.
pub const GOOD: Signature = Signature([1; 69]);
pub const BAD: Signature = Signature([0; 69]);

/// Values are numbered below 32, so that a set of them fits in a word.
pub fn value(number: usize) -> Value {
    Value([number as u8; 32])
}

pub fn bit(value: Value) -> u32 {
    1 << value.0[0]
}

/// The values whose bodies a node holds, and those that its clock allows.
#[derive(Clone, Copy, Default)]
pub struct Bodies {
    pub held: u32,
    pub timely: u32,
    /// Those that it must attest.
    pub foreseen: u32,
}

impl Host for Bodies {
    fn sign(&mut self, _: Statement) -> Signature {
        GOOD
    }

    fn verify(&mut self, statements: &[Signed]) -> Vec<bool> {
        statements.iter().map(|it| it.signature == GOOD).collect()
    }

    fn validity(&self, value: Value) -> Validity {
        match (self.held & bit(value), self.timely & bit(value)) {
            (0, _) => Validity::Unusable,
            (_, 0) => Validity::Early,
            _ => Validity::Valid,
        }
    }

    fn must_attest(&self, value: Value) -> bool {
        self.foreseen & bit(value) != 0
    }
}

pub struct Node {
    pub config: Config,
    pub slot: Slot,
    /// What is on disk. As in a replica, it is written only when the node signs.
    pub journal: Saved,
    /// This is on disk too.
    pub pledge: Option<Value>,
    pub bodies: Bodies,
    /// The bodies that are on disk, since it has voted to prepare them.
    pub synced_bodies: u32,
    pub proposal: Value,
    pub now_ms: u64,
    pub timing: Timing,
    /// Once it has closed the slot, it takes no further part but to show this and its journal's certificates.
    pub seal: Option<Value>,
    /// The peers whose seals it can pass on.
    pub seals_kept: Mask,
    pub has_installed_restart: bool,
}

impl Node {
    pub fn new(federation: Arc<Federation>, node: NodeId, leaders: Vec<NodeId>) -> Node {
        let config = Config {
            federation,
            node,
            may_sign: true,
            leaders,
        };
        Node {
            slot: Slot::new(config.clone(), &Saved::default()),
            config,
            journal: Saved::default(),
            pledge: None,
            bodies: Bodies::default(),
            synced_bodies: 0,
            proposal: value(node.index()),
            now_ms: 0,
            timing: Timing {
                start_ms: Some(0),
                step_ms: 100,
                overtime_ms: 300,
                leader_overtime_ms: 200,
                ..Timing::default()
            },
            seal: None,
            seals_kept: 0,
            has_installed_restart: false,
        }
    }

    pub fn restart(&mut self) {
        self.slot = Slot::new(self.config.clone(), &self.journal);
        if let Some(value) = self.pledge {
            self.slot.bind_to(value);
        }
        self.bodies.held = self.synced_bodies | bit(self.proposal);
        self.timing.start_ms = Some(self.now_ms);
    }

    pub fn deadline(&self) -> Option<u64> {
        (self.slot.deadline(&self.timing)).filter(|_| self.seal.is_none())
    }

    pub fn result(&self) -> Option<Value> {
        self.seal.or(self.slot.externalized())
    }
}
