//! What one firm runs: its gateway, its database, and its links to other regions.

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
use serde_json::json;
use tokio::runtime::Handle;
use trellis_ledger::Hash;

pub use self::gateway::view_key;
pub use self::postgres::Installation;
pub use self::relay::Weather;

use self::gateway::Gateway;
use self::postgres::{Database, ROLES};
use self::program::Server;
use self::relay::Relay;
use super::terms::{Firm, WEBHOOK_SECRET, desk_customer};
use crate::plan::{Setting, firm_called, listen_at};
use crate::workload::Gateways;

/// A firm with fewer of its own also follows the nearest of other firms'.
const LEAST_NODES: usize = 3;

pub struct Premises {
    pub firm: Firm,
    pub name: String,
    pub gateway: Gateway,
    pub database: Database,
    pub api: SocketAddr,
    pub token: String,
    /// Those that it calls its partners by.
    pub links: BTreeMap<Firm, Relay>,
}

/// What all firms' premises are built from.
pub struct Ground<'a> {
    pub setting: &'a Setting,
    pub gateways: &'a Gateways,
    pub network: Hash,
    pub folder: &'a Path,
    pub logs: &'a Path,
    pub postgres: Installation,
    pub link_threads: &'a Handle,
}

impl Premises {
    /// Each with its role.
    pub fn servers(&self) -> impl Iterator<Item = (&str, &Mutex<Server>)> {
        let databases = ROLES.into_iter().zip(&self.database.servers);
        [("gateway", &self.gateway.server)]
            .into_iter()
            .chain(databases)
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
    /// Starts the firm's database, and then its gateway, whose webhooks go to `receiver`.
    pub async fn build(&self, firm: Firm, receiver: SocketAddr) -> anyhow::Result<Premises> {
        let name = &self.gateways.firms[usize::from(firm)].name;
        let [api, for_partners, primary, standby] = self.setting.gateway_ports(firm.into());
        let api = SocketAddr::from((Ipv4Addr::LOCALHOST, api));
        let database = Database::start(
            self.postgres.clone(),
            [primary, standby],
            &self.gateways.postgres,
            &self.folder.join(name),
            &self.logs.join(name),
        )
        .await?;

        let home = firm_called(&self.setting.network, name)?;
        let (links, partners) = self.reach_partners(firm, home)?;
        let mut settings = json!({
            "network": self.network,
            "firm": name,
            "seed_file": "seed.key",
            "allow_plain_http": true,
            "listen": api,
            "database": database.url(),
            "nodes": self.nodes_for(home)?,
            "webhook": self.gateways.webhook,
            "remittances": {
                "listen": listen_at(self.host_of(home), for_partners),
                "certificate_file": "certificate.json",
                "default_desk": self.gateways.desk,
                "partners": partners,
            },
        });
        settings["webhook"]["url"] = format!("http://{receiver}").into();
        settings["webhook"]["secret"] = WEBHOOK_SECRET.into();
        let desk = desk_customer(self.gateways);
        if desk.firm == firm {
            settings["remittances"]["desk_customer"] = desk.id().into();
        }

        let gateway = Gateway::new(
            self.program()?,
            self.folder.join(format!("{name}-gateway")),
            self.logs.join(format!("{name}-gateway.log")),
        );
        let token = gateway
            .set_up(self.network, name, toml::Table::try_from(settings)?)
            .await?;
        gateway.start()?;
        Ok(Premises {
            firm,
            name: name.clone(),
            gateway,
            database,
            api,
            token,
            links,
        })
    }

    /// The firm's links, and its `[remittances.partners]`.
    fn reach_partners(
        &self,
        firm: Firm,
        home: usize,
    ) -> anyhow::Result<(BTreeMap<Firm, Relay>, serde_json::Value)> {
        let (mut links, mut partners) = (BTreeMap::new(), BTreeMap::new());
        for (other, partner) in (0..).zip(&self.gateways.firms) {
            let abroad = firm_called(&self.setting.network, &partner.name)?;
            let [_, port, ..] = self.setting.gateway_ports(usize::from(other));
            let mut address = format!("{}:{port}", self.host_of(abroad));
            if other != firm {
                let link = self.link(home, abroad, address)?;
                address = links.entry(other).or_insert(link).address.to_string();
            }
            partners.insert(&partner.name, [format!("http://{address}")]);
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
