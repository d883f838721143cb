//! Putting one value in the place of another.

use std::collections::VecDeque;

use trellis_ledger::{Proposal, PublicKey};
use trellis_replica::Message;
use trellis_scp::{Ballot, Statement, Value};

use super::Voice;
use super::voice::remember;

pub(super) fn value_of(proposal: &Proposal) -> Value {
    Value(proposal.value.hash().0)
}

/// `statement` with `a` and `b` exchanged.
pub(super) fn exchanged(statement: &Statement, a: Value, b: Value) -> Statement {
    let mut statement = *statement;
    if let Statement::Prepare(Ballot { value, .. })
    | Statement::Commit(Ballot { value, .. })
    | Statement::Accept(value)
    | Statement::Attest(value) = &mut statement
        && [a, b].contains(value)
    {
        *value = if *value == a { b } else { a };
    }
    statement
}

/// Replaces the replica's own proposal with a forged one, and has its statements back the forgery instead.
#[derive(Default)]
pub(super) struct Substitute(VecDeque<Swap>);

struct Swap {
    real: Value,
    forged: Value,
}

impl Substitute {
    /// `forge` is called once for each proposal of the replica's, and sends what it makes as it sees fit.
    pub fn say(
        &mut self,
        voice: &mut Voice,
        to: &[PublicKey],
        message: Message,
        forge: impl FnOnce(&mut Voice, &Proposal) -> Option<Proposal>,
    ) {
        let swap_of = |value: Value| self.0.iter().find(|swap| swap.real == value);
        match &message {
            Message::Proposal(own) if swap_of(value_of(own)).is_some() => {}
            Message::Proposal(own) if own.value.proposer == voice.me() => match forge(voice, own) {
                Some(forgery) => remember(
                    &mut self.0,
                    Swap {
                        real: value_of(own),
                        forged: value_of(&forgery),
                    },
                ),
                None => voice.send(to, message),
            },
            Message::Statement(said) if said.node == voice.me() => {
                let swap = said.statement.value().and_then(swap_of);
                match swap {
                    Some(&Swap { real, forged }) => {
                        let message =
                            voice.instead_of(said, exchanged(&said.statement, real, forged));
                        voice.send(to, message);
                    }
                    _ => voice.send(to, message),
                }
            }
            _ => voice.send(to, message),
        }
    }
}
