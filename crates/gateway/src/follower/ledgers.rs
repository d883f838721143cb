//! Proven ledgers for a reader that has no books to post them to. It asks one node at a time, and the next when that one fails.

use std::convert::Infallible;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use trellis_client::Client;
use trellis_ledger::Ledger;

use super::chain::Chain;
use super::download::{QUIET_TIME, Window, download};
use super::error::FollowError;
use super::search::{Found, Search};
use super::waiting::Waiting;
use super::{PAUSE_AFTER_FAILURE, READ_AHEAD_LEDGERS, SEALS_POLL};
use crate::books::Trust;
use crate::config::Config;

/// A liar can make up headers without end, so a node gets this many times the usual wait to prove a backlog.
const BACKLOG_FACTOR: u32 = 15;

pub struct Ledgers {
    proven: mpsc::Receiver<Ledger>,
    _task: JoinSet<Infallible>,
}

struct Reading {
    config: Config,
    last: u64,
    trust: Trust,
    proven: mpsc::Sender<Ledger>,
}

impl Ledgers {
    /// Ledger `last` left `trust` in force.
    pub fn after(config: &Config, nodes: &[Client], last: u64, trust: Trust) -> Ledgers {
        let ((proven, receiver), mut task) = (mpsc::channel(1), JoinSet::new());
        let config = config.clone();
        task.spawn(
            Reading {
                config,
                last,
                trust,
                proven,
            }
            .run(nodes.into()),
        );
        Ledgers {
            proven: receiver,
            _task: task,
        }
    }

    pub async fn next(&mut self) -> Ledger {
        self.proven.recv().await.expect("the task never ends")
    }
}

impl Reading {
    async fn run(mut self, nodes: Vec<Client>) -> Infallible {
        loop {
            for node in &nodes {
                let ((sender, downloaded), first) =
                    (mpsc::channel(READ_AHEAD_LEDGERS), self.last + 1);
                let download = async {
                    let Err(error) = download(node, first, &Window::wide(), &sender).await;
                    let _ = sender.send(Err(error)).await;
                    std::future::pending().await
                };
                let Err(error) = tokio::select! {
                    never = download => never,
                    failed = self.pass_on(node, Waiting::new(first, downloaded)) => failed,
                };
                if !matches!(error, FollowError::Quiet) {
                    tracing::warn!(node = node.url(), %error, "stopped following a node");
                }
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    async fn pass_on(
        &mut self,
        node: &Client,
        mut waiting: Waiting,
    ) -> Result<Infallible, FollowError> {
        let mut chain = Chain::new(
            self.config.network,
            self.config.sponsor(),
            self.last,
            self.trust.clone(),
            self.config.restarts.clone(),
        );
        let mut search = Search::new(node, &chain);
        loop {
            let first = waiting.first().await?;
            let began = Instant::now();
            while first > chain.proven() {
                waiting.extend(&mut chain)?;
                match search.round(node, &mut chain).await? {
                    Found::Proof => {}
                    Found::Backlog if began.elapsed() < BACKLOG_FACTOR * QUIET_TIME => {}
                    Found::Nothing if began.elapsed() < QUIET_TIME => sleep(SEALS_POLL).await,
                    _ => return Err(FollowError::Unsealed(chain.proven())),
                }
            }
            for download in waiting.take_proven(&mut chain)? {
                let ledger = download.open().ok_or(FollowError::Forged(self.last + 1))?;
                self.last = ledger.header.sequence;
                if let Some(trust) = chain.take(self.last) {
                    self.trust = trust;
                }
                let _ = self.proven.send(ledger).await;
            }
        }
    }
}
