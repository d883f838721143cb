//! `trellis account recovery`: a replacement of an account's key that the admins of a quorum sign, in the place of the old key.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use trellis_client::api::{Address, PaymentStatus};
use trellis_ledger::accounts::{Act, Action, Append, NOTICE_MS, Rekeying};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, OWN_KEYS_PROTOCOL, Payment, PublicKey, Signature};

use super::node::WAIT;
use crate::files;
use crate::remote::Remote;
use crate::signer::Signer;

const POLL: std::time::Duration = std::time::Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// As the sponsor's admin, or any admin if the sponsor was expelled, write a notice or a recovery to a file and sign it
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
    /// The account's new public key, as `trellis key show` prints it. Without it, this is the notice that must come 30 days before
    #[arg(long, value_name = "PUBLIC_KEY")]
    holder: Option<PublicKey>,
    /// The old key signs too, so no notice is needed. This is for an account whose sponsor was expelled
    #[arg(long, requires = "holder")]
    with_old_key: bool,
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
    let act = match args.holder {
        None => Act::Append(Append::notice(held.basis)),
        Some(key) => {
            key.needing_a_secret()?;
            signers.extend(
                [key]
                    .into_iter()
                    .chain(args.with_old_key.then_some(held.key)),
            );
            let mandate = admin.mandate(&account, held.name, held.serial.saturating_add(1), key)?;
            Act::Rekey(Rekeying { mandate })
        }
    };
    let opens_ms = (network.close_time_ms).saturating_add(u64::from(args.delay_minutes) * 60_000);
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

    /// What it does, in words. It fails for a payment that does anything else, so no admin is led to sign one.
    fn deed(&self) -> Result<String> {
        let payment = self.payment.view();
        let action = (payment.action())
            .filter(|it| it.check(&self.network, payment).is_ok() && payment.moves_nothing());
        match action.map(|it| (it.account.address(), it.act)) {
            Some((account, Act::Rekey(Rekeying { mandate }))) => Ok(format!(
                "gives ALL THE MONEY of the account {account} to whoever has the key {}",
                mandate.key
            )),
            Some((account, Act::Append(it))) if it == Append::notice(it.basis) => Ok(format!(
                "gives notice that the key of the account {account} may be replaced, unless it signs an append within {} days",
                NOTICE_MS / 86_400_000
            )),
            _ => bail!(
                "the file's payment is neither a notice nor a replacement of an account's key"
            ),
        }
    }

    fn signed_by(self, signer: &Signer) -> Result<Recovery> {
        self.deed()?;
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
        let expiry = Timestamp::from_millisecond(self.payment.view().expiry_ms().try_into()?)?;
        println!(
            "This {}.\nSign only if the account's holder has asked you for just that itself.\n\
             It is for network {}, whose ledgers can take it for one lifetime up to {expiry:.0}.\n{}",
            self.deed()?,
            self.network,
            self.missing()
                .unwrap_or("It has all its signatures.".into())
        );
        Ok(())
    }

    async fn send(&self, remote: &Remote) -> Result<()> {
        let (node, deed) = (remote.client()?.on_network(self.network), self.deed()?);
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
                println!("Ledger {ledger} {deed}.");
                Ok(())
            }
            PaymentStatus::Rejected { rejection, .. } => bail!("rejected: {rejection}"),
            PaymentStatus::Expired => bail!("it has expired; draft another"),
            PaymentStatus::TryLater { message, .. } => bail!(
                "not yet: {message}. Without the old key, a recovery needs a notice that is 30 to 60 days old, with no append since"
            ),
            PaymentStatus::Pending | PaymentStatus::Unknown { .. } => {
                bail!("it has no final answer yet; run this again")
            }
        }
    }
}
