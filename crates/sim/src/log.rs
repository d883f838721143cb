//! The log of a run: the faults, starts and ledgers of its last stretch, or on request every message.

use std::collections::VecDeque;
use std::fmt::{self, Arguments};

use trellis_replica::{HistoryReply, Message};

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
                write!(f, " {:?}", said.statement)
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
            Message::Closed { header, .. } => {
                write!(f, "Closed {} {:?}", header.sequence, header.hash())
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
            Message::Certificate { slot, certificate } => {
                write!(f, "Certificate in {slot}: {:?}", certificate.claim())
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
                HistoryReply::HeaderRun { run, seals } => {
                    let last = run.clone().headers().pop().map(|it| it.sequence);
                    write!(f, "HeaderRun up to {last:?}, {} seals", seals.len())
                }
                HistoryReply::Bodies { from, bodies } => {
                    write!(f, "{} Bodies from {from}", bodies.len())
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
