//! Every decoder that a peer, a client or a disk feeds, behind one entry point for fuzzers.
//!
//! Whatever decodes must encode to the same bytes, so that nothing has two hashes, and is then put through the checks
//! that a node would run on it before trusting it. None of that may panic.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::trust::{Change, MapChange, NetworkFile, Notice, SignedEdit};
use trellis_ledger::{
    Batch, Genesis, Ledger, Output, Payment, PaymentView, PublicKey, Receipt, State, check_batches,
    encode,
};
use trellis_replica::{HistoryReply, Journal, JournalEntry, Message};

use trellis_sim::{Graph, Plan, genesis_of};

/// What decoded things are checked against: the network of [`plan`] as it was founded.
static FOUNDED: LazyLock<(Genesis, Vec<Output>, State)> = LazyLock::new(|| {
    let (genesis, outputs, _) = genesis_of(&plan());
    let state = State::at_genesis(&genesis);
    (genesis, outputs, state)
});

/// Samples that come from a run of this plan are valid where they are checked, so their mutants get far.
pub fn plan() -> Plan {
    Plan::calm(0, Graph::flat(3, 4).with_watcher(0))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoder {
    Message,
    Payment,
    PaymentText,
    Address,
    ReceiptJson,
    EditJson,
    MapChangeJson,
    GenesisJson,
    NetworkFile,
    Checkpoint,
    Journal,
    JournalEntries,
}

impl Decoder {
    pub const ALL: [Decoder; 12] = {
        use Decoder::*;
        [
            Message,
            Payment,
            PaymentText,
            Address,
            ReceiptJson,
            EditJson,
            MapChangeJson,
            GenesisJson,
            NetworkFile,
            Checkpoint,
            Journal,
            JournalEntries,
        ]
    };

    /// Tells whether `bytes` decoded.
    pub fn feed(self, bytes: &[u8]) -> bool {
        let (text, (_, _, state)) = (String::from_utf8_lossy(bytes), &*FOUNDED);
        let (network, roster) = (&state.network(), state.roster());
        match self {
            Decoder::Message => canonical(bytes).map(use_message),
            Decoder::Payment => Payment::parse(bytes.to_vec())
                .ok()
                .map(|payment| use_payment(payment.view())),
            Decoder::PaymentText => Payment::from_base64(&text)
                .ok()
                .map(|it| assert_eq!(it.to_base64(), text)),
            Decoder::Address => PublicKey::from_address(&text)
                .ok()
                .map(|key| assert_eq!(key.address(), text.to_ascii_lowercase())),
            Decoder::ReceiptJson => {
                json(bytes).map(|receipt: Receipt| _ = receipt.verify(network, roster, "f0"))
            }
            Decoder::EditJson => json(bytes).map(|signed| use_edit(&signed)),
            Decoder::MapChangeJson => {
                json(bytes).map(|it: MapChange| _ = it.edit.leading_to(roster.map(), &it.header))
            }
            Decoder::GenesisJson => json(bytes).map(|genesis: Genesis| _ = genesis.check()),
            Decoder::NetworkFile => NetworkFile::parse(&text).ok().map(|file| _ = file.nodes()),
            Decoder::Checkpoint => borsh::from_slice(bytes)
                .ok()
                .map(|state: State| _ = encode(&state)),
            Decoder::Journal => borsh::from_slice(bytes).ok().map(|journal: Journal| {
                journal
                    .evidence
                    .values()
                    .for_each(|evidence| _ = evidence.holds(network));
            }),
            Decoder::JournalEntries => canonical(bytes).map(|entries: Vec<JournalEntry>| {
                entries
                    .into_iter()
                    .for_each(|entry| Journal::default().apply(entry));
            }),
        }
        .is_some()
    }
}

fn json<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes).ok()
}

fn canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes)
        .ok()
        .inspect(|item| assert_eq!(encode(item), bytes, "two encodings of one thing"))
}

fn use_message(message: Message) {
    let state = &FOUNDED.2;
    let network = &state.network();
    match message {
        Message::Statement(said) if said.statement.is_well_formed() => {
            assert!(!said.statement.contradicts(&said.statement));
            _ = said.is_signed(network);
        }
        Message::Proposal(proposal) => _ = (proposal.is_whole(), state.check_proposal(&proposal)),
        Message::Seals { header, seals } => _ = state.roster().sealers(network, &header, &seals),
        Message::RecoveryResponse(response) => _ = response.is_signed(network),
        Message::Batch(batch) | Message::Spread { batch, .. } => use_batch(batch),
        Message::Forwarded(batches) => batches.into_iter().for_each(use_batch),
        Message::Handoff(payments) => payments
            .iter()
            .for_each(|payment| use_payment(payment.view())),
        Message::Edit(signed) => use_edit(&signed),
        Message::HistoryReply(reply) => match *reply {
            HistoryReply::Genesis(genesis) => _ = genesis.check(),
            HistoryReply::HeaderRun { run, .. } => _ = run.headers(),
            HistoryReply::Ledgers(ledgers) => ledgers.iter().for_each(use_ledger),
            _ => {}
        },
        _ => {}
    }
}

fn read_output(number: u64) -> Result<Output, std::convert::Infallible> {
    Ok(FOUNDED.1[number as usize])
}

fn use_payment(payment: PaymentView) {
    let state = &FOUNDED.2;
    _ = payment.is_signed(&payment.id(&state.network()));
    _ = state.judge(payment, payment.expiry_ms(), read_output);
}

/// Closes a ledger on it with every signature taken for good, as a liar with many wallets could arrange.
fn use_batch(batch: Batch) {
    let (genesis, _, state) = &*FOUNDED;
    batch.notices().iter().for_each(|notice| match notice {
        Notice::Edit(signed) | Notice::MoreApprovals(signed) => use_edit(signed),
        Notice::Endorsement { .. } => {}
    });
    let batches = vec![batch];
    let proposer = trellis_sim::network::test_key("f0-1");
    let proposal = state.propose(&proposer, genesis.close_time_ms + 1, &batches);
    if state.check_batches(&proposal.manifest, &batches).is_ok() {
        let checked = check_batches(&state.network(), &batches).concat();
        #[allow(clippy::disallowed_methods)]
        let checked = Vec::from_iter(
            checked
                .iter()
                .map(|it| trellis_ledger::Checked::assume_signed(it.id())),
        );
        let Ok((ledger, _)) = state
            .clone()
            .close(proposal, batches, &checked, read_output);
        state
            .clone()
            .replay(&ledger)
            .expect("a ledger that was closed replays");
    }
}

fn use_ledger(ledger: &Ledger) {
    let state = &FOUNDED.2;
    _ = (
        ledger.check_body(),
        ledger.confirmations(&state.network()),
        state.clone().replay(ledger),
    );
}

fn use_edit(signed: &SignedEdit) {
    let state = &FOUNDED.2;
    _ = (
        signed.verify(state.roster(), state.rulebook()),
        signed.edit.leading_to(state.roster().map(), state.tip()),
    );
    if let Change::Amend(amendment) = &signed.edit.change {
        _ = state.rulebook().amended(amendment);
    }
    _ = signed.edit.change.to_string();
}
