//! Customers, their controls, and the firm's settings.

use trellis_ledger::PublicKey;

use super::{Contradiction, Posting, require};
use crate::party::Party;
use crate::records::{Controls, Profile, Setting};
use crate::rows::{Address, Customer, Event, InForce};
use crate::values::Text;

impl Posting<'_> {
    pub(super) fn put_customer(&mut self, profile: &Profile) -> Result<(), Contradiction> {
        self.add_address(&profile.id, profile.address, profile.seed)?;
        let customer = self.tables.customers.get_or_put(&profile.id, || Customer {
            profile: profile.clone(),
            controls: Controls {
                customer: profile.id.clone(),
                blocked: false,
                daily_limits: Vec::new(),
                written: Vec::new(),
            },
            changed: 0,
            controls_changed: 0,
        });
        (customer.profile, customer.changed) = (profile.clone(), self.ledger);
        Ok(())
    }

    /// An address never changes hands.
    pub(super) fn add_address(
        &mut self,
        customer: &Text,
        address: PublicKey,
        seed: u32,
    ) -> Result<(), Contradiction> {
        require(address != self.head.address)?;
        if let Some(known) = self.tables.addresses.get(&address) {
            return require(known.customer == *customer);
        }
        self.tables.addresses.put(Address {
            address,
            customer: customer.clone(),
            seed,
            serial: self.head.addresses,
        });
        self.head.addresses += 1;
        Ok(())
    }

    pub(super) fn put_controls(&mut self, controls: &Controls) -> Result<(), Contradiction> {
        let customer = self.tables.customers.get_mut(&controls.customer);
        let customer = customer.ok_or(Contradiction)?;
        if customer.controls != *controls {
            self.events.push(Event::Controls(controls.clone()));
        }
        (customer.controls, customer.controls_changed) = (controls.clone(), self.ledger);
        Ok(())
    }

    pub(super) fn erase(&mut self, party: &Party) -> Result<(), Contradiction> {
        let customers = &mut self.tables.customers;
        if party.is_account() {
            require(customers.get(&party.customer).is_some())?;
        } else {
            let customer = customers.get_mut(&party.customer).ok_or(Contradiction)?;
            (customer.profile.details, customer.changed) = (None, self.ledger);
        }
        self.posted.erased.push((party.key().clone(), self.ledger));
        Ok(())
    }

    pub(super) fn put_setting(&mut self, setting: &Setting) {
        let present = self.tables.settings.get(&setting.name());
        if !present.is_some_and(|it| setting.is_behind(&it.setting)) {
            match setting {
                Setting::Policy(policy) => {
                    self.head.policy_changed = self.ledger;
                    self.begin_takings(&policy.dealing);
                }
                Setting::Pin(pin) => self.events.push(Event::PartnerAdded(pin.clone())),
                _ => {}
            }
            self.tables.settings.put(InForce {
                setting: setting.clone(),
                changed: self.ledger,
            });
        }
    }
}
