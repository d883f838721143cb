//! `trellis account`: opening a settlement account, replacing its key, and looking at accounts.

mod emptying;
mod node;
mod recovery;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use trellis_client::Client;
use trellis_client::api::{AccountInfo, Address, MAX_PAGE, PaymentStatus};
use trellis_client::wallet::format_amount;
use trellis_ledger::accounts::{AccountOrigin, Act, Action, Mandate, Opening, Rekeying};
use trellis_ledger::{Domain, Hash, PublicKey, Rejection};

use self::node::{WAIT, network_with_accounts};
use crate::files;
use crate::remote::{Remote, block_on};
use crate::signer::Signer;

const LABEL: Domain = Domain::new("trellis/account-label");

#[derive(clap::Subcommand)]
pub enum Command {
    /// As a member firm's admin, let a key sign for an account: a new one, or one whose key is to be replaced
    Mandate {
        /// The account's name, which none of the sponsor's other accounts has
        name: String,
        /// Your firm
        #[arg(long, value_name = "FIRM")]
        sponsor: String,
        /// The holder's public key, as `trellis key show` prints it
        #[arg(long, value_name = "PUBLIC_KEY")]
        holder: PublicKey,
        /// Your firm's admin key: a file, or a pkcs11: URI
        #[arg(long)]
        key: String,
        #[arg(long, value_name = "FILE", default_value = "mandate.json")]
        out: PathBuf,
        #[command(flatten)]
        remote: Remote,
    },
    /// Open an account, with its sponsor's mandate
    Open {
        mandate: PathBuf,
        /// The key that the mandate names: a file, or a pkcs11: URI
        #[arg(long)]
        key: String,
        /// Where partners reach you. Give up to four
        #[arg(long = "url", value_name = "URL")]
        urls: Vec<String>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Replace an account's key, with its sponsor's mandate. Its open transfers lapse
    Rekey {
        mandate: PathBuf,
        /// The key that the mandate names: a file, or a pkcs11: URI
        #[arg(long)]
        key: String,
        /// The account's present key
        #[arg(long)]
        old_key: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Replace an account's key without the old one, on the word of the admins of a quorum
    #[command(subcommand)]
    Recovery(recovery::Command),
    /// Pay all that an account holds to one address
    Empty(emptying::Args),
    /// Show an account, or all of them, by one node's word
    Show {
        address: Option<Address>,
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        remote: Remote,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MandateFile {
    network: Hash,
    origin: AccountOrigin,
    mandate: Mandate,
}

pub fn run(command: Command) -> Result<ExitCode> {
    block_on(async {
        match command {
            Command::Mandate {
                name,
                sponsor,
                holder,
                key,
                out,
                remote,
            } => {
                let file = mandate(
                    &remote.client()?,
                    name,
                    sponsor,
                    holder,
                    &Signer::open(&key)?,
                )
                .await?;
                files::write_json(&out, &file)?;
                // No address is shown yet: before protocol 3, the admin alone could take what is paid there until the opening.
                let out = out.display();
                let next = if file.mandate.serial == 0 {
                    "open"
                } else {
                    "rekey"
                };
                println!("the holder of {holder} goes on with: trellis account {next} {out}");
                Ok(ExitCode::SUCCESS)
            }
            Command::Open {
                mandate,
                key,
                urls,
                remote,
            } => {
                let open = |origin, mandate| {
                    Act::Open(Opening {
                        origin,
                        mandate,
                        urls,
                    })
                };
                send(&remote.client()?, &mandate, &[key], open).await
            }
            Command::Rekey {
                mandate,
                key,
                old_key,
                remote,
            } => {
                let rekey = |_, mandate| Act::Rekey(Rekeying { mandate });
                send(&remote.client()?, &mandate, &[key, old_key], rekey).await
            }
            Command::Recovery(command) => recovery::run(command).await,
            Command::Empty(args) => emptying::run(&args).await,
            Command::Show {
                address,
                json,
                remote,
            } => show(&remote.client()?, address, json).await,
        }
    })
}

impl MandateFile {
    fn address(&self) -> PublicKey {
        self.origin.address(&self.network)
    }
}

async fn all_accounts(node: &Client, sponsor: Option<&str>) -> Result<Vec<AccountInfo>> {
    let (mut accounts, mut from) = (Vec::new(), None);
    loop {
        let page = node.accounts(sponsor, from, MAX_PAGE).await?;
        accounts.extend(page.accounts);
        if page.next <= from {
            return Ok(accounts);
        }
        from = page.next;
    }
}

/// The admin signs only the name and the key that it was given. A node that lies can make the mandate useless, or valid
/// only at some later serial.
async fn mandate(
    node: &Client,
    name: String,
    sponsor: String,
    key: PublicKey,
    admin: &Signer,
) -> Result<MandateFile> {
    let network = network_with_accounts(node).await?.network;
    let map = node.trust_map().await?.map;
    let Some(firm) = map.firm(&sponsor) else {
        bail!("the network has no firm called {sponsor:?}");
    };
    ensure!(
        firm.admin == admin.public(),
        "that is not the admin key of {sponsor}"
    );
    let accounts = all_accounts(node, Some(&sponsor)).await?;
    let expelled = accounts.iter().filter(|it| it.expelled);
    let admission = expelled
        .map(|it| it.admission.saturating_add(1))
        .max()
        .unwrap_or(0);
    let (tag, serial) = match accounts.iter().find(|it| !it.expelled && it.name == name) {
        Some(account) => (account.tag, account.serial.saturating_add(1)),
        None => (AccountOrigin::tag_for(&LABEL.hash_of(&name), &key), 0),
    };
    let origin = AccountOrigin {
        sponsor,
        admission,
        tag,
    };
    let mandate = admin.mandate(&origin.address(&network), name, serial, key)?;
    Ok(MandateFile {
        network,
        origin,
        mandate,
    })
}

/// A ledger accepts each mandate once, so it is safe to run this again after any answer.
async fn send(
    node: &Client,
    file: &Path,
    keys: &[String],
    act: impl FnOnce(AccountOrigin, Mandate) -> Act,
) -> Result<ExitCode> {
    let file: MandateFile = files::read_json(file, "a mandate")?;
    let signers = keys
        .iter()
        .map(|key| Signer::open(key))
        .collect::<Result<Vec<_>>>()?;
    let (account, key) = (file.address(), file.mandate.key);
    ensure!(
        signers[0].public() == key,
        "the mandate is for the key {key}; give that one as --key"
    );
    let network = network_with_accounts(node).await?;
    ensure!(
        network.network == file.network,
        "the mandate is for another network, {}",
        file.network
    );

    let act = act(file.origin, file.mandate);
    let expiry_ms = network
        .close_time_ms
        .saturating_add(network.charter.max_lifetime_ms / 2);
    let mut draft = Action { account, act }.draft(expiry_ms);
    draft.signers = signers.iter().map(Signer::public).collect();
    let id = draft.id(&file.network)?;
    let signatures = signers
        .iter()
        .map(|it| it.sign(&id))
        .collect::<Result<Vec<_>>>()?;
    let answer = node
        .submit(&draft.with_signatures(&signatures)?, WAIT)
        .await?;
    let why = match answer.status {
        PaymentStatus::Confirmed { ledger, .. } => {
            println!(
                "{} has the key {key} since ledger {ledger}",
                account.address()
            );
            return Ok(ExitCode::SUCCESS);
        }
        PaymentStatus::Rejected {
            rejection: Rejection::AlreadyDone,
            ..
        } => {
            let present = node.account(&account).await?.account.key;
            if present == key {
                println!("{} has the key {key} already", account.address());
                return Ok(ExitCode::SUCCESS);
            }
            format!("rejected: the account has another key, {present}")
        }
        PaymentStatus::Rejected { rejection, .. } => format!("rejected: {rejection}"),
        PaymentStatus::TryLater { message, .. } => format!("not yet: {message}"),
        _ => "no ledger has taken it; run this again".into(),
    };
    eprintln!("{why}");
    Ok(ExitCode::FAILURE)
}

async fn show(node: &Client, address: Option<Address>, json: bool) -> Result<ExitCode> {
    let accounts = match address {
        Some(address) => vec![node.account(&address.0).await?.account],
        None => all_accounts(node, None).await?,
    };
    if json {
        println!("{}", serde_json::to_string_pretty(&accounts)?);
        return Ok(ExitCode::SUCCESS);
    }
    let assets = node.network().await?.assets;
    if accounts.is_empty() {
        println!("the network has no accounts");
    }
    for it in accounts {
        let expelled = if it.expelled {
            ", which was expelled"
        } else {
            ""
        };
        println!(
            "{}, sponsored by {}{expelled}",
            it.name.escape_debug(),
            it.sponsor.escape_debug()
        );
        println!(
            "  address  {}\n  key      {} (serial {})",
            it.address, it.key, it.serial
        );
        println!(
            "  log      {} appends; {} entries are open",
            it.basis.count, it.open_entries
        );
        it.urls
            .iter()
            .for_each(|url| println!("  url      {}", url.escape_debug()));
        for (held, asset) in it
            .balances
            .iter()
            .filter_map(|held| Some((held, assets.get(usize::from(held.asset))?)))
        {
            let frozen = if held.frozen { " (frozen)" } else { "" };
            println!(
                "  balance  {} {}{frozen}",
                format_amount(held.amount.0, asset.decimals),
                asset.code
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}
