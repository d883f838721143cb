//! Starting a node's parts, and stopping them.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};
use trellis_ledger::NEWEST_PROTOCOL;
use trellis_ledger::trust::Roster;
use trellis_ledger::{Genesis, SecretKey};
use trellis_net::TlsCertificate;
use trellis_replica::{Config, Halt, History, Recovered, Replica, Storage, StorageError};
use trellis_store::{Archiver, Opened, Store, Unfinished, Writer, read_genesis, write_genesis};

use crate::absences::Absences;
use crate::answer_queue::AnswerQueue;
use crate::api_config::Tokens;
use crate::archive::impatiently;
use crate::checker::Checker;
use crate::clock::Clock;
use crate::disk_keeper::DiskKeeper;
use crate::full_disk::{keep_reserve, make_room};
use crate::handle::{Handle, View};
use crate::history_server::HistoryServer;
use crate::inbox::Inbox;
use crate::links::{Links, OldAddress};
use crate::metrics::Metrics;
use crate::preparer::Preparer;
use crate::recaller::Recaller;
use crate::reload::Reloadable;
use crate::safety_checker::SafetyChecker;
use crate::threads::{Priority, TaskThread, Thread};
use crate::token_marks::TokenMarks;
use crate::turns::Turns;
use crate::watchdog::Watchdog;
use crate::writer_threads::WriterThreads;
use crate::{
    DataFolder, FolderError, FolderProblem, Hooks, NodeConfig, NodeError, api, fork_herald, join,
    key_file, logging,
};

/// Damage that reopening does not cure must not become a busy loop.
const REOPEN_GAP: Duration = Duration::from_secs(2);

/// How long a node that is stopping goes on copying its last ledgers to the archive. The whole stop should fit in 20 s.
const LAST_ARCHIVING: Duration = Duration::from_secs(17);

/// Runs a node until SIGTERM or SIGINT. On SIGHUP it reloads the API's clients and certificate.
pub fn run(config: NodeConfig, hooks: Hooks) -> Result<(), NodeError> {
    let _log = logging::start(&config.log);
    trellis_net::open_files::raise_limit();
    let key = key_file::read(&config.key_file)?;
    let folder = DataFolder::open(&config.data, config.network)?;
    let marks = TokenMarks::of(&config, &folder, key.public());
    let tokens = marks.remembered()?.updated(&config.api)?;
    marks.remember(&tokens)?;
    config.api.check(&tokens)?;
    let tls = (config.api.tls_files()).map(|(chain, key)| TlsCertificate::read(chain, key));
    let node = Node {
        tls: tls.transpose()?,
        tokens: watch::Sender::new(tokens),
        is_stopped: watch::Sender::new(false),
        config,
        hooks,
        key,
        folder,
    };
    // On a thread of its own, so that no signal is missed while the store is being reopened.
    let reloader = TaskThread::spawn("reload", Priority::Votes, || ())?;
    let (hangups, mut terminate, mut interrupt) = {
        let _inside = reloader.handle.enter();
        (
            signal(SignalKind::hangup())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        )
    };
    let is_stopped = node.is_stopped.clone();
    reloader.handle.spawn(async move {
        tokio::select! { _ = terminate.recv() => (), _ = interrupt.recv() => () }
        is_stopped.send_replace(true);
    });
    let reloadable = Reloadable {
        file: node.config.file.clone(),
        marks,
        tokens: node.tokens.clone(),
        tls: node.tls.clone(),
    };
    reloader.handle.spawn(reloadable.reload_on(hangups));
    loop {
        let began = Instant::now();
        // Dropping the runtime ends the API's tasks, which hold on to the store and the port.
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.on_thread_park(api::sleep_if_coalescing);
        let runtime = runtime
            .enable_all()
            .thread_name("api-work")
            .on_thread_start(|| Priority::Checks.assume())
            .build()?;
        match runtime.block_on(node.live()) {
            Err(NodeError::Halt(Halt::Storage(StorageError::Damaged(what)))) => {
                tracing::error!("{what} is damaged; reopening the store to repair it");
            }
            Err(NodeError::Halt(halt @ Halt::SnapshotFetched(_))) => {
                tracing::info!("reopening the store: {halt}");
                continue;
            }
            Err(NodeError::Halt(halt @ Halt::Forked { sequence, .. })) => {
                drop(runtime);
                if let Err(error) = node.with_archiver(|mut it, _| it.note_fork(sequence)) {
                    tracing::warn!("cannot note the fork in the archive: {error}");
                }
                return Err(halt.into());
            }
            Err(error) => return Err(error),
            Ok(()) => {
                drop(runtime);
                if let Err(error) = node.finish_archive() {
                    tracing::warn!(
                        "the archive lacks this node's last ledgers until it runs again: {error}"
                    );
                }
                tracing::info!("stopped");
                return Ok(());
            }
        }
        drop(runtime);
        std::thread::sleep(REOPEN_GAP.saturating_sub(began.elapsed()));
    }
}

struct Node {
    config: NodeConfig,
    tokens: watch::Sender<Tokens>,
    /// Set for good by SIGTERM or SIGINT.
    is_stopped: watch::Sender<bool>,
    tls: Option<TlsCertificate>,
    hooks: Hooks,
    key: SecretKey,
    folder: DataFolder,
}

impl Node {
    /// From opening the store to closing it. The API runs on the calling thread.
    async fn live(&self) -> Result<(), NodeError> {
        let mut is_stopped = self.is_stopped.subscribe();
        let mut stopped = pin!(async { drop(is_stopped.wait_for(|it| *it).await) });
        let disk = self.hooks.wrapped(self.disk()?);
        if read_genesis(disk.clone())?.is_none() {
            let Some(genesis) = self.fetch_genesis(&mut stopped).await? else {
                return Ok(());
            };
            write_genesis(disk.clone(), &genesis, &[])?;
        }
        if let Err(error) = make_room(&self.config, &self.key, disk.clone()) {
            tracing::warn!("the disk is nearly full, and pruning has failed: {error}");
        }
        let archive = self.config.archive.open()?;
        let mut options = self.config.store_options(&self.key, archive.as_ref())?;
        options.vote_mark = options.vote_mark.map(|it| self.hooks.wrapped(it));
        let Opened {
            store,
            recovered,
            writer,
            maintenance,
            archiver,
        } = impatiently(|| Store::open(disk, options))?;
        let (found, wanted) = (recovered.state.network(), self.config.network);
        if found != wanted {
            let problem = FolderProblem::Network { found, wanted };
            return Err(FolderError {
                path: self.config.data.clone(),
                problem,
            }
            .into());
        }
        tracing::info!(key = %self.key.public(), ledger = recovered.state.tip().sequence, "starting");

        keep_reserve(&self.config.data);
        let history = store.history();
        if let Err(error) = self.tell_of_fork(&recovered, &*history) {
            tracing::warn!("cannot tell peers of the fork: {error}");
        }
        let old_address = OldAddress::find(&self.config, &self.key, &recovered).await;
        let turns = impatiently(|| self.assemble(store, recovered, writer, old_address.as_ref()))?;
        let mut views = turns.view.subscribe();
        let lacks_its_address = async {
            let old = old_address?;
            let present = views.wait_for(|it| it.serving).await.ok()?.roster.clone();
            old.check_has_moved(present).err()
        };
        let _disk_keeper = DiskKeeper::start(
            &self.config,
            self.folder.index(),
            history,
            archiver,
            &turns.metrics,
        )?;
        let inbox = turns.inbox.clone();
        let (end, mut ended) = oneshot::channel();
        let _replica = Thread::spawn("replica", Priority::Votes, move || {
            drop(end.send(impatiently(|| turns.run())))
        })?;
        let _maintenance = Thread::spawn("maintenance", Priority::Background, move || {
            maintenance.run()
        })
        .inspect_err(|_| inbox.close())?;
        let ended = tokio::select! {
            ended = &mut ended => ended.unwrap_or(Ok(())).map_err(NodeError::from),
            Some(error) = lacks_its_address => Err(error.into()),
            () = stopped => Ok(()),
        };
        inbox.close();
        archive.inspect(|archive| archive.interrupt_after(Duration::ZERO));
        ended
    }

    /// After the replica has stopped, so that the archive gets its very last ledger.
    fn finish_archive(&self) -> Result<(), NodeError> {
        self.with_archiver(|mut archiver, recovered| {
            archiver.finish(&Unfinished {
                proposals: recovered.proposals,
                batches: recovered.batches.into_iter().map(|it| it.0).collect(),
            })
        })
    }

    /// For a node whose replica has stopped. It does nothing if there is no archive.
    fn with_archiver(
        &self,
        work: impl FnOnce(Archiver, Recovered) -> Result<(), StorageError>,
    ) -> Result<(), NodeError> {
        let Some(archive) = self.config.archive.open()? else {
            return Ok(());
        };
        archive.interrupt_after(LAST_ARCHIVING);
        let opened = Store::open(
            self.disk()?,
            self.config.store_options(&self.key, Some(&archive))?,
        )?;
        opened
            .archiver
            .map_or(Ok(()), |archiver| Ok(work(archiver, opened.recovered)?))
    }

    fn disk(&self) -> std::io::Result<Arc<dyn trellis_store::Disk>> {
        self.hooks
            .disk
            .clone()
            .map_or_else(|| self.folder.disk(), Ok)
    }

    /// Does nothing unless the journal holds the proof of a recent fork.
    fn tell_of_fork(&self, recovered: &Recovered, history: &dyn History) -> Result<(), NodeError> {
        let Recovered { state, journal, .. } = recovered;
        if let Some(fork) = journal.as_ref().and_then(|it| it.fork.as_ref())
            && fork_herald::is_news(fork, state.tip(), Clock::start().now())
        {
            let links = self.bare_links(Some(state.roster().clone()), &Arc::default())?;
            std::thread::scope(|it| _ = it.spawn(|| fork_herald::tell_peers(fork, history, links)));
        }
        Ok(())
    }

    /// For a node that has no replica.
    fn bare_links(
        &self,
        roster: Option<Arc<Roster>>,
        inbox: &Arc<Inbox>,
    ) -> Result<Links, NodeError> {
        let metrics = Arc::new(Metrics::new());
        Links::start(
            &self.config,
            &self.key,
            roster,
            None,
            &self.hooks,
            inbox,
            &metrics,
        )
    }

    /// `None` if the node is stopped first.
    async fn fetch_genesis(
        &self,
        stopped: impl Future<Output = ()>,
    ) -> Result<Option<Genesis>, NodeError> {
        if self.config.links.seeds.is_empty() {
            return Err(NodeError::NoSeeds);
        }
        let (network, inbox) = (self.config.network, Arc::new(Inbox::default()));
        tracing::info!(%network, "joining: fetching the genesis from the seeds");
        let links = self.bare_links(None, &inbox)?;
        let (end, ended) = oneshot::channel();
        let fetch = move || drop(end.send(join::fetch_genesis(network, links)));
        let _joining = Thread::spawn("joining", Priority::Votes, fetch)?;
        let genesis = tokio::select! {
            ended = ended => ended.ok().flatten(),
            () = stopped => None,
        };
        inbox.close();
        Ok(genesis)
    }

    fn assemble(
        &self,
        store: Store,
        recovered: Recovered,
        writer: Arc<Writer>,
        old_address: Option<&OldAddress>,
    ) -> Result<Turns, NodeError> {
        let Node {
            config,
            tokens,
            tls,
            hooks,
            key,
            folder,
            ..
        } = self;
        let (clock, inbox, metrics) = (
            Clock::start(),
            Arc::new(Inbox::default()),
            Arc::new(Metrics::new()),
        );
        (hooks.link_cap.iter()).for_each(|cap| metrics.register_link_cap(cap));
        let history = store.history();
        let settings = Config {
            key: key.clone(),
            seed: rand::random(),
            override_amnesia_from: config.override_amnesia_from,
            newest_protocol: config
                .newest_protocol
                .unwrap_or(u16::MAX)
                .min(NEWEST_PROTOCOL + u16::from(hooks.runs_next_protocol)),
            restarts: config.restarts()?,
            tuning: hooks.tuning,
        };
        let replica = Replica::start(settings, Box::new(store), recovered, clock.now())?;
        let links = Links::start(
            config,
            key,
            Some(replica.state().roster().clone()),
            old_address,
            hooks,
            &inbox,
            &metrics,
        )?;
        let checker = Checker::start(config.network, &history, &inbox)?;
        let preparer = Preparer::start(config.network)?;
        let recaller = Recaller::start(history.clone(), inbox.clone())?;
        let safety_checker = SafetyChecker::start(&inbox)?;
        let history_server = HistoryServer::start(history.clone(), links.table.clone())?;
        let (view, viewed) = watch::channel(View::of(&replica, clock.now(), 0));
        let absences = Absences::start(clock);
        let (hung_disk, is_disk_hung) = watch::channel(false);
        let recent_seals = watch::Sender::default();
        let handle = Handle::new(
            inbox.clone(),
            viewed,
            recent_seals.subscribe(),
            is_disk_hung,
            history,
            metrics.clone(),
            clock,
            absences.clone(),
        );
        let answers = Arc::new(AnswerQueue::default());
        let (tokens, indexes) = (tokens.subscribe(), folder.index());
        api::start(
            &config.api_within_budget(),
            tokens,
            api::Port {
                tls: tls.as_ref(),
                link_cap: hooks.link_cap.clone(),
            },
            &indexes,
            key.public(),
            handle,
            answers.clone(),
        )?;
        Ok(Turns {
            writers: WriterThreads::start(writer, metrics.clone())?,
            reads: Default::default(),
            last_view: None,
            absences,
            noted_absences: 0,
            seals_due: None,
            closed: None,
            was_disk_slow: false,
            scheduler: Default::default(),
            watchdog: Watchdog::start(hung_disk.clone()),
            hung_disk,
            replica,
            clock,
            inbox,
            links,
            checker,
            preparer,
            recaller,
            safety_checker,
            history_server,
            answers,
            view,
            recent_seals,
            metrics,
        })
    }
}
