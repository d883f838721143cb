//! Making a history with the ledger's and the store's own code: signed payments, batches, proposals and seals.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel, sync_channel};
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::ProgressIterator;
use rayon::prelude::*;
use trellis_ledger::{Batch, Checked, Genesis, Seal, SecretKey, State};
use trellis_replica::{Storage, Tuning};
use trellis_store::{Folder, Opened, Options, Store};

use super::orders::Orders;
use crate::behind::Behind;
use crate::load::{Mint, Order};
use crate::plan::Setting;
use crate::report::BadInput;
use crate::wallets::Purses;
use trellis_sim::network::test_key;

/// Ledgers that wait between one stage and the next.
const IN_BETWEEN: usize = 4;
const TASKS_EVERY: Duration = Duration::from_millis(20);
const TYPICAL_PAYMENT_BYTES: usize = 215;

struct Body {
    close_time_ms: u64,
    batches: Vec<Batch>,
    checked: Vec<Checked>,
}

struct Authors<'a> {
    setting: &'a Setting,
    genesis: &'a Genesis,
    validators: Vec<SecretKey>,
}

/// Appends the history to the store in `folder`, which has the genesis, and returns what the wallets hold after it.
/// A host that runs no node needs only the wallets, and gives no folder.
pub fn make_history(
    setting: &Setting,
    behind: &Behind,
    genesis: &Genesis,
    folder: Option<&Path>,
) -> anyhow::Result<Purses> {
    let (authors, mut orders) = (&Authors::new(setting, genesis), Orders::new(setting));
    std::thread::scope(|scope| {
        let ((decided, to_sign), (signed, to_close)) =
            (sync_channel(IN_BETWEEN), sync_channel(IN_BETWEEN));
        let closer = folder.map(|folder| scope.spawn(move || authors.close(folder, to_close)));
        scope.spawn(move || {
            to_sign
                .iter()
                .try_for_each(|(sequence, orders)| signed.send(authors.sign(sequence, orders)))
        });
        for sequence in (1..=behind.ledgers).progress_count(behind.ledgers) {
            let count = (behind.payments + sequence - 1) / behind.ledgers;
            let orders = orders.next_ledger(count).context(BadInput)?;
            let sequence = setting.last_shared_ledger() + sequence;
            if closer.is_some() && decided.send((sequence, orders)).is_err() {
                break;
            }
        }
        drop(decided);
        closer.map_or(Ok(()), |closer| {
            closer.join().expect("closing ledgers does not panic")
        })
    })?;
    orders.into_purses().context("the history has no spender")
}

/// Appends the empty ledgers that follow an aged network's first state to the store in `folder`.
pub fn make_rest(setting: &Setting, genesis: &Genesis, folder: &Path) -> anyhow::Result<()> {
    let authors = Authors::new(setting, genesis);
    let sequences = setting.first_ledger() + 1..=setting.last_shared_ledger();
    authors.close(folder, sequences.map(|it| authors.sign(it, Vec::new())))
}

impl<'a> Authors<'a> {
    fn new(setting: &'a Setting, genesis: &'a Genesis) -> Authors<'a> {
        let network = &setting.network;
        let keys = network
            .validators()
            .map(|node| test_key(network.name(node)));
        Authors {
            setting,
            genesis,
            validators: keys.collect(),
        }
    }

    /// Batches are as large as a busy lane's, and the validators take turns with them.
    fn sign(&self, sequence: u64, orders: Vec<Order>) -> anyhow::Result<Body> {
        let close_time_ms = self.setting.prepared_close_time_ms(sequence);
        let (mint, network) = (
            Mint::new(self.setting.wallets.clone(), self.genesis),
            self.genesis.hash(),
        );
        let payments: Vec<_> = orders
            .par_iter()
            .map(|order| mint.sign(order, close_time_ms))
            .collect();
        let parts = payments
            .par_chunks(Tuning::default().cut_bytes / TYPICAL_PAYMENT_BYTES)
            .enumerate();
        let batches = parts.map(|(place, part)| {
            let bytes = part
                .iter()
                .map(|payment| &payment.bytes[..])
                .collect::<Vec<_>>()
                .concat();
            let number = sequence * trellis_ledger::MAX_MANIFEST_BATCHES as u64 + place as u64;
            Batch::sign(
                &network,
                self.validator(sequence + place as u64),
                number,
                Vec::new(),
                bytes,
            )
        });
        // The checker verifies these signatures at the end of the run, with all the others.
        #[allow(clippy::disallowed_methods)]
        let checked = payments
            .iter()
            .map(|payment| Checked::assume_signed(payment.id))
            .collect();
        Ok(Body {
            close_time_ms,
            batches: batches.collect::<Result<_, _>>()?,
            checked,
        })
    }

    fn close(
        &self,
        folder: &Path,
        bodies: impl IntoIterator<Item = anyhow::Result<Body>>,
    ) -> anyhow::Result<()> {
        let Opened {
            mut store,
            recovered,
            maintenance,
            ..
        } = Store::open(
            Arc::new(Folder::new(folder)?),
            Options::new(self.validator(0)),
        )?;
        let mut state = recovered.state;
        std::thread::scope(|scope| {
            let (_appending, ended) = channel::<()>();
            // No task is left undone, so that every host ends with the same newest snapshot.
            scope.spawn(move || {
                let mut is_appending = true;
                while is_appending {
                    is_appending =
                        ended.recv_timeout(TASKS_EVERY) == Err(RecvTimeoutError::Timeout);
                    while maintenance.run_one() {}
                }
            });
            let mut bodies = bodies.into_iter();
            bodies.try_for_each(|body| self.append(&mut store, &mut state, body?))
        })?;
        // This fails if a task has.
        Ok(store.sync_log()?)
    }

    fn append(&self, store: &mut Store, state: &mut State, body: Body) -> anyhow::Result<()> {
        let (
            Body {
                close_time_ms,
                batches,
                checked,
            },
            sequence,
        ) = (body, state.tip().sequence + 1);
        state
            .check_ceilings(&batches)
            .context("too many payments a ledger")
            .context(BadInput)?;
        // As a node would that took part, and so still has them in its cache.
        batches
            .iter()
            .try_for_each(|batch| store.keep_batch(batch))?;
        let proposal = state.propose(self.validator(sequence), close_time_ms, &batches);
        let (ledger, applied) =
            state.close(proposal, batches, &checked, |input| store.output(input))?;
        ensure!(
            applied.confirmations.len() == checked.len(),
            "ledger {sequence} of the history passed a payment over"
        );
        let seal = |key| Seal::sign(&state.network(), key, &ledger.header);
        store.append_ledger(&ledger, None, &applied, state)?;
        store.append_seals(
            sequence,
            &self.validators.iter().map(seal).collect::<Vec<_>>(),
        )?;
        Ok(store.sync_log()?)
    }

    fn validator(&self, turn: u64) -> &SecretKey {
        &self.validators[turn as usize % self.validators.len()]
    }
}
