//! `trellis account recovery`: a replacement of an account's key that the admins of a quorum sign, in the place of the old key.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use trellis_client::api::{Address, PaymentStatus};
use trellis_ledger::accounts::{Act, Action, Rekeying};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, OWN_KEYS_PROTOCOL, Payment, PublicKey, Signature};

use super::node::WAIT;
use crate::files;
use crate::remote::Remote;
use crate::signer::Signer;

const POLL: std::time::Duration = std::time::Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// As the sponsor's admin, or any admin if the sponsor was expelled, write the recovery to a file and sign it
    Draft(DraftArgs),
    /// Show a recovery, and add a signature to it, with no network
    Sign {
        recovery: PathBuf,
        /// Your firm's admin key, or the account's new key: a file, or a pkcs11: URI. Without it, nothing is signed
        #[arg(long)]
        key: Option<String>,
    },
    /// Send a recovery that has all its signatures. It waits until the recovery's time has come
    Send {
        recovery: PathBuf,
        #[command(flatten)]
        remote: Remote,
    },
}

#[derive(clap::Args)]
pub struct DraftArgs {
    /// The account's address
    account: Address,
    /// The account's new public key, as `trellis key show` prints it
    #[arg(long, value_name = "PUBLIC_KEY")]
    holder: PublicKey,
    /// Exactly the firms whose admins will sign, with your own. They must be a quorum
    #[arg(long, required = true, value_delimiter = ',', value_name = "FIRM,..")]
    firms: Vec<String>,
    /// Time to gather the signatures. No ledger takes the recovery before then; the charter's lifetime runs from there
    #[arg(long, value_name = "N", default_value_t = 24 * 60)]
    delay_minutes: u32,
    /// Your firm's admin key: a file, or a pkcs11: URI
    #[arg(long)]
    key: String,
    #[arg(long, value_name = "FILE", default_value = "recovery.json")]
    out: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Recovery {
    network: Hash,
    /// With zeros for the signatures that it lacks.
    payment: Payment,
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Draft(args) => {
            let admin = Signer::open(&args.key)?;
            let recovery = draft(&args, &admin).await?.signed_by(&admin)?;
            files::write_json(&args.out, &recovery)?;
            recovery.show()?;
        }
        Command::Sign {
            recovery: path,
            key,
        } => {
            let mut recovery = Recovery::read(&path)?;
            if let Some(key) = key {
                recovery = recovery.signed_by(&Signer::open(&key)?)?;
                files::rewrite_json(&path, &recovery)?;
            }
            recovery.show()?;
        }
        Command::Send { recovery, remote } => Recovery::read(&recovery)?.send(&remote).await?,
    }
    Ok(ExitCode::SUCCESS)
}

/// The account and its new key are the admin's own words. A node that lies can only make the recovery useless.
async fn draft(args: &DraftArgs, admin: &Signer) -> Result<Recovery> {
    let (node, account) = (args.remote.client()?, args.account.0);
    let network = node.network().await?;
    ensure!(
        network.charter.protocol >= OWN_KEYS_PROTOCOL,
        "a recovery needs version {OWN_KEYS_PROTOCOL} of the protocol; the firms move to it with `trellis trust plan --charter protocol={OWN_KEYS_PROTOCOL}`"
    );
    args.holder.needing_a_secret()?;
    let (held, map) = (
        node.account(&account).await?.account,
        node.trust_map().await?.map,
    );
    map.check()?;
    let admin_of = |name: &String| {
        let admin = map.firm(name).map(|firm| firm.admin);
        admin.with_context(|| format!("the network has no firm called {name:?}"))
    };
    let mut signers = args
        .firms
        .iter()
        .map(admin_of)
        .collect::<Result<BTreeSet<_>>>()?;
    ensure!(
        held.expelled || admin_of(&held.sponsor)? == admin.public(),
        "that is not the admin key of {:?}, which sponsors the account",
        held.sponsor
    );
    ensure!(
        signers.len() > 1
            && signers.contains(&admin.public())
            && Roster::new(map).admins_hold_a_quorum(&signers),
        "under --firms, name your own firm and enough others to make a quorum"
    );
    signers.insert(args.holder);
    let mandate = admin.mandate(
        &account,
        held.name,
        held.serial.saturating_add(1),
        args.holder,
    )?;
    let opens_ms = (network.close_time_ms).saturating_add(u64::from(args.delay_minutes) * 60_000);
    let act = Act::Rekey(Rekeying { mandate });
    let mut draft =
        Action { account, act }.draft(opens_ms.saturating_add(network.charter.max_lifetime_ms));
    draft.signers = Vec::from_iter(signers);
    Ok(Recovery {
        network: network.network,
        payment: draft.with_signatures(&vec![Signature([0; 64]); draft.signers.len()])?,
    })
}

impl Recovery {
    fn read(path: &Path) -> Result<Recovery> {
        files::read_json(path, "a recovery")
    }

    /// The account, and its new key. It fails for a payment that does anything else, so no admin is led to sign one.
    fn replacement(&self) -> Result<(PublicKey, PublicKey)> {
        let payment = self.payment.view();
        match (payment.action()).filter(|it| it.check(&self.network, payment).is_ok()) {
            Some(Action {
                account,
                act: Act::Rekey(Rekeying { mandate }),
            }) => Ok((account, mandate.key)),
            _ => bail!("the file's payment is no replacement of an account's key"),
        }
    }

    fn signed_by(self, signer: &Signer) -> Result<Recovery> {
        self.replacement()?;
        let (key, id) = (signer.public(), self.payment.view().id(&self.network));
        let signed = self.payment.with_signature(&key, signer.sign(&id)?);
        let payment =
            signed.with_context(|| format!("{key} is not one of the recovery's signers"))?;
        Ok(Recovery { payment, ..self })
    }

    fn missing(&self) -> Option<String> {
        let missing = Vec::from_iter(
            self.payment
                .view()
                .yet_to_sign(&self.network)
                .map(|it| it.to_string()),
        );
        (!missing.is_empty()).then(|| {
            format!(
                "These keys have yet to sign:
  {}",
                missing.join(
                    "
  "
                )
            )
        })
    }

    fn show(&self) -> Result<()> {
        let (account, key) = self.replacement()?;
        let expiry = Timestamp::from_millisecond(self.payment.view().expiry_ms().try_into()?)?;
        println!(
            "This gives ALL THE MONEY of the account {} to whoever has the key {key}.\n\
             Sign only if the account's holder has told you that key itself.\n\
             It is for network {}, whose ledgers can take it for one lifetime up to {expiry:.0}.\n{}",
            account.address(),
            self.network,
            self.missing()
                .unwrap_or("It has all its signatures.".into())
        );
        Ok(())
    }

    async fn send(&self, remote: &Remote) -> Result<()> {
        let (node, (account, key)) = (
            remote.client()?.on_network(self.network),
            self.replacement()?,
        );
        if let Some(missing) = self.missing() {
            bail!(missing);
        }
        let lifetime_ms = node.network().await?.charter.max_lifetime_ms;
        let opens_ms = self.payment.view().expiry_ms().saturating_sub(lifetime_ms);
        eprintln!(
            "A ledger can take it from {:.0}.",
            Timestamp::from_millisecond(opens_ms.try_into()?)?
        );
        while !(node.network().await).is_ok_and(|it| it.close_time_ms >= opens_ms) {
            tokio::time::sleep(POLL).await;
        }
        match node.submit(&self.payment, WAIT).await?.status {
            PaymentStatus::Confirmed { ledger, .. } => {
                println!(
                    "{} has the key {key} since ledger {ledger}",
                    account.address()
                );
                Ok(())
            }
            PaymentStatus::Rejected { rejection, .. } => bail!("rejected: {rejection}"),
            PaymentStatus::Expired => bail!("it has expired; draft another"),
            PaymentStatus::TryLater { message, .. } => bail!("not yet: {message}"),
            PaymentStatus::Pending | PaymentStatus::Unknown { .. } => {
                bail!("it has no final answer yet; run this again")
            }
        }
    }
}
