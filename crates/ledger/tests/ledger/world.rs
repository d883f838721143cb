//! A small network and its ledgers, in memory. The test vectors come from it, so a change here changes them.

use std::convert::Infallible;

use trellis_ledger::trust::{
    Change, Edit, Firm, Member, NamedQuorumSet, Node, Notice, Role, SignedEdit, TrustMap,
};
use trellis_ledger::*;

pub const USD: AssetId = 0;
pub const KES: AssetId = 1;
pub const FOUNDED_MS: u64 = 1_800_000_000_000;
pub const EXPIRY_MS: u64 = FOUNDED_MS + 60_000;
pub const VALIDATORS: [&str; 6] = [
    "north-1", "north-2", "north-3", "east-1", "south-1", "west-1",
];

/// The key whose seed is `name`, padded with zeros.
pub fn key(name: &str) -> SecretKey {
    let mut seed = [0; 32];
    seed[..name.len()].copy_from_slice(name.as_bytes());
    SecretKey::from_seed(seed)
}

pub fn key_set(need: u8, names: &[&str]) -> KeySet {
    KeySet::new(need, names.iter().map(|name| key(name).public()).collect()).unwrap()
}

pub fn output(owner: &str, asset: AssetId, amount: u64) -> Output {
    Output {
        owner: key(owner).public(),
        asset,
        amount,
    }
}

pub fn draft(inputs: &[u64], outputs: &[Output]) -> PaymentBuilder {
    PaymentBuilder {
        expiry_ms: EXPIRY_MS,
        inputs: inputs.into(),
        outputs: outputs.into(),
        ..Default::default()
    }
}

pub fn change(asset: AssetId, issued: u64, redeemed: u64) -> Vec<SupplyChange> {
    vec![SupplyChange {
        asset,
        issued,
        redeemed,
    }]
}

/// The same payment with one bit of its last signature flipped.
pub fn damaged(payment: &Payment) -> Payment {
    let mut bytes = payment.bytes().to_vec();
    let middle_of_signature = bytes.len() - 20;
    bytes[middle_of_signature] ^= 1;
    Payment::parse(bytes).unwrap()
}

fn firm(name: &str, trusts: NamedQuorumSet, nodes: &[&str]) -> Firm {
    let role = |node| {
        if VALIDATORS.contains(&node) {
            Role::Validator
        } else {
            Role::Watcher
        }
    };
    let nodes = nodes.iter().map(|node| {
        Node::new(
            name,
            node,
            role(*node),
            &format!("{node}.example:7400"),
            &key(node),
        )
    });
    Firm {
        name: name.into(),
        admin: key(name).public(),
        trusts,
        nodes: nodes.collect(),
    }
}

fn map() -> TrustMap {
    let three_of_four = || NamedQuorumSet::of_firms(3, ["north", "east", "south", "west"]);
    let others = Member::Group(NamedQuorumSet::of_firms(2, ["east", "south", "west"]));
    let nested = NamedQuorumSet {
        need: 2,
        members: vec![Member::Validator("north-1".into()), others],
    };
    let firms = vec![
        firm(
            "north",
            three_of_four(),
            &["north-1", "north-2", "north-3", "north-w1"],
        ),
        firm("east", three_of_four(), &["east-1"]),
        firm("south", three_of_four(), &["south-1"]),
        firm("west", nested, &["west-1"]),
    ];
    TrustMap { firms }
}

#[derive(Clone)]
pub struct World {
    pub genesis: Genesis,
    pub network: Hash,
    pub state: State,
    pub outputs: Vec<Output>,
}

impl World {
    pub fn new() -> World {
        World::with_window(1)
    }

    pub fn with_window(max_open_slots: u32) -> World {
        World::with_charter(Charter {
            ledger_ms: 0,
            max_open_slots,
            protocol: 1,
            ..Charter::default()
        })
    }

    pub fn with_charter(charter: Charter) -> World {
        let asset = |code: &str| Asset {
            code: code.into(),
            decimals: 2,
            freezable: false,
            issuer: key("mint").public(),
            supply: 0,
        };
        let mut genesis = Genesis {
            name: "vectors".into(),
            close_time_ms: FOUNDED_MS,
            charter,
            assets: vec![asset("USD"), asset("KES")],
            map: map(),
            output_count: 0,
            chunks: Vec::new(),
        };
        let outputs = vec![
            output("alice", USD, 10_000),
            output("alice", USD, 500),
            output("bob", USD, 2_000),
            output("desk", KES, 1_000_000),
            output("mint", USD, 1),
        ];
        genesis.fund(&outputs).unwrap();
        genesis.check().unwrap();
        World {
            network: genesis.hash(),
            state: State::at_genesis(&genesis),
            genesis,
            outputs,
        }
    }

    pub fn sign(&self, draft: PaymentBuilder, signers: &[&str]) -> Payment {
        let keys: Vec<SecretKey> = signers.iter().map(|name| key(name)).collect();
        draft
            .sign(&self.network, &keys.iter().collect::<Vec<_>>())
            .unwrap()
    }

    pub fn id(&self, payment: &Payment) -> Hash {
        payment.view().id(&self.network)
    }

    pub fn judge_at(&self, payment: &Payment, close_time_ms: u64) -> Result<(), Rejection> {
        let read = |number| Ok::<_, Infallible>(self.outputs[number as usize]);
        self.state
            .judge(payment.view(), close_time_ms, read)
            .unwrap()
    }

    /// The next batch of `author`'s lane.
    pub fn batch(&self, author: &str, notices: Vec<Notice>, payments: &[Payment]) -> Batch {
        let number = self.state.lane_tip(&key(author).public()) + 1;
        let bytes = payments
            .iter()
            .flat_map(|payment| payment.bytes().to_vec())
            .collect();
        Batch::sign(&self.network, &key(author), number, notices, bytes).unwrap()
    }

    pub fn close_batches(&mut self, batches: Vec<Batch>) -> Ledger {
        let close_time_ms = self.state.tip().close_time_ms + 3_000;
        self.apply(
            self.state.propose(&key("east-1"), close_time_ms, &batches),
            batches,
        )
    }

    /// Closes the next ledger with `proposal`, and those of `batches` that it still needs.
    pub fn apply(&mut self, proposal: Proposal, mut batches: Vec<Batch>) -> Ledger {
        batches.retain(|batch| !self.state.is_stale(&batch.lane(), batch.number()));
        self.state.check_proposal(&proposal).unwrap();
        self.state
            .check_batches(&proposal.manifest, &batches)
            .unwrap();
        let checked = check_batches(&self.network, &batches).concat();
        let read = |number| Ok::<_, Infallible>(self.outputs[number as usize]);
        let (ledger, applied) = self.state.close(proposal, batches, &checked, read).unwrap();
        self.outputs
            .extend(applied.created.as_chunks().0.iter().map(Output::from_bytes));
        ledger
    }

    pub fn close(&mut self, payments: &[Payment]) -> Ledger {
        self.close_batches(vec![self.batch("north-1", Vec::new(), payments)])
    }

    /// An amendment that north sponsors, signed by the keys with these names.
    pub fn motion(&self, amendment: Amendment, signers: &[&str]) -> SignedEdit {
        let last = self.state.governance().motions().get("north");
        let edit = Edit {
            network: self.network,
            firm: "north".into(),
            serial: last.map_or(1, |motion| motion.edit.serial + 1),
            expiry_ms: FOUNDED_MS + 600_000,
            follows: self.state.governance().last_decision(),
            change: Change::Amend(amendment),
        };
        signers
            .iter()
            .fold(edit.unsigned(), |signed, name| signed.signed_by(&key(name)))
    }

    /// Closes one ledger that takes the edit, and every validator's endorsement of it.
    pub fn endorse(&mut self, signed: &SignedEdit) -> Ledger {
        let endorsement = Notice::Endorsement {
            edit: signed.edit.id(),
            map: self.state.roster().hash(),
        };
        let batch = |name: &str| {
            let edit = (name == "north-1").then(|| Notice::Edit(Box::new(signed.clone())));
            self.batch(
                name,
                edit.into_iter().chain([endorsement.clone()]).collect(),
                &[],
            )
        };
        self.close_batches(VALIDATORS.map(batch).into())
    }

    pub fn receipt(&self, ledger: &Ledger, payment: &Payment, sealers: &[&str]) -> Receipt {
        let seals = sealers
            .iter()
            .map(|name| Seal::sign(&self.network, &key(name), &ledger.header))
            .collect();
        Receipt::make(&self.network, ledger, &self.id(payment), seals).unwrap()
    }

    /// Three payments that the first ledger can take together.
    pub fn three_payments(&self) -> [Payment; 3] {
        let rent = draft(
            &[0],
            &[output("bob", USD, 2_500), output("alice", USD, 7_500)],
        );
        let exchange = draft(
            &[2, 3],
            &[
                output("desk", USD, 2_000),
                output("bob", KES, 258_000),
                output("desk", KES, 742_000),
            ],
        );
        let issue = draft(
            &[4],
            &[
                output("mint", USD, 1),
                output("desk", KES, 10_000_000_000_000_000_001),
            ],
        );
        [
            self.sign(
                PaymentBuilder {
                    reference: b"rent".into(),
                    ..rent
                },
                &["alice"],
            ),
            self.sign(
                PaymentBuilder {
                    spans: vec![0..1, 1..2],
                    ..exchange
                },
                &["bob", "desk"],
            ),
            self.sign(
                PaymentBuilder {
                    supply_changes: change(KES, 10_000_000_000_000_000_001, 0),
                    ..issue
                },
                &["mint"],
            ),
        ]
    }
}
