//! Amounts as people write them. No floating point is involved, and nothing is ever rounded.

/// Why a text is no amount. Each variant holds the text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// It is not digits with at most one point among them.
    #[error("{0:?} is not an amount; write it like 12 or 12.50, with no sign or separators")]
    Syntax(String),
    /// It has more decimals than the asset, whose number of them is given.
    #[error("{0} has more decimals than the asset's {1}; round it first")]
    TooFine(String, u8),
    /// It does not fit in 64 bits.
    #[error("{0} is more than any asset's supply can be")]
    TooLarge(String),
}

/// How many of its smallest unit `text` is, for an asset with that many `decimals`.
pub fn parse_amount(text: &str, decimals: u8) -> Result<u64, AmountError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    if [whole, fraction]
        .iter()
        .any(|part| part.is_empty() || !part.bytes().all(|byte| byte.is_ascii_digit()))
    {
        return Err(AmountError::Syntax(text.into()));
    }
    let (fraction, places) = (fraction.trim_end_matches('0'), usize::from(decimals));
    if fraction.len() > places {
        return Err(AmountError::TooFine(text.into(), decimals));
    }
    format!("{whole}{fraction:0<places$}")
        .parse()
        .map_err(|_| AmountError::TooLarge(text.into()))
}

/// Writes `units` of an asset's smallest unit with all its `decimals`: 1250 with two is `12.50`.
pub fn format_amount(units: impl Into<i128>, decimals: u8) -> String {
    let (units, places) = (units.into(), usize::from(decimals));
    let digits = format!("{:0>width$}", units.unsigned_abs(), width = places + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places);
    format!(
        "{}{whole}{}{fraction}",
        if units < 0 { "-" } else { "" },
        if places > 0 { "." } else { "" }
    )
}
