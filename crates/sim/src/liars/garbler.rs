//! Sends each peer a well-formed statement with some counter, value or phase changed.

use std::collections::VecDeque;

use rand::RngExt;
use trellis_ledger::PublicKey;
use trellis_replica::Message;
use trellis_scp::{Ballot, BallotStatement, INFINITY, Statement, Value};

use super::swap::{ballots_of, exchanged};
use super::voice::remember;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Garbler {
    /// Values that others have named lately, which are the ones that a lie can do most with.
    values: VecDeque<Value>,
}

impl Garbler {
    fn garble(&self, voice: &mut Voice, statement: &Statement) -> Statement {
        let own = statement.values().last().unwrap_or(Value([0; 32]));
        let value = self
            .values
            .iter()
            .rev()
            .nth(voice.rng.random_range(0..3))
            .copied()
            .unwrap_or(own);
        let counter = [1, 1, 2, 2, 3, 5, 900, INFINITY - 1, INFINITY][voice.rng.random_range(0..9)];
        let (ballot, low) = (
            Ballot { counter, value },
            voice.rng.random_range(1..=counter.min(3)),
        );
        let mut garbled = statement.clone();
        match voice.rng.random_range(0..7) {
            0 => garbled = exchanged(statement, own, value),
            1 => garbled = exchanged(statement, own, Value(voice.made_up_hash().0)),
            2 => garbled
                .ballot
                .iter_mut()
                .flat_map(ballots_of)
                .take(1)
                .for_each(|first| first.counter = counter),
            3 | 4 => {
                garbled.ballot = Some(BallotStatement::Prepare {
                    ballot,
                    prepared: Some(ballot),
                    prepared_prime: Some(Ballot {
                        counter: low,
                        value: own,
                    })
                    .filter(|prime| *prime < ballot),
                    commit_counter: low * voice.rng.random_range(0..2),
                    high_counter: counter,
                });
            }
            5 => {
                let (prepared_counter, high_counter) = (counter, counter);
                let confirm = BallotStatement::Confirm {
                    ballot,
                    prepared_counter,
                    commit_counter: low,
                    high_counter,
                };
                garbled.ballot = Some(confirm);
            }
            _ => garbled = Statement::externalized(value),
        }
        garbled
    }
}

impl Liar for Garbler {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        let Message::Statement(said) = &message else {
            return voice.send(to, message);
        };
        let occasion = voice.rng.random();
        let (some, others) = voice.halves(to, occasion);
        for peers in [some, others] {
            let garbled = self.garble(voice, &said.statement);
            let mut forgery = voice.instead_of(said, garbled);
            // What it relays, it garbles under the name of the true sender.
            if let Message::Statement(forgery) = &mut forgery {
                forgery.node = said.node;
            }
            voice.send(&peers, forgery);
        }
    }

    fn hear(&mut self, _voice: &mut Voice, _from: PublicKey, message: &Message) {
        let Message::Statement(said) = message else {
            return;
        };
        for value in said.statement.values() {
            if !self.values.contains(&value) {
                remember(&mut self.values, value);
            }
        }
    }
}
