//! Whether a ledger can take an action. Of its steps only a guard can change the answer: the others get results of their own.

use std::collections::BTreeSet;

use crate::accounts::Account;
use crate::actions::{
    Act, Action, Append, MAX_SPONSORED_ACCOUNTS, Mandate, Opening, Step, require,
};
use crate::charter::{GUARDS_PROTOCOL, OWN_KEYS_PROTOCOL};
use crate::{ACCOUNT_FORMAT, PaymentView, PublicKey, Rejection, State};

impl State {
    /// `action` is the payment's own, and well formed.
    pub(crate) fn check_action(
        &self,
        payment: PaymentView,
        action: &Action,
        now_ms: u64,
    ) -> Result<(), Rejection> {
        let account = self.accounts().get(&action.account);
        let account = account.ok_or(Rejection::UnknownAccount);
        match &action.act {
            Act::Open(_) if account.is_ok() => return Err(Rejection::AlreadyDone),
            Act::Open(opening) => return self.check_opening(opening),
            Act::Rekey(it) => return self.check_rekeying(payment, account?, &it.mandate, now_ms),
            Act::Append(append) => {
                let id = payment.id(&self.network());
                account?.check_conflicts(&id, append)?;
                self.check_guards(append)?;
                if self.is_notice(payment, account?, append, now_ms) {
                    return Ok(());
                }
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

    /// It comes after the conflict check, which knows a copy of an append that was accepted before the freeze.
    fn check_guards(&self, append: &Append) -> Result<(), Rejection> {
        let is_in_force = self.rulebook().charter.protocol >= GUARDS_PROTOCOL;
        for step in &append.steps {
            if let Step::Guard { asset, since_ms } = *step {
                let format = ACCOUNT_FORMAT;
                require(is_in_force, Rejection::NewerFormat { format })?;
                let last_ms = self.books.last_freezes.get(&asset);
                require(
                    last_ms.is_none_or(|it| *it <= since_ms),
                    Rejection::FreezeSince { asset },
                )?;
            }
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
        now_ms: u64,
    ) -> Result<(), Rejection> {
        let profile = account.profile();
        require(mandate.serial > profile.serial, Rejection::AlreadyDone)?;
        require(mandate.name == profile.name, Rejection::AccountName)?;
        let has_quorum =
            (self.quorum_of_admins(payment)).is_some_and(|it| it.contains(&mandate.admin));
        match profile.expelled {
            // Whoever is admitted under an expelled firm's name has no say in that firm's accounts.
            true => require(has_quorum, Rejection::NoSponsor)?,
            false => self.check_sponsor(&profile.origin.sponsor, mandate)?,
        }
        let is_next = mandate.serial - 1 == profile.serial;
        let is_silent = (account.recoverable_from_ms(now_ms)).is_some_and(|it| it <= now_ms);
        let is_signed = has_quorum && is_silent || payment.lists_signer(&profile.key);
        require(is_next && is_signed, Rejection::WrongAccountKey)
    }

    /// Whether it is an append that does nothing, by the admins of a quorum, to an account that has no notice yet.
    fn is_notice(
        &self,
        payment: PaymentView,
        account: &Account,
        append: &Append,
        now_ms: u64,
    ) -> bool {
        payment.moves_nothing()
            && *append == Append::notice(account.basis())
            && account.recoverable_from_ms(now_ms).is_none()
            && self.quorum_of_admins(payment).is_some()
    }

    /// The admins among its signers, if they may act for an account. No firm may alone, even one that is a quorum.
    fn quorum_of_admins(&self, payment: PaymentView) -> Option<BTreeSet<PublicKey>> {
        let (roster, signers) = (self.roster(), BTreeSet::from_iter(payment.signers()));
        let admins = roster.map().firms.iter().map(|firm| firm.admin);
        let signing = BTreeSet::from_iter(admins.filter(|admin| signers.contains(admin)));
        let may_act = self.rulebook().charter.protocol >= OWN_KEYS_PROTOCOL
            && signing.len() > 1
            && roster.admins_hold_a_quorum(&signing);
        may_act.then_some(signing)
    }

    fn check_sponsor(&self, sponsor: &str, mandate: &Mandate) -> Result<(), Rejection> {
        let firm = self.roster().map().firm(sponsor);
        let is_admin = firm.is_some_and(|firm| firm.admin == mandate.admin);
        require(is_admin, Rejection::NoSponsor)
    }
}
