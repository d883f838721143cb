//! How a gateway comes by its account: finding it from the seeds alone, opening it, and replacing its key.
//!
//! All of this comes before there are books. None of it writes to the database, so any copy may do it, and die at any point.

mod base;
mod mandate;
mod network;

use std::time::Duration;

use trellis_books::Text;
use trellis_books::records::{Carried, Setting};
use trellis_books::rows::{Head, Link};
use trellis_client::Client;
use trellis_ledger::accounts::{self, ACCOUNTS_PROTOCOL, AccountState, Act, Action, Rekeying};
use trellis_ledger::{Rejection, SecretKey};

pub use self::base::BaseWriter;
pub use self::mandate::{Applicant, Authority, Beginning};
pub use self::network::{Network, Survey};
use crate::SetupError;
use crate::books::Opening;
use crate::config::Config;
use crate::policy::first_policy;
use crate::seeds::Seeds;

const PAUSE_BETWEEN_SURVEYS: Duration = Duration::from_millis(50);

/// For books that are empty, whether the gateway is new or has lost its database.
pub async fn begin(
    config: &Config,
    seeds: &Seeds,
    nodes: &[Client],
) -> Result<Opening, SetupError> {
    let network = Network::reach(config, nodes).await?;
    // An empty base is for good, and a slip in `database` must not make one.
    let key_prefix = had_old_books(config, seeds).then(new_key_prefix);
    if key_prefix.is_some() {
        let (survey, tag) = (network.survey().await?, seeds.first().account_tag());
        (survey.account(config.sponsor(), tag)).ok_or(SetupError::OldBooksMissing)?;
    }
    begin_empty(&network, seeds, key_prefix).await
}

/// The same, even if the firm had books from before accounts. Their keys are then forgotten, so it needs a `key_prefix`.
pub async fn begin_empty(
    network: &Network<'_>,
    seeds: &Seeds,
    key_prefix: Option<Text>,
) -> Result<Opening, SetupError> {
    let account = find_or_open(network, seeds, Beginning::Empty).await?;
    let opening = opening_of(network, &account).await?;
    if beginning_of(&account) == Beginning::Empty {
        let mut items = vec![first_policy(network.config)];
        items.extend(key_prefix.map(Setting::KeyPrefix).map(Carried::Setting));
        let mut writer = BaseWriter::new(network, seeds, &opening);
        writer.offer(opening.head.last.sequence + 1, items);
        writer.finish().await?;
    }
    Ok(opening)
}

/// Whether an old gateway has run in this folder, or the certificate is one for an upgrade.
fn had_old_books(config: &Config, seeds: &Seeds) -> bool {
    let upgrading = Applicant::to_open(config, seeds, Beginning::Upgraded);
    config.old_mark_file().is_some() || Authority::read(config, &upgrading).is_ok()
}

/// No idempotency key that lost books have answered begins with it.
pub fn new_key_prefix() -> Text {
    let prefix = format!("after-{}.", hex::encode(rand::random::<[u8; 12]>()));
    Text::new(prefix).expect("it is short and plain")
}

pub async fn find_or_open(
    network: &Network<'_>,
    seeds: &Seeds,
    beginning: Beginning,
) -> Result<AccountState, SetupError> {
    let config = network.config;
    let applicant = Applicant::to_open(config, seeds, beginning);
    loop {
        let survey = network.survey().await?;
        if let Some(account) = survey.account(config.sponsor(), seeds.first().account_tag()) {
            return Ok(account.clone());
        } else if survey.rulebook.charter.protocol < ACCOUNTS_PROTOCOL {
            return Err(SetupError::NoAccounts);
        }
        let Authority { origin, mandate } = authority(config, &survey, &applicant)?;
        let (account, urls) = (origin.address(&config.network), Vec::new());
        let signer = seeds.signing_key(&mandate.key)?;
        let act = Act::Open(accounts::Opening {
            origin,
            mandate,
            urls,
        });
        send(network, &survey, Action { account, act }, &[signer]).await?;
    }
}

/// Gives the account the signing key of the last seed that has a file, in the newest version of the records, unless it has
/// that one already.
pub async fn replace_key(network: &Network<'_>, seeds: &Seeds) -> Result<(), SetupError> {
    let (config, next) = (network.config, seeds.last().account().signing.clone());
    loop {
        let survey = network.survey().await?;
        let Some(found) = survey.account(config.sponsor(), seeds.first().account_tag()) else {
            let why = "the nodes show no account of this gateway; start it once first";
            return Err(SetupError::Config(why.into()));
        };
        let key = found.profile.key;
        if key == next.public() {
            return Ok(());
        }
        let present = seeds.signing_key(&key)?;
        let (tag, serial) = (found.profile.origin.tag, found.profile.serial + 1);
        let applicant = Applicant::new(seeds, beginning_of(found), tag, serial);
        let Authority { mandate, .. } = authority(config, &survey, &applicant)?;
        let (account, act) = (found.address, Act::Rekey(Rekeying { mandate }));
        send(
            network,
            &survey,
            Action { account, act },
            &[next.clone(), present],
        )
        .await?;
    }
}

/// Empty books begin at the ledger before the account was opened.
pub async fn opening_of(
    network: &Network<'_>,
    account: &AccountState,
) -> Result<Opening, SetupError> {
    let (sequence, hash) = account.profile.opened_after;
    let before = Link { sequence, hash };
    Ok(Opening {
        genesis: network.genesis.clone(),
        head: Head::new(account.address, before),
        trust: network.trust_after(sequence, Some(hash)).await?,
    })
}

pub fn beginning_of(AccountState { profile, .. }: &AccountState) -> Beginning {
    match profile.name == Beginning::Empty.account_name(&profile.origin.tag) {
        true => Beginning::Empty,
        false => Beginning::Upgraded,
    }
}

fn authority(
    config: &Config,
    survey: &Survey,
    applicant: &Applicant,
) -> Result<Authority, SetupError> {
    let name = config.sponsor();
    let unknown = || SetupError::Config(format!("the trust map has no firm called {name:?}"));
    let firm = survey.map.firm(name).ok_or_else(unknown)?;
    match Authority::read(config, applicant)? {
        found if found.mandate.admin == firm.admin => Ok(found),
        _ => Err(SetupError::NotCertified(applicant.command(config))),
    }
}

async fn send(
    network: &Network<'_>,
    survey: &Survey,
    action: Action,
    signers: &[SecretKey],
) -> Result<(), SetupError> {
    let path = &network.config.certificate_file();
    let mut draft = action.draft(survey.header.close_time_ms + network.lifetime_ms());
    draft.signers = signers.iter().map(SecretKey::public).collect();
    let signed = draft.id(&network.config.network).and_then(|id| {
        draft.with_signatures(&Vec::from_iter(signers.iter().map(|it| it.sign(&id))))
    });
    let payment = signed.map_err(|error| SetupError::file(path, error))?;
    match network.submit(&payment).await {
        Some(Rejection::WrongAdmission { admission }) => {
            let remedy = format!(
                "an earlier firm had this name; certify again, with --admission {admission}"
            );
            Err(SetupError::file(path, remedy))
        }
        Some(
            why @ (Rejection::TooManyAccounts | Rejection::AccountName | Rejection::NoSponsor),
        ) => Err(SetupError::file(path, why)),
        _ => {
            tokio::time::sleep(PAUSE_BETWEEN_SURVEYS).await;
            Ok(())
        }
    }
}
