//! Ledgers closed by the ledger's own code, with no network, and the model of their chain.

use std::sync::Arc;

use trellis_ledger::accounts::{Append, Move, Payee, Step, Terms};
use trellis_ledger::{
    Batch, Charter, Hash, Ledger, MAX_BATCH_BYTES, Payment, PaymentBuilder, State, SupplyChange,
    check_batches,
};

use crate::network::test_key;
use crate::oracle::ChainModel;
use crate::{Graph, Plan, Writer, genesis_of, transfers_of};

pub const FUNDS: u64 = 1_000;
pub const GAP_MS: u64 = 1_000;

pub struct Bench {
    pub state: State,
    pub chain: ChainModel,
}

impl Bench {
    /// Its charter leaves events the least room that any does, which is 1 MiB.
    pub fn new() -> Bench {
        let mut plan = Plan::calm(0, Graph::flat(3, 4));
        plan.charter = Charter {
            protocol: 2,
            max_ledger_bytes: 48 << 20,
            ..plan.charter
        };
        plan.action_gap_ms = Some(GAP_MS);
        let (genesis, outputs, _) = genesis_of(&plan);
        Bench {
            state: State::at_genesis(&genesis),
            chain: ChainModel::new(Arc::new(genesis), &outputs),
        }
    }

    pub fn expiry_ms(&self) -> u64 {
        self.state.tip().close_time_ms + 60 * GAP_MS
    }

    /// An account of the first firm's, with `FUNDS` of the first asset.
    pub fn open(&mut self, name: &str) -> Writer {
        let mut writer = Writer::new(self.chain.network, "f0", 0, name);
        let issue = PaymentBuilder {
            expiry_ms: self.expiry_ms(),
            supply_changes: vec![SupplyChange {
                asset: 0,
                issued: FUNDS,
                redeemed: 0,
            }],
            ..PaymentBuilder::default()
        };
        let opening = writer.opening(&test_key("f0"), self.expiry_ms());
        self.close(&[opening, writer.write(issue, Append::default())]);
        writer.post(&self.chain.accounts);
        writer
    }

    /// An append that initiates one transfer of 10 to each of `payees`, and that transfer's id.
    pub fn initiation(&self, writer: &mut Writer, payees: &[Payee]) -> (Payment, Hash) {
        let pay = |to: &Payee| Move {
            from: writer.address,
            to: *to,
            asset: 0,
            amount: 10,
        };
        let terms = Terms {
            moves: payees.iter().map(pay).collect(),
            expiry_ms: self.expiry_ms(),
            reference: Vec::new(),
        };
        let append = writer.append(vec![Step::Initiate(terms)], self.expiry_ms());
        let network = &self.chain.network;
        let id = transfers_of(network, &append)[0].view().id(network);
        (append, id)
    }

    /// The next ledger, with a list of payments for each firm's lane, and the state that it leaves.
    pub fn next(&self, lanes: &[&[Payment]]) -> (Ledger, State) {
        let (mut state, mut batches) = (self.state.clone(), Vec::new());
        for (firm, payments) in lanes.iter().enumerate() {
            let (key, mut lists) = (test_key(&format!("f{firm}-1")), Vec::<Vec<u8>>::new());
            for bytes in payments.iter().map(Payment::bytes) {
                match lists.last_mut() {
                    Some(list) if list.len() + bytes.len() <= MAX_BATCH_BYTES => list.extend(bytes),
                    _ => lists.push(bytes.to_vec()),
                }
            }
            for (list, number) in lists.into_iter().zip(state.lane_tip(&key.public()) + 1..) {
                batches.push(Batch::sign(&state.network(), &key, number, vec![], list).unwrap());
            }
        }
        let close_time_ms = state.tip().close_time_ms + GAP_MS;
        let proposal = state.propose(&test_key("f0-1"), close_time_ms, &batches);
        let checked = check_batches(&state.network(), &batches).concat();
        let read = |number: u64| Ok::<_, ()>(self.chain.outputs[number as usize].0);
        let (ledger, _) = state.close(proposal, batches, &checked, read).unwrap();
        (ledger, state)
    }

    /// Closes a ledger that the oracles must pass, and tells which payments it applied.
    pub fn close_lanes(&mut self, lanes: &[&[Payment]]) -> Vec<bool> {
        let (ledger, state) = self.next(lanes);
        self.chain.extend(&ledger, self.state.roster()).unwrap();
        self.chain.check_holdings(&state).unwrap();
        self.state = state;
        ledger.payments().map(|(_, applied)| applied).collect()
    }

    pub fn close(&mut self, payments: &[Payment]) -> Vec<bool> {
        self.close_lanes(&[payments])
    }
}
