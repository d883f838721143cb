//! Finding the first base that is whole, and loading it. [`Stage`] says why that takes three passes.

use super::{Next, Posting};
use crate::records::{Carried, Chunk, Record};
use crate::rows::{BaseSeen, ChunkSeen, Claimed, Customer, Link, Stage};

impl Posting<'_> {
    pub(super) fn look_for_base(&mut self, records: &[Record]) -> Next {
        let before = self.head.stage;
        for record in records {
            match (record, self.head.stage) {
                (Record::Base(chunk), Stage::Seeking) => self.count(chunk),
                (Record::Base(chunk), Stage::Loading { base, left }) if chunk.base == base => {
                    self.load(chunk, left)
                }
                _ => {}
            }
            if std::mem::discriminant(&self.head.stage) != std::mem::discriminant(&before) {
                return Next::BackToTheOpening;
            }
        }
        Next::Onward
    }

    fn count(&mut self, &Chunk { base, index, .. }: &Chunk) {
        let since_opening = self.account().before.sequence + 1..self.ledger;
        let is_sound = since_opening.contains(&base.ledger) && index < base.chunks;
        if !is_sound || self.tables.chunks.get(&(base, index)).is_some() {
            return;
        }
        self.tables.chunks.put(ChunkSeen {
            base,
            index,
            is_loaded: false,
        });
        let seen = self
            .tables
            .bases
            .get_or_put(&base, || BaseSeen { base, chunks: 0 });
        seen.chunks += 1;
        if seen.chunks == base.chunks {
            self.head.stage = Stage::Loading {
                base,
                left: base.chunks,
            };
        }
    }

    fn load(
        &mut self,
        &Chunk {
            base,
            index,
            ref items,
        }: &Chunk,
        left: u32,
    ) {
        let seen = self.tables.chunks.get(&(base, index));
        if index >= base.chunks || base.ledger >= self.ledger || seen.is_some_and(|it| it.is_loaded)
        {
            return;
        }
        self.tables.chunks.put(ChunkSeen {
            base,
            index,
            is_loaded: true,
        });
        items.iter().cloned().for_each(|item| self.carry(item));
        self.head.stage = match left - 1 {
            0 => Stage::Rejoining {
                ledger: base.ledger,
            },
            left => Stage::Loading { base, left },
        };
    }

    fn carry(&mut self, item: Carried) {
        match item {
            Carried::Customer(profile, controls) => {
                if self
                    .add_address(&profile.id, profile.address, profile.seed)
                    .is_ok()
                {
                    self.tables.customers.put(Customer {
                        profile,
                        controls,
                        changed: 0,
                        controls_changed: 0,
                    });
                }
            }
            Carried::FormerAddress {
                customer,
                address,
                seed,
            } => _ = self.add_address(&customer, address, seed),
            Carried::Balance { customer, money } => {
                self.add_to_balance(&customer, money.asset, money.amount.into());
                self.balance(&customer, money.asset).carried = money.amount;
            }
            Carried::Deposit(deposit) => self.add_deposit(deposit),
            Carried::Frozen {
                customer,
                address,
                asset,
            } => _ = self.balance(&customer, asset).frozen.insert(address),
            Carried::Answer(id, answer) => self.answer(id, *answer),
            Carried::Received(received) => self.tables.received.put(received),
            Carried::Claim(claim) => self.tables.claims.put(Claimed {
                claim,
                used: u64::MAX,
                is_open: false,
            }),
            Carried::Review(review) => self.add_review(*review),
            Carried::CustomerSpent {
                customer,
                day,
                money,
            } => (self.balance(&customer, money.asset).spent).add(day, money.amount.into()),
            Carried::TokenSpent { token, day, money } => self
                .token_spent(&token, money.asset)
                .add(day, money.amount.into()),
            Carried::Setting(setting) => self.put_setting(&setting),
        }
    }

    /// After the base's ledger. What the account held by then beyond the base's balances has reached it with no record.
    pub(super) fn go_live(&mut self, ledger: Link) {
        (self.head.stage, self.cause) = (Stage::Live, ledger.hash);
        self.head.carried_ms = (!self.head.totals.is_empty()).then_some(self.now_ms);
        self.suspend(self.head.surplus());
    }
}
