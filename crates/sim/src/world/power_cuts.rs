//! The oracle that nothing leaves a node before its write is durable. It takes no word of the replica's or the writer's:
//! it cuts the power of a copy of the disk just as something leaves, and opens that.

use std::sync::Arc;

use trellis_ledger::PublicKey;
use trellis_replica::{Answer, Effect, Envelope, Journal, Message, Recovered};
use trellis_scp::Statement;
use trellis_store::{Options, Store};

use super::World;
use crate::disk::SimDisk;
use crate::oracle::{Verdict, ensure};
use crate::rng::SeededRng;

const JOURNAL_FILES: [&str; 2] = ["votes-00000000", "votes-00000001"];

/// What some effects say that their node has on its disk.
#[derive(Default)]
struct Claims<'a> {
    ledger: u64,
    statements: Vec<&'a Envelope>,
    pledged: u64,
}

impl Claims<'_> {
    fn of<'a>(me: PublicKey, effects: &'a [Effect]) -> Claims<'a> {
        let mut claims = Claims::default();
        for effect in effects {
            let mut ledger = 0;
            match effect {
                Effect::Closed(closed) => ledger = closed.header.sequence,
                Effect::Answers(answers) => {
                    for (_, answer) in answers {
                        if let Answer::Confirmed { ledger: its, .. } = answer {
                            ledger = ledger.max(*its);
                        }
                    }
                }
                Effect::Send { message, .. } => match message {
                    Message::Closed { header, .. } => ledger = header.sequence,
                    Message::Seals { header, seals } if seals.iter().any(|it| it.signer == me) => {
                        ledger = header.sequence
                    }
                    Message::Statement(said) if said.node == me => claims.statements.push(said),
                    Message::Pledge(pledge) => {
                        let last = pledge.slots().map(|(slot, _)| slot).last();
                        claims.pledged = claims.pledged.max(last.unwrap_or(0));
                    }
                    _ => {}
                },
                _ => {}
            }
            claims.ledger = claims.ledger.max(ledger);
        }
        claims
    }
}

impl World {
    /// From now on the machine's disk reports syncs of the files whose names begin with `prefix`, and makes none. No node
    /// survives that, so it is only a control for the oracle.
    pub fn ignore_syncs(&mut self, machine: usize, prefix: &'static str) {
        self.machines[machine].disk.ignore_syncs(prefix);
    }

    /// It judges only machines that have never lost anything but power.
    pub(super) fn check_durability(&mut self, at: usize, effects: &[Effect]) -> Verdict {
        let is_checked = self.is_held_to_promises(at);
        let machine = &mut self.machines[at];
        let state = &machine.fault_state;
        let is_whole = !state.damaged && state.forgot_through.is_none();
        let claims = Claims::of(machine.public, effects);
        if !(is_checked && is_whole)
            || claims.ledger == 0 && claims.statements.is_empty() && claims.pledged == 0
        {
            return Ok(());
        }
        machine.record.releases += 1;
        if !(machine.record.releases).is_multiple_of(self.plan.power_cut_one_in) {
            return Ok(());
        }
        let disk = machine.disk.copy();
        disk.cut_power(&mut SeededRng::new(0), false);
        let found = self.reopen(at, &disk)?;
        let (tip, journal) = (found.state.tip().sequence, journal_of(&found));
        ensure!(
            tip >= claims.ledger,
            Durability,
            "it told of ledger {}, and a power cut would leave it at {tip}",
            claims.ledger
        );
        ensure!(
            !journal.amnesia,
            Durability,
            "a power cut would give it amnesia"
        );
        let own_vote = self.replica(at).and_then(|it| it.vote_in(claims.ledger));
        let decisive = own_vote.map(|it| it.envelope.position());
        ensure!(
            journal.last_vote().map(Envelope::position) >= decisive,
            Durability,
            "it told of ledger {}, and a power cut would make it forget its vote for that",
            claims.ledger
        );
        let pledged = journal.pledged.keys().next_back();
        ensure!(
            pledged.map_or(tip, |it| tip.max(*it)) >= claims.pledged,
            Durability,
            "it pledged slot {}, which a power cut would make it forget",
            claims.pledged
        );
        (claims.statements.iter()).try_for_each(|said| check_statement(&found, said))?;
        let before = (self.machines[at].record.last_power_cut).replace((disk.copy(), journal));
        match before.zip(claims.statements.iter().map(|it| it.position()).max()) {
            Some(((old, journal), said))
                if journal.last_vote().map(Envelope::position) < Some(said) =>
            {
                self.check_mark(at, &disk, &old)
            }
            _ => Ok(()),
        }
    }

    /// `old` has a journal that lacks a statement which is leaving, so the mark on `disk` must expose it.
    fn check_mark(&self, at: usize, disk: &SimDisk, old: &SimDisk) -> Verdict {
        (JOURNAL_FILES.iter()).for_each(|name| disk.take_file_from(old, name));
        ensure!(
            journal_of(&self.reopen(at, disk)?).amnesia,
            Durability,
            "it sent a statement, and its vote mark would not show a journal that lacks it"
        );
        Ok(())
    }

    fn reopen(&self, at: usize, disk: &SimDisk) -> Result<Recovered, crate::Broken> {
        let disk = Arc::new(disk.copy());
        let options = Options {
            vote_mark: Some(disk.clone()),
            ..self.store_options(at)
        };
        match Store::open(disk, options) {
            Ok(opened) => Ok(opened.recovered),
            Err(error) => Err(crate::Broken {
                promise: crate::Promise::Durability,
                what: format!("after a power cut it could not start: {error}"),
            }),
        }
    }
}

fn journal_of(found: &Recovered) -> Journal {
    found.journal.clone().unwrap_or(Journal {
        amnesia: true,
        ..Journal::default()
    })
}

fn check_statement(found: &Recovered, said: &Envelope) -> Verdict {
    let kept = found.journal.as_ref().and_then(Journal::last_vote);
    ensure!(
        kept.map(Envelope::position) >= Some(said.position()),
        Durability,
        "it sent {said:?}, which a power cut would make it forget"
    );
    let Statement::Prepare(ballot) = said.statement else {
        return Ok(());
    };
    let mut proposals = found.proposals.iter();
    ensure!(
        said.slot <= found.state.tip().sequence
            || proposals.any(|it| it.value.hash().0 == ballot.value.0),
        Durability,
        "it sent {said:?}, and a power cut would lose that proposal"
    );
    Ok(())
}
