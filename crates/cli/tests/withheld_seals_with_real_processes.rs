//! A firm replaces a lost key while a liar withholds its seals, so the change has commits in place of a quorum's seals.
//!
//! The liar runs in this process and ends with it, which is why the test has a program to itself.

#[path = "membership_changes_live/consortium.rs"]
mod consortium;

use std::fs;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use consortium::{Consortium, free_address};
use trellis_client::Client;
use trellis_ledger::PublicKey;
use trellis_node::{Hooks, Interceptor, Sender, key_file};
use trellis_replica::{HistoryReply, Message};

const LIAR: &str = "a/a-1";
const ARCHIVER: &str = "b/b-1";
const SUCCESSOR: &str = "d/next";

struct Hoarder(PublicKey);

impl Interceptor for Hoarder {
    fn outgoing(&self, to: Vec<PublicKey>, mut message: Message, send: Sender) {
        match &mut message {
            Message::Closed { seal, .. } => *seal = None,
            Message::Seals { seals, .. } => seals.retain(|it| it.signer != self.0),
            Message::HistoryReply(reply) => match &mut **reply {
                HistoryReply::Headers { seals, .. } => seals.retain(|it| it.signer != self.0),
                HistoryReply::MapChanges { .. } => return,
                _ => {}
            },
            Message::Snapshots(_) | Message::Commits(_) => return,
            _ => {}
        }
        send(to, message);
    }

    fn incoming(&self, _: PublicKey, _: &Message, _: Sender) -> bool {
        true
    }

    fn delay(&self, _: &PublicKey) -> Duration {
        Duration::ZERO
    }

    fn pace(&self, _: usize) -> Option<(usize, Duration)> {
        None
    }
}

fn turn_liar(it: &mut Consortium) {
    it.kill(LIAR);
    let config = it.config(LIAR);
    let key = key_file::read(&config.key_file).unwrap().public();
    let hooks = Hooks {
        interceptor: Some(Arc::new(Hoarder(key))),
        ..Hooks::default()
    };
    std::thread::spawn(move || trellis_node::run(config, hooks));
    it.until_in_step(LIAR);
}

fn begin_to_archive(it: &mut Consortium) {
    it.kill(ARCHIVER);
    let (mut config, file) = (
        it.config(ARCHIVER),
        it.path(&format!("{ARCHIVER}/node.toml")),
    );
    fs::create_dir(it.path("archive")).unwrap();
    config.archive.location = Some(it.path("archive").to_string_lossy().into());
    config.archive.every_s = NonZeroU64::MIN;
    fs::remove_file(&file).unwrap();
    config.save(&file).unwrap();
    it.start(ARCHIVER);
    it.until_in_step(ARCHIVER);
}

#[test]
fn a_new_validator_a_reader_and_a_restore_get_past_a_change_whose_seal_was_withheld() {
    let mut it = Consortium::found();
    begin_to_archive(&mut it);
    turn_liar(&mut it);
    it.kill("d/d-1");

    let node = format!("--node {}", it.api(ARCHIVER));
    let map = it.json(&format!("trust show {node}"));
    let seed = &map["map"]["firms"][1]["nodes"][0]["address"];
    it.join(SUCCESSOR, seed.as_str().unwrap());
    it.ok(&format!(
        "trust node-entry d-1 --firm d --address {} --key {SUCCESSOR}/node.key",
        free_address()
    ));
    it.ok(&format!(
        "trust propose {node} --firm d --put-node node-entry.json --key d/admin.key"
    ));
    it.start(SUCCESSOR);
    it.until_in_step(SUCCESSOR);

    let successor = it.ok(&format!("key show {SUCCESSOR}/node.key"));
    for via in [ARCHIVER, SUCCESSOR] {
        let show = format!(
            "trust show --node {} --genesis genesis.json --firm c",
            it.api(via)
        );
        it.until(via, "proved the change", |_| {
            let (code, said) = it.run(&show);
            code == 0 && said.contains(successor.trim())
        });
    }
    let listed = async { Client::new(&it.api(ARCHIVER))?.map_changes(0).await };
    let listed = tokio::runtime::Runtime::new().unwrap().block_on(listed);
    let change = &listed.unwrap().changes[0];
    assert!(change.seals.len() == 2 && !change.commits.is_empty());

    it.until(ARCHIVER, "archived a proof of the change", |_| {
        let (_, said) = it.run("archive restore a/a-w1/node.toml --from archive --all-history");
        let tip = said.split_once("has the ledgers up to ");
        let tip = tip.and_then(|(_, rest)| rest.split('.').next()?.parse().ok());
        tip > Some(change.header.sequence)
    });
}
