//! Abuses the words that carry no signature, and the short forms of history: it pledges what it has not accepted, acknowledges
//! batches in others' names, and serves runs of headers, bodies and commits that are well formed and false.

use rand::RngExt;
use trellis_ledger::{Commit, Hash, Header, PublicKey, Seal};
use trellis_replica::{Acknowledgement, HeaderRun, HistoryReply, LedgerBody, Message, Pledge};
use trellis_scp::Statement;

use super::{Liar, Voice};

/// More than an honest node pledges.
const MOST_PLEDGED: usize = 300;

pub(super) struct Perjurer;

impl Liar for Perjurer {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], mut message: Message) {
        match &mut message {
            Message::Statement(said) if said.node == voice.me() => match said.statement {
                Statement::Prepare(ballot) => pledge(voice, to, said.slot, Hash(ballot.value.0)),
                // Its pledge is then all that its peers have, and they cannot pass that on.
                Statement::Accept(_) if voice.rng.random_bool(0.5) => return,
                _ => {}
            },
            Message::Acknowledgement(word) if voice.rng.random_bool(0.1) => {
                acknowledge_falsely(voice, to, word)
            }
            Message::HistoryReply(reply) => alter_history(voice, reply),
            Message::Commits(commits) => commits.iter_mut().for_each(|it| alter_commit(voice, it)),
            _ => {}
        }
        voice.send(to, message);
    }
}

/// Half of its peers get the value that it has only voted for. The others get a long run of values that nobody proposed.
fn pledge(voice: &mut Voice, to: &[PublicKey], slot: u64, value: Hash) {
    let (some, others) = voice.halves(to, slot);
    let (first, values) = (slot, vec![value]);
    voice.send(&some, Message::Pledge(Pledge { first, values }));
    if voice.rng.random_bool(0.1) {
        let first = [0, slot, slot, u64::MAX][voice.rng.random_range(0..4)];
        let values = vec![voice.made_up_hash(); voice.rng.random_range(0..=MOST_PLEDGED)];
        voice.send(&others, Message::Pledge(Pledge { first, values }));
    }
}

/// Adds a batch that does not exist, and says the same in a peer's name, for any slot.
fn acknowledge_falsely(voice: &mut Voice, to: &[PublicKey], word: &mut Acknowledgement) {
    word.batches.push(voice.rng.random());
    let peers = voice.peers();
    let mut forgery = Acknowledgement {
        voter: peers[voice.rng.random_range(0..peers.len())],
        slot: [0, word.slot, word.slot, u64::MAX][voice.rng.random_range(0..4)],
        ..word.clone()
    };
    forgery.sign(&voice.network, &voice.key);
    voice.send(to, Message::Acknowledgement(Box::new(forgery)));
}

/// It answers in the short forms, whichever were asked for.
fn alter_history(voice: &mut Voice, reply: &mut HistoryReply) {
    let (mut headers, mut seals) = match reply {
        HistoryReply::Headers { headers, seals } => (headers.clone(), seals.clone()),
        HistoryReply::HeaderRun { run, seals } => (run.clone().headers(), seals.clone()),
        HistoryReply::Ledgers(ledgers) if ledgers.len() > 1 => {
            let mut from = ledgers[0].header.sequence;
            let bodies = ledgers.drain(..).map(|it| LedgerBody {
                proposal: it.proposal,
                batches: it.batches,
                results: it.results,
            });
            let mut bodies = Vec::from_iter(bodies);
            alter_bodies(voice, &mut from, &mut bodies);
            return *reply = HistoryReply::Bodies { from, bodies };
        }
        HistoryReply::Bodies { from, bodies } => return alter_bodies(voice, from, bodies),
        _ => return,
    };
    alter_run(voice, &mut headers);
    if let Some(run) = HeaderRun::of(&headers).map(Box::new) {
        if let Some(last) = run.clone().headers().last() {
            seals.insert(0, Seal::sign(&voice.network, &voice.key, last));
        }
        *reply = HistoryReply::HeaderRun { run, seals };
    }
}

/// A run links up by itself, so one false field is enough. Or it is true, and goes on past the last ledger.
fn alter_run(voice: &mut Voice, headers: &mut Vec<Header>) {
    let (at, made_up) = (
        voice.rng.random_range(0..headers.len().max(1)),
        voice.made_up_hash(),
    );
    match (headers.get_mut(at), voice.rng.random_range(0..5)) {
        (Some(header), 0) => header.state = made_up,
        (Some(header), 1) => header.value = made_up,
        (Some(header), 2) => header.trust_map = made_up,
        (Some(_), 3) => headers.extend(headers.last().cloned()),
        _ => {}
    }
}

fn alter_bodies(voice: &mut Voice, from: &mut u64, bodies: &mut [LedgerBody]) {
    let made_up = voice.made_up_hash();
    match (bodies.last_mut(), voice.rng.random_range(0..6)) {
        (_, 0) => *from = from.saturating_add(1),
        (_, 1) => *from = u64::MAX,
        (Some(body), 2) => body.proposal.value.outcome = Some(made_up),
        (Some(body), 3) => body.proposal.value.outcome = None,
        (Some(body), 4) => body.results.applied.iter_mut().for_each(|it| *it ^= 1),
        _ => {}
    }
}

/// The votes stay good, since they sign only the header's sequence and value.
fn alter_commit(voice: &mut Voice, commit: &mut Commit) {
    match voice.rng.random_range(0..3) {
        0 => commit.header.state = voice.made_up_hash(),
        1 => commit.inner = Some(voice.made_up_hash()),
        _ => commit.inner = None,
    }
}
