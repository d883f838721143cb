//! A firm's `trellis gateway`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use parking_lot::Mutex;
use rustix::process::Signal;
use trellis_books::{AccountKeys, AccountView, RecordsVersion};
use trellis_gateway::Applicant;
use trellis_gateway::config::CONFIG;
use trellis_ledger::accounts::AccountOrigin;
use trellis_ledger::{Hash, SecretKey};
use trellis_node::key_file;
use trellis_sim::network::test_key;

use super::program::{Server, output_of};
use crate::gateways::tls::Tls;

/// It follows from the firm's name, so every host can read every firm's account.
fn seed_of(firm: &str) -> SecretKey {
    test_key(&format!("{firm}-gateway"))
}

pub fn view_key(network: Hash, firm: &str) -> AccountView {
    let seed = seed_of(firm).seed();
    let view = AccountKeys::of_version(&seed, RecordsVersion::NEWEST).view;
    let origin = AccountOrigin {
        sponsor: firm.into(),
        admission: 0,
        tag: AccountOrigin::tag_for(&AccountKeys::tag(&seed), &view.signer),
    };
    AccountView {
        network,
        account: origin.address(&network),
        view_keys: vec![view],
    }
}

pub struct Gateway {
    program: PathBuf,
    folder: PathBuf,
    pub log: PathBuf,
    /// Of its back end's API.
    pub url: String,
    pub server: Mutex<Server>,
}

impl Gateway {
    pub fn new(program: PathBuf, folder: PathBuf, log: PathBuf, url: String) -> Gateway {
        let server = Mutex::new(Server::killed_by(Signal::KILL));
        Gateway {
            program,
            folder,
            log,
            url,
            server,
        }
    }

    /// Returns its back end's token.
    pub async fn set_up(
        &self,
        network: Hash,
        firm: &str,
        config: toml::Table,
        tls: &Tls,
    ) -> anyhow::Result<String> {
        fs::create_dir(&self.folder)?;
        tls.write(&self.folder)?;
        key_file::write(&self.folder.join("admin.key"), &test_key(firm))?;
        let seed = seed_of(firm);
        key_file::write(&self.folder.join("seed.key"), &seed)?;
        // As `init` would. For any other seed, the nodes are asked about each new customer's past.
        trellis_gateway::note_new_seed(&self.folder, &seed.seed())?;
        let key = Applicant::for_new_gateway(&seed.seed());
        let whose = format!("--network {network} --firm {firm} --gateway-key {key}");
        self.run(&format!("certify {whose} --key admin.key"))
            .await?;
        fs::write(self.folder.join(CONFIG), config.to_string())?;
        let asked = format!("token {CONFIG} lab read customers pay desk metrics");
        Ok(self.run(&asked).await?.trim().into())
    }

    /// As the manual says: it gets a copy of the other's folder, and its own addresses, which `changes` has.
    pub fn set_up_as_twin(&self, other: &Gateway, changes: toml::Table) -> anyhow::Result<()> {
        fs::create_dir(&self.folder)?;
        for file in fs::read_dir(&other.folder)? {
            let file = file?;
            fs::copy(file.path(), self.folder.join(file.file_name()))?;
        }
        let mut config: toml::Table = fs::read_to_string(self.folder.join(CONFIG))?.parse()?;
        config.extend(changes);
        Ok(fs::write(self.folder.join(CONFIG), config.to_string())?)
    }

    pub fn start(&self) -> anyhow::Result<()> {
        self.server
            .lock()
            .start(self.command("--stop-with-stdin"), &self.log)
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
