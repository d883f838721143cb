//! Goes along until its peers vote to commit, and then claims that their ballot was aborted.

use trellis_ledger::PublicKey;
use trellis_replica::Message;
use trellis_scp::{Ballot, BallotStatement, Value};

use super::{Liar, Voice};

pub(super) struct Recanter;

impl Liar for Recanter {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Statement(said) = &message
            && said.node == voice.me()
            && let Some(BallotStatement::Prepare {
                ballot,
                commit_counter: 1..,
                ..
            }) = said.statement.ballot
        {
            let rival = Ballot {
                counter: ballot.counter.saturating_add(1),
                value: Value(voice.made_up_hash().0),
            };
            let mut recanted = said.statement.clone();
            recanted.ballot = Some(BallotStatement::Prepare {
                ballot: rival,
                prepared: Some(rival),
                prepared_prime: None,
                commit_counter: 0,
                high_counter: 0,
            });
            let forgery = voice.instead_of(said, recanted);
            return voice.send(to, forgery);
        }
        voice.send(to, message);
    }
}
