//! Votes to commit, and then tells half of its peers that it never did, and the rest that it is locked by a later round.

use trellis_ledger::PublicKey;
use trellis_replica::Message;
use trellis_scp::Statement;

use super::{Liar, Voice};

pub(super) struct Recanter;

impl Liar for Recanter {
    fn say(&mut self, voice: &mut Voice, to: &[PublicKey], message: Message) {
        if let Message::Statement(said) = &message
            && said.node == voice.me()
            && let Statement::Commit(ballot) = said.statement
        {
            let (some, others) = voice.halves(to, said.slot);
            voice.send(&some, message.clone());
            for (peers, locked_in) in [(some, ballot.round + 1), (others, 0)] {
                let round = ballot.round + 2;
                let forgery = voice.instead_of(said, Statement::Request { round, locked_in });
                voice.send(&peers, forgery);
            }
            return;
        }
        voice.send(to, message);
    }
}
