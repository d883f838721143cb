//! `trellis gateway certify`. It needs no node, so the admin key can stay offline.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;
use trellis_client::api::Address;
use trellis_gateway::config::CERTIFICATE;
use trellis_gateway::{Applicant, Authority, Certificate, claim_digest, firm_name};
use trellis_ledger::accounts::{AccountOrigin, Mandate};
use trellis_ledger::{Hash, Signature};

use crate::files;
use crate::signer::Signer;

#[derive(clap::Args)]
#[group(id = "certify")]
pub struct Args {
    #[arg(long)]
    pub network: Hash,
    /// Your own, or NAME.SPONSOR for a firm that you sponsor
    #[arg(long)]
    pub firm: String,
    /// As the gateway printed it. To renew a certificate, its own `gateway_key` is enough
    #[arg(long)]
    pub gateway_key: Applicant,
    /// The gateway's account, if it has asked for that so as to publish its URLs
    #[arg(long, value_name = "ADDRESS")]
    pub account: Option<Address>,
    /// The admin key of the firm, or of its sponsor
    #[arg(long, value_name = "FILE")]
    pub key: String,
    /// How long partners believe it. The account does not expire
    #[arg(long, default_value_t = 365)]
    pub days: u32,
    /// How many earlier firms of that name were expelled while they had accounts. The gateway says so if it is not 0
    #[arg(long, default_value_t = 0)]
    pub admission: u32,
    #[arg(long, value_name = "FILE", default_value = CERTIFICATE)]
    pub out: PathBuf,
}

#[derive(Serialize)]
struct File {
    #[serde(flatten)]
    certificate: Certificate,
    account: Option<Authority>,
    /// That the account is this firm's, for its card.
    claim: Option<Signature>,
}

pub fn write(args: &Args) -> Result<()> {
    firm_name::check(&args.firm)?;
    let (admin, gateway_key) = (Signer::open(&args.key)?, args.gateway_key.gateway_key);
    let expiry =
        SystemTime::now().duration_since(UNIX_EPOCH)? + Duration::from_secs(86_400) * args.days;
    let expires_ms = expiry.as_millis() as u64;
    let digest = Certificate::digest(&args.network, &args.firm, gateway_key, expires_ms);
    let certificate = Certificate {
        signature: admin.sign(&digest)?,
        firm: args.firm.clone(),
        gateway_key,
        expires_ms,
    };
    let account = authority(args, &admin)?;
    let granted = account.as_ref().map(|it| it.origin.address(&args.network));
    let claimed = granted.or(args.account.map(|it| it.0));
    let claim = claimed.map(|it| admin.sign(&claim_digest(&args.network, &args.firm, it)));
    files::write_json(
        &args.out,
        &File {
            certificate,
            account,
            claim: claim.transpose()?,
        },
    )
}

fn authority(args: &Args, admin: &Signer) -> Result<Option<Authority>> {
    let Some(asked) = &args.gateway_key.account else {
        return Ok(None);
    };
    let origin = AccountOrigin {
        sponsor: firm_name::sponsor_of(&args.firm).into(),
        admission: args.admission,
        tag: asked.tag,
    };
    let (name, serial, key) = (
        asked.beginning.account_name(&asked.tag),
        asked.serial,
        asked.key,
    );
    let signature = admin.sign(&Mandate::digest(
        &origin.address(&args.network),
        &name,
        serial,
        &key,
    ))?;
    let mandate = Mandate {
        name,
        serial,
        key,
        admin: admin.public(),
        signature,
    };
    Ok(Some(Authority { origin, mandate }))
}
