//! The rules of `[compliance]`.

use std::collections::{BTreeMap, HashMap};

use trellis_ledger::AssetId;

use crate::config::Compliance;
use crate::database::Session;
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::model::Amounts;
use crate::money::Assets;

/// Units by asset. An asset that is not named has no limit.
pub type Limits = BTreeMap<AssetId, u64>;

/// The configured rules. Their limits stay as they were written, since new or restored books may yet have to learn of an
/// asset that one names.
pub struct Policy {
    pub screens: bool,
    pub approval_above: Amounts,
    pub customer_limits: Amounts,
    pub token_limits: HashMap<String, Amounts>,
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
        let policy = Policy {
            screens: config.screening_url.is_some(),
            approval_above: config.approval_above.clone(),
            customer_limits: config.customer_daily_limits.clone(),
            token_limits: config.token_daily_limits.clone().into_iter().collect(),
        };
        for (code, amount) in policy.limits() {
            match (assets.id(code), assets.parse_or_zero(amount, code)) {
                (_, Ok(_)) => {}
                (Ok(_), Err(error)) => {
                    return Err(SetupError::Config(format!("in [compliance]: {error}")));
                }
                (Err(_), _) => tracing::warn!(
                    code,
                    "[compliance] names an asset that the books lack, and nothing is paid until they have it"
                ),
            }
        }
        Ok(Some(policy))
    }

    /// A limit that cannot be read may be a slip for one that was meant, so nothing is paid until this passes.
    pub fn check(&self, assets: &Assets) -> Result<(), ApiError> {
        let mut limits = self.limits();
        let read =
            limits.try_for_each(|(code, amount)| assets.parse_or_zero(amount, code).map(drop));
        read.map_err(|error| {
            ErrorCode::TryLater.because(format!(
                "the gateway's [compliance] must be put right: {error}"
            ))
        })
    }

    fn limits(&self) -> impl Iterator<Item = (&String, &String)> {
        let all = [&self.approval_above, &self.customer_limits].into_iter();
        all.chain(self.token_limits.values()).flatten()
    }
}

/// In units. An asset that is not named has no limit.
pub fn limit_in(
    amounts: &Amounts,
    asset: AssetId,
    assets: &Assets,
) -> Result<Option<u64>, ApiError> {
    let code = assets.code(asset);
    let read = |amount: &String| Ok(assets.parse_or_zero(amount, &code)?.units);
    amounts.get(&code).map(read).transpose()
}

pub fn read_limits(amounts: &Amounts, assets: &Assets) -> Result<Limits, ApiError> {
    let read = |(code, amount): (&String, &String)| {
        let money = assets.parse_or_zero(amount, code)?;
        Ok((money.asset, money.units))
    };
    amounts.iter().map(read).collect()
}
