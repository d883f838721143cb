//! All that the hosts of a run must agree on. A run on one machine is a plan with one host.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{Charter, Domain, Hash};

use crate::behind::{Behind, CORES};
use crate::clock::unix_ms;
use crate::faults::Schedule;
use crate::load::EntryShares;
use crate::report::{BadInput, read_input};
use crate::wallets::{Slice, Wallets};
use crate::workload::{Scale, Selector, Workload};
use trellis_sim::network::{Network, test_key};

const SEEDS: usize = 5;
const PLAN: Domain = Domain::new("trellis-lab/plan");
const DAY_MS: u64 = 86_400_000;
/// At 1,500 payments a second, with the 2.1 outputs each of `peak.toml`.
const OUTPUTS_A_DAY: u64 = 86_400 * 1_500 * 21 / 10;
/// An aged network's invented state is followed by this many empty ledgers, a rest apart. Nodes then hold every ledger that could have
/// confirmed a payment which is still alive, and so can give final answers.
const RESTING_LEDGERS: u64 = 300;
const REST_MS: u64 = 8_000;

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Options {
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
    #[arg(long, value_name = "FILE")]
    pub workload: PathBuf,
    #[command(flatten)]
    pub scale: Scale,
    /// Replaces the charter's longest gap between ledgers
    #[arg(long, value_name = "N")]
    pub ledger_ms: Option<u64>,
    /// Replaces the charter's max_open_slots
    #[arg(long, value_name = "N")]
    pub open_slots: Option<u32>,
    /// An older trellis-lab, which nodes run until their `upgrade`
    #[arg(long, value_name = "FILE")]
    pub old_program: Option<PathBuf>,
    /// Another trellis-lab for all nodes to run, to compare two builds under one load [default: this one]
    #[arg(long, value_name = "FILE")]
    #[serde(default)]
    pub node_program: Option<PathBuf>,
    /// The trellis that gateways run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    #[serde(default)]
    pub gateway_program: Option<PathBuf>,
    /// Gives that firm's gateways an empty database that you run, such as m01=postgres://trellis@db1/postgres?sslmode=disable
    #[arg(long, value_name = "FIRM=URL")]
    #[serde(default)]
    pub database: Vec<String>,
    /// Replaces the workload's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Changes every replica's tuning, such as timeout_margin_ms=300,cut_age_ms=100
    #[arg(
        long,
        env = "TRELLIS_LAB_TUNE",
        value_name = "KEY=VALUE",
        value_delimiter = ','
    )]
    pub tune: Vec<String>,
    /// Caps what each of these nodes sends to its peers, such as m01=100
    #[arg(long, value_name = "SELECTOR=MBIT_S")]
    pub upload: Vec<String>,
    /// Caps each of these nodes' links in both directions, with votes and clients, such as outer=100
    #[arg(long, value_name = "SELECTOR=MBIT_S")]
    #[serde(default)]
    pub link: Vec<String>,
    /// Keeps all the nodes of a machine, together, to this many of its cores, and the load to the rest
    #[arg(long, value_name = "N")]
    pub cores: Option<NonZeroUsize>,
    /// Keeps clients from saying which payments they have sent before
    #[arg(long)]
    pub unmarked_retries: bool,
    /// Has clients spare a node for 100 ms after it says that it is overloaded, as the shipped wallet does
    #[arg(long)]
    pub pausing_clients: bool,
    /// Has clients send payments as the shipped wallet does, and not by the workload's retry rules
    #[arg(long)]
    pub hedging_clients: bool,
    /// Has all nodes copy their history to this folder, or to s3://bucket/prefix. It must hold no other network's
    #[arg(long, value_name = "LOCATION")]
    pub archive: Option<String>,
    /// What each node's data folder may take
    #[arg(long, value_name = "MB", requires = "archive")]
    pub disk_budget_mb: Option<NonZeroU32>,
    /// How much of that the indexes may take before they forget old ledgers
    #[arg(long, value_name = "MB")]
    #[serde(default)]
    pub index_budget_mb: Option<NonZeroU32>,
    /// Has the nodes make a snapshot every so many ledgers
    #[arg(long, value_name = "N")]
    #[serde(default)]
    pub snapshot_every: Option<std::num::NonZeroU64>,
    /// Starts from the state that this many days at 1,500 payments a second would leave, without their ledgers
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = clap::value_parser!(u64).range(..=10_000))]
    #[serde(default)]
    pub age_days: u64,
    /// Drops the nodes' files of outputs from the page cache every two seconds
    #[arg(long)]
    #[serde(default)]
    pub uncached_outputs: bool,
    /// Gives these nodes their own copy of the genesis outputs, so that no other node's read fills their page cache
    #[arg(long, value_name = "SELECTOR", requires = "uncached_outputs")]
    #[serde(default)]
    pub own_outputs: Vec<String>,
    /// Keeps each node to this many of the cores of --cores. Nodes share a core only if there are too few
    #[arg(long, value_name = "N", requires = "cores")]
    #[serde(default)]
    pub cores_each: Option<NonZeroUsize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub options: Options,
    /// The two files' text, so that a host needs nothing but the plan.
    pub network: String,
    pub workload: String,
    pub founded_unix_ms: u64,
    /// Node n listens for peers on this port plus 2n, and for clients on the next.
    pub base_port: u16,
    /// Whether nodes add the network file's round trips to their links.
    pub link_delay: bool,
    pub hosts: Vec<Host>,
    pub behind: Option<Behind>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Host {
    /// What other hosts reach it by.
    pub name: String,
    pub nodes: Vec<usize>,
    /// It carries the traffic that enters at these firms, and watches their nodes. Hosts with the same firm divide it.
    pub firms: Vec<usize>,
}

/// How many of `hosts` carry the traffic of `firm`.
pub fn carriers(hosts: &[Host], firm: usize) -> usize {
    hosts
        .iter()
        .filter(|host| host.firms.contains(&firm))
        .count()
}

impl Plan {
    /// With no hosts yet. Everything that is wrong with the two files shows here.
    pub fn new(options: Options) -> anyhow::Result<Plan> {
        let network = read_input(&options.network, |text| {
            Network::parse(text).map(|_| text.into())
        })?;
        let workload = read_input(&options.workload, |text| {
            Workload::parse(text, options.scale).map(|_| text.into())
        })?;
        let founded_unix_ms = unix_ms();
        Ok(Plan {
            options,
            network,
            workload,
            founded_unix_ms,
            base_port: 1,
            link_delay: true,
            hosts: Vec::new(),
            behind: None,
        })
    }
}

/// A plan, and all that follows from it.
pub struct Setting {
    pub plan: Plan,
    pub network: Arc<Network>,
    pub workload: Arc<Workload>,
    pub schedule: Arc<Schedule>,
    pub wallets: Arc<Wallets>,
    pub shares: EntryShares,
    /// For each node, its further arguments to `trellis-lab node`.
    pub node_arguments: Vec<Vec<String>>,
    /// The nodes that share no file of outputs with another.
    pub own_outputs: Vec<usize>,
}

impl Setting {
    pub fn new(plan: Plan) -> anyhow::Result<Setting> {
        Setting::work_out(plan).context(BadInput)
    }

    fn work_out(plan: Plan) -> anyhow::Result<Setting> {
        let network = Network::parse(&plan.network)?;
        let mut workload = Workload::parse(&plan.workload, plan.options.scale)?;
        workload.seed = plan.options.seed.unwrap_or(workload.seed);
        let latecomer = plan
            .behind
            .as_ref()
            .map(|behind| behind.arrange(&network, &mut workload))
            .transpose()?;
        for firm in workload.gateways.iter().flat_map(|it| &it.firms) {
            firm_called(&network, &firm.name)?;
        }
        let mut node_arguments = node_arguments(&plan, &network)?;
        for (node, arguments) in node_arguments.iter_mut().enumerate() {
            let is_late = latecomer.is_some_and(|latecomer| latecomer.node == node);
            let cores = if is_late {
                Some(CORES)
            } else {
                plan.options.cores.map(usize::from)
            };
            arguments.extend(cores.map(|cores| format!("--cores={cores}")));
            if let Some(each) = plan.options.cores_each {
                let own = node * each.get()..(node + 1) * each.get();
                arguments.extend(own.map(|core| format!("--own-core={core}")));
            }
        }
        let own_outputs = (plan.options.own_outputs.iter()).map(|it| nodes_called(it, &network));
        let setting = Setting {
            own_outputs: anyhow::Result::<Vec<_>>::from_iter(own_outputs)?.concat(),
            schedule: Arc::new(Schedule::new(&network, &workload)?.with_latecomer(latecomer)?),
            wallets: Arc::new(
                Wallets::new(&workload).scattered_among(plan.options.age_days * OUTPUTS_A_DAY),
            ),
            shares: EntryShares::new(&network, &workload)?,
            node_arguments,
            network: Arc::new(network),
            workload: Arc::new(workload),
            plan,
        };
        crate::genesis::check(
            &setting.wallets,
            setting.charter(),
            setting.network.file.to_map(test_key, |_| "x:1".into())?,
        )?;
        Ok(setting)
    }

    /// Tells one plan's folders and records from another's.
    pub fn digest(&self) -> Hash {
        PLAN.hash(&serde_json::to_vec(&self.plan).unwrap_or_default())
    }

    pub fn charter(&self) -> Charter {
        let charter = self.network.file.charter.clone();
        Charter {
            ledger_ms: self.plan.options.ledger_ms.unwrap_or(charter.ledger_ms),
            max_open_slots: (self.plan.options.open_slots).unwrap_or(charter.max_open_slots),
            ..charter
        }
    }

    /// The time between the ledgers of a prepared history.
    pub fn history_step_ms(&self) -> u64 {
        match self.charter().ledger_ms {
            // About the pace of a busy network that sets its own.
            0 => 70,
            ledger_ms => ledger_ms,
        }
    }

    /// The ledger that the nodes start from. It is 0 unless the network is aged.
    pub fn first_ledger(&self) -> u64 {
        self.plan.options.age_days * DAY_MS / self.history_step_ms()
    }

    /// The last ledger that a latecomer's kept disk has.
    pub fn last_shared_ledger(&self) -> u64 {
        match self.first_ledger() {
            0 => 0,
            first => first + RESTING_LEDGERS,
        }
    }

    pub fn last_prepared_ledger(&self) -> u64 {
        self.last_shared_ledger() + self.plan.behind.as_ref().map_or(0, |behind| behind.ledgers)
    }

    /// A prepared history ends when the plan was made. This is the time of the genesis too, which is ledger 0.
    pub fn prepared_close_time_ms(&self, sequence: u64) -> u64 {
        let steps = self.last_prepared_ledger() - sequence;
        let rests = (self.last_shared_ledger()).saturating_sub(sequence.max(self.first_ledger()));
        let ago_ms = steps
            .saturating_mul(self.history_step_ms())
            .saturating_add(rests * REST_MS);
        self.plan.founded_unix_ms.saturating_sub(ago_ms)
    }

    pub fn map(&self) -> anyhow::Result<TrustMap> {
        Ok(self
            .network
            .file
            .to_map(test_key, |node| self.address(node))?)
    }

    /// Whom the node asks for the genesis if its disk is emptied: a few others, from all over the network.
    pub fn seeds(&self, node: usize) -> Vec<String> {
        let count = self.network.nodes.len();
        (1..count)
            .step_by(count.div_ceil(SEEDS))
            .map(|step| self.address((node + step) % count))
            .collect()
    }

    fn address(&self, node: usize) -> String {
        format!("{}:{}", self.host_of(node), self.link_port(node))
    }

    pub fn url(&self, node: usize) -> String {
        format!("http://{}", self.api_address(node))
    }

    pub fn api_address(&self, node: usize) -> String {
        format!("{}:{}", self.host_of(node), self.link_port(node) + 1)
    }

    pub fn port_count(&self) -> u16 {
        let firms = self
            .workload
            .gateways
            .as_ref()
            .map_or(0, |it| it.firms.len());
        self.firms_first_port(firms) - self.plan.base_port
    }

    /// Where the two databases of the firm at this place in the workload listen.
    pub fn database_ports(&self, place: usize) -> [u16; 2] {
        [2, 3].map(|it| self.firms_first_port(place) + it)
    }

    /// Where each of that firm's gateways listens for its back end, and for its partners.
    pub fn gateway_ports(&self, place: usize) -> impl Iterator<Item = [u16; 2]> {
        let first = self.firms_first_port(place);
        [[first, first + 1], [first + 4, first + 5]]
            .into_iter()
            .take(self.gateway_copies())
    }

    fn firms_first_port(&self, place: usize) -> u16 {
        let each = 2 + 2 * self.gateway_copies();
        self.link_port(self.network.nodes.len()) + (each * place) as u16
    }

    fn gateway_copies(&self) -> usize {
        self.workload.gateways.as_ref().map_or(0, |it| it.copies())
    }

    /// A firm's gateway, its database and its back end are at the first host that carries its traffic.
    pub fn gateway_host(&self, firm: usize) -> usize {
        let carries = |host: &Host| host.firms.contains(&firm);
        self.plan.hosts.iter().position(carries).unwrap_or(0)
    }

    /// Where the node listens for peers, and for clients.
    pub fn listen_at(&self, node: usize) -> (SocketAddr, SocketAddr) {
        let (host, port) = (self.host_of(node), self.link_port(node));
        (listen_at(host, port), listen_at(host, port + 1))
    }

    /// The wallets of a host's load: as large a part of all as its traffic is.
    pub fn slice(&self, host: usize) -> Slice {
        let carried = self.carried();
        let before = |host: usize| -> f64 {
            self.plan.hosts[..host]
                .iter()
                .map(|host| carried.mean_of_firms(&host.firms))
                .sum()
        };
        let is_last = self.plan.hosts[host + 1..]
            .iter()
            .all(|later| later.firms.is_empty());
        Slice(before(host)..if is_last { 1.0 } else { before(host + 1) })
    }

    /// For each firm, the share of all traffic that one of its load hosts carries in wallets' payments.
    pub fn carried(&self) -> EntryShares {
        if self.workload.gateways.is_some() {
            let (firms, phases) = (self.network.file.firms.len(), self.workload.phases.len());
            return EntryShares(vec![vec![0.0; firms]; phases]);
        }
        self.shares.divided(|firm| carriers(&self.plan.hosts, firm))
    }

    /// Nodes are measured until the payments of the last phase have had time to confirm.
    pub fn measured_s(&self) -> f64 {
        self.workload.duration_s() + 2.0
    }

    fn host_of(&self, node: usize) -> &str {
        self.plan
            .hosts
            .iter()
            .find(|host| host.nodes.contains(&node))
            .map_or("", |host| &host.name)
    }

    fn link_port(&self, node: usize) -> u16 {
        self.plan.base_port + 2 * node as u16
    }
}

fn nodes_called(selector: &str, network: &Network) -> anyhow::Result<Vec<usize>> {
    let rng = &mut SmallRng::seed_from_u64(0);
    let nodes = Selector::Name(selector.into()).nodes(network, &Default::default(), rng)?;
    Ok(Vec::from_iter(nodes))
}

fn node_arguments(plan: &Plan, network: &Network) -> anyhow::Result<Vec<Vec<String>>> {
    crate::node::tuned(&plan.options.tune)?;
    let mut common: Vec<String> = plan
        .options
        .tune
        .iter()
        .map(|setting| format!("--tune={setting}"))
        .collect();
    common.extend((!plan.link_delay).then(|| "--no-link-delay".into()));
    common.extend((plan.options.uncached_outputs).then(|| "--uncached-outputs".into()));
    let mut arguments = vec![common; network.nodes.len()];
    for (option, caps) in [
        ("upload", &plan.options.upload),
        ("link", &plan.options.link),
    ] {
        for cap in caps {
            let parsed = (cap.split_once('='))
                .and_then(|(name, mbit_s)| Some((name, mbit_s.parse::<NonZeroU32>().ok()?)));
            let (name, mbit_s) =
                parsed.with_context(|| format!("--{option} {cap} is not of the form m01=100"))?;
            for node in nodes_called(name, network)? {
                arguments[node].push(format!("--{option}-mbit-s={mbit_s}"));
            }
        }
    }
    Ok(arguments)
}

/// Only a run on loopback keeps to loopback.
pub fn listen_at(host: &str, port: u16) -> SocketAddr {
    let loopback = host.parse().ok().filter(IpAddr::is_loopback);
    (loopback.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port).into()
}

pub fn firm_called(network: &Network, name: &str) -> anyhow::Result<usize> {
    let place = network.file.firms.iter().position(|firm| firm.name == name);
    place.with_context(|| format!("the network has no firm called {name}"))
}

pub fn read_plan(path: &Path) -> anyhow::Result<Setting> {
    Setting::new(read_input(path, |text| Ok(serde_json::from_str(text)?))?)
}

/// A host by its name or, since names may repeat on loopback, by its number in the plan.
pub fn host_called(setting: &Setting, name: &str) -> anyhow::Result<usize> {
    let hosts = &setting.plan.hosts;
    let named: Vec<usize> = (0..hosts.len())
        .filter(|host| hosts[*host].name == name)
        .collect();
    let only = named.first().copied().filter(|_| named.len() == 1);
    (only.or_else(|| name.parse().ok().filter(|host| *host < hosts.len()))).with_context(|| {
        format!("the plan has no one host called {name:?}; give its number, from 0")
    })
}
