//! One host's gateways, from their set-up to the check of their record.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::try_join_all;
use tokio::net::TcpListener;
use tokio::time::Instant;
use trellis_books::AccountView;
use trellis_client::Client;
use trellis_ledger::Hash;

use super::back_end::{Api, BackEnd};
use super::check::{Gathering, check};
use super::dispatch::dispatch;
use super::faults::Target;
use super::opening::Opening;
use super::outcome::{Outcome, stride};
use super::premises::{Ground, Installation, Premises, view_key};
use super::record::{Credit, Record};
use super::script::{Order, script};
use super::terms::Firm;
use super::threads::Threads;
use super::timings::Timings;
use super::tls::Tls;
use super::usage;
use crate::clock::{Clock, micros};
use crate::plan::{Setting, firm_called};
use crate::workload::{GatewayFault, Gateways};

const BACK_END_THREADS: usize = 6;
const LINK_THREADS: usize = 2;

/// Dropping it kills the gateways and their databases.
pub struct Scheme<'a> {
    setting: &'a Setting,
    gateways: &'a Gateways,
    premises: Vec<Premises>,
    back_ends: Vec<Arc<BackEnd>>,
    nodes: Vec<Client>,
    views: Vec<AccountView>,
    script: Arc<[Order]>,
    deposits: Vec<Credit>,
    outcome: Outcome,
    threads: Threads,
    _link_threads: Threads,
}

impl<'a> Scheme<'a> {
    /// Starts any gateways that the host has in `folder`, and returns once their customers have their money. The nodes must be running.
    pub async fn open(
        setting: &'a Setting,
        host: usize,
        network: Hash,
        folder: &Path,
        logs: &Path,
    ) -> anyhow::Result<Option<Scheme<'a>>> {
        let Some(gateways) = &setting.workload.gateways else {
            return Ok(None);
        };
        let is_own = |name| {
            firm_called(&setting.network, name).is_ok_and(|it| setting.gateway_host(it) == host)
        };
        let own = Vec::from_iter((0..).zip(&gateways.firms).filter(|it| is_own(&it.1.name)));
        if own.is_empty() {
            return Ok(None);
        }
        eprintln!("starting {} gateways", own.len());
        let threads = Threads::start("back-end", BACK_END_THREADS)?;
        let link_threads = Threads::start("link", LINK_THREADS)?;
        let postgres = Installation::find().await?;
        let ground = Ground {
            setting,
            gateways,
            network,
            folder,
            logs,
            postgres,
            tls: Tls::new(setting.plan.hosts.iter().map(|it| it.name.clone()))?,
            link_threads: &link_threads.handle,
        };
        let firms = own
            .iter()
            .map(|(firm, _)| start_firm(&ground, *firm, &threads));
        let (premises, back_ends) = try_join_all(firms).await?.into_iter().unzip();
        let nodes = (0..setting.network.nodes.len()).map(|node| Client::new(&setting.url(node)));
        let mut scheme = Scheme {
            setting,
            gateways,
            premises,
            back_ends,
            nodes: nodes.collect::<Result<_, _>>()?,
            views: Vec::from_iter(gateways.firms.iter().map(|it| view_key(network, &it.name))),
            script: script(&setting.workload, gateways).into(),
            deposits: Vec::new(),
            outcome: Outcome::default(),
            threads,
            _link_threads: link_threads,
        };
        scheme.gathering().await_rest().await?;
        scheme.load_customers(network).await?;
        Ok(Some(scheme))
    }

    async fn load_customers(&mut self, network: Hash) -> anyhow::Result<()> {
        eprintln!("loading their customers");
        let began = Instant::now();
        let opening = Opening {
            gateways: self.gateways.clone(),
            back_ends: self.back_ends.clone(),
            wallets: self.setting.wallets.clone(),
            node: Client::new(&self.setting.url(0))?,
            network,
        };
        self.deposits = self.threads.handle.spawn(opening.carry_out()).await??;
        eprintln!(
            "sweeping their deposits, after {:.0} s",
            began.elapsed().as_secs_f64()
        );
        self.gathering().await_rest().await?;
        try_join_all(self.premises.iter().map(|it| it.database.come_to_rest())).await?;
        self.back_ends
            .iter()
            .for_each(|it| it.record.lock().failures.clear());
        self.outcome.opening_s = began.elapsed().as_secs_f64();
        Ok(())
    }

    /// Returns when the last order is done or given up. It fails at once if the run is void.
    pub async fn play(&mut self, clock: Clock) -> anyhow::Result<()> {
        self.back_ends.iter().for_each(|it| _ = it.clock.set(clock));
        let load = dispatch(self.script.clone(), self.back_ends.clone(), clock);
        let (lateness, usage, _) = tokio::try_join!(
            async { self.threads.handle.spawn(load).await? },
            async {
                Ok(usage::measure(
                    &self.setting.workload,
                    &self.premises,
                    &self.back_ends,
                    clock,
                )
                .await)
            },
            try_join_all(self.gateways.faults.iter().map(|it| self.inject(it, clock))),
        )?;
        (self.outcome.usage, self.outcome.lateness) = (usage, lateness);
        for (premises, back_end) in self.premises.iter().zip(&self.back_ends) {
            for (gateway, monitor) in premises.gateways.iter().zip(&back_end.monitors) {
                if let Ok(metrics) = monitor.metrics().await {
                    std::fs::write(gateway.log.with_extension("metrics"), metrics)?;
                }
            }
        }
        Ok(())
    }

    async fn inject(&self, fault: &GatewayFault, clock: Clock) -> anyhow::Result<()> {
        let target = Target {
            firm: self.gateways.place_of(&fault.firm)? as Firm,
            back_ends: &self.back_ends,
            premises: &self.premises,
        };
        let done = target.suffer(fault, clock).await;
        done.map_err(|error| error.context(format!("cannot carry out the fault {fault}")))
    }

    pub async fn check(mut self, clock: Clock) -> Outcome {
        if self.premises.len() < self.gateways.firms.len() {
            // Until then, another host's orders may come.
            clock
                .until(micros(self.setting.workload.duration_s()) + self.gateways.give_up_after())
                .await;
        }
        eprintln!("replaying the accounts");
        let (mut record, mut outcome) = (Record::default(), std::mem::take(&mut self.outcome));
        match self
            .gathering()
            .gather(&self.deposits, &mut record, clock)
            .await
        {
            Ok(evidence) => {
                let stride = stride(self.setting, self.script.len());
                outcome.findings = check(&self.script, &mut record, &evidence);
                outcome.timings = Timings::new(&self.script, stride, &mut record, &evidence);
            }
            Err(error) => outcome
                .findings
                .miss(format!("the gateways were not checked: {error:#}")),
        }
        for read in &record.balance_reads {
            outcome.balance_reads.record(read.heard - read.due);
        }
        record
            .history_waits
            .iter()
            .for_each(|it| outcome.history_reads.record(*it));
        Outcome {
            answers: record.answers.len(),
            webhooks: record.webhooks.len(),
            screenings: record.screenings,
            failures: record.failures,
            ..outcome
        }
    }

    fn gathering(&self) -> Gathering<'_> {
        Gathering {
            premises: &self.premises,
            back_ends: &self.back_ends,
            nodes: &self.nodes,
            views: &self.views,
        }
    }
}

async fn start_firm(
    ground: &Ground<'_>,
    firm: Firm,
    threads: &Threads,
) -> anyhow::Result<(Premises, Arc<BackEnd>)> {
    let listener = threads
        .handle
        .spawn(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))
        .await??;
    let premises = ground.build(firm, listener.local_addr()?).await?;
    let reach = |url| Api::new(url, &premises.token, ground.tls.client()?);
    let apis = || {
        premises
            .gateways
            .iter()
            .map(|it| reach(&it.url))
            .collect::<Result<_, _>>()
    };
    let back_end = BackEnd::new(firm, ground.gateways, apis()?, apis()?)?;
    let tls = (ground.gateways.tls)
        .then(|| ground.tls.acceptor())
        .transpose()?;
    (threads.handle).spawn(back_end.clone().receive_calls(listener, tls));
    if back_end.accounts.is_some() {
        threads.handle.spawn(back_end.clone().post_statement());
    }
    threads.handle.spawn(back_end.api.clone().check_health());
    Ok((premises, back_end))
}
