//! Whether a ledger can take an action. Its steps cannot change the answer: each of those gets a result of its own.

use std::collections::BTreeSet;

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
            Act::Rekey(it) => return self.check_rekeying(payment, account?, &it.mandate),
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

    fn check_rekeying(
        &self,
        payment: PaymentView,
        account: &Account,
        mandate: &Mandate,
    ) -> Result<(), Rejection> {
        let profile = account.profile();
        require(mandate.serial > profile.serial, Rejection::AlreadyDone)?;
        require(mandate.name == profile.name, Rejection::AccountName)?;
        let is_recovery = self.is_recovery(payment, mandate);
        match profile.expelled {
            // Whoever is admitted under an expelled firm's name has no say in that firm's accounts.
            true => require(is_recovery, Rejection::NoSponsor)?,
            false => self.check_sponsor(&profile.origin.sponsor, mandate)?,
        }
        let is_next = mandate.serial - 1 == profile.serial;
        let is_signed = is_recovery || payment.lists_signer(&profile.key);
        require(is_next && is_signed, Rejection::WrongAccountKey)
    }

    /// Whether the admins of a quorum sign in the place of the account's key. No firm can alone, even one that is a quorum.
    fn is_recovery(&self, payment: PaymentView, mandate: &Mandate) -> bool {
        let (roster, signers) = (self.roster(), BTreeSet::from_iter(payment.signers()));
        let admins = roster.map().firms.iter().map(|firm| firm.admin);
        let signing = BTreeSet::from_iter(admins.filter(|admin| signers.contains(admin)));
        self.rulebook().charter.protocol >= OWN_KEYS_PROTOCOL
            && signing.len() > 1
            && signing.contains(&mandate.admin)
            && roster.admins_hold_a_quorum(&signing)
    }

    fn check_sponsor(&self, sponsor: &str, mandate: &Mandate) -> Result<(), Rejection> {
        let firm = self.roster().map().firm(sponsor);
        let is_admin = firm.is_some_and(|firm| firm.admin == mandate.admin);
        require(is_admin, Rejection::NoSponsor)
    }
}
