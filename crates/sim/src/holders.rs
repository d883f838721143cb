//! What the holders of a few accounts do in a drawn run.

use trellis_ledger::accounts::{Append, Move, Payee, Step, Terms};
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{Freeze, Hash, Output, Payment, PaymentBuilder, PublicKey, SupplyChange};

use crate::clients::Clients;
use crate::keys::{admin_keys, wallets};
use crate::oracle::ChainModel;
use crate::rng::SeededRng;
use crate::writers::{Writer, junk_action, transfers_of};

const HOLDERS: usize = 3;
const MOST_COPIES: usize = 3;
/// A copy with more than this in flight gives the oldest up.
const MOST_IN_FLIGHT: usize = 8;
/// Each deposit and issue is of this much, and most moves of much less.
const FUNDS: u64 = 1_000;

/// What the holders can see and use.
pub struct Surroundings<'a> {
    pub chain: &'a ChainModel,
    pub map: &'a TrustMap,
    pub wallets: &'a mut Clients,
    /// What expiries are reckoned from.
    pub now_ms: u64,
    pub lifetime_ms: u64,
    /// Whether the links can carry an action of 60 KiB without holding the run up.
    pub has_wide_links: bool,
}

pub struct AccountTraffic {
    /// A stream of its own, so that no other draw of the run depends on it.
    pub rng: SeededRng,
    holders: Vec<Holder>,
    /// Each with its initiator.
    transfers: Vec<(Hash, PublicKey)>,
}

struct Holder {
    copies: Vec<Writer>,
    backup: Writer,
}

impl Surroundings<'_> {
    fn expiry_ms(&self) -> u64 {
        self.now_ms + self.lifetime_ms / 2
    }
}

impl AccountTraffic {
    pub fn new(seed: u64) -> AccountTraffic {
        AccountTraffic {
            rng: SeededRng::new(seed.rotate_left(32) ^ 0xacc0),
            holders: Vec::new(),
            transfers: Vec::new(),
        }
    }

    /// What one holder does next, with what its partners do in answer.
    pub fn draw(&mut self, at: &mut Surroundings) -> Vec<Payment> {
        if self.holders.is_empty() {
            (0..HOLDERS).for_each(|_| self.add_holder(at));
        }
        let holder = self.rng.count(0..=self.holders.len() - 1);
        let address = self.holders[holder].backup.address;
        let Some(account) = at.chain.accounts.get(&address) else {
            return self.draw_opening(at, holder);
        };
        let is_poor = account.balance(0) == 0 && self.rng.percent(70);
        match if is_poor {
            self.rng.within(0..=2)
        } else {
            self.rng.within(0..=29)
        } {
            0 | 1 => vec![self.deposit(at, address)],
            2..=4 => vec![self.draw_issuers_order(at, holder)],
            5..=7 => self.draw_afterthought(at, holder),
            8 => vec![self.draw_claim(at, holder)],
            9 => self.draw_rekeying(at, holder),
            10 | 11 => vec![self.draw_junk(at, holder)],
            12 => Vec::from_iter(self.copy(at, holder).in_flight().cloned()),
            13..=16 => {
                self.draw_mishap(at, holder);
                self.draw_transfers(at, holder)
            }
            _ => self.draw_transfers(at, holder),
        }
    }

    fn add_holder(&mut self, at: &Surroundings) {
        let sponsor = &self.rng.pick(&at.map.firms).expect("a map has firms").name;
        let earlier = at.chain.accounts.iter().map(|(_, it)| &it.profile);
        let admission = earlier.filter(|it| it.expelled && it.origin.sponsor == *sponsor);
        let name = format!("holder-{}", self.holders.len());
        let writer = Writer::new(
            at.chain.network,
            sponsor,
            admission.count().min(1) as u32,
            &name,
        );
        self.holders.push(Holder {
            copies: vec![writer.clone()],
            backup: writer,
        });
    }

    /// Any running copy. It has mostly posted the last ledger, and is mostly the first.
    fn copy(&mut self, at: &Surroundings, holder: usize) -> &mut Writer {
        let copies = &mut self.holders[holder].copies;
        let last = if self.rng.percent(40) {
            copies.len() - 1
        } else {
            0
        };
        let copy = &mut copies[self.rng.count(0..=last)];
        if self.rng.percent(70) {
            copy.post(&at.chain.accounts);
        }
        if copy.in_flight().len() > MOST_IN_FLIGHT {
            copy.give_up_oldest();
        }
        copy
    }

    fn draw_mishap(&mut self, at: &Surroundings, holder: usize) {
        let may_add = self.holders.len() < 2 * HOLDERS;
        let Holder { copies, backup } = &mut self.holders[holder];
        let one = self.rng.count(0..=copies.len() - 1);
        match self.rng.within(0..=9) {
            0 | 1 if copies.len() < MOST_COPIES => copies.push(copies[one].clone()),
            0..=2 => copies.truncate(1),
            3 | 4 => *backup = copies[one].clone(),
            5..=7 => copies[one] = backup.clone(),
            8 if may_add => self.add_holder(at),
            _ => copies[one].give_up_oldest(),
        }
    }

    /// Now and then a wallet pays the address first, or the wrong admin signs.
    fn draw_opening(&mut self, at: &mut Surroundings, holder: usize) -> Vec<Payment> {
        let writer = self.holders[holder].backup.clone();
        let sponsor = at.map.firm(&writer.origin.sponsor);
        let sponsor = sponsor.filter(|_| self.rng.percent(90));
        let admin = admin_keys(sponsor.unwrap_or(&at.map.firms[0])).0;
        let mut payments = vec![writer.opening(&admin, at.expiry_ms())];
        if self.rng.percent(30) {
            payments.push(self.deposit(at, writer.address));
        }
        payments
    }

    fn draw_rekeying(&mut self, at: &Surroundings, holder: usize) -> Vec<Payment> {
        let writer = self.copy(at, holder);
        let sponsor = at.map.firm(&writer.origin.sponsor);
        let admin = admin_keys(sponsor.unwrap_or(&at.map.firms[0])).0;
        vec![writer.rekeying(&admin, at.expiry_ms())]
    }

    fn deposit(&mut self, at: &mut Surroundings, to: PublicKey) -> Payment {
        let expiry_ms = at.expiry_ms();
        (at.wallets).draw_deposit(&mut self.rng, at.chain, expiry_ms, (to, FUNDS))
    }

    /// Only the first asset is freezable.
    fn draw_issuers_order(&mut self, at: &Surroundings, holder: usize) -> Payment {
        let (mut draft, mut append) = (blank_draft(at), Append::default());
        let asset = self.rng.one_of([0, 0, 0, 1]);
        if self.rng.percent(70) {
            draft.supply_changes.push(SupplyChange {
                asset,
                issued: self.rng.one_of([FUNDS, FUNDS, 0]),
                redeemed: self.rng.one_of([0, 0, 7, 2 * FUNDS]),
            });
        } else {
            let (owner, frozen) = (self.any_account(), self.rng.percent(50));
            append.freezes.push(Freeze {
                asset,
                owner,
                frozen,
            });
        }
        self.copy(at, holder).write(draft, append)
    }

    /// Spends an output of the account's address. That is allowed only if it was paid before the account was opened.
    fn draw_claim(&mut self, at: &Surroundings, holder: usize) -> Payment {
        let (mut draft, address) = (blank_draft(at), self.holders[holder].backup.address);
        let own = (0..)
            .zip(&at.chain.outputs)
            .filter(|(_, (it, _))| it.owner == address);
        let first = own.take(2).collect::<Vec<(u64, &(Output, _))>>();
        if let Some((number, (output, _))) = self.rng.pick(&first) {
            draft.inputs.push(*number);
            draft.outputs.push(*output);
        }
        self.copy(at, holder).write(draft, Append::default())
    }

    /// Cancels or authorizes a recent transfer, whether or not it is open and the holder's business.
    fn draw_afterthought(&mut self, at: &Surroundings, holder: usize) -> Vec<Payment> {
        let recent = &self.transfers[self.transfers.len().saturating_sub(4)..];
        let Some(&(transfer, initiator)) = self.rng.pick(recent) else {
            return Vec::new();
        };
        let (holder, step) = match self.rng.within(0..=3) {
            0 => (holder, Step::Cancel { transfer }),
            1 => (self.holder_of(initiator), Step::Cancel { transfer }),
            _ => (holder, self.authorization(at, transfer, initiator)),
        };
        vec![self.copy(at, holder).append(vec![step], at.expiry_ms())]
    }

    fn draw_junk(&mut self, at: &Surroundings, holder: usize) -> Payment {
        let writer = self.copy(at, holder).clone();
        let append = writer.placed(Append {
            steps: vec![Step::Initiate(self.draw_terms(at, writer.address))],
            ..Append::default()
        });
        let signer = (&at.chain.network, &writer.key(), writer.address);
        let may_be_large = at.has_wide_links && self.rng.percent(30);
        junk_action(&mut self.rng, signer, append, at.expiry_ms(), may_be_large)
    }

    /// An append with a few initiations, and those in which most of their other parties authorize them.
    fn draw_transfers(&mut self, at: &Surroundings, holder: usize) -> Vec<Payment> {
        let (me, count) = (self.holders[holder].backup.address, self.rng.count(1..=3));
        let terms = Vec::from_iter((0..count).map(|_| self.draw_terms(at, me)));
        let steps = Vec::from_iter(terms.iter().cloned().map(Step::Initiate));
        let expiry_ms = self.draw_expiry_ms(at);
        let mut payments = vec![self.copy(at, holder).append(steps, expiry_ms)];
        for (bare, terms) in transfers_of(&at.chain.network, &payments[0])
            .into_iter()
            .zip(terms)
        {
            let id = bare.view().id(&at.chain.network);
            // Its bytes are no payment, but whoever sends them asks about its fate.
            payments.extend(self.rng.percent(10).then_some(bare));
            self.transfers.push((id, me));
            for party in terms.parties() {
                if self.rng.percent(if party == me { 5 } else { 85 }) {
                    let (step, party) = (self.authorization(at, id, me), self.holder_of(party));
                    payments.push(self.copy(at, party).append(vec![step], at.expiry_ms()));
                }
            }
        }
        payments
    }

    fn draw_terms(&mut self, at: &Surroundings, me: PublicKey) -> Terms {
        let mut moves = Vec::new();
        for place in 0..self.rng.one_of([1, 1, 1, 2, 4]) {
            let from = if place == 0 { me } else { self.any_account() };
            let to = match (self.any_account(), self.rng.within(0..=9)) {
                (account, 0..=6) if account != from => Payee::Account(account),
                (account, 7) => Payee::Address(account),
                _ => Payee::Address(wallets()[1].public()),
            };
            moves.push(Move {
                from,
                to,
                asset: self.rng.percent(15).into(),
                amount: self.rng.spread(1..=FUNDS),
            });
        }
        Terms {
            moves,
            expiry_ms: self.draw_expiry_ms(at),
            reference: self.rng.bytes()[..self.rng.one_of([0, 9])].into(),
        }
    }

    fn authorization(&mut self, at: &Surroundings, transfer: Hash, initiator: PublicKey) -> Step {
        Step::Authorize {
            transfer,
            initiator: if self.rng.percent(95) {
                initiator
            } else {
                self.any_account()
            },
            expiry_ms: self.draw_expiry_ms(at),
        }
    }

    /// Some pass within a ledger or two, and some are too far ahead.
    fn draw_expiry_ms(&mut self, at: &Surroundings) -> u64 {
        match self.rng.within(0..=19) {
            0..=4 => at.now_ms + self.rng.spread(50..=3_000),
            5 => at.now_ms + at.lifetime_ms + self.rng.spread(1..=3_000),
            _ => at.expiry_ms(),
        }
    }

    fn any_account(&mut self) -> PublicKey {
        let holder = self.rng.pick(&self.holders).expect("it has holders");
        holder.backup.address
    }

    fn holder_of(&self, address: PublicKey) -> usize {
        let holder = (self.holders.iter()).position(|it| it.backup.address == address);
        holder.expect("every party is a holder")
    }
}

fn blank_draft(at: &Surroundings) -> PaymentBuilder {
    PaymentBuilder {
        expiry_ms: at.expiry_ms(),
        ..PaymentBuilder::default()
    }
}
