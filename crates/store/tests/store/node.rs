//! A store, used the way that a replica uses it.

use std::sync::Arc;

use trellis_replica::{Missing, Recovered, Storage, StorageError};
use trellis_store::{Archiver, Disk, Maintenance, Opened, Options, Store, write_genesis};

use crate::chain::{Chain, key};
use crate::tape::Tape;

pub fn founded(chain: &Chain) -> Tape {
    let tape = Tape::default();
    write_genesis(tape.disk(), &chain.genesis, &chain.first_outputs).unwrap();
    Store::init(tape.disk(), key().public()).unwrap();
    tape
}

/// The disk of a node that has run through the whole chain.
pub fn finished(chain: &Chain) -> Tape {
    let tape = founded(chain);
    Node::open(chain, &tape).run_to(chain.tip()).unwrap();
    tape
}

pub struct Node<'a> {
    chain: &'a Chain,
    pub store: Store,
    pub maintenance: Maintenance,
    pub archiver: Option<Archiver>,
    pub recovered: Recovered,
}

impl<'a> Node<'a> {
    pub fn open(chain: &'a Chain, tape: &Tape) -> Node<'a> {
        Node::open_with(chain, tape, Options::tiny(&key()))
    }

    pub fn open_with(chain: &'a Chain, tape: &Tape, options: Options) -> Node<'a> {
        Node::open_on(chain, tape.disk(), options)
    }

    pub fn open_on(chain: &'a Chain, disk: Arc<dyn Disk>, options: Options) -> Node<'a> {
        let Opened {
            store,
            recovered,
            maintenance,
            archiver,
            ..
        } = Store::open(disk, options).unwrap();
        Node {
            chain,
            store,
            maintenance,
            archiver,
            recovered,
        }
    }

    pub fn tip(&self) -> u64 {
        self.store.history().tip()
    }

    /// What comes before the first vote of the next slot. Its last batch arrives only with the ledger.
    pub fn prepare(&mut self) -> Result<(), StorageError> {
        let step = self.chain.step(self.tip() + 1);
        self.store.keep_batch(&step.ledger.batches[0])?;
        self.store.keep_batch(&step.passed_over)?;
        self.store.keep_proposal(&step.ledger.proposal)?;
        self.store.sync_log()
    }

    pub fn close(&mut self) -> Result<(), StorageError> {
        let sequence = self.tip() + 1;
        let step = self.chain.step(sequence);
        self.store
            .append_ledger(&step.ledger, None, &step.applied, &step.state)?;
        step.seals
            .chunks(1)
            .try_for_each(|seal| self.store.append_seals(sequence, seal))?;
        assert_eq!(
            self.store.history().ledger(sequence),
            Ok(None),
            "nothing shows before it is synced"
        );
        self.store.sync_log()
    }

    /// Maintenance lags a little, as it does on a thread of their own.
    pub fn run_to(&mut self, sequence: u64) -> Result<(), StorageError> {
        while self.tip() < sequence {
            self.prepare()?;
            self.maintenance.run_one();
            self.close()?;
        }
        self.finish_maintenance();
        self.store.sync_log()
    }

    pub fn finish_maintenance(&self) {
        while self.maintenance.run_one() {}
    }

    /// Gives the store all that it asks for, as peers would, and returns what that was.
    pub fn mend(&mut self) -> Vec<Missing> {
        let mut mended = Vec::new();
        while let [piece] = self.store.missing(1).unwrap()[..] {
            match piece {
                Missing::Chunk(index) => {
                    let mut chunks = self
                        .chain
                        .first_outputs
                        .chunks(16_384 * trellis_ledger::OUTPUT_BYTES);
                    self.store
                        .mend_chunk(index, chunks.nth(index as usize).unwrap())
                        .unwrap();
                }
                Missing::Gap {
                    first,
                    last,
                    header,
                } => {
                    assert_eq!(header, self.chain.step(last).ledger.header.hash());
                    let sequences = (first..=last).rev().take(7);
                    let ledgers = sequences.map(|it| self.chain.step(it).ledger.clone());
                    self.store.fill_gap(&Vec::from_iter(ledgers)).unwrap();
                }
                Missing::Ledger { sequence, header } => {
                    assert_eq!(header, self.chain.step(sequence).ledger.header.hash());
                    self.store
                        .mend_ledger(&self.chain.step(sequence).ledger)
                        .unwrap();
                }
            }
            mended.push(piece);
        }
        mended
    }

    /// It holds every ledger and every unspent output up to its tip, and needs nothing from a peer.
    pub fn assert_whole(&mut self) {
        let (history, state) = (self.store.history(), self.chain.state(self.tip()));
        for sequence in 1..=self.tip() {
            assert_eq!(
                history.ledger(sequence).unwrap().as_ref(),
                Some(&self.chain.step(sequence).ledger)
            );
        }
        for number in state.spent().unspent_in(0..state.tip().output_count) {
            assert_eq!(
                self.store.output(number),
                Ok(self.chain.outputs[number as usize]),
                "output {number}"
            );
        }
        assert_eq!(self.store.missing(1), Ok(vec![]));
        assert!(self.store.has_all_outputs());
    }
}
