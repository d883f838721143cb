//! Sends each peer a well-formed statement with some round, value or kind changed, and half of them a bad signature.

use std::collections::VecDeque;

use rand::RngExt;
use trellis_ledger::PublicKey;
use trellis_replica::Message;
use trellis_scp::{Ballot, Statement, Value};

use super::swap::exchanged;
use super::voice::remember;
use super::{Liar, Voice};

#[derive(Default)]
pub(super) struct Garbler {
    /// Values that others have named lately, which are the ones that a lie can do most with.
    values: VecDeque<Value>,
}

impl Garbler {
    fn garble(&self, voice: &mut Voice, statement: &Statement) -> Statement {
        let own = statement.value().unwrap_or(Value([0; 32]));
        let value = self
            .values
            .iter()
            .rev()
            .nth(voice.rng.random_range(0..3))
            .copied()
            .unwrap_or(own);
        let round = [1, 1, 2, 2, 3, 5, 900, u32::MAX - 1, u32::MAX][voice.rng.random_range(0..9)];
        let locked_in = voice.rng.random_range(0..round.min(4));
        match voice.rng.random_range(0..7) {
            0 => exchanged(statement, own, value),
            1 => exchanged(statement, own, Value(voice.made_up_hash().0)),
            2 => Statement::Request { round, locked_in },
            3 => Statement::Prepare(Ballot { round, value }),
            4 => Statement::Commit(Ballot { round, value }),
            5 => Statement::Accept(value),
            _ => *statement,
        }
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
                forgery.signature.0[0] ^= u8::from(voice.rng.random::<bool>());
            }
            voice.send(&peers, forgery);
        }
    }

    fn hear(&mut self, _voice: &mut Voice, _from: PublicKey, message: &Message) {
        let Message::Statement(said) = message else {
            return;
        };
        if let Some(value) = said
            .statement
            .value()
            .filter(|it| !self.values.contains(it))
        {
            remember(&mut self.values, value);
        }
    }
}
