//! A devnet's gateways: a sender's firm, a payee's firm and an exchange desk, each with one customer, and on request
//! a firm that is only a rail. They deal with any other gateway that publishes its URLs.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::sync::Mutex;
use trellis_client::{Client, ClientOptions};
use trellis_gateway::config::{CERTIFICATE, Config, DealWith, Remittances, Scope, Token};
use trellis_gateway::{CustomerDetails, Operator};

use super::layout::{DevNode, Devnet, POLL, Program, TOKEN};
use super::rail;
use crate::wallet::{self, PayArgs};
use crate::{files, gateway};

const CERTIFICATE_DAYS: u32 = 3_650;

/// What a new devnet has beside its nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extras {
    None,
    Gateways,
    Rail,
}

impl Extras {
    fn gateways(self) -> usize {
        match self {
            Extras::None => 0,
            Extras::Gateways => RAIL,
            Extras::Rail => RAIL + 1,
        }
    }

    /// One for each firm's own API and one for its partners, and then the core's.
    pub fn ports(self) -> usize {
        2 * self.gateways() + usize::from(self == Extras::Rail)
    }
}

struct Customer {
    id: &'static str,
    name: &'static str,
    phone: Option<&'static str>,
    /// An amount and an asset.
    funds: Option<[&'static str; 2]>,
}

/// Of the network's first firms, in order.
const CUSTOMERS: [Customer; 4] = [
    Customer {
        id: "maria",
        name: "Maria Lopez",
        phone: Some("+12025550101"),
        funds: Some(["1000", "USD"]),
    },
    Customer {
        id: "wanjiru",
        name: "Wanjiru Kamau",
        phone: Some("+254700000001"),
        funds: None,
    },
    Customer {
        id: "desk",
        name: "The exchange desk",
        phone: None,
        funds: Some(["13000000", "KES"]),
    },
    Customer {
        id: rail::POOL,
        name: "The pool",
        phone: None,
        funds: None,
    },
];
const PHONE_PREFIXES: [Option<&str>; 4] = [Some("+1"), Some("+254"), None, Some("+255")];
const DESK: usize = 2;
const RAIL: usize = 3;
/// 129.25, in billionths.
const SHILLINGS_A_DOLLAR: u64 = 129_250_000_000;

/// Makes the gateways' folders.
pub fn found(devnet: &mut Devnet, extras: Extras, ports: &[SocketAddr]) -> Result<()> {
    let firms = Vec::from_iter(
        devnet
            .nodes
            .chunk_by(|left, right| left.firm == right.firm)
            .take(extras.gateways()),
    );
    ensure!(
        firms.len() == extras.gateways(),
        "a devnet's gateways need a network of at least three firms, and four with --rail"
    );
    let (ports, for_core) = ports.as_chunks::<2>();
    let core = (for_core.first()).map(|port| rail::found(devnet, &firms[RAIL][0].firm, *port));
    let core = core.transpose()?;
    let partner = |(nodes, [_, port]): (&&[DevNode], &[SocketAddr; 2])| {
        (nodes[0].firm.clone(), vec![format!("http://{port}")])
    };
    let partners: BTreeMap<_, _> = firms.iter().zip(ports).map(partner).collect();
    let mut gateways = Vec::new();
    for (place, (nodes, [api, for_partners])) in firms.iter().zip(ports).enumerate() {
        let firm = &nodes[0].firm;
        let process = DevNode {
            name: format!("{firm}-gateway"),
            firm: firm.clone(),
            api: format!("http://{api}"),
            program: Program::Gateway,
        };
        let config = Config {
            tokens: vec![Token::new("devnet", TOKEN, &Scope::ALL)],
            compliance: Some(Default::default()),
            core: core.as_ref().filter(|_| place == RAIL).map(rail::settings),
            remittances: Some(Remittances {
                listen: *for_partners,
                certificate_file: CERTIFICATE.into(),
                default_desk: Some(firms[DESK][0].firm.clone()),
                required_details: vec!["originator".into()],
                limits: Default::default(),
                phone_prefixes: Vec::from_iter(
                    PHONE_PREFIXES[place]
                        .map(|it| it.to_string().try_into())
                        .transpose()?,
                ),
                believed_prefixes: BTreeMap::new(),
                full_names: Vec::new(),
                desk_customer: (place == DESK).then(|| CUSTOMERS[DESK].id.into()),
                treasury_customers: vec!["float".into()],
                reserve_customer: (place == DESK).then(|| "reserve".into()),
                reserve_assets: Vec::new(),
                urls: partners[firm].clone(),
                deal_with: DealWith::All,
                except: Default::default(),
                allow_private_urls: true,
                terms: ["USD", "KES"]
                    .map(|code| (code.into(), Default::default()))
                    .into(),
                partner_terms: BTreeMap::new(),
                partners: partners.clone(),
            }),
            ..Config::new(
                devnet.network,
                firm,
                nodes.iter().map(|node| node.api.clone()).collect(),
                *api,
            )
        };
        gateway::certificate::write(&gateway::certificate::Args {
            network: devnet.network,
            firm: firm.clone(),
            gateway_key: gateway::create(&devnet.file(&process, ""), &config)?,
            key: format!("{}/admin/{firm}.key", devnet.dir.display()),
            days: CERTIFICATE_DAYS,
            account: None,
            admission: 0,
            out: devnet.file(&process, CERTIFICATE),
        })?;
        gateways.push(process);
    }
    (devnet.gateways, devnet.core) = (gateways, core);
    Ok(())
}

/// Gives each gateway its customer and that customer's money, once, and waits until it can be spent.
pub async fn open_accounts(devnet: &Devnet) -> Result<()> {
    let mint = Mutex::new(());
    let all = devnet
        .gateways
        .iter()
        .zip(&CUSTOMERS)
        .map(async |(process, customer)| {
            await_gateway(process).await?;
            let done = devnet.file(process, "opened");
            if !done.exists() {
                let config = Config::load(&devnet.file(process, gateway::CONFIG))?;
                add_customer(devnet, &Operator::start(&config).await?, customer, &mint).await?;
            }
            files::write_text(&done, "")
        });
    futures_util::future::try_join_all(all).await.map(drop)
}

async fn await_gateway(process: &DevNode) -> Result<()> {
    let options = ClientOptions {
        token: Some(TOKEN.into()),
        ..Default::default()
    };
    let gateway = Client::with_options(&process.api, options)?;
    let is_ready = |status: serde_json::Value| status["in_sync"] == true;
    while !gateway.get("/v1/status").await.is_ok_and(is_ready) {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Only one program at a time may pay from the `mint`.
async fn add_customer(
    devnet: &Devnet,
    operator: &Operator,
    customer: &Customer,
    mint: &Mutex<()>,
) -> Result<()> {
    let details = CustomerDetails {
        name: Some(Some(customer.name.into())),
        phone: Some(customer.phone.map(Into::into)),
        accepts_remittances: None,
    };
    let id = customer.id;
    let address = operator.import(vec![(id.into(), details)]).await?[0].address();
    if id == CUSTOMERS[DESK].id {
        operator.set_rate("USD", "KES", SHILLINGS_A_DOLLAR).await?;
    }
    let Some([amount, asset]) = customer.funds else {
        return Ok(());
    };
    let key = format!("--idempotency-key=open-{address}");
    let issue = PayArgs::parse_from(["", "mint", &address, amount, asset, &key]);
    let turn = mint.lock().await;
    let reply = wallet::issue(&devnet.wallet(), &issue).await?;
    drop(turn);
    ensure!(reply.holds, "cannot fund {id}: {}", reply.text);
    Ok(operator.await_funds(id).await?)
}

pub fn suggest(devnet: &Devnet) {
    let [sender, payee, ..] = &devnet.gateways[..] else {
        return;
    };
    let ([from, to, ..], firm, api) = (&CUSTOMERS, &payee.firm, &sender.api);
    println!(
        r#"
Send dollars to a phone number at another firm, in shillings:

  curl {api}/v1/remittances -H 'Authorization: Bearer {TOKEN}' -H 'Idempotency-Key: first' \
    --json '{{"from": "{}", "amount": "25", "asset": "USD", "firm": "{firm}", "to": "{}", "payee_asset": "KES"}}'

The sender's back office is at {api} (any name, and the password {TOKEN})."#,
        from.id,
        to.phone.unwrap_or(to.id),
    );
}
