//! The log of a run: the faults, starts and ledgers of its last stretch, or on request every message.

use std::collections::VecDeque;
use std::fmt::{self, Arguments};

use trellis_replica::{HistoryReply, Message};
use trellis_scp::{Ballot, BallotStatement, Statement};

const REMEMBERED_LINES: usize = 60;

#[derive(Default)]
pub struct EventLog {
    /// Print every line as it happens, details included.
    pub trace: bool,
    lines: VecDeque<String>,
}

impl EventLog {
    pub fn record(&mut self, now_ms: u64, what: Arguments) {
        self.detail(now_ms, what);
        if self.lines.len() == REMEMBERED_LINES {
            self.lines.pop_front();
        }
        self.lines
            .push_back(format!("{now_ms:>7} {what:.300}", what = what.to_string()));
    }

    pub fn detail(&self, now_ms: u64, what: Arguments) {
        if self.trace {
            println!("{now_ms:>7} {what}");
        }
    }
}

impl fmt::Display for EventLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}

/// A message in one short line.
pub struct Summary<'a>(pub &'a Message);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Message::Statement(said) => {
                write!(
                    f,
                    "Statement of {:?} {}.{}",
                    said.node, said.slot, said.serial
                )?;
                statement(f, &said.statement)
            }
            Message::Proposal(proposal) => {
                let value = &proposal.value;
                write!(
                    f,
                    "Proposal {:?} for {}: {:?}",
                    value.hash(),
                    value.sequence,
                    proposal.manifest
                )
            }
            Message::Closed {
                header, leads_from, ..
            } => {
                write!(
                    f,
                    "Closed {} {:?}, leads from: {leads_from:?}",
                    header.sequence,
                    header.hash()
                )
            }
            Message::Seals { header, seals } => {
                write!(
                    f,
                    "{} Seals on {} {:?}",
                    seals.len(),
                    header.sequence,
                    header.hash()
                )
            }
            Message::RecoveryResponse(told) => {
                let heard = told.heard.as_ref().map(|said| said.position());
                write!(
                    f,
                    "RecoveryResponse of {:?} on {:?}: height {:?}",
                    told.responder, told.requester, told.height
                )?;
                write!(f, ", starting: {}, heard {heard:?}", told.starting)
            }
            Message::Handoff(payments) => write!(f, "Handoff of {}", payments.len()),
            Message::HistoryReply(reply) => match &**reply {
                HistoryReply::Headers { headers, seals } => {
                    let last = headers.last().map(|header| header.sequence);
                    write!(
                        f,
                        "{} Headers up to {last:?}, {} seals",
                        headers.len(),
                        seals.len()
                    )
                }
                HistoryReply::Ledgers(ledgers) => {
                    write!(
                        f,
                        "Ledgers {:?}",
                        ledgers
                            .iter()
                            .map(|ledger| ledger.header.sequence)
                            .collect::<Vec<_>>()
                    )
                }
                other => write!(f, "{:.100}", format!("{other:?}")),
            },
            other => write!(f, "{other:?}"),
        }
    }
}

fn statement(f: &mut fmt::Formatter<'_>, statement: &Statement) -> fmt::Result {
    if statement.round > 0 {
        write!(f, " ROUND {}", statement.round)?;
    }
    if let Some(nomination) = &statement.nomination {
        write!(
            f,
            " voted {:?} accepted {:?}",
            nomination.voted, nomination.accepted
        )?;
    }
    let short = |ballot: Option<Ballot>| {
        ballot.map_or("-".into(), |it| format!("{}:{:?}", it.counter, it.value))
    };
    match statement.ballot {
        None => Ok(()),
        Some(BallotStatement::Prepare {
            ballot,
            prepared,
            prepared_prime,
            commit_counter,
            high_counter,
        }) => {
            let [b, p, prime] = [Some(ballot), prepared, prepared_prime].map(short);
            write!(
                f,
                " PREPARE b={b} p={p} p'={prime} c={commit_counter} h={high_counter}"
            )
        }
        Some(BallotStatement::Confirm {
            ballot,
            prepared_counter,
            commit_counter,
            high_counter,
        }) => {
            write!(
                f,
                " CONFIRM b={} p={prepared_counter} c={commit_counter} h={high_counter}",
                short(Some(ballot))
            )
        }
        Some(BallotStatement::Externalize {
            commit,
            high_counter,
        }) => {
            write!(f, " EXTERNALIZE c={} h={high_counter}", short(Some(commit)))
        }
    }
}
