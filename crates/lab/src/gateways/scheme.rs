//! All the gateways of a run, from their set-up to their verdict.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::time::Instant;
use trellis_client::Client;
use trellis_client::wallet::Nodes;
use trellis_ledger::Hash;

use super::back_end::BackEnd;
use super::check::{Gathering, check};
use super::dispatch::dispatch;
use super::faults::Target;
use super::figures::Figures;
use super::opening::Opening;
use super::premises::{Ground, Installation, Premises};
use super::record::{Credit, Record};
use super::script::{Order, script};
use super::terms::Firm;
use super::threads::Threads;
use super::usage;
use super::waits::Waits;
use crate::check::Findings;
use crate::clock::Clock;
use crate::plan::Setting;
use crate::workload::{GatewayFault, Gateways};

const BACK_END_THREADS: usize = 6;
const LINK_THREADS: usize = 2;

/// Dropping it kills the gateways and their databases.
pub struct Scheme<'a> {
    setting: &'a Setting,
    gateways: &'a Gateways,
    premises: Vec<Premises>,
    back_ends: Vec<Arc<BackEnd>>,
    nodes: Nodes,
    script: Arc<[Order]>,
    deposits: Vec<Credit>,
    figures: Figures,
    threads: Threads,
    _link_threads: Threads,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub figures: Figures,
    pub findings: Findings,
}

impl<'a> Scheme<'a> {
    /// Starts the gateways in `folder`, and returns once their customers have their money. The nodes must be running.
    pub async fn open(
        setting: &'a Setting,
        gateways: &'a Gateways,
        network: Hash,
        folder: &Path,
        logs: &Path,
    ) -> anyhow::Result<Scheme<'a>> {
        eprintln!("starting {} gateways", gateways.firms.len());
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
            link_threads: &link_threads.handle,
        };
        let firms =
            (0..gateways.firms.len() as Firm).map(|firm| start_firm(&ground, firm, &threads));
        let (premises, back_ends) = try_join_all(firms).await?.into_iter().unzip();
        let nodes = setting
            .network
            .validators()
            .map(|node| Client::new(&setting.url(node)));
        let mut scheme = Scheme {
            setting,
            gateways,
            premises,
            back_ends,
            nodes: Nodes::new(nodes.collect::<Result<Vec<_>, _>>()?)?,
            script: script(&setting.workload, gateways).into(),
            deposits: Vec::new(),
            figures: Figures::default(),
            threads,
            _link_threads: link_threads,
        };
        scheme.gathering().await_rest().await?;
        scheme.load_customers(network).await?;
        Ok(scheme)
    }

    async fn load_customers(&mut self, network: Hash) -> anyhow::Result<()> {
        let (firms, began) = (&self.gateways.firms, Instant::now());
        self.figures.customers = firms.iter().map(|it| u64::from(it.customers)).sum();
        self.figures.payers = (0..firms.len())
            .map(|it| u64::from(self.gateways.payers(it)))
            .sum();
        eprintln!("loading {} customers", self.figures.customers);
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
        self.figures.opening_s = began.elapsed().as_secs_f64();
        Ok(())
    }

    /// Returns when the last order is done or given up. It fails at once if the run is void.
    pub async fn play(&mut self, clock: Clock) -> anyhow::Result<()> {
        self.back_ends.iter().for_each(|it| _ = it.clock.set(clock));
        let load = dispatch(self.script.clone(), self.back_ends.clone(), clock);
        let (lateness, usage, _) = tokio::try_join!(
            async { self.threads.handle.spawn(load).await? },
            async { Ok(usage::measure(&self.setting.workload, &self.premises, clock).await) },
            try_join_all(self.gateways.faults.iter().map(|it| self.inject(it, clock))),
        )?;
        self.figures.usage = usage;
        self.figures.late_p99_s = lateness.quantile_s(0.99);
        self.figures.late_max_s = lateness.quantile_s(1.0);
        for (premises, back_end) in self.premises.iter().zip(&self.back_ends) {
            if let Ok(metrics) = back_end.metrics().await {
                std::fs::write(premises.gateway.log.with_extension("metrics"), metrics)?;
            }
        }
        Ok(())
    }

    async fn inject(&self, fault: &GatewayFault, clock: Clock) -> anyhow::Result<()> {
        let back_end = &self.back_ends[self.gateways.place_of(&fault.firm)?];
        let target = Target {
            firm: back_end.firm,
            back_end,
            premises: &self.premises,
        };
        let done = target.suffer(fault, clock).await;
        done.map_err(|error| error.context(format!("cannot carry out the fault {fault}")))
    }

    pub async fn judge(self, clock: Clock) -> Outcome {
        eprintln!("replaying the accounts");
        let evidence = async {
            self.premises.iter().try_for_each(Premises::check_alive)?;
            self.gathering().gather(&self.deposits, clock).await
        };
        let (evidence, mut record, mut findings) =
            (evidence.await, Record::default(), Findings::default());
        for back_end in &self.back_ends {
            record.absorb(std::mem::take(&mut back_end.record.lock()));
        }
        match &evidence {
            Ok(evidence) => findings = check(&self.script, &mut record, &evidence),
            Err(error) => findings.miss(format!("the gateways were not checked: {error:#}")),
        }
        let proposed = evidence.map(|it| it.proposed).unwrap_or_default();
        let waits = Waits::new(
            &self.setting.workload,
            self.gateways,
            &self.script,
            &mut record,
            &proposed,
        );
        waits.check(&mut findings);
        let figures = Figures {
            waits,
            answers: record.answers.len(),
            webhooks: record.webhooks.len(),
            failures: record.failures,
            ..self.figures
        };
        Outcome { figures, findings }
    }

    fn gathering(&self) -> Gathering<'_> {
        Gathering {
            premises: &self.premises,
            back_ends: &self.back_ends,
            nodes: &self.nodes,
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
    let back_end = BackEnd::new(firm, ground.gateways, premises.api, &premises.token)?;
    threads
        .handle
        .spawn(back_end.clone().receive_webhooks(listener));
    Ok((premises, back_end))
}
