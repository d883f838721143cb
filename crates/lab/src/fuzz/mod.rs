//! Every decoder that a peer, a client or a disk feeds, behind one entry point for fuzzers.
//!
//! Whatever decodes must encode to the same bytes, so that nothing has two hashes, and is then put through the checks
//! that a node would run on it before trusting it. None of that may panic.

mod accounts;
mod ground;

use trellis_ledger::accounts::SealedAccounts;
use trellis_ledger::trust::{Change, MapChange, NetworkFile, Notice, SignedEdit};
use trellis_ledger::{
    Batch, Genesis, Ledger, Payment, PaymentView, PublicKey, Receipt, State, encode,
};
use trellis_replica::{HistoryReply, Journal, JournalEntry, Message};

pub use ground::plan;
use ground::{FOUNDED, canonical, close_unchecked, read_output};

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
    Action,
    Results,
    SealedAccountsJson,
}

impl Decoder {
    pub const ALL: [Decoder; 15] = {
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
            Action,
            Results,
            SealedAccountsJson,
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
            Decoder::Action => accounts::feed_action(bytes),
            Decoder::Results => accounts::feed_results(bytes),
            Decoder::SealedAccountsJson => json(bytes).map(|it: SealedAccounts| _ = it.open()),
        }
        .is_some()
    }
}

/// Real encodings for the decoders that concern accounts.
pub fn account_samples() -> Vec<(Decoder, Vec<u8>)> {
    let accounts::Scene {
        state,
        actions,
        next,
    } = &*accounts::SCENE;
    let sealed = serde_json::to_vec(&SealedAccounts::of(state)).unwrap();
    let actions = actions.iter().map(|it| (Decoder::Action, encode(it)));
    let others = [
        (Decoder::Results, next.results.applied.clone()),
        (Decoder::SealedAccountsJson, sealed),
        (Decoder::Checkpoint, encode(state)),
    ];
    actions.chain(others).collect()
}

fn json<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes).ok()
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

fn use_payment(payment: PaymentView) {
    let state = &FOUNDED.2;
    _ = payment.is_signed(&payment.id(&state.network()));
    _ = state.judge(payment, payment.expiry_ms(), read_output);
}

fn use_batch(batch: Batch) {
    batch.notices().iter().for_each(|notice| match notice {
        Notice::Edit(signed) | Notice::MoreApprovals(signed) => use_edit(signed),
        Notice::Endorsement { .. } => {}
    });
    close_unchecked(&mut FOUNDED.2.clone(), batch);
}

fn use_ledger(ledger: &Ledger) {
    let state = &FOUNDED.2;
    _ = (
        ledger.check_body(),
        ledger.confirmations(&state.network()),
        ledger.effects(&state.network()).count(),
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
