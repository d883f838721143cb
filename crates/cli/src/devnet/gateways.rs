//! A devnet's gateways: a sender's firm, a payee's firm and an exchange desk, each with one customer.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use clap::Parser;
use trellis_gateway::config::{Config, Remittances, Scope, Token};
use trellis_gateway::{BEACON, CustomerDetails, Office, open_office};
use trellis_node::key_file;

use super::layout::{DevNode, Devnet, POLL, Program};
use crate::wallet::{self, PayArgs};
use crate::{files, gateway};

/// One for each firm's own API, and one for its partners.
pub const PORTS: usize = 2 * CUSTOMERS.len();
/// No secret: the gateways listen on loopback, and the money is play money.
const TOKEN: &str = "devnet";
const CERTIFICATE: &str = "certificate.json";
const CERTIFICATE_DAYS: u32 = 3_650;

struct Customer {
    id: &'static str,
    name: &'static str,
    phone: Option<&'static str>,
    /// An amount and an asset.
    funds: Option<[&'static str; 2]>,
}

/// Of the network's first three firms, in order.
const CUSTOMERS: [Customer; 3] = [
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
];
const DESK: usize = 2;
const BEACONS_FUNDS: [&str; 2] = ["1", "KES"];

/// Makes the gateways' folders.
pub fn found(devnet: &Devnet, ports: &[SocketAddr]) -> Result<Vec<DevNode>> {
    let firms = Vec::from_iter(
        devnet
            .nodes
            .chunk_by(|left, right| left.firm == right.firm)
            .take(CUSTOMERS.len()),
    );
    ensure!(
        firms.len() == CUSTOMERS.len(),
        "a devnet's gateways need a network of at least three firms"
    );
    let ports: &[[SocketAddr; 2]] = ports.as_chunks().0;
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
            remittances: Some(Remittances {
                listen: *for_partners,
                certificate_file: CERTIFICATE.into(),
                default_desk: Some(firms[DESK][0].firm.clone()),
                required_details: vec!["originator".into()],
                limits: Default::default(),
                desk_customer: (place == DESK).then(|| CUSTOMERS[DESK].id.into()),
                partners: partners.clone(),
            }),
            ..Config::new(
                devnet.network,
                firm,
                nodes.iter().map(|node| node.api.clone()).collect(),
                *api,
            )
        };
        let key = gateway::create(&devnet.file(&process, ""), &config)?;
        let admin = key_file::read(&devnet.dir.join(format!("admin/{firm}.key")))?;
        let certificate =
            gateway::certify(&devnet.network, firm, key, CERTIFICATE_DAYS, &admin.into())?;
        files::write_json(&devnet.file(&process, CERTIFICATE), &certificate)?;
        gateways.push(process);
    }
    Ok(gateways)
}

/// Gives each gateway its customer and that customer's money, once, and waits until it can be spent.
pub async fn open_accounts(devnet: &Devnet) -> Result<()> {
    for (place, (process, customer)) in devnet.gateways.iter().zip(&CUSTOMERS).enumerate() {
        let done = devnet.file(process, "opened");
        if done.exists() {
            continue;
        }
        let office = open_office(&Config::load(&devnet.file(process, gateway::CONFIG))?).await?;
        let details = CustomerDetails {
            name: Some(Some(customer.name.into())),
            phone: Some(customer.phone.map(Into::into)),
            accepts_remittances: None,
        };
        let address = office.import(vec![(customer.id.into(), details)]).await?[0].address();
        if place == DESK {
            office.set_rate("USD", "KES", "129.25", None).await?;
        }
        if let Some(funds) = customer.funds {
            fund(devnet, &office, customer.id, &address, funds).await?;
        }
        // So that the gateway goes on by itself when the devnet is started again after the machine has been.
        let beacon = office.import(vec![(BEACON.into(), CustomerDetails::default())]);
        fund(
            devnet,
            &office,
            BEACON,
            &beacon.await?[0].address(),
            BEACONS_FUNDS,
        )
        .await?;
        files::write_text(&done, "")?;
    }
    Ok(())
}

async fn fund(
    devnet: &Devnet,
    office: &Office,
    id: &str,
    address: &str,
    [amount, asset]: [&str; 2],
) -> Result<()> {
    let key = format!("--idempotency-key=open-{address}");
    let issue = PayArgs::parse_from(["", "mint", address, amount, asset, &key]);
    let reply = wallet::issue(&devnet.wallet(), &issue).await?;
    ensure!(reply.holds, "cannot fund {id}: {}", reply.text);
    while office.balances(id).await?.is_empty() {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

pub fn suggest(devnet: &Devnet) {
    let [sender, payee, _] = &devnet.gateways[..] else {
        return;
    };
    let ([from, to, _], firm, api) = (&CUSTOMERS, &payee.firm, &sender.api);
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
