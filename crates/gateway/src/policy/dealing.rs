//! From the settings for joining to the policy's [`Dealing`], and the card that goes with it.

use std::collections::BTreeMap;

use serde::Deserialize;
use trellis_books::records::{AssetTerms, Dealing};
use trellis_books::{RecordsVersion, Text};
use trellis_ledger::{PublicKey, Signature};

use crate::books::Books;
use crate::card::{Card, Country, claim_digest};
use crate::config::{Config, Terms, read_file};
use crate::error::SetupError;
use crate::money::Assets;

/// As yet without a card.
pub fn of(config: &Config, assets: &Assets) -> Result<Dealing, SetupError> {
    let pool = config.core.as_ref().map(|it| name(&it.pool)).transpose()?;
    let Some(section) = &config.remittances else {
        return Ok(Dealing {
            pool,
            ..Dealing::default()
        });
    };
    let own = |(firm, terms)| Ok::<_, SetupError>((name(firm)?, read_terms(terms, assets)?));
    Ok(Dealing {
        deal_with: section.deal_with,
        except: Result::from_iter(section.except.iter().map(|it| name(it)))?,
        terms: read_terms(&section.terms, assets)?,
        partner_terms: Result::from_iter(
            section
                .partner_terms
                .iter()
                .map(|(a, b)| own((a.as_str(), b))),
        )?,
        urls: section.urls.clone(),
        card: None,
        pool,
    })
}

pub fn name(text: &str) -> Result<Text, SetupError> {
    Text::new(text).map_err(|error| SetupError::Config(format!("{text:?}: {error}")))
}

fn read_terms(
    all: &BTreeMap<String, Terms>,
    assets: &Assets,
) -> Result<Vec<AssetTerms>, SetupError> {
    let read = all.iter().map(|(code, terms)| {
        let most = |amount: &Option<String>| {
            let money = amount.as_ref().map(|it| assets.parse_or_zero(it, code));
            money.transpose().map(|it| it.map(Into::into))
        };
        Ok(AssetTerms {
            asset: assets.id(code)?,
            per_payment: most(&terms.per_payment)?,
            per_partner_per_day: most(&terms.per_partner_per_day)?,
            per_day: most(&terms.per_day)?,
        })
    });
    Result::from_iter(read)
        .map_err(|error: crate::ApiError| SetupError::Config(format!("in the terms: {error}")))
}

/// An older program could not read them, and would take the append for a thief's.
pub fn check_version(config: &Config, version: RecordsVersion) -> Result<(), SetupError> {
    if version >= RecordsVersion::Two
        || config.joining_settings().is_none() && config.core.is_none()
    {
        return Ok(());
    }
    Err(SetupError::file(
        &config.path,
        "`urls`, `deal_with`, `except`, terms and [core] need version 2 of the records, and this account has version 1. \
         Remove them, run `trellis gateway rotate`, and add them again",
    ))
}

/// The card to publish in the place of the `recorded` one. It keeps the key before this gateway's, which a twin may still have.
pub fn card(
    config: &Config,
    books: &Books,
    recorded: Option<&Dealing>,
) -> Result<Option<String>, SetupError> {
    #[derive(Deserialize)]
    struct Certified {
        gateway_key: PublicKey,
        claim: Option<Signature>,
    }
    let Some(section) = config.remittances.as_ref().filter(|it| !it.urls.is_empty()) else {
        return Ok(None);
    };
    let (path, network, firm) = (&section.certificate_file, config.network, &config.firm);
    let Certified { gateway_key, claim } =
        serde_json::from_slice(&read_file(path)?).map_err(|it| SetupError::file(path, it))?;
    let (roster, digest) = (
        books.roster(),
        claim_digest(&network, firm, books.address()),
    );
    let admin = roster.map().firm(config.sponsor());
    let claim = claim.filter(|claim| admin.is_some_and(|it| it.admin.verifies(&digest, claim)));
    let last = recorded.and_then(|it| Card::read(it.card.as_ref()?));
    let unsigned = || {
        let (key, account) = (hex::encode(gateway_key.0), books.address().address());
        let why = format!(
            "to publish `urls`, it needs the admin's word that this account is the firm's. Have the holder of the admin key run: \
             trellis gateway certify --network {network} --firm {firm} --gateway-key {key} --account {account} --key admin.key --out {}",
            path.display()
        );
        SetupError::file(path, why)
    };
    let mut card = Card {
        firm: firm.clone(),
        country: Country::of(&section.phone_prefixes),
        claim: (last.as_ref().map(|it| it.claim).or(claim)).ok_or_else(unsigned)?,
        keys: last.map(|it| it.keys).unwrap_or_default(),
    };
    card.add_key(gateway_key);
    Ok(Some(card.to_string()))
}
