//! `trellis account empty`: how money leaves an account that no gateway can run any more.

use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use trellis_client::api::{Address, PaymentStatus};
use trellis_client::wallet::format_amount;
use trellis_ledger::accounts::{Act, Action, Append, Effect, Move, Payee, Step, Terms};

use super::node::{WAIT, network_with_accounts};
use crate::remote::Remote;
use crate::signer::Signer;

#[derive(clap::Args)]
pub struct Args {
    /// The account's address
    account: Address,
    /// The address that gets the money
    #[arg(long)]
    to: Address,
    /// The account's key: a file, or a pkcs11: URI
    #[arg(long)]
    key: String,
    #[command(flatten)]
    remote: Remote,
}

/// Each asset goes in a transfer of its own, so that a frozen one holds no other back. It is safe to run this again.
pub async fn run(args: &Args) -> Result<ExitCode> {
    let (node, signer) = (args.remote.client()?, Signer::open(&args.key)?);
    let (account, network) = (args.account.0, network_with_accounts(&node).await?);
    let held = node.account(&account).await?.account;
    ensure!(
        held.key == signer.public(),
        "the account has another key, {}",
        held.key
    );
    ensure!(args.to != args.account, "that address is the account's own");
    args.to.0.needing_a_secret()?;
    if held.balances.is_empty() {
        println!("the account holds nothing");
        return Ok(ExitCode::SUCCESS);
    }
    let expiry_ms = (network.close_time_ms).saturating_add(network.charter.max_lifetime_ms / 2);
    let terms = Vec::from_iter(held.balances.iter().map(|it| Terms {
        moves: vec![Move {
            from: account,
            to: Payee::Address(args.to.0),
            asset: it.asset,
            amount: it.amount.0,
        }],
        expiry_ms,
        reference: Vec::new(),
    }));
    let act = Act::Append(Append {
        basis: held.basis,
        steps: terms.iter().cloned().map(Step::Initiate).collect(),
        ..Append::default()
    });
    let mut draft = Action { account, act }.draft(expiry_ms);
    draft.signers = vec![signer.public()];
    let id = draft.id(&network.network)?;
    let payment = draft.with_signatures(&[signer.sign(&id)?])?;
    let ledger = match node.submit(&payment, WAIT).await?.status {
        PaymentStatus::Confirmed { ledger, .. } => node.ledger(ledger).await?,
        PaymentStatus::Rejected { rejection, .. } => bail!("rejected: {rejection}"),
        _ => bail!("no ledger has taken it; run this again"),
    };
    let settled = Vec::from_iter(ledger.effects(&network.network).filter_map(|it| match it {
        Effect::Settled { transfer, .. } if transfer.append == id => Some(transfer.terms),
        _ => None,
    }));
    for (terms, balance) in terms.iter().zip(&held.balances) {
        let verdict = if settled.contains(terms) {
            "paid"
        } else {
            "NOT paid, since it is frozen or below the least amount:"
        };
        if let Some(asset) = network.assets.get(usize::from(balance.asset)) {
            let amount = format_amount(balance.amount.0, asset.decimals);
            println!("{verdict} {amount} {}", asset.code);
        }
    }
    Ok(ExitCode::from(u8::from(settled.len() < terms.len())))
}
