//! What a firm tells a partner of its terms. They only inform: the firm's writer decides each remittance.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_books::records::Dealing;
use trellis_ledger::AssetId;

use crate::model::PartnerTerms;
use crate::money::Assets;

/// A greeting, with the terms for whoever has asked for it.
#[derive(Serialize, Deserialize)]
pub struct WithTerms<G> {
    #[serde(flatten)]
    pub greeting: G,
    /// `None` if the firm takes any amount of every asset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Vec<Told>>,
}

/// It leaves out the limit for all partners together, which is the firm's own business.
#[derive(Serialize, Deserialize)]
pub struct Told {
    asset: AssetId,
    per_payment: Option<u64>,
    per_day: Option<u64>,
}

impl Told {
    pub fn to(firm: &str, dealing: &Dealing) -> Option<Vec<Told>> {
        let terms = (dealing.assets().into_iter()).filter_map(|it| dealing.terms_for(firm, it));
        let told = terms.map(|it| Told {
            asset: it.asset,
            per_payment: it.per_payment.map(|it| it.amount),
            per_day: it.per_partner_per_day.map(|it| it.amount),
        });
        (!dealing.terms.is_empty()).then(|| told.collect())
    }

    /// By the assets' codes.
    pub fn show(all: Vec<Told>, assets: &Assets) -> BTreeMap<String, PartnerTerms> {
        let show = |it: Told| {
            let format = |units| assets.format(it.asset, units);
            let terms = PartnerTerms {
                per_payment: it.per_payment.map(format),
                per_day: it.per_day.map(format),
            };
            (assets.code(it.asset), terms)
        };
        let known = all.into_iter().filter(|it| assets.has(it.asset));
        known.map(show).collect()
    }
}
