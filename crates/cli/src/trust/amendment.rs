//! From the command line to an amendment of the charter or the assets.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use trellis_ledger::trust::{EditSafety, Roster, TrustMap, Verdict};
use trellis_ledger::{Amendment, AssetRules, Charter, KeySet, Rulebook};

use crate::key_set;

/// About the longest that a validator gives one check.
const CHECK_TIME: Duration = Duration::from_secs(16);

/// What the options that name an asset need besides.
#[derive(clap::Args)]
pub struct AssetDetails {
    /// With --add-asset: where wallets put the decimal point
    #[arg(long, value_name = "N", requires = "add_asset")]
    decimals: Option<u8>,
    /// With --add-asset: let its issuer freeze any owner's outputs of it. This can never be changed
    #[arg(long, requires = "add_asset")]
    freezable: bool,
    /// With --add-asset or --set-issuer: one key, or a set as in "2 of (KEY, KEY, KEY)". Each of them must sign
    #[arg(long, value_name = "KEYS")]
    issuer: Option<String>,
    /// With --set-issuer: take the asset even if its keys change meanwhile, as a thief's would. The firms must sign
    #[arg(long, requires = "set_issuer")]
    seize: bool,
}

impl AssetDetails {
    pub fn add_asset(&self, code: &str) -> Result<Amendment> {
        Ok(Amendment::AddAsset(AssetRules {
            code: code.into(),
            decimals: self.decimals.context("give the asset's --decimals")?,
            freezable: self.freezable,
            issuer: self.issuer()?,
        }))
    }

    pub fn set_issuer(&self, in_force: &Rulebook, code: &str) -> Result<Amendment> {
        let present = in_force.issuer_of(code);
        let present = present.with_context(|| format!("the network has no asset {code}"))?;
        Ok(Amendment::SetIssuer {
            code: code.into(),
            issuer: self.issuer()?,
            replaces: (!self.seize).then(|| present.clone()),
        })
    }

    fn issuer(&self) -> Result<KeySet> {
        let text = self
            .issuer
            .as_ref()
            .context("name the keys, with --issuer")?;
        key_set::parse(text, key_set::parse_key)
    }
}

/// The charter in force, with the fields that `settings` name changed. They read `NAME=NUMBER,NAME=NUMBER`.
pub fn set_charter(in_force: &Charter, map: &TrustMap, settings: &str) -> Result<Amendment> {
    let mut fields = serde_json::to_value(in_force)?;
    for (name, number) in parse_settings(settings)? {
        fields[name] = number.into();
    }
    // JSON leaves out a margin of 0, so it is there only if it is higher, or was named.
    let has_margin = fields.get("rollback_margin").is_some();
    let mut charter: Charter = serde_json::from_value(fields).context("that is no charter")?;
    if let Some(presumed) = in_force.with_presumed_margin()
        && charter.with_presumed_margin().is_none()
        && !has_margin
    {
        charter.rollback_margin = presumed.rollback_margin;
        check_room(&charter, map)?;
    }
    Ok(Amendment::SetCharter(charter))
}

fn check_room(charter: &Charter, map: &TrustMap) -> Result<()> {
    let keep_going = &within_check_time();
    let safety = EditSafety {
        charter,
        keep_going,
    };
    let Verdict::Refuse(why) = safety.judge_safety(&Roster::new(map.clone())) else {
        return Ok(());
    };
    bail!(
        "this motion also settles the rollback margin, and the trust map has no room for one: {why}. So one machine that \
         is put back from a snapshot counts as a liar, and can help to fork the ledger. Raise the thresholds or admit a \
         firm first. Or accept that risk, by adding `,rollback_margin=0`"
    )
}

/// Says whether a safety check that begins now may go on.
pub fn within_check_time() -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed() < CHECK_TIME
}

/// The junk rules in force, with the fields that `settings` name changed. An asset's code names its least amount.
pub fn set_junk_rules(in_force: &Rulebook, settings: &str) -> Result<Amendment> {
    let mut rules = in_force.junk.clone();
    for (name, number) in parse_settings(settings)? {
        let narrow = || u32::try_from(number).with_context(|| format!("{name} is too large"));
        match name {
            "growth_per_s" => rules.growth_per_s = narrow()?,
            "growth_burst" => rules.growth_burst = narrow()?,
            code => {
                let unknown = || format!("{code:?} is not growth_per_s, growth_burst or an asset");
                let asset = usize::from(in_force.asset_id(code).with_context(unknown)?);
                let amounts = &mut rules.min_amounts;
                amounts.resize(amounts.len().max(asset + 1), 0);
                amounts[asset] = number;
            }
        }
    }
    while rules.min_amounts.pop_if(|amount| *amount == 0).is_some() {}
    Ok(Amendment::SetJunkRules(rules))
}

/// The members' own ceilings, with those of the firms that `settings` name changed. 0 takes a firm's own ceiling away.
pub fn set_ceilings(in_force: &Rulebook, map: &TrustMap, settings: &str) -> Result<Amendment> {
    let mut ceilings = in_force.ceilings.clone();
    for (firm, bytes) in parse_settings(settings)? {
        ensure!(map.firm(firm).is_some(), "the network has no firm {firm:?}");
        ceilings.0.insert(firm.into(), bytes);
    }
    (ceilings.0).retain(|firm, bytes| *bytes > 0 && map.firm(firm).is_some());
    Ok(Amendment::SetCeilings(ceilings))
}

fn parse_settings(settings: &str) -> Result<Vec<(&str, u64)>> {
    let parsed = settings.split(',').map(|setting| {
        let form = || format!("cannot read {setting:?}; write it as NAME=NUMBER");
        let (name, value) = setting.split_once('=').with_context(form)?;
        Ok((name.trim(), value.trim().parse().with_context(form)?))
    });
    parsed.collect()
}
