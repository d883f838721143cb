//! Which actions a ledger may accept.

use trellis_ledger::accounts::{Act, Append, Mandate, Opening};
use trellis_ledger::{Hash, PaymentView, PublicKey};

use super::form::{is_named, is_well_formed};
use super::model::{AccountModel, PlainAccount};

/// Why a ledger cannot take a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    ForNow,
    Expired,
    ForGood,
}

/// The words follow "an action, which".
pub type Objection = (Obstacle, &'static str);

/// One that lasts is looked for first, since only that justifies a final refusal.
fn first_of(
    lasting: &[(bool, &'static str)],
    passing: &[(bool, &'static str)],
) -> Option<Objection> {
    let first = |list: &[(bool, &'static str)]| list.iter().find(|it| it.0).map(|it| it.1);
    (first(lasting).map(|why| (Obstacle::ForGood, why)))
        .or(first(passing).map(|why| (Obstacle::ForNow, why)))
}

impl AccountModel {
    /// What the rules for accounts have against a payment of format 4. The rules for all payments are the caller's.
    pub fn objection(&self, payment: PaymentView) -> Option<Objection> {
        let action = payment.action();
        let Some(action) = action.filter(|it| is_well_formed(&self.network, payment, it)) else {
            return Some((Obstacle::ForGood, "is a malformed action"));
        };
        let (account, against) = match (&action.act, self.get(&action.account)) {
            (Act::Open(_), Some(_)) => return Some((Obstacle::ForGood, "opens an account again")),
            (Act::Open(opening), None) => return self.against_opening(opening),
            (_, None) => return Some((Obstacle::ForNow, "is of no account")),
            (Act::Rekey(it), Some(account)) => (account, self.against_rekey(account, &it.mandate)),
            (Act::Append(append), Some(account)) => {
                let id = payment.id(&self.network);
                (account, against_append(account, &id, append))
            }
        };
        against.or_else(|| self.against_signer(action.account, account, payment))
    }

    fn against_opening(&self, opening: &Opening) -> Option<Objection> {
        let (origin, mandate) = (&opening.origin, &opening.mandate);
        let profiles = self.accounts.values().map(|it| &it.profile);
        let sponsored = Vec::from_iter(profiles.filter(|it| it.origin.sponsor == origin.sponsor));
        let expelled = sponsored.iter().filter(|it| it.expelled);
        let admission = expelled.map(|it| it.origin.admission + 1).max();
        let siblings = || (sponsored.iter()).filter(|it| it.origin.admission == origin.admission);
        let is_taken = siblings().any(|it| it.name == mandate.name);
        let is_misdated = origin.admission != admission.unwrap_or(0);
        first_of(
            &[
                (siblings().count() >= 32, "opens one account too many"),
                (is_taken, "takes another account's name"),
            ],
            &[
                (!self.is_admin(&origin.sponsor, mandate), "has no sponsor"),
                (is_misdated, "has the wrong admission"),
            ],
        )
    }

    fn against_rekey(&self, account: &PlainAccount, mandate: &Mandate) -> Option<Objection> {
        let profile = &account.profile;
        let is_sponsored = !profile.expelled && self.is_admin(&profile.origin.sponsor, mandate);
        first_of(
            &[
                (mandate.serial <= profile.serial, "has an old serial"),
                (mandate.name != profile.name, "renames its account"),
            ],
            &[
                (!is_sponsored, "has no sponsor"),
                (mandate.serial != profile.serial + 1, "skips a serial"),
            ],
        )
    }

    fn against_signer(
        &self,
        address: PublicKey,
        account: &PlainAccount,
        payment: PaymentView,
    ) -> Option<Objection> {
        let is_signed = payment.signers().any(|key| key == account.profile.key);
        let overdraws = payment.supply_changes().any(|it| {
            let held = account.balance(it.asset) + i128::from(it.issued);
            it.redeemed > 0 && (held < it.redeemed.into() || self.is_frozen(it.asset, address))
        });
        first_of(
            &[],
            &[
                (!is_signed, "lacks its account's key"),
                (overdraws, "redeems what its account cannot spend"),
            ],
        )
    }

    fn is_admin(&self, firm: &str, mandate: &Mandate) -> bool {
        self.ledger.admins.get(firm) == Some(&mandate.admin)
    }
}

/// The conflict check.
fn against_append(account: &PlainAccount, id: &Hash, append: &Append) -> Option<Objection> {
    let posted = append.basis.count as usize;
    let Some(since) = account.log.get(posted..) else {
        return Some((Obstacle::ForNow, "has a basis that is ahead of the log"));
    };
    let is_unaware = (since.iter())
        .any(|other| !is_named(&other.id, &append.names) && !is_named(id, &other.names));
    first_of(
        &[
            (since.len() > 512, "has too old a basis"),
            (append.basis != account.prefix(posted), "has a false basis"),
            (since.iter().any(|it| it.id == *id), "was accepted before"),
            (is_unaware, "conflicts with an accepted append"),
        ],
        &[],
    )
}
