//! `receipt` and `verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::{Value, json};
use trellis_books::BookReceipt;
use trellis_books::records::{Record, Route};
use trellis_client::wallet::Verifier;
use trellis_ledger::accounts::Payee;
use trellis_ledger::{Hash, Rulebook};

use super::home::Money;
use super::reply::readable;
use super::{Home, Reply};
use crate::files;
use crate::founding::GenesisFile;

#[derive(clap::Args)]
pub struct ReceiptArgs {
    /// The payment's id
    id: Hash,
    #[arg(long, default_value = "receipt.json")]
    out: PathBuf,
    /// Get the seals that this firm's quorum set needs [default: the wallet's firm]
    #[arg(long)]
    firm: Option<String>,
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    receipt: PathBuf,
    /// Check it against this genesis, with no wallet set up. Keys that have been retired since may then count
    #[arg(long, value_name = "FILE", requires = "firm")]
    genesis: Option<PathBuf>,
    /// Its seals must satisfy this firm's quorum set [default: the wallet's firm]
    #[arg(long)]
    firm: Option<String>,
    /// First ask the wallet's nodes for changes of the trust map, so that keys retired lately do not count
    #[arg(long, conflicts_with = "genesis")]
    update: bool,
}

pub async fn fetch(home: &Home, args: &ReceiptArgs) -> Result<Reply> {
    let mut connection = home.connection()?;
    connection.update_map().await?;
    let firm = &args.firm.clone().unwrap_or_else(|| connection.firm.clone());
    // The wallet's own chain of maps skips as far as its own firm allows, which may be too far for another.
    let mut prover = if *firm == connection.firm {
        connection.verifier(firm)?
    } else {
        Verifier::new(&connection.genesis, firm).with_restarts(connection.restarts.clone())
    };
    let proof = connection.nodes.prove(&mut prover, &args.id, None).await?;
    connection.keep_map(&prover)?;
    files::write_json(&args.out, &proof)?;
    let outputs = proof.receipt.payment.view().outputs();
    connection
        .learn_of(outputs.map(|output| output.asset))
        .await?;
    let reply = judge(
        &BookReceipt {
            proof,
            record: None,
        },
        &connection.rulebook,
        &mut connection.verifier(firm)?,
    )?;
    Ok(Reply {
        text: format!("{}\nWrote {}", reply.text, args.out.display()),
        ..reply
    })
}

/// A field that no receipt has would go unchecked, and could still mislead whoever is told that the file is valid.
fn read_receipt(path: &Path) -> Result<BookReceipt> {
    let given: Value = files::read_json(path, "a receipt")?;
    let receipt = BookReceipt::deserialize(&given)
        .with_context(|| format!("{} is not a receipt", path.display()))?;
    if let Some(name) = stray_field(&given, &serde_json::to_value(&receipt)?) {
        bail!(
            "{} is not a receipt: nothing proves its field {name:?}",
            path.display()
        );
    }
    Ok(receipt)
}

/// A field of `given`, at any depth, that says something and that `known` lacks.
fn stray_field<'a>(given: &'a Value, known: &Value) -> Option<&'a str> {
    match given {
        Value::Array(items) => {
            (items.iter().enumerate()).find_map(|(at, it)| stray_field(it, &known[at]))
        }
        Value::Object(fields) => fields.iter().find_map(|(name, it)| match known.get(name) {
            Some(known) => stray_field(it, known),
            None => (![json!(null), json!([])].contains(it)).then_some(name.as_str()),
        }),
        _ => None,
    }
}

pub async fn verify(home: &Home, args: &VerifyArgs) -> Result<Reply> {
    let proof = read_receipt(&args.receipt)?;
    if let (Some(path), Some(firm)) = (&args.genesis, &args.firm) {
        let genesis = GenesisFile::read(path)?.genesis;
        return judge(
            &proof,
            &genesis.rulebook(),
            &mut Verifier::new(&genesis, firm).with_restarts(home.restarts(&genesis.hash())?),
        );
    }
    let mut connection = home.connection()?;
    if args.update {
        connection.update_rulebook().await?;
    }
    let mut verifier = connection.verifier(args.firm.as_ref().unwrap_or(&connection.firm))?;
    let reply = judge(&proof, &connection.rulebook, &mut verifier)?;
    connection.keep_map(&verifier)?;
    Ok(reply)
}

fn judge(given: &BookReceipt, rulebook: &Rulebook, verifier: &mut Verifier) -> Result<Reply> {
    let (proof, recorded) = (&given.proof, given.verify(verifier));
    if let Err(error) = recorded {
        let json = json!({ "valid": false, "reason": error.to_string() });
        return Ok(Reply {
            text: format!("NOT valid: {error}"),
            json,
            holds: false,
        });
    }
    let (firm, map_after) = (&verifier.newest().firm, verifier.newest().sequence);
    let (payment, ledger) = (proof.receipt.payment.view(), proof.receipt.header.sequence);
    let (id, reference) = (
        payment.id(&verifier.newest().network),
        readable(payment.reference()),
    );
    let mut text = format!(
        "valid: payment {id} is in ledger {ledger}, sealed by those whom {firm} relies on in the trust map of ledger {map_after}"
    );
    let mut outputs = Vec::new();
    for output in payment.outputs() {
        let (owner, money) = (
            output.owner.address(),
            Money::new(rulebook, output.asset, output.amount),
        );
        text += &format!("\n{money:>24} to {owner}");
        outputs.push(json!({ "owner": owner, "money": money }));
    }
    // A transfer's moves to addresses are its outputs.
    let mut moves = Vec::new();
    for it in payment.transfer().iter().flat_map(|it| &it.terms.moves) {
        if let Payee::Account(to) = it.to {
            let (from, to, money) = (
                it.from.address(),
                to.address(),
                Money::new(rulebook, it.asset, it.amount),
            );
            text += &format!("\n{money:>24} to the account {to}, from {from}");
            moves.push(json!({ "from": from, "to": to, "money": money }));
        }
    }
    if !reference.is_empty() {
        text += &format!("\nreference: {}", reference.escape_debug());
    }
    let mut json = json!({ "valid": true, "id": id, "ledger": ledger, "firm": firm, "map_after": map_after, "outputs": outputs, "moves": moves, "reference": reference });
    if let Ok(Some((account, record))) = recorded
        && let Some((lines, fields)) = describe(account.address(), &record, rulebook)
    {
        text += &lines;
        json["within_firm"] = fields;
    }
    Reply::new(text, json)
}

/// Only a payment within a firm is made by its record alone.
fn describe(account: String, record: &Record, rulebook: &Rulebook) -> Option<(String, Value)> {
    let Record::Deal(deal) = record else {
        return None;
    };
    let order = (deal.order.as_ref()).filter(|_| deal.route == Route::WithinFirm)?;
    let credited = deal.credit.as_ref().map(|it| &it.customer);
    let (from, to) = (
        order.payer.key().as_str(),
        order.payee().or(credited)?.key().as_str(),
    );
    let money = Money::new(rulebook, order.received.asset, order.received.amount);
    let reference = readable(&order.reference);
    let mut text =
        format!("\n{money:>24} to {to:?} from {from:?}, in the books of the account {account}");
    if !reference.is_empty() {
        text += &format!("\nreference: {}", reference.escape_debug());
    }
    let fields = json!({ "account": account, "from": from, "to": to, "money": money, "reference": reference });
    Some((text, fields))
}
