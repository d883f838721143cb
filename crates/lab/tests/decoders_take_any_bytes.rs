//! Mutates real encodings, which gets much further into a decoder than random bytes would.
//!
//! With `TRELLIS_FUZZ_CORPUS` set to a folder, this also writes its samples there as the seeds of `fuzz/`.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use trellis_lab::fuzz::{Decoder, account_samples, plan};
use trellis_ledger::trust::{Change, MapChange, NamedQuorumSet};
use trellis_ledger::{Receipt, encode};
use trellis_replica::{Evidence, HistoryReply, Journal, JournalEntry, Message, WIRE_VERSION};
use trellis_sim::mutate;
use trellis_sim::{Aftermath, Fault, World};

/// Of each kind and rough size of message, so that statements do not crowd out the rest.
const SAMPLES_A_KIND: usize = 3;

static SAMPLES: LazyLock<Vec<(Decoder, Vec<u8>)>> = LazyLock::new(samples);

/// A run in which a node joins from nothing and a firm edits its trust, so that every kind of message is sent.
fn samples() -> Vec<(Decoder, Vec<u8>)> {
    let mut world = World::new(plan());
    world.overhear();
    world.run_for(4_000).unwrap();
    let edit = world.sign_edit(
        0,
        Change::Trust(NamedQuorumSet::of_firms(4, ["f0", "f1", "f2", "f3"])),
        60_000,
    );
    world.begin(Fault::Crash {
        machines: vec![4],
        fuse: None,
        disk: Aftermath::Empty,
    });
    world.run_for(4_000).unwrap();
    world.heal().unwrap();
    world.submit_edit(1, edit.clone());
    world.run_for(4_000).unwrap();

    let (messages, replica) = (world.overhear(), world.replica(0).unwrap());
    let mut samples = Vec::new();
    let mut counts = std::collections::BTreeMap::new();
    for message in &messages {
        let bytes = message.encode();
        let kind = (
            bytes[0],
            matches!(message, Message::HistoryReply(_)).then(|| bytes[1]),
            bytes.len() / 64,
        );
        let count = counts.entry(kind).or_insert(0);
        *count += 1;
        if *count <= SAMPLES_A_KIND {
            samples.extend(samples_within(message, &replica.state().network()));
            samples.push((Decoder::Message, bytes));
        }
    }
    let change = MapChange {
        header: replica.state().tip().clone(),
        edit: edit.edit.clone(),
        seals: Vec::new(),
        commits: Vec::new(),
    };
    samples.extend([
        (Decoder::EditJson, serde_json::to_vec(&edit).unwrap()),
        (Decoder::MapChangeJson, serde_json::to_vec(&change).unwrap()),
        (
            Decoder::GenesisJson,
            serde_json::to_vec(&**replica.genesis()).unwrap(),
        ),
        (
            Decoder::NetworkFile,
            include_bytes!("../../../networks/small.toml").to_vec(),
        ),
        (Decoder::Checkpoint, encode(replica.state())),
    ]);
    samples.extend(account_samples());
    samples
}

fn samples_within(message: &Message, network: &trellis_ledger::Hash) -> Vec<(Decoder, Vec<u8>)> {
    match message {
        Message::Statement(said) => {
            let evidence = Evidence::Statements(Box::new([said.clone(), said.clone()]));
            let entries = vec![
                JournalEntry::Heard(said.clone()),
                JournalEntry::Evidence(Box::new(evidence)),
            ];
            let mut journal = Journal::default();
            entries
                .iter()
                .for_each(|entry| journal.apply(entry.clone()));
            vec![
                (Decoder::JournalEntries, encode(&entries)),
                (Decoder::Journal, encode(&journal)),
            ]
        }
        Message::Handoff(payments) => vec![
            (Decoder::Payment, payments[0].bytes().to_vec()),
            (Decoder::PaymentText, payments[0].to_base64().into()),
            (
                Decoder::Address,
                payments[0]
                    .view()
                    .signers()
                    .next()
                    .unwrap_or_default()
                    .address()
                    .into(),
            ),
        ],
        Message::HistoryReply(reply) => {
            let HistoryReply::Ledgers(ledgers) = &**reply else {
                return Vec::new();
            };
            let receipts = ledgers.iter().filter_map(|ledger| {
                Receipt::make(
                    network,
                    ledger,
                    &ledger.confirmations(network).last()?.id,
                    Vec::new(),
                )
            });
            receipts
                .map(|receipt| (Decoder::ReceiptJson, serde_json::to_vec(&receipt).unwrap()))
                .collect()
        }
        _ => Vec::new(),
    }
}

#[test]
fn every_decoder_has_samples_and_takes_them() {
    for decoder in Decoder::ALL {
        assert!(
            SAMPLES.iter().any(|(sampled, _)| *sampled == decoder),
            "no sample for {decoder:?}"
        );
    }
    for (number, (decoder, bytes)) in SAMPLES.iter().enumerate() {
        assert!(decoder.feed(bytes), "{decoder:?} refuses a real encoding");
        if let Some(folder) = std::env::var_os("TRELLIS_FUZZ_CORPUS") {
            std::fs::write(
                std::path::Path::new(&folder).join(number.to_string()),
                [&[*decoder as u8], &bytes[..]].concat(),
            )
            .unwrap();
        }
    }
}

/// A node drops its link to a peer whose message it cannot decode, so a build that fails this could not be rolled out
/// node by node. `WRITE_VECTORS=1` records the messages anew, which is right only when kinds have been added.
#[test]
fn messages_recorded_from_an_earlier_build_still_decode() {
    let kind = |message: &Message| {
        let text = format!("{message:?}");
        String::from_iter(text.chars().take_while(char::is_ascii_alphabetic))
    };
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recorded_messages.txt");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        let mut lines = std::collections::BTreeMap::new();
        for (_, bytes) in SAMPLES
            .iter()
            .filter(|(decoder, _)| *decoder == Decoder::Message)
        {
            let kind = kind(&Message::decode(bytes).unwrap());
            let line = format!("{WIRE_VERSION} {kind} {}\n", hex::encode(bytes));
            lines.entry((kind, bytes.len().ilog2())).or_insert(line);
        }
        std::fs::write(path, String::from_iter(lines.into_values())).unwrap();
    }
    for line in std::fs::read_to_string(path).unwrap().lines() {
        let [version, recorded_kind, digits] = Vec::from_iter(line.split(' ')).try_into().unwrap();
        assert_eq!(
            version,
            WIRE_VERSION.to_string(),
            "older builds would not link"
        );
        let decoded = Message::decode(&hex::decode(digits).unwrap());
        assert_eq!(
            decoded.as_ref().map(kind).ok().as_deref(),
            Some(recorded_kind)
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 30_000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_mutant_of_a_real_encoding_panics(sample: Index, seed: u64, changes in 1..4) {
        let ((decoder, mut bytes), mut rng) = (sample.get(&SAMPLES).clone(), ChaCha8Rng::seed_from_u64(seed));
        (0..changes).for_each(|_| mutate(&mut rng, &mut bytes));
        decoder.feed(&bytes);
    }

    #[test]
    fn no_random_bytes_panic(decoder: Index, bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..300)) {
        decoder.get(&Decoder::ALL).feed(&bytes);
    }
}
