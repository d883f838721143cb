//! An erased customer's phone numbers, and who had each at one place in the audit log.
//!
//! A number passes from one customer to the next, and an entry that names the number is about whoever had it then.

use std::collections::BTreeMap;

/// In the place of a holder whom the log has not named. No id looks like it.
const ANOTHER: &str = "?";

/// By number: the customer to whom the log has last given it, unless that one has given it up.
pub struct Tenures {
    erased: String,
    holders: BTreeMap<String, String>,
}

impl Tenures {
    /// `text` has `NUMBER` or `NUMBER=HOLDER`, with spaces between.
    pub fn read(erased: &str, text: &str) -> Tenures {
        let pairs = text
            .split_whitespace()
            .map(|it| it.split_once('=').unwrap_or((it, "")));
        Tenures {
            erased: erased.into(),
            holders: pairs
                .map(|(phone, holder)| (phone.into(), holder.into()))
                .collect(),
        }
    }

    pub fn text(&self) -> String {
        Vec::from_iter(
            self.holders
                .iter()
                .map(|(phone, holder)| format!("{phone}={holder}")),
        )
        .join(" ")
    }

    pub fn all(&self) -> Vec<String> {
        self.holders.keys().cloned().collect()
    }

    /// Those that no other customer is known to have.
    pub fn own(&self) -> Vec<String> {
        let own = self
            .holders
            .iter()
            .filter(|(_, it)| it.is_empty() || **it == self.erased);
        own.map(|(phone, _)| phone.clone()).collect()
    }

    pub fn add(&mut self, phone: &str) {
        self.holders.entry(phone.into()).or_default();
    }

    /// The `customer` has been given that `phone`, or none. Nobody gets a number that the erased one still has.
    pub fn give(&mut self, customer: &str, phone: Option<&str>) {
        self.release(customer);
        let Some(phone) = phone else { return };
        if customer == self.erased {
            self.holders.insert(phone.into(), customer.into());
        } else if let Some(holder) = self.holders.get_mut(phone).filter(|it| it.is_empty()) {
            *holder = customer.into();
        }
    }

    /// It may or may not have been. In doubt, a number that no other customer is known to have is the erased one's.
    pub fn doubt(&mut self, customer: &str, phone: Option<&str>) {
        if customer == self.erased {
            self.release(customer);
            phone.into_iter().for_each(|it| self.add(it));
        }
    }

    /// The `customer` has not got that `phone`, since another had it.
    pub fn deny(&mut self, customer: &str, phone: Option<&str>) {
        if customer == self.erased
            && let Some(holder) = phone.and_then(|it| self.holders.get_mut(it))
            && holder.is_empty()
        {
            *holder = ANOTHER.into();
        }
    }

    fn release(&mut self, customer: &str) {
        self.holders
            .values_mut()
            .filter(|it| *it == customer)
            .for_each(String::clear);
    }
}
