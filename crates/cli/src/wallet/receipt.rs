//! `receipt` and `verify`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use trellis_client::wallet::Proof;
use trellis_ledger::{Genesis, Hash};

use super::home::Money;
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
    /// Check it against this genesis, with no wallet set up
    #[arg(long, value_name = "FILE", requires = "firm")]
    genesis: Option<PathBuf>,
    /// Its seals must satisfy this firm's quorum set [default: the wallet's firm]
    #[arg(long)]
    firm: Option<String>,
}

pub async fn fetch(home: &Home, args: &ReceiptArgs) -> Result<Reply> {
    let connection = home.connection()?;
    let firm = args.firm.as_ref().unwrap_or(&connection.firm);
    let proof = connection
        .nodes
        .prove(&connection.genesis, firm, &args.id, None)
        .await?;
    files::write_json(&args.out, &proof)?;
    let reply = judge(&proof, &connection.genesis, firm)?;
    Ok(Reply {
        text: format!("{}\nWrote {}", reply.text, args.out.display()),
        ..reply
    })
}

pub fn verify(home: &Home, args: &VerifyArgs) -> Result<Reply> {
    let proof = files::read_json(&args.receipt, "a receipt")?;
    if let (Some(path), Some(firm)) = (&args.genesis, &args.firm) {
        return judge(&proof, &GenesisFile::read(path)?.genesis, firm);
    }
    let connection = home.connection()?;
    judge(
        &proof,
        &connection.genesis,
        args.firm.as_ref().unwrap_or(&connection.firm),
    )
}

fn judge(proof: &Proof, genesis: &Genesis, firm: &str) -> Result<Reply> {
    if let Err(error) = proof.verify(genesis, firm) {
        let json = json!({ "valid": false, "reason": error.to_string() });
        return Ok(Reply {
            text: format!("NOT valid: {error}"),
            json,
            holds: false,
        });
    }
    let (payment, ledger) = (proof.receipt.payment.view(), proof.receipt.header.sequence);
    let (id, reference) = (
        payment.id(&genesis.hash()),
        String::from_utf8_lossy(payment.reference()),
    );
    let mut text =
        format!("valid: payment {id} is in ledger {ledger}, sealed by those whom {firm} relies on");
    let mut outputs = Vec::new();
    for output in payment.outputs() {
        let (owner, money) = (
            output.owner.address(),
            Money::new(genesis, output.asset, output.amount)?,
        );
        text += &format!("\n{money:>24} to {owner}");
        outputs.push(json!({ "owner": owner, "money": money }));
    }
    if !reference.is_empty() {
        text += &format!("\nreference: {}", reference.escape_debug());
    }
    Reply::new(
        text,
        json!({ "valid": true, "id": id, "ledger": ledger, "firm": firm, "outputs": outputs, "reference": reference }),
    )
}
