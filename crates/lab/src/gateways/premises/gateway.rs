//! A firm's `trellis gateway`, set up with the commands that `docs/gateway/setup.md` gives.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use parking_lot::Mutex;
use rustix::process::Signal;
use trellis_books::AccountView;
use trellis_ledger::Hash;
use trellis_node::key_file;
use trellis_sim::network::test_key;

use super::program::{Server, output_of};

const CONFIG: &str = "gateway.toml";

pub struct Gateway {
    program: PathBuf,
    folder: PathBuf,
    pub log: PathBuf,
    pub server: Mutex<Server>,
}

impl Gateway {
    pub fn new(program: PathBuf, folder: PathBuf, log: PathBuf) -> Gateway {
        let server = Mutex::new(Server::killed_by(Signal::KILL));
        Gateway {
            program,
            folder,
            log,
            server,
        }
    }

    /// `settings` go into its configuration. Returns its back end's token.
    pub async fn set_up(
        &self,
        network: Hash,
        firm: &str,
        settings: toml::Table,
    ) -> anyhow::Result<String> {
        fs::create_dir(&self.folder)?;
        key_file::write(&self.folder.join("admin.key"), &test_key(firm))?;
        let whose = format!("--network {network} --firm {firm}");
        let node = settings["nodes"][0].as_str().unwrap_or_default();
        let printed = self.run(&format!("init . {whose} --node {node}")).await?;
        let mut words = printed
            .split_whitespace()
            .skip_while(|it| *it != "--gateway-key");
        let key = words.nth(1).context("`init` printed no key")?;
        self.run(&format!(
            "certify {whose} --gateway-key {key} --key admin.key"
        ))
        .await?;

        let path = self.folder.join(CONFIG);
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config.extend(settings);
        fs::write(path, config.to_string())?;
        let asked = format!("token {CONFIG} lab read customers pay desk metrics");
        Ok(self.run(&asked).await?.trim().into())
    }

    pub fn start(&self) -> anyhow::Result<()> {
        self.server
            .lock()
            .start(self.command("--stop-with-stdin"), &self.log)
    }

    pub async fn view_key(&self) -> anyhow::Result<AccountView> {
        self.run("view-key --out view.json").await?;
        Ok(serde_json::from_slice(&fs::read(
            self.folder.join("view.json"),
        )?)?)
    }

    async fn run(&self, arguments: &str) -> anyhow::Result<String> {
        output_of(self.command(arguments)).await
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command
            .current_dir(&self.folder)
            .arg("gateway")
            .args(arguments.split(' '));
        command
    }
}
