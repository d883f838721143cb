//! Whether a ledger can take an action. Its steps cannot change the answer: each of those gets a result of its own.

use crate::accounts::Account;
use crate::actions::{Act, Action, MAX_SPONSORED_ACCOUNTS, Mandate, Opening, require};
use crate::charter::OWN_KEYS_PROTOCOL;
use crate::{PaymentView, Rejection, State};

impl State {
    /// `action` is the payment's own, and well formed.
    pub(crate) fn check_action(
        &self,
        payment: PaymentView,
        action: &Action,
    ) -> Result<(), Rejection> {
        let account = self.accounts().get(&action.account);
        let account = account.ok_or(Rejection::UnknownAccount);
        match &action.act {
            Act::Open(_) if account.is_ok() => return Err(Rejection::AlreadyDone),
            Act::Open(opening) => return self.check_opening(opening),
            Act::Rekey(rekeying) => self.check_rekeying(account?, &rekeying.mandate)?,
            Act::Append(append) => {
                let id = payment.id(&self.network());
                account?.check_conflicts(&id, append)?;
            }
        }
        let account = account?;
        let is_signed = payment.lists_signer(&account.profile().key);
        require(is_signed, Rejection::WrongAccountKey)?;
        for change in payment.supply_changes().filter(|it| it.redeemed > 0) {
            let asset = change.asset;
            let is_frozen = self.frozen().contains(asset, &action.account);
            let held = account.balance(asset).saturating_add(change.issued);
            let is_free = !is_frozen && held >= change.redeemed;
            require(is_free, Rejection::CannotRedeem { asset })?;
        }
        Ok(())
    }

    fn check_opening(
        &self,
        Opening {
            origin, mandate, ..
        }: &Opening,
    ) -> Result<(), Rejection> {
        let reserves = self.rulebook().charter.protocol >= OWN_KEYS_PROTOCOL;
        require(
            !(reserves && origin.is_kept_from(mandate)),
            Rejection::OtherHolder,
        )?;
        self.check_sponsor(&origin.sponsor, mandate)?;
        let admission = self.accounts().admission_of(&origin.sponsor);
        let is_current = origin.admission == admission;
        require(is_current, Rejection::WrongAdmission { admission })?;
        let siblings = self.accounts().sponsored_by(&origin.sponsor);
        let mut siblings = siblings.filter(|it| !it.expelled);
        let has_room = siblings.clone().count() < MAX_SPONSORED_ACCOUNTS;
        require(has_room, Rejection::TooManyAccounts)?;
        let is_new = siblings.all(|it| it.name != mandate.name);
        require(is_new, Rejection::AccountName)
    }

    fn check_rekeying(&self, account: &Account, mandate: &Mandate) -> Result<(), Rejection> {
        let profile = account.profile();
        require(mandate.serial > profile.serial, Rejection::AlreadyDone)?;
        require(mandate.name == profile.name, Rejection::AccountName)?;
        // Whoever is admitted under an expelled firm's name has no say in that firm's accounts.
        require(!profile.expelled, Rejection::NoSponsor)?;
        self.check_sponsor(&profile.origin.sponsor, mandate)?;
        let is_next = mandate.serial - 1 == profile.serial;
        require(is_next, Rejection::WrongAccountKey)
    }

    fn check_sponsor(&self, sponsor: &str, mandate: &Mandate) -> Result<(), Rejection> {
        let firm = self.roster().map().firm(sponsor);
        let is_admin = firm.is_some_and(|firm| firm.admin == mandate.admin);
        require(is_admin, Rejection::NoSponsor)
    }
}
