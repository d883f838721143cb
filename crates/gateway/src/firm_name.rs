//! A firm's name. A member's is that in the trust map. A firm that runs no validator is `NAME.SPONSOR`, so that its name
//! says whose admin key vouches for it, and no member can speak for another's firms.

use trellis_ledger::trust::is_name;

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is no firm's name; give a member's, or NAME.SPONSOR, each of up to 32 small letters, digits and hyphens"
)]
pub struct BadFirmName(String);

pub fn check(firm: &str) -> Result<(), BadFirmName> {
    let is_valid = firm.splitn(2, '.').all(is_name);
    is_valid
        .then_some(())
        .ok_or_else(|| BadFirmName(firm.into()))
}

/// A member is its own.
pub fn sponsor_of(firm: &str) -> &str {
    firm.split_once('.').map_or(firm, |(_, sponsor)| sponsor)
}
