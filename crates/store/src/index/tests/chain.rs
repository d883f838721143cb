//! A log in memory, with random payments among a few owners, and a plain record of what they did.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_ledger::snapshot::{Part, Schedule, Snapshot};
use trellis_ledger::trust::{Firm, NamedQuorumSet, Node, Role, TrustMap};
use trellis_ledger::{
    Asset, AssetId, Batch, Charter, Checked, GENESIS_CHUNK_OUTPUTS, Genesis, Header, Ledger,
    OUTPUT_BYTES, Output, PaymentBuilder, PublicKey, Seal, SecretKey, Signature, State,
};
use trellis_replica::{History, StorageError};

use crate::index::{Cursor, Entry, Index, Movement, Place};

pub const OWNERS: u8 = 12;

pub fn owner(number: u8) -> PublicKey {
    PublicKey(blake3::hash(&[number]).into())
}

pub struct Log {
    genesis: Arc<Genesis>,
    outputs: Vec<u8>,
    first: Header,
    ledgers: Mutex<Vec<Ledger>>,
}

impl History for Log {
    fn gaps(&self) -> Vec<std::ops::RangeInclusive<u64>> {
        Vec::new()
    }

    fn snapshot_schedule(&self) -> Option<Schedule> {
        None
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        Vec::new()
    }

    fn snapshot_part(&self, _: u64, _: Part) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(None)
    }

    fn map_changes(&self, _: u64) -> Result<trellis_ledger::MapChanges, StorageError> {
        Ok(Default::default())
    }

    fn outputs_at_hand(&self, numbers: &[u64]) -> Result<Vec<Option<Output>>, StorageError> {
        Ok(vec![None; numbers.len()])
    }

    fn genesis(&self) -> Arc<Genesis> {
        self.genesis.clone()
    }

    fn genesis_chunk(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self
            .outputs
            .chunks(GENESIS_CHUNK_OUTPUTS as usize * OUTPUT_BYTES)
            .nth(index as usize)
            .map(Vec::from))
    }

    fn tip(&self) -> u64 {
        self.ledgers.lock().len() as u64
    }

    fn header(&self, sequence: u64) -> Result<Option<Header>, StorageError> {
        Ok(if sequence == 0 {
            Some(self.first.clone())
        } else {
            self.ledger(sequence)?.map(|ledger| ledger.header)
        })
    }

    fn ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        Ok(self
            .ledgers
            .lock()
            .get((sequence as usize).wrapping_sub(1))
            .cloned())
    }

    fn stranded_ledger(&self, _: u64) -> Result<Option<Ledger>, StorageError> {
        Ok(None)
    }

    fn seals_at_hand(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        self.seals(sequence)
    }

    fn seals(&self, _: u64) -> Result<Vec<Seal>, StorageError> {
        Ok(Vec::new())
    }
}

pub struct Chain {
    pub log: Arc<Log>,
    state: State,
    outputs: Vec<Output>,
    rng: ChaCha8Rng,
    /// The owners' unspent outputs after each ledger.
    pub unspent: Vec<BTreeMap<u64, Output>>,
    pub entries: BTreeMap<PublicKey, Vec<Entry>>,
    pub places: Vec<(trellis_ledger::Hash, Place)>,
}

impl Chain {
    /// The last owner starts with nothing. The others' outputs lie scattered among those of `strangers`.
    pub fn new(seed: u64, strangers: usize) -> Chain {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut outputs: Vec<Output> = (0..strangers)
            .map(|_| Output {
                owner: PublicKey(rng.random()),
                asset: 0,
                amount: 1,
            })
            .collect();
        for owner in (0..OWNERS - 1).flat_map(|number| [owner(number); 20]) {
            let output = Output {
                owner,
                asset: rng.random_range(0..2),
                amount: rng.random_range(1..1 << 50),
            };
            outputs.insert(rng.random_range(0..=outputs.len()), output);
        }
        let nodes = vec![Node::new(
            "a",
            "a-1",
            Role::Validator,
            "localhost:1",
            &SecretKey::from_seed([1; 32]),
        )];
        let firm = Firm {
            name: "a".into(),
            admin: owner(99),
            trusts: NamedQuorumSet::of_firms(1, ["a"]),
            nodes,
        };
        let mut genesis = Genesis {
            name: "test".into(),
            close_time_ms: 1_000,
            charter: Charter {
                ledger_ms: 3_000,
                ..Charter::default()
            },
            assets: ["A", "B"]
                .map(|code| Asset {
                    code: code.into(),
                    decimals: 2,
                    freezable: false,
                    issuer: owner(0),
                    supply: 0,
                })
                .into(),
            map: TrustMap { firms: vec![firm] },
            output_count: 0,
            chunks: Vec::new(),
        };
        let bytes = genesis.fund(&outputs).unwrap();
        let state = State::at_genesis(&genesis);
        let log = Log {
            genesis: genesis.into(),
            outputs: bytes,
            first: state.tip().clone(),
            ledgers: Mutex::default(),
        };
        let owners: Vec<PublicKey> = (0..OWNERS).map(owner).collect();
        let unspent: BTreeMap<u64, Output> = (0..)
            .zip(outputs.iter().copied())
            .filter(|(_, output)| owners.contains(&output.owner))
            .collect();
        let founded: Vec<Output> = unspent.values().copied().collect();
        let (entries, places) = Default::default();
        let mut chain = Chain {
            log: log.into(),
            state,
            outputs,
            rng,
            unspent: vec![unspent],
            entries,
            places,
        };
        chain.record(
            Cursor {
                ledger: 0,
                index: 0,
            },
            None,
            &[],
            &[],
            &founded,
        );
        chain
    }

    pub fn tip(&self) -> Header {
        self.state.tip().clone()
    }

    /// Closes a ledger a second after the last. Some of its payments conflict, and so are passed over.
    pub fn close(&mut self, payments: usize) {
        let bytes = (0..payments).flat_map(|_| self.payment()).collect();
        self.close_with(bytes);
    }

    pub fn close_with(&mut self, bytes: Vec<u8>) {
        let (network, key) = (self.state.network(), SecretKey::from_seed([1; 32]));
        let batch = Batch::sign(
            &network,
            &key,
            self.state.tip().sequence + 1,
            Vec::new(),
            bytes,
        )
        .unwrap();
        #[allow(clippy::disallowed_methods)]
        let checked: Vec<Checked> = batch
            .payments()
            .map(|view| Checked::assume_signed(view.id(&network)))
            .collect();
        let close_time_ms = self.tip().close_time_ms + 1_000;
        let proposal = self
            .state
            .propose(&key, close_time_ms, std::slice::from_ref(&batch));
        let read = |number| Ok::<_, Infallible>(self.outputs[number as usize]);
        let Ok((ledger, _)) = self.state.close(proposal, vec![batch], &checked, read);
        let (sequence, mut unspent) =
            (ledger.header.sequence, self.unspent.last().unwrap().clone());
        for (index, (payment, first_output)) in (0..).zip(ledger.applied()) {
            let spent: Vec<Output> = payment
                .inputs()
                .map(|input| unspent.remove(&input).unwrap())
                .collect();
            let (id, created) = (payment.id(&network), Vec::from_iter(payment.outputs()));
            unspent.extend((first_output..).zip(payment.outputs()));
            self.outputs.extend(&created);
            self.places.push((
                id,
                Place {
                    ledger: sequence,
                    first_output,
                },
            ));
            self.record(
                Cursor {
                    ledger: sequence,
                    index,
                },
                Some(id),
                payment.reference(),
                &spent,
                &created,
            );
        }
        self.unspent.push(unspent);
        self.log.ledgers.lock().push(ledger);
    }

    /// Spends up to three outputs of any owners and assets. An owner of two of them signs twice.
    fn payment(&mut self) -> Vec<u8> {
        let rng = &mut self.rng;
        let count = rng.random_range(1..=3);
        let mut payment = PaymentBuilder {
            expiry_ms: self.state.tip().close_time_ms + 5_000,
            ..Default::default()
        };
        for (number, output) in self.unspent.last().unwrap().iter().sample(rng, count) {
            payment.inputs.push(*number);
            payment.signers.push(output.owner);
            let part = rng.random_range(0..output.amount);
            for amount in [part, output.amount - part]
                .into_iter()
                .filter(|amount| *amount > 0)
            {
                payment.outputs.push(Output {
                    owner: owner(rng.random_range(0..OWNERS)),
                    amount,
                    ..*output
                });
            }
        }
        payment.reference = (0..rng.random_range(0..4)).collect();
        payment
            .with_signatures(&vec![Signature([0; 64]); count])
            .unwrap()
            .bytes()
            .to_vec()
    }

    fn record(
        &mut self,
        cursor: Cursor,
        payment: Option<trellis_ledger::Hash>,
        reference: &[u8],
        spent: &[Output],
        created: &[Output],
    ) {
        let mut moved = BTreeMap::<PublicKey, BTreeMap<AssetId, Movement>>::new();
        for output in spent {
            moved
                .entry(output.owner)
                .or_default()
                .entry(output.asset)
                .or_default()
                .spent += output.amount;
        }
        for output in created {
            moved
                .entry(output.owner)
                .or_default()
                .entry(output.asset)
                .or_default()
                .received += output.amount;
        }
        for (owner, movements) in moved {
            let (close_time_ms, reference) = (self.state.tip().close_time_ms, reference.to_vec());
            self.entries.entry(owner).or_default().push(Entry {
                cursor,
                close_time_ms,
                payment,
                reference,
                movements,
            });
        }
    }
}

pub struct Running {
    pub index: Index,
    progress: mpsc::Receiver<Option<u64>>,
}

impl Running {
    pub fn start(folder: &Path, chain: &Chain) -> Running {
        Running::with_budget(folder, chain, None)
    }

    pub fn with_budget(folder: &Path, chain: &Chain, budget_bytes: Option<u64>) -> Running {
        let (report, progress) = mpsc::channel();
        let index = Index::start(folder, chain.log.clone(), budget_bytes, move |indexed| {
            report.send(indexed).unwrap_or(())
        })
        .unwrap();
        Running { index, progress }
    }

    pub fn next_report(&self) -> Option<u64> {
        self.progress
            .recv_timeout(Duration::from_secs(120))
            .expect("the feed reports its progress")
    }

    pub fn catch_up(&self, chain: &Chain) {
        self.index.extend_to(chain.log.tip());
        while self.next_report() != Some(chain.log.tip()) {}
    }
}
