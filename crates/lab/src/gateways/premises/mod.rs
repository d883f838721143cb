//! What one firm runs: its gateways, its database, and its links to other regions.

mod gateway;
mod postgres;
mod program;
mod relay;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use trellis_ledger::Hash;

pub use self::gateway::view_key;
pub use self::postgres::Installation;
pub use self::relay::Weather;

use self::gateway::Gateway;
use self::postgres::Database;
use self::program::Server;
use self::relay::Relay;
use super::terms::{CORE_PATH, Customer, Firm, SCREENING_PATH, WEBHOOK_SECRET, desk_customer};
use super::tls::{CERTIFICATE_FILE, KEY_FILE, Tls};
use crate::plan::{Setting, firm_called, listen_at};
use crate::workload::Gateways;

/// A firm with fewer of its own also follows the nearest of other firms'.
const LEAST_NODES: usize = 3;
const GATEWAY_ROLES: [&str; 2] = ["gateway", "twin"];

pub struct Premises {
    pub firm: Firm,
    pub name: String,
    /// The first, and any twin.
    pub gateways: Vec<Gateway>,
    pub database: Database,
    pub token: String,
    /// Those that it calls its partners by.
    pub links: Vec<(Firm, Relay)>,
}

/// What all firms' premises are built from.
pub struct Ground<'a> {
    pub setting: &'a Setting,
    pub gateways: &'a Gateways,
    pub network: Hash,
    pub folder: &'a Path,
    pub logs: &'a Path,
    pub postgres: Installation,
    pub tls: Tls,
    pub link_threads: &'a Handle,
}

impl Premises {
    /// Each with its role.
    pub fn servers(&self) -> impl Iterator<Item = (&str, &Mutex<Server>)> {
        let databases = self.database.servers();
        let gateways = self.gateways.iter().map(|it| &it.server);
        GATEWAY_ROLES.into_iter().zip(gateways).chain(databases)
    }

    pub fn check_alive(&self) -> anyhow::Result<()> {
        self.servers().try_for_each(|(role, server)| {
            let name = &self.name;
            ensure!(
                !server.lock().has_ended(),
                "the {role} of {name} has ended; see its log"
            );
            Ok(())
        })
    }
}

impl Ground<'_> {
    /// Starts the firm's database, and then its gateways, which call the back end at `receiver`.
    pub async fn build(&self, firm: Firm, receiver: SocketAddr) -> anyhow::Result<Premises> {
        let name = &self.gateways.firms[usize::from(firm)].name;
        let database = Database::start(
            self.postgres.clone(),
            self.setting.database_ports(firm.into()),
            self.database_elsewhere(firm),
            &self.gateways.postgres,
            &self.folder.join(name),
            &self.logs.join(name),
        )
        .await?;
        let home = firm_called(&self.setting.network, name)?;
        let (links, partners) = self.reach_partners(firm, home)?;
        let mut settings = self.settings(firm, home, receiver)?;
        settings["remittances"]["partners"] = partners;

        let (mut gateways, mut token) = (Vec::<Gateway>::new(), String::new());
        for (role, ports) in GATEWAY_ROLES
            .iter()
            .zip(self.setting.gateway_ports(firm.into()))
        {
            let api = SocketAddr::from((Ipv4Addr::LOCALHOST, ports[0]));
            settings["listen"] = json!(api);
            settings["remittances"]["listen"] = json!(listen_at(self.host_of(home), ports[1]));
            let gateway = Gateway::new(
                self.program()?,
                self.folder.join(format!("{name}-{role}")),
                self.logs.join(format!("{name}-{role}.log")),
                self.url(api),
            );
            let config = toml::Table::try_from(&settings)?;
            match gateways.first() {
                None => {
                    token = gateway
                        .set_up(self.network, name, config, &self.tls)
                        .await?
                }
                Some(first) => gateway.set_up_as_twin(first, config)?,
            }
            gateways.push(gateway);
        }
        gateways.iter().try_for_each(Gateway::start)?;
        Ok(Premises {
            firm,
            name: name.clone(),
            gateways,
            database,
            token,
            links,
        })
    }

    /// All of `gateway.toml` but the partners and where it listens.
    fn settings(&self, firm: Firm, home: usize, receiver: SocketAddr) -> anyhow::Result<Value> {
        let mut settings = json!({
            "network": self.network,
            "firm": self.gateways.firms[usize::from(firm)].name,
            "seed_file": "seed.key",
            "allow_plain_http": true,
            "database": self.database_url(firm)?,
            "nodes": self.nodes_for(home)?,
            "webhook": self.gateways.webhook,
            "remittances": {
                "certificate_file": "certificate.json",
                "default_desk": self.gateways.desk,
            },
        });
        settings["webhook"]["url"] = self.url(receiver).into();
        settings["webhook"]["secret"] = WEBHOOK_SECRET.into();
        let desk = desk_customer(self.gateways);
        if desk.firm == firm {
            settings["remittances"]["desk_customer"] = desk.id().into();
        }
        if self.gateways.firms[usize::from(firm)].rail {
            let (url, pool) = (self.url(receiver) + CORE_PATH, Customer::pool(firm).id());
            settings["core"] = json!({"url": url, "secret": WEBHOOK_SECRET, "pool": pool});
        }
        if self.gateways.tls {
            settings["tls"] = json!({"certificate_file": CERTIFICATE_FILE, "key_file": KEY_FILE});
            settings["ca_file"] = CERTIFICATE_FILE.into();
        }
        if self.gateways.audit_log {
            settings["compliance"] = json!({});
        }
        if self.gateways.screening_ms.is_some() {
            settings["compliance"]["screening_url"] = (self.url(receiver) + SCREENING_PATH).into();
        }
        Ok(settings)
    }

    fn url(&self, address: impl std::fmt::Display) -> String {
        let scheme = if self.gateways.tls { "https" } else { "http" };
        format!("{scheme}://{address}")
    }

    fn database_elsewhere(&self, firm: Firm) -> Option<String> {
        let name = &self.gateways.firms[usize::from(firm)].name;
        let mut given = self.setting.plan.options.database.iter();
        given.find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into()))
    }

    fn database_url(&self, firm: Firm) -> std::io::Result<String> {
        if let Some(url) = self.database_elsewhere(firm) {
            return Ok(url);
        }
        let mut ports = self.setting.database_ports(firm.into());
        if let Some(round_trip) = self
            .gateways
            .database_round_trip_ms
            .map(Duration::from_millis)
        {
            for port in &mut ports {
                let link = Relay::open(self.link_threads, format!("127.0.0.1:{port}"), round_trip)?;
                *port = link.address.port();
            }
        }
        Ok(Database::url(ports))
    }

    /// The firm's links, and its `[remittances.partners]`.
    fn reach_partners(
        &self,
        firm: Firm,
        home: usize,
    ) -> anyhow::Result<(Vec<(Firm, Relay)>, Value)> {
        let (mut links, mut partners) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (other, partner) in (0..).zip(&self.gateways.firms) {
            let abroad = firm_called(&self.setting.network, &partner.name)?;
            for [_, port] in self.setting.gateway_ports(usize::from(other)) {
                let mut address = format!("{}:{port}", self.host_of(abroad));
                if other != firm {
                    let link = self.link(home, abroad, address)?;
                    address = link.address.to_string();
                    links.push((other, link));
                }
                partners
                    .entry(&partner.name)
                    .or_default()
                    .push(self.url(address));
            }
        }
        Ok((links, json!(partners)))
    }

    fn host_of(&self, firm: usize) -> &str {
        &self.setting.plan.hosts[self.setting.gateway_host(firm)].name
    }

    fn program(&self) -> anyhow::Result<std::path::PathBuf> {
        let beside = std::env::current_exe()?.with_file_name("trellis");
        let program = self
            .setting
            .plan
            .options
            .gateway_program
            .as_ref()
            .unwrap_or(&beside);
        program.canonicalize().with_context(|| {
            format!(
                "gateways need {}; build trellis-cli, or give --gateway-program",
                program.display()
            )
        })
    }

    /// Between two firms, by their places in the network.
    fn link(&self, from: usize, to: usize, address: String) -> std::io::Result<Relay> {
        let round_trip = match self.setting.plan.link_delay {
            true => Duration::from_millis(self.setting.network.file.round_trip_ms(from, to)),
            false => Duration::ZERO,
        };
        Relay::open(self.link_threads, address, round_trip)
    }

    fn nodes_for(&self, home: usize) -> std::io::Result<Vec<String>> {
        let network = &self.setting.network;
        let mut urls = Vec::from_iter(network.nodes_of(home).map(|node| self.setting.url(node)));
        let firm_of = |node: &usize| network.nodes[*node].firm;
        let mut others = Vec::from_iter(network.validators().filter(|it| firm_of(it) != home));
        others.sort_by_key(|node| network.file.round_trip_ms(home, firm_of(node)));
        for node in others.iter().take(LEAST_NODES.saturating_sub(urls.len())) {
            let link = self.link(home, firm_of(node), self.setting.api_address(*node))?;
            urls.push(format!("http://{}", link.address));
        }
        Ok(urls)
    }
}
