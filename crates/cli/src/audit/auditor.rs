//! The checks of an audit. Each ledger is closed anew from its body, with every signature, and compared.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, thread};

use serde::Serialize;
use trellis_ledger::accounts::Effect;
use trellis_ledger::trust::Restarts;
use trellis_ledger::{
    Batch, Checked, GENESIS_CHUNK_OUTPUTS, Genesis, GenesisError, Hash, InvalidProposal, Ledger,
    LedgerMismatch, OUTPUT_BYTES, Output, PaymentView, PublicKey, Seal, State, check_payments,
};

use super::outputs::Outputs;

/// A node may have stopped before it saved the seals on its last few windows of ledgers.
const UNSEALED_WINDOWS: u64 = 4;
/// Fewer signatures than this are not worth a thread.
const LEAST_SHARE: usize = 256;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("its genesis is not that of the network {0}")]
    OtherNetwork(Hash),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("chunk {0} of the first outputs is missing, or differs from its hash in the genesis")]
    Chunk(u64),
    #[error(
        "after ledger {sequence}, the unspent outputs and balances of {asset} add up to {unspent}, but its supply is {supply}"
    )]
    Supply {
        sequence: u64,
        asset: String,
        unspent: i128,
        supply: u64,
    },
    #[error("ledger {0}: {1}")]
    Ledger(u64, LedgerFlaw),
    #[error(
        "no quorum's seals vouch for ledger {0} or any after it; let the node catch up, or audit another"
    )]
    Unsealed(u64),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerFlaw {
    #[error(
        "it is damaged or missing; a running node fetches it from its peers as soon as it is asked for it"
    )]
    Unreadable,
    #[error(transparent)]
    Body(#[from] LedgerMismatch),
    #[error(transparent)]
    Proposal(#[from] InvalidProposal),
    #[error("its value is not signed by its proposer")]
    ValueSignature,
    #[error("batch {1} of the lane {0} is not signed by its author")]
    BatchSignature(PublicKey, u64),
    #[error("it applied the payment {0}, which has a bad signature")]
    PaymentSignature(Hash),
    #[error("it applied the payment {0}, which the rules forbid")]
    Forbidden(Hash),
    #[error("it passed over the payment {0}, which the rules allow")]
    PassedOver(Hash),
    #[error(
        "it carries a restart of the network that you have not installed; if you trust that, see --restarts-in"
    )]
    Restart,
    #[error("its header is not the one that its body leads to")]
    Header,
}

pub enum Stop {
    Flaw(Flaw),
    /// The audit could not go on, which says nothing about the history.
    Failed(anyhow::Error),
}

impl From<Flaw> for Stop {
    fn from(flaw: Flaw) -> Stop {
        Stop::Flaw(flaw)
    }
}

impl From<anyhow::Error> for Stop {
    fn from(error: anyhow::Error) -> Stop {
        Stop::Failed(error)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Failed(
            anyhow::Error::new(error)
                .context("the scratch file failed; name a roomier folder with --scratch"),
        )
    }
}

#[derive(Default, Serialize)]
pub struct Tally {
    pub ledgers: u64,
    pub header: Hash,
    pub payments_applied: u64,
    pub payments_passed_over: u64,
    pub transfers_settled: u64,
    /// The last ledger whose valid seals hold a quorum. By the headers' links, it vouches for all before.
    pub sealed_through: u64,
    /// Nodes keep seals as their signers sent them, so these are a signer's fault and not the history's.
    pub bad_seals: u64,
    pub supplies: BTreeMap<String, u64>,
    /// Each one's code and decimals.
    #[serde(skip)]
    pub assets: Vec<(String, u8)>,
}

pub struct Auditor<'a> {
    state: State,
    /// Any other restart is a flaw, since no quorum stands behind it.
    pub restarts: Restarts,
    outputs: Outputs,
    /// What each asset's unspent outputs add up to, counted apart from the state's supplies.
    unspent: BTreeMap<u16, i128>,
    tally: &'a mut Tally,
}

impl<'a> Auditor<'a> {
    /// Checks the genesis and its outputs.
    pub fn new(
        genesis: &Genesis,
        outputs: Outputs,
        tally: &'a mut Tally,
        chunk: impl Fn(u64) -> anyhow::Result<Option<Vec<u8>>>,
    ) -> Result<Auditor<'a>, Stop> {
        genesis.check().map_err(Flaw::from)?;
        let state = State::at_genesis(genesis);
        let mut auditor = Auditor {
            state,
            restarts: Restarts::default(),
            outputs,
            unspent: BTreeMap::new(),
            tally,
        };
        for (index, hash) in (0..).zip(&genesis.chunks) {
            let count = GENESIS_CHUNK_OUTPUTS
                .min(genesis.output_count - index * GENESIS_CHUNK_OUTPUTS)
                as usize;
            let is_sound = |bytes: &Vec<u8>| {
                bytes.len() == count * OUTPUT_BYTES && Genesis::chunk_hash(bytes) == *hash
            };
            auditor.create(&chunk(index)?.filter(is_sound).ok_or(Flaw::Chunk(index))?)?;
        }
        if let Some(asset) = auditor
            .unspent
            .keys()
            .find(|asset| usize::from(**asset) >= genesis.assets.len())
        {
            return Err(Flaw::Genesis(GenesisError::Output(*asset)).into());
        }
        auditor.check_supplies()?;
        Ok(auditor)
    }

    /// Checks the next ledger.
    pub fn check(&mut self, found: Option<(Ledger, Vec<Seal>)>) -> Result<(), Stop> {
        let (sequence, roster) = (
            self.state.tip().sequence + 1,
            self.restarts.widen(self.state.roster()),
        );
        let flawed = |flaw| Flaw::Ledger(sequence, flaw);
        let (ledger, seals) = found.ok_or(flawed(LedgerFlaw::Unreadable))?;
        self.check_proposal(&ledger).map_err(flawed)?;
        let checked = check_signatures(&self.state.network(), &ledger);
        let (proposal, batches) = (ledger.proposal.clone(), ledger.batches.clone());
        let (closed, applied) = self
            .state
            .close(proposal, batches, &checked, |n| self.outputs.get(n))?;
        compare(&ledger, &closed, &checked).map_err(flawed)?;
        for input in ledger.applied().flat_map(|(payment, _)| payment.inputs()) {
            let spent = self.outputs.get(input)?;
            *self.unspent.entry(spent.asset).or_default() -= i128::from(spent.amount);
        }
        self.create(&applied.created)?;
        for effect in ledger.effects(&self.state.network()) {
            if let Effect::Credited { output, .. } = effect {
                *self.unspent.entry(output.asset).or_default() -= i128::from(output.amount);
            }
        }
        self.check_supplies()?;

        let sealers = roster.sealers(&self.state.network(), &ledger.header, &seals);
        let signers: BTreeSet<_> = seals
            .iter()
            .filter_map(|seal| roster.validator(&seal.signer))
            .collect();
        if roster.holds_a_quorum(&sealers) {
            self.tally.sealed_through = sequence;
        }
        self.tally.bad_seals += (signers.len() - sealers.len()) as u64;
        let payments = ledger.payments().filter(|(_, applied)| *applied).count();
        self.tally.payments_applied += payments as u64;
        self.tally.payments_passed_over += (checked.len() - payments) as u64;
        self.tally.transfers_settled += (applied.confirmations.len() - payments) as u64;
        Ok(())
    }

    pub fn finish(self) -> Result<(), Stop> {
        let Tally {
            ledgers,
            sealed_through,
            ..
        } = *self.tally;
        if ledgers - sealed_through > UNSEALED_WINDOWS * self.state.window() {
            Err(Flaw::Unsealed(sealed_through + 1).into())
        } else {
            Ok(())
        }
    }

    fn check_proposal(&self, ledger: &Ledger) -> Result<(), LedgerFlaw> {
        ledger.check_body()?;
        self.state.check_proposal(&ledger.proposal)?;
        if ledger.proposal.value.slot() != self.state.next_slot() {
            return Err(InvalidProposal::WrongSlot.into());
        }
        self.state
            .check_batches(&ledger.proposal.manifest, &ledger.batches)?;
        if self
            .restarts
            .lacking_for(&self.state, &ledger.batches)
            .is_some()
        {
            return Err(LedgerFlaw::Restart);
        }
        if !ledger.proposal.value.is_signed() {
            return Err(LedgerFlaw::ValueSignature);
        }
        let unsigned = ledger
            .batches
            .iter()
            .find(|batch| !batch.is_signed_by_its_author(&self.state.network()));
        unsigned.map_or(Ok(()), |batch| {
            Err(LedgerFlaw::BatchSignature(batch.lane(), batch.number()))
        })
    }

    fn create(&mut self, outputs: &[u8]) -> io::Result<()> {
        for output in outputs.as_chunks().0.iter().map(Output::from_bytes) {
            *self.unspent.entry(output.asset).or_default() += i128::from(output.amount);
        }
        self.outputs.append(outputs)
    }

    /// The last check of a ledger, so the tally moves on to it.
    fn check_supplies(&mut self) -> Result<(), Flaw> {
        let tip = self.state.tip();
        let assets = || {
            self.state
                .rulebook()
                .assets
                .iter()
                .map(|asset| asset.code.clone())
                .zip(self.state.supplies().to_vec())
        };
        let mut held = self.unspent.clone();
        for (_, account) in self.state.accounts().iter() {
            for (asset, balance) in account.balances() {
                *held.entry(*asset).or_default() += i128::from(*balance);
            }
        }
        for (id, (asset, supply)) in (0..=u16::MAX).zip(assets()) {
            let unspent = held.get(&id).copied().unwrap_or(0);
            if unspent != i128::from(supply) {
                return Err(Flaw::Supply {
                    sequence: tip.sequence,
                    asset,
                    unspent,
                    supply,
                });
            }
        }
        (self.tally.ledgers, self.tally.header, self.tally.supplies) =
            (tip.sequence, tip.hash(), assets().collect());
        let added = self
            .state
            .rulebook()
            .assets
            .iter()
            .skip(self.tally.assets.len());
        (self.tally.assets).extend(added.map(|it| (it.code.clone(), it.decimals)));
        Ok(())
    }
}

fn check_signatures(network: &Hash, ledger: &Ledger) -> Vec<Checked> {
    let payments: Vec<PaymentView> = ledger.batches.iter().flat_map(Batch::payments).collect();
    let share = payments
        .len()
        .div_ceil(thread::available_parallelism().map_or(1, usize::from))
        .max(LEAST_SHARE);
    thread::scope(|scope| {
        let parts: Vec<_> = payments
            .chunks(share)
            .map(|part| scope.spawn(|| check_payments(network, part)))
            .collect();
        parts
            .into_iter()
            .flat_map(|part| part.join().expect("checking signatures does not panic"))
            .collect()
    })
}

/// `closed` is what the body of `held` really leads to.
fn compare(held: &Ledger, closed: &Ledger, checked: &[Checked]) -> Result<(), LedgerFlaw> {
    for (position, checked) in checked.iter().enumerate() {
        let (id, signed) = (&checked.id(), checked.is_signed());
        match (
            held.results.is_applied(position),
            closed.results.is_applied(position),
        ) {
            (true, false) if !signed => return Err(LedgerFlaw::PaymentSignature(*id)),
            (true, false) => return Err(LedgerFlaw::Forbidden(*id)),
            (false, true) => return Err(LedgerFlaw::PassedOver(*id)),
            _ => {}
        }
    }
    if held.header == closed.header {
        Ok(())
    } else {
        Err(LedgerFlaw::Header)
    }
}
