//! Finding who has a phone number, by asking just the partners that serve it.

use std::time::Duration;

use trellis_books::Decision;
use trellis_books::records::Reason;

use super::polling::poll;
use super::{Counterparts, Remittances};
use crate::error::{ErrorCode, Reply};
use crate::model::{FoundPayee, FoundPayees, Partner, Unanswered, account_id, check_phone};
use crate::orders::unrecorded;
use crate::partners::{Match, unavailable};
use crate::phone_prefix::PhonePrefix;

/// How long a firm that has the number waits for the others that may.
const PATIENCE: Duration = Duration::from_secs(2);

impl Remittances {
    /// It never chooses among the firms that have the number, since any of them may be lying. `from` is the customer who asks.
    pub async fn find_payees(
        &self,
        phone: &str,
        only: Option<&str>,
        from: Option<&str>,
        account: Option<&str>,
    ) -> Reply<FoundPayees> {
        check_phone(phone)?;
        only.map(|firm| self.counterparts(firm)).transpose()?;
        let sender = self.id_of_asker(from, account).await?;
        let serves = |firm: &str| {
            let others = self.counterparts.as_ref()?;
            let by_card = || (!others.partners.contacts.may_serve(firm, phone)).then_some(false);
            others.claims.serves(firm, phone).or_else(by_card)
        };
        let mut firms = self.partner_names();
        firms.retain(|firm| only.is_none_or(|it| it == firm) && serves(firm) != Some(false));
        if firms.is_empty() {
            return Err(ErrorCode::UnknownPayee.because(match only {
                Some(firm) => {
                    format!("{firm} does not serve such numbers; /v1/partners lists its prefixes")
                }
                None => "no partner serves such numbers; /v1/partners lists their prefixes".into(),
            }));
        }
        let (sender, serves) = (&sender, &serves);
        let ask = |firm: String| async move {
            if serves(&firm) != Some(true) {
                return Err(unavailable(
                    &firm,
                    "it has not said which numbers it serves",
                ));
            }
            let sender = sender
                .as_ref()
                .map(|id| self.books.keys().pseudonym(&firm, id));
            self.counterparts(&firm)?
                .partners
                .find(&firm, phone, sender)
                .await
        };
        sum_up(
            poll(firms, ask, tokio::time::sleep(PATIENCE), |_, found| {
                found.is_some()
            })
            .await,
        )
    }

    /// The key of the party, if any, whose share of a partner's allowance a look-up uses.
    pub(super) async fn id_of_asker(
        &self,
        from: Option<&str>,
        account: Option<&str>,
    ) -> Reply<Option<String>> {
        let name = match (from, account) {
            (None, None) => return Ok(None),
            (from, _) => from.ok_or_else(|| unrecorded(Decision::NotThePool))?,
        };
        let customer = self.books.customer(name).await?;
        let customer = customer.ok_or(Reason::UnknownCustomer)?;
        let Some(account) = account.map(account_id).transpose()? else {
            return Ok(Some(customer.id));
        };
        // Or else a customer could ask under any number of names.
        match self.books.pool().await?.as_str() == customer.id {
            true => Ok(Some(customer.for_account(&account, None).id)),
            false => Err(unrecorded(Decision::NotThePool)),
        }
    }

    /// In the order of their names.
    pub fn partners(&self) -> Vec<Partner> {
        let texts = |prefixes: &std::collections::BTreeSet<PhonePrefix>| {
            Vec::from_iter(prefixes.iter().map(|it| it.as_str().to_owned()))
        };
        let Some(Counterparts {
            claims, partners, ..
        }) = &self.counterparts
        else {
            return Vec::new();
        };
        let show = |firm: String| {
            let claim = claims.of(&firm);
            Partner {
                terms: claims.terms_of(&firm),
                down: partners.health.of(&firm).outage(),
                contested: partners.contacts.is_contested(&firm).then_some(true),
                phone_prefixes: claim.as_ref().map(|it| texts(&it.believed)),
                ignored_prefixes: claim.map(|it| texts(&it.ignored)).unwrap_or_default(),
                firm,
            }
        };
        self.partner_names().into_iter().map(show).collect()
    }

    pub(super) fn partner_names(&self) -> Vec<String> {
        let firms = self.counterparts.iter().flat_map(|it| it.partners.firms());
        firms.filter(|it| self.policy.deals_with(it)).collect()
    }
}

/// Nobody has the number only if every firm that serves it has said so.
fn sum_up(answers: Vec<(String, Reply<Option<Match>>)>) -> Reply<FoundPayees> {
    let (mut payees, mut unanswered, mut trouble) = (Vec::new(), Vec::new(), None);
    for (firm, answer) in answers {
        match answer {
            Ok(Some(Match { masked_name, token })) => payees.push(FoundPayee {
                firm,
                masked_name,
                payee_token: token,
            }),
            Err(error) if error.retry => {
                unanswered.push(Unanswered {
                    firm,
                    code: error.code,
                });
                trouble = Some(error);
            }
            Ok(None) | Err(_) => {}
        }
    }
    let nobody = || {
        ErrorCode::UnknownPayee
            .because("no partner has a customer with that number who takes remittances")
    };
    match payees.is_empty() {
        true => Err(trouble.unwrap_or_else(nobody)),
        false => Ok(FoundPayees { payees, unanswered }),
    }
}
