//! The rules of `[compliance]`.

use std::collections::{BTreeMap, HashMap};

use trellis_ledger::AssetId;

use crate::config::Compliance;
use crate::database::Session;
use crate::error::{ApiError, SetupError};
use crate::model::Amounts;
use crate::money::Assets;

/// Units by asset. An asset that is not named has no limit.
pub type Limits = BTreeMap<AssetId, u64>;

/// The configured rules, with their amounts read.
pub struct Policy {
    pub screens: bool,
    pub approval_above: Limits,
    pub customer_limits: Limits,
    pub token_limits: HashMap<String, Limits>,
}

impl Policy {
    /// Books that have been under these rules do not open without them, since that would end every hold and block.
    pub async fn load(
        config: Option<&Compliance>,
        assets: &Assets,
        session: &mut Session,
    ) -> Result<Option<Policy>, SetupError> {
        let Some(config) = config else {
            return match session.first::<()>("SELECT 1 FROM audit LIMIT 1", vec![]).await? {
                None => Ok(None),
                Some(()) => Err(SetupError::Config(
                    "these books have an audit log, so the configuration must keep its [compliance] section".into(),
                )),
            };
        };
        let read = |amounts| {
            read_limits(amounts, assets)
                .map_err(|error| SetupError::Config(format!("in [compliance]: {error}")))
        };
        let by_token = config.token_daily_limits.iter();
        Ok(Some(Policy {
            screens: config.screening_url.is_some(),
            approval_above: read(&config.approval_above)?,
            customer_limits: read(&config.customer_daily_limits)?,
            token_limits: by_token
                .map(|(name, amounts)| Ok((name.clone(), read(amounts)?)))
                .collect::<Result<_, SetupError>>()?,
        }))
    }
}

pub fn read_limits(amounts: &Amounts, assets: &Assets) -> Result<Limits, ApiError> {
    let read = |(code, amount): (&String, &String)| {
        let money = assets.parse_or_zero(amount, code)?;
        Ok((money.asset, money.units))
    };
    amounts.iter().map(read).collect()
}
