//! Putting one value in the place of another.

use std::collections::VecDeque;

use trellis_ledger::{Proposal, PublicKey};
use trellis_replica::Message;
use trellis_scp::{Ballot, BallotStatement, Statement, Value};

use super::Voice;
use super::voice::remember;

pub(super) fn value_of(proposal: &Proposal) -> Value {
    Value(proposal.value.hash().0)
}

/// `statement` with `a` and `b` exchanged. Unless their order mattered, it is as well formed as before.
pub(super) fn exchanged(statement: &Statement, a: Value, b: Value) -> Statement {
    let mut statement = statement.clone();
    let nominated = statement
        .nomination
        .iter_mut()
        .flat_map(|lists| lists.voted.iter_mut().chain(&mut lists.accepted));
    let balloted = statement
        .ballot
        .iter_mut()
        .flat_map(ballots_of)
        .map(|ballot| &mut ballot.value);
    for value in nominated
        .chain(balloted)
        .filter(|value| [a, b].contains(value))
    {
        *value = if *value == a { b } else { a };
    }
    statement
}

pub(super) fn ballots_of(statement: &mut BallotStatement) -> Vec<&mut Ballot> {
    match statement {
        BallotStatement::Prepare {
            ballot,
            prepared,
            prepared_prime,
            ..
        } => [Some(ballot), prepared.as_mut(), prepared_prime.as_mut()]
            .into_iter()
            .flatten()
            .collect(),
        BallotStatement::Confirm { ballot, .. }
        | BallotStatement::Externalize { commit: ballot, .. } => vec![ballot],
    }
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
                let swap = said.statement.values().find_map(swap_of);
                match swap {
                    Some(&Swap { real, forged })
                        if said.statement.values().all(|value| value != forged) =>
                    {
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
