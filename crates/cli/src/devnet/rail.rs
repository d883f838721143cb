//! The example core ledger, for the devnet's firm that uses its gateway as only a rail.

use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, Result};
use trellis_gateway::config::Core;

use super::layout::{DevNode, Devnet, Program, TOKEN};
use crate::files;

pub const POOL: &str = "pool";
const SOURCE: &str = include_str!("../../../../examples/core.py");
const PROGRAM: &str = "core.py";
/// No secret, like the token.
const SECRET: &str = "whsec_bm8gc2VjcmV0OiBpdCBpcyB0aGUgZGV2bmV0J3M=";

/// Its folder gets a copy of the program, to try changes on.
pub fn found(devnet: &Devnet, firm: &str, port: SocketAddr) -> Result<DevNode> {
    let core = DevNode {
        name: format!("{firm}-core"),
        firm: firm.into(),
        api: format!("http://{port}"),
        program: Program::Core,
    };
    files::make_folder(&devnet.file(&core, ""))?;
    files::write_text(&devnet.file(&core, PROGRAM), SOURCE)?;
    Ok(core)
}

pub fn settings(core: &DevNode) -> Core {
    Core {
        url: format!("{}/trellis", core.api),
        secret: SECRET.into(),
        pool: POOL.into(),
    }
}

pub fn command(devnet: &Devnet, core: &DevNode) -> Result<Command> {
    let gateway = devnet.gateways.iter().find(|it| it.firm == core.firm);
    let gateway = gateway.context("the devnet's core has no gateway")?;
    let (_, port) = core.api.rsplit_once(':').unwrap_or_default();
    let mut command = Command::new("python3");
    command
        .arg(devnet.file(core, PROGRAM))
        .args([
            "--stop-with-stdin",
            "--gateway",
            &gateway.api,
            "--port",
            port,
        ])
        .arg("--database")
        .arg(devnet.file(core, "core.sqlite"))
        .envs([("CORE_SECRET", SECRET), ("GATEWAY_TOKEN", TOKEN)]);
    Ok(command)
}

pub fn suggest(devnet: &Devnet) {
    let (Some(core), [sender, payee, ..]) = (&devnet.core, &devnet.gateways[..]) else {
        return;
    };
    println!(
        r#"
{firm} keeps its accounts in a core ledger of its own. Open one, pay it by its phone number, and have it pay:

  curl {core}/accounts/a1 -X PUT --json '{{"phone": "+255700000001", "name": "Amina Juma"}}'
  curl {api}/v1/remittances -H 'Authorization: Bearer {TOKEN}' -H 'Idempotency-Key: to-amina' \
    --json '{{"from": "maria", "amount": "10", "asset": "USD", "firm": "{firm}", "to": "+255700000001"}}'
  curl {core}/orders --json '{{"key": "first", "account": "a1", "amount": "4", "asset": "USD", "firm": "{to}", "to": "wanjiru"}}'
  curl {core}/books"#,
        firm = core.firm,
        core = core.api,
        api = sender.api,
        to = payee.firm,
    );
}
