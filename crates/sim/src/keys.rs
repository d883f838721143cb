//! The keys of the wallets and of the firms' admins.

use trellis_ledger::SecretKey;
use trellis_ledger::trust::Firm;

use crate::network::test_key;

pub const WALLETS: usize = 4;

pub fn wallets() -> Vec<SecretKey> {
    (0..WALLETS)
        .map(|wallet| test_key(&format!("wallet-{wallet}")))
        .collect()
}

/// Each firm takes turns between two admin keys.
pub fn admin_keys(firm: &Firm) -> (SecretKey, SecretKey) {
    let (first, second) = (
        test_key(&firm.name),
        test_key(&format!("{} again", firm.name)),
    );
    if firm.admin == first.public() {
        (first, second)
    } else {
        (second, first)
    }
}
