//! A wallet's folder.
//!
//! ```text
//! wallet.toml                  the network, the nodes, and the firm to rely on
//! genesis.json                 checked against the network's hash whenever it is read
//! NETWORK.maps.json            the newest trust map that it has verified, and a chain to it from the genesis
//! NETWORK.rulebook.json        the newest list of assets that it has verified
//! NETWORK.ledgers.json         the last ledger that each node has shown
//! restarts/N-ID.json           the restarts of the network that it has opted in to
//! keys/NAME.json
//! keys/NAME.joint              the public keys of a joint address
//! payments/NETWORK/ADDRESS/    every payment signed, by its idempotency key
//! drafts/ID.ADDRESS            an empty file for each draft that was made here to spend that key's own money
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_client::restarts;
use trellis_client::wallet::{
    MapFile, Nodes, Notary, Verifier, Wallet, format_amount, parse_amount,
};
use trellis_ledger::trust::Restarts;
use trellis_ledger::{AssetId, Genesis, Hash, PublicKey, Rulebook};

use super::void_plans;
use crate::files;
use crate::founding::GenesisFile;
use crate::keyring::Keyring;
use crate::remote::Access;

const SETTINGS: &str = "wallet.toml";
const GENESIS: &str = "genesis.json";
const DRAFTS: &str = "drafts";
const NAMED_NODE_TIME: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub network: Hash,
    pub firm: String,
    pub nodes: Vec<String>,
}

pub struct Home {
    path: PathBuf,
    access: Access,
    /// The node that the user's other commands would ask.
    named_node: Option<String>,
}

/// The network as this wallet knows it. Making one sends nothing.
pub struct Connection {
    pub genesis: Genesis,
    pub firm: String,
    pub nodes: Nodes,
    /// Its assets keep their codes and decimals for ever. All else in it may be out of date.
    pub rulebook: Rulebook,
    pub restarts: Restarts,
    home: PathBuf,
    rulebook_file: PathBuf,
    /// How many of the rulebook's assets are of the genesis, or were proved during this command. The saved file may have
    /// others from ledgers that a restart has given up, whose numbers now stand for other assets.
    proved_assets: usize,
    maps: MapFile,
    _last_ledgers: LastLedgers,
}

#[derive(Serialize, Deserialize)]
struct SavedRulebook {
    #[serde(flatten)]
    rulebook: Rulebook,
    /// The restarts that came before it, by the maps that they halted. Any other may have given its assets' numbers to others.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    crossed: BTreeSet<Hash>,
}

/// Carries the last ledger that each node has shown from one command to the next, so that a restored node cannot go back on it.
struct LastLedgers {
    nodes: Nodes,
    file: PathBuf,
}

impl LastLedgers {
    fn recall(nodes: Nodes, file: PathBuf) -> LastLedgers {
        nodes.recall(&LastLedgers::read(&file));
        LastLedgers { nodes, file }
    }

    fn read(file: &Path) -> BTreeMap<String, u64> {
        files::read_json(file, "the last ledgers").unwrap_or_default()
    }
}

impl Drop for LastLedgers {
    fn drop(&mut self) {
        // Another command may have saved meanwhile.
        let saved = LastLedgers::read(&self.file);
        self.nodes.recall(&saved);
        let last = self.nodes.last_ledgers();
        if last != saved
            && last.values().any(|ledger| *ledger > 0)
            && let Err(error) = files::write_json(&self.file, &last)
        {
            eprintln!("warning: {error:#}");
        }
    }
}

impl Home {
    pub fn new(path: PathBuf, access: Access) -> Home {
        Home {
            path,
            access,
            named_node: None,
        }
    }

    /// Other commands find their node by this variable. Whoever sets it to try something on another network must not pay here.
    pub fn heeding_trellis_node(self) -> Home {
        let url = std::env::var("TRELLIS_NODE").ok();
        let named_node = url.filter(|it| !it.is_empty());
        Home { named_node, ..self }
    }

    pub fn keyring(&self) -> Keyring {
        Keyring::new(self.path.join("keys"))
    }

    /// Notes that the user asked for the draft `id` to spend money of `key`.
    pub fn note_draft(&self, id: &Hash, key: &PublicKey) -> Result<()> {
        files::make_folder(&self.path.join(DRAFTS))?;
        files::write_text(&self.draft_path(id, key), "")
    }

    pub fn has_drafted(&self, id: &Hash, key: &PublicKey) -> bool {
        self.draft_path(id, key).exists()
    }

    fn drafts_of(&self, key: &PublicKey) -> Result<Vec<Hash>> {
        let (folder, ending) = (self.path.join(DRAFTS), format!(".{}", key.address()));
        let mut ids = Vec::new();
        if folder.try_exists()? {
            for entry in folder.read_dir()? {
                let name = entry?.file_name();
                let id = name.to_str().and_then(|name| name.strip_suffix(&ending));
                ids.extend(id.and_then(|id| id.parse::<Hash>().ok()));
            }
        }
        Ok(ids)
    }

    fn draft_path(&self, id: &Hash, key: &PublicKey) -> PathBuf {
        let name = format!("{id}.{}", key.address());
        self.path.join(DRAFTS).join(name)
    }

    pub fn restarts(&self, network: &Hash) -> Result<Restarts> {
        Ok(restarts::installed(&self.path, network)?)
    }

    /// Fetches the genesis and the trust map, keeps them with the settings, and returns the network's name.
    pub async fn connect_anew(&self, settings: &Settings) -> Result<String> {
        let genesis = self
            .nodes(settings)?
            .ask(|node| async move { node.genesis().await })
            .await?;
        let found = genesis.hash();
        ensure!(
            found == settings.network,
            "the node belongs to network {found}; check the hash and the URLs"
        );
        self.check_firm(settings, &genesis).await?;
        self.save(settings, &genesis)?;
        let forgotten = BTreeMap::<String, u64>::new();
        files::write_json(&self.last_ledgers_file(settings), &forgotten)?;
        self.connection()?.update_rulebook().await?;
        Ok(genesis.name)
    }

    pub fn save(&self, settings: &Settings, genesis: &Genesis) -> Result<()> {
        files::make_folder(&self.path)?;
        files::write_json(&self.path.join(GENESIS), genesis)?;
        files::write_text(
            &self.path.join(SETTINGS),
            &toml::to_string_pretty(settings)?,
        )
    }

    pub fn connection(&self) -> Result<Connection> {
        let path = self.path.join(SETTINGS);
        ensure!(
            path.exists(),
            "{} knows no network yet; run `trellis wallet connect`, or pass --home",
            self.path.display()
        );
        let settings: Settings = files::read_toml(&path, "a wallet's settings")?;
        let genesis = GenesisFile::read(&self.path.join(GENESIS))?.genesis;
        ensure!(
            genesis.hash() == settings.network,
            "the wallet's {GENESIS} is not its network's; run `trellis wallet connect` again"
        );
        let rulebook_file = self
            .path
            .join(format!("{}.rulebook.json", settings.network));
        let (nodes, restarts) = (self.nodes(&settings)?, self.restarts(&settings.network)?);
        // The file only names assets while offline, so one that is missing or damaged is no error.
        let saved = files::read_json::<SavedRulebook>(&rulebook_file, "a rulebook").ok();
        let saved = saved.filter(|it| restarts.halted_maps().all(|map| it.crossed.contains(&map)));
        Ok(Connection {
            _last_ledgers: LastLedgers::recall(nodes.clone(), self.last_ledgers_file(&settings)),
            rulebook: saved.map_or_else(|| genesis.rulebook(), |it| it.rulebook),
            home: self.path.clone(),
            rulebook_file,
            proved_assets: genesis.assets.len(),
            restarts,
            nodes,
            maps: MapFile(self.path.join(format!("{}.maps.json", settings.network))),
            firm: settings.firm,
            genesis,
        })
    }

    pub async fn open(&self, name: &str, connection: &Connection) -> Result<Wallet> {
        let (key, network) = (self.keyring().unlock(name)?, connection.genesis.hash());
        let folder = self
            .path
            .join("payments")
            .join(network.to_string())
            .join(key.public().address());
        self.check_named_node(connection).await?;
        let (verifier, nodes) = (
            connection.verifier(&connection.firm)?,
            connection.nodes.clone(),
        );
        let wallet = Wallet::open_with(key, &connection.genesis, verifier, nodes, &folder).await?;
        if let Some(time_ms) = self.keyring().made_ms(name)? {
            wallet.note_key_made(time_ms);
        }
        wallet.expect(self.drafts_of(&wallet.address().0)?);
        Ok(wallet)
    }

    /// For a payment that no journal has.
    pub async fn notary(&self, connection: &Connection) -> Result<Notary> {
        self.check_named_node(connection).await?;
        let verifier = connection.verifier(&connection.firm)?;
        Ok(Notary::new(
            connection.nodes.clone(),
            &connection.genesis,
            verifier,
        ))
    }

    async fn check_named_node(&self, connection: &Connection) -> Result<()> {
        const ADVICE: &str = "a wallet pays only at the nodes that `trellis wallet connect` has saved; unset TRELLIS_NODE, or use another --home";
        let Some(url) = &self.named_node else {
            return Ok(());
        };
        let node = self.access.client(url).context(ADVICE)?;
        if !connection.nodes.last_ledgers().contains_key(node.url())
            && let Ok(Ok(named)) = tokio::time::timeout(NAMED_NODE_TIME, node.genesis()).await
        {
            ensure!(
                named.hash() == connection.genesis.hash(),
                "{url} belongs to another network than this wallet, and {ADVICE}"
            );
        }
        Ok(())
    }

    /// A firm can have joined since the genesis. If the trust map cannot be followed yet, as before a restart is installed,
    /// the settings must still be saved.
    async fn check_firm(&self, settings: &Settings, genesis: &Genesis) -> Result<()> {
        let mut verifier =
            Verifier::new(genesis, &settings.firm).with_restarts(self.restarts(&settings.network)?);
        let nodes = self.nodes(settings)?;
        if nodes.network(genesis).await.is_ok() && nodes.update(&mut verifier).await.is_ok() {
            let firms = Vec::from_iter(
                verifier
                    .newest()
                    .roster
                    .map()
                    .firms
                    .iter()
                    .map(|it| &*it.name),
            );
            let firm = &*settings.firm;
            ensure!(
                firms.contains(&firm),
                "the network has no firm called {firm:?}; it has {}",
                firms.join(", ")
            );
        }
        Ok(())
    }

    fn last_ledgers_file(&self, settings: &Settings) -> PathBuf {
        self.path.join(format!("{}.ledgers.json", settings.network))
    }

    fn nodes(&self, settings: &Settings) -> Result<Nodes> {
        Ok(Nodes::new(
            settings
                .nodes
                .iter()
                .map(|url| self.access.client(url))
                .collect::<Result<_>>()?,
        )?
        .on_network(settings.network))
    }
}

impl Connection {
    /// A reader who relies on `firm`, at the newest trust map that this wallet has verified.
    pub fn verifier(&self, firm: &str) -> Result<Verifier> {
        let loaded = self
            .maps
            .load(&self.genesis, firm)
            .map(|verifier| verifier.with_restarts(self.restarts.clone()));
        loaded.with_context(|| format!("cannot read {}", self.maps.0.display()))
    }

    /// Keeps `verifier`'s newest map, if it was verified for the wallet's own firm.
    pub fn keep_map(&self, verifier: &Verifier) -> Result<()> {
        if verifier.newest().firm != self.firm {
            return Ok(());
        }
        let saved = self.maps.save(verifier);
        saved.with_context(|| format!("cannot write {}", self.maps.0.display()))
    }

    pub async fn update_map(&mut self) -> Result<()> {
        let mut verifier = self.verifier(&self.firm)?;
        self.nodes.update(&mut verifier).await?;
        self.take_update(&verifier).await
    }

    async fn take_update(&mut self, verifier: &Verifier) -> Result<()> {
        self.keep_map(verifier)?;
        void_plans::retire(&self.home, &self.nodes, verifier).await?;
        self.restarts = restarts::installed(&self.home, &self.genesis.hash())?;
        Ok(())
    }

    /// Updates the trust map too.
    pub async fn update_rulebook(&mut self) -> Result<()> {
        let mut verifier = self.verifier(&self.firm)?;
        let rulebook = self.nodes.rulebook(&mut verifier).await?.rulebook;
        self.take_update(&verifier).await?;
        let saved = SavedRulebook {
            rulebook,
            crossed: verifier.crossed(),
        };
        files::write_json(&self.rulebook_file, &saved)?;
        self.rulebook = saved.rulebook;
        self.proved_assets = self.rulebook.assets.len();
        Ok(())
    }

    /// Updates the rulebook, unless all of `assets` are proved.
    pub async fn learn_of(&mut self, assets: impl IntoIterator<Item = AssetId>) -> Result<()> {
        if assets
            .into_iter()
            .any(|asset| usize::from(asset) >= self.proved_assets)
        {
            self.update_rulebook().await?;
        }
        Ok(())
    }

    pub async fn parse_money(&mut self, amount: &str, code: &str) -> Result<(AssetId, u64)> {
        let asset = self.parse_asset(code).await?;
        let decimals = self.rulebook.assets[usize::from(asset)].decimals;
        Ok((asset, parse_amount(amount, decimals)?))
    }

    pub async fn parse_asset(&mut self, code: &str) -> Result<AssetId> {
        let code = code.to_uppercase();
        let saved = self.rulebook.asset_id(&code);
        self.learn_of([saved.unwrap_or(AssetId::MAX)]).await?;
        let assets = &self.rulebook.assets;
        self.rulebook.asset_id(&code).with_context(|| {
            let codes: Vec<&str> = assets.iter().map(|asset| &*asset.code).collect();
            format!(
                "the network has no asset {code}; it has {}",
                codes.join(", ")
            )
        })
    }
}

/// An amount with its decimal point, and its asset's code.
#[derive(Serialize)]
pub struct Money {
    amount: String,
    asset: String,
}

impl Money {
    /// An asset that is newer than `rulebook` is shown by its number, in its smallest units.
    pub fn new(rulebook: &Rulebook, asset: AssetId, units: impl Into<i128>) -> Money {
        let known = rulebook.asset(asset);
        Money {
            amount: format_amount(units, known.map_or(0, |known| known.decimals)),
            asset: known.map_or_else(
                || format!("units of asset {asset}"),
                |known| known.code.clone(),
            ),
        }
    }
}

impl std::fmt::Display for Money {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{} {}", self.amount, self.asset))
    }
}
