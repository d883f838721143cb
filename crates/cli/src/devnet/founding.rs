//! Founding a devnet: what the firms of a real network would each do, done in one place.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use trellis_ledger::trust::NetworkFile;
use trellis_ledger::{Charter, Domain};

use super::gateways::{self, Extras};
use super::layout::{DevNode, Devnet, MANIFEST, Program};
use crate::clock::now_ms;
use crate::files;
use crate::founding::firm::key_at;
use crate::founding::init::{Setup, found};
use crate::founding::{AssetTerms, Funds, Terms};
use crate::keyring::Keyring;
use crate::wallet::Settings;

const DEFAULT_NETWORK: &str = include_str!("../../../../networks/small.toml");
const DESCRIPTION: Domain = Domain::new("trellis/devnet");
const PROOF_TIME: Duration = Duration::from_secs(300);
const FUNDS: [(&str, &str, &str); 4] = [
    ("alice", "USD", "10000"),
    ("bob", "USD", "500"),
    ("desk", "USD", "100000"),
    ("desk", "KES", "13000000"),
];
/// Enough to fail over, and few enough that a dead network is soon reported.
const WALLET_NODES: usize = 8;

pub fn load_or_found(
    dir: &Path,
    network: Option<&Path>,
    port: Option<u16>,
    extras: Extras,
) -> Result<Devnet> {
    let text = network.map(files::read_text).transpose()?;
    if dir.join(MANIFEST).exists() {
        let devnet = Devnet::load(dir)?;
        let is_same =
            text.is_none_or(|text| DESCRIPTION.hash(text.as_bytes()) == devnet.described_by);
        ensure!(
            is_same,
            "{} holds a devnet of another network file; delete it, or pass another --dir",
            dir.display()
        );
        ensure!(
            extras != Extras::Rail || devnet.core.is_some(),
            "{} holds a devnet that was founded without --rail; delete it, or pass another --dir",
            dir.display()
        );
        return Ok(devnet);
    }
    let has_others = std::fs::read_dir(dir)?
        .flatten()
        .any(|entry| entry.file_name() != "lock");
    ensure!(
        !has_others,
        "{} is not empty, and holds no devnet; pass another --dir",
        dir.display()
    );
    // Founded aside and moved into place, so that a network that is refused leaves nothing behind.
    let draft = tempfile::tempdir_in(dir)?;
    found_in(
        draft.path(),
        text.as_deref().unwrap_or(DEFAULT_NETWORK),
        port,
        extras,
    )?;
    for name in [
        "admin",
        "nodes",
        "gateways",
        "wallet",
        "genesis.json",
        MANIFEST,
    ] {
        std::fs::rename(draft.path().join(name), dir.join(name))?;
    }
    Devnet::load(dir)
}

fn found_in(dir: &Path, text: &str, port: Option<u16>, extras: Extras) -> Result<()> {
    let network = NetworkFile::parse(text)?;
    let (entries, mut keys) = (network.nodes(), BTreeMap::new());
    let ports = free_ports(port, 2 * entries.len() + extras.ports())?;
    let (api, peers) = (
        |number: usize| ports[2 * number],
        |number: usize| ports[2 * number + 1],
    );
    // Names become paths below, so they are checked first.
    network.to_map(
        |_| trellis_node::key_file::generate(),
        |number| peers(number).to_string(),
    )?;
    let admins = network
        .firms
        .iter()
        .map(|firm| (&firm.name, format!("admin/{}.key", firm.name)));
    for (name, path) in admins.chain(
        entries
            .iter()
            .map(|node| (&node.name, format!("nodes/{}/node.key", node.name))),
    ) {
        keys.insert(name.as_str(), key_at(&dir.join(path))?);
    }
    let map = network.to_map(
        |name| keys[name].clone(),
        |number| peers(number).to_string(),
    )?;

    let node = |(number, entry): (usize, &trellis_ledger::trust::NodeEntry)| DevNode {
        name: entry.name.clone(),
        firm: network.firms[entry.firm].name.clone(),
        api: format!("http://{}", api(number)),
        program: Program::Node,
    };
    let nodes = entries.iter().enumerate().map(node).collect();
    let mut devnet = Devnet {
        dir: dir.into(),
        network: Default::default(),
        described_by: DESCRIPTION.hash(text.as_bytes()),
        nodes,
        gateways: Vec::new(),
        core: None,
    };
    let file = terms(network.charter.clone(), &devnet.wallet().keyring())?.assemble(map.firms)?;
    if let Some(why) = file.objection(PROOF_TIME) {
        bail!("this network is refused: {why}");
    }
    devnet.network = file.genesis.hash();
    for (number, node) in devnet.nodes.iter().enumerate() {
        // With indexes everywhere, any node can be asked anything, whichever others are stopped.
        let config = Setup {
            api: Some(api(number)),
            listen: None,
            indexes: true,
        }
        .config(devnet.network);
        found(&devnet.file(node, ""), &config, &file)?;
    }
    files::make_folder(&dir.join("gateways"))?;
    if extras != Extras::None {
        gateways::found(&mut devnet, extras, &ports[2 * entries.len()..])?;
    }
    devnet
        .wallet()
        .save(&wallet_settings(&devnet), &file.genesis)?;
    files::write_json(&dir.join("genesis.json"), &file)?;
    files::write_json(&dir.join(MANIFEST), &devnet)
}

fn terms(charter: Charter, keyring: &Keyring) -> Result<Terms> {
    for name in ["alice", "bob", "desk"] {
        keyring.create(name, false)?;
    }
    let issuer = keyring.create("mint", false)?;
    let funds = |(name, asset, amount): (&str, &str, &str)| {
        Ok(Funds {
            owner: keyring.resolve(name)?,
            asset: asset.into(),
            amount: amount.into(),
        })
    };
    Ok(Terms {
        name: "devnet".into(),
        founded_ms: now_ms(),
        charter,
        assets: ["USD", "KES"]
            .map(|code| AssetTerms {
                code: code.into(),
                decimals: 2,
                freezable: code == "KES",
                issuer,
            })
            .into(),
        funds: FUNDS.into_iter().map(funds).collect::<Result<_>>()?,
    })
}

/// One node of each of the first few firms.
fn wallet_settings(devnet: &Devnet) -> Settings {
    let firsts = devnet
        .nodes
        .chunk_by(|left, right| left.firm == right.firm)
        .map(|firm| firm[0].api.clone());
    Settings {
        network: devnet.network,
        firm: devnet.nodes[0].firm.clone(),
        nodes: firsts.take(WALLET_NODES).collect(),
    }
}

/// They stay the devnet's for good, so they are below the range from which the system hands out ports of its own.
fn free_ports(first: Option<u16>, count: usize) -> Result<Vec<SocketAddr>> {
    let free_from = |first: u16| {
        let ports = (first..=u16::MAX)
            .take(count)
            .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        Some(
            ports
                .filter(|address| TcpListener::bind(address).is_ok())
                .collect::<Vec<_>>(),
        )
        .filter(|free| free.len() == count)
    };
    let found = first.map_or_else(
        || (7_500..30_000).step_by(100).find_map(free_from),
        free_from,
    );
    found.with_context(|| {
        format!("the devnet needs {count} free ports in a row; pass another --port")
    })
}
