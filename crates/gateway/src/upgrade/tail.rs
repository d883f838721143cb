//! What the ledgers after the old books' last do to them, by the old rules. It is all in memory.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use trellis_client::api::Address;
use trellis_ledger::{AssetId, Freeze, Hash, PaymentView, PublicKey};

use super::context::Upgrade;
use super::hindsight::Hindsight;
use super::losses::Losses;
use super::misread::Misread;
use super::rows::{
    self, Amount, Announcement, Entry, Event, Holder, Output, Payment, Pending, all, unexpected,
};
use crate::books::Trust;
use crate::books::tables::decode;
use crate::database::{self, Session};
use crate::error::SetupError;
use crate::follower::Ledgers;
use crate::model::{EntryKind, PaymentKind, PaymentStatus, Review};
use crate::money::{AssetName, Assets};

const OUTPUTS: &str = "SELECT number, asset, amount, review, held_by, COALESCE(former.address, present.address) AS address FROM old_outputs AS kept
    JOIN old_customers AS present ON present.id = customer
    LEFT JOIN old_former_addresses AS former ON former.id = customer AND former.seed = kept.seed";
const PENDING: &str = "SELECT old_payments.*, signed, quote IS NULL AND id NOT IN (SELECT id FROM old_withheld) AS is_sendable
    FROM old_outbox JOIN old_payments USING (id)";
const UNPAID: &str = "SELECT *, CAST(NULL AS TEXT) AS review FROM old_announcements LEFT JOIN old_particulars USING (reference) WHERE ledger IS NULL";
const REFUNDED: &str =
    "SELECT refund_of FROM old_announcements WHERE refund_of IS NOT NULL AND ledger IS NOT NULL";
const BLOCKS: &str = "SELECT customer, CASE WHEN blocked = 1 THEN 9223372036854775807 ELSE COALESCE(blocked_until_ms, 0) END FROM old_controls";

pub struct Tail<'a> {
    pub(super) upgrade: &'a Upgrade<'a>,
    ledgers: Ledgers,
    /// The old books' last ledger, and its hash if they have posted any.
    posted: (u64, Option<String>),
    /// The bulk deposits up to there that they had yet to credit.
    deferred: HashSet<String>,
    pub(super) misread: Misread,
    hindsight: Hindsight,
    rulebook: Hash,
    pub assets: Assets,
    pub ledger: u64,
    pub close_time_ms: u64,
    pub holders: HashMap<PublicKey, Holder>,
    pub outputs: BTreeMap<u64, Output>,
    /// What each customer has in the account.
    pub swept: BTreeMap<(String, AssetId), u64>,
    /// The reviews of the credits that have not been refunded.
    pub locked: HashSet<String>,
    /// The pending payments of which another has spent an input.
    overtaken: HashSet<String>,
    pub frozen: BTreeSet<(AssetId, PublicKey)>,
    pub blocked_until_ms: HashMap<String, i64>,
    /// By their ids on the ledger. Two share one if this firm is both the sender's and the desk.
    pub pending: HashMap<Hash, Vec<Pending>>,
    pub unpaid: HashMap<String, Announcement>,
    refunded: HashSet<String>,
    pub added: Added,
    /// Whether the books were known to have lost something when this was loaded.
    pub has_lost: bool,
    /// The first, and its ledger.
    pub unknown_spend: Option<(u64, Hash)>,
}

/// What the old tables lack.
#[derive(Default)]
pub struct Added {
    pub payments: Vec<Payment>,
    pub received: Vec<Announcement>,
    pub entries: Vec<Entry>,
    pub reviews: Vec<Review>,
    pub events: Vec<Event>,
}

/// A payment that the ledger in hand has applied.
#[derive(Clone, Copy)]
pub struct Applied<'a> {
    pub id: Hash,
    pub payment: PaymentView<'a>,
    pub place: u32,
    pub first_output: u64,
}

impl Applied<'_> {
    pub fn outputs(&self) -> Range<u64> {
        self.first_output..self.first_output + self.payment.outputs().len() as u64
    }
}

/// What a payment does to each customer's balance of each asset.
type Nets = BTreeMap<(String, AssetId), i128>;

impl<'a> Tail<'a> {
    pub(super) async fn load(
        session: &mut Session,
        upgrade: &'a Upgrade<'a>,
    ) -> Result<Tail<'a>, SetupError> {
        let network = &upgrade.network;
        let (last, hash): (i64, Option<String>) = session
            .one("SELECT ledger, hash FROM old_progress", vec![])
            .await?;
        let deferred: Vec<(String, i64)> =
            all(session, "SELECT id, ledger FROM old_deferred").await?;
        let ledger = deferred
            .iter()
            .fold(last, |least, it| least.min(it.1 - 1))
            .unsigned_abs()
            .min(upgrade.before_accounts);
        let (changed, map): (i64, String) = session
            .one("SELECT ledger, map FROM old_trust", vec![])
            .await?;
        let trust = match changed.unsigned_abs() {
            changed if changed <= ledger => Trust {
                ledger: changed,
                map: decode(&map)?,
            },
            _ => network.trust_after(ledger, None).await?,
        };
        let mut pending = HashMap::<_, Vec<_>>::new();
        for it in all::<Pending>(session, PENDING).await? {
            pending
                .entry(it.payment.ledger_payment)
                .or_default()
                .push(it);
        }
        let frozen: Vec<rows::Frozen> = all(session, "SELECT * FROM old_frozen").await?;
        let outputs: Vec<Output> = all(session, OUTPUTS).await?;
        Ok(Tail {
            upgrade,
            posted: (last.unsigned_abs(), hash),
            deferred: deferred.into_iter().map(|(id, _)| id).collect(),
            misread: Misread::load(session, upgrade.before_accounts).await?,
            hindsight: Hindsight::default(),
            rulebook: network.genesis.rulebook().hash(),
            assets: Assets::new(all(session, "SELECT * FROM old_assets ORDER BY asset").await?),
            ledger,
            close_time_ms: 0,
            holders: read_holders(session, upgrade).await?,
            locked: outputs.iter().filter_map(|it| it.review.clone()).collect(),
            outputs: outputs.into_iter().map(|it| (it.number, it)).collect(),
            swept: BTreeMap::new(),
            overtaken: HashSet::new(),
            frozen: frozen.iter().map(|it| (it.asset, it.address.0)).collect(),
            blocked_until_ms: all(session, BLOCKS).await?.into_iter().collect(),
            pending,
            unpaid: all(session, UNPAID)
                .await?
                .into_iter()
                .map(|it: Announcement| (it.reference.clone(), it))
                .collect(),
            refunded: all(session, REFUNDED)
                .await?
                .into_iter()
                .map(|(id,)| id)
                .collect(),
            added: Added::default(),
            has_lost: Losses::read(session).await?.are_any,
            unknown_spend: None,
            ledgers: Ledgers::after(network.config, network.nodes, ledger, trust),
        })
    }

    pub fn learn(&mut self, mut hindsight: Hindsight) {
        self.holders.extend(hindsight.holders.drain());
        self.hindsight = hindsight;
    }

    pub async fn advance_to(&mut self, ledger: u64) -> Result<(), SetupError> {
        while self.ledger < ledger {
            self.advance().await?;
        }
        Ok(())
    }

    /// Until it has all that the old books had, the account's opening, and a ledger that closed since the upgrade began.
    pub async fn catch_up(&mut self) -> Result<(), SetupError> {
        let opened = self.upgrade.opening.head.last.sequence + 1;
        self.advance_to(opened.max(self.posted.0)).await?;
        while self.close_time_ms < self.upgrade.began_ms {
            self.advance().await?;
        }
        Ok(())
    }

    /// Waits for the next ledger, and takes it.
    pub async fn advance(&mut self) -> Result<(), SetupError> {
        let (ledger, network) = (self.ledgers.next().await, &self.upgrade.network);
        let (header, (last, hash)) = (&ledger.header, self.posted.clone());
        if header.sequence == last + 1 && hash.is_some_and(|it| it != header.parent.to_string()) {
            return Err(SetupError::OtherBooks("chain of ledgers"));
        }
        while self.rulebook != header.rulebook {
            let survey = network.survey().await?;
            self.assets.extend_to(AssetName::all_of(&survey.rulebook));
            if survey.rulebook_ledger >= header.sequence {
                self.rulebook = header.rulebook;
            }
        }
        (self.ledger, self.close_time_ms) = (header.sequence, header.close_time_ms);
        let leaves = (0..).zip(ledger.applied());
        let leaves = leaves.map(|(place, (payment, first_output))| Applied {
            id: payment.id(&network.config.network),
            payment,
            place,
            first_output,
        });
        if self.ledger > last {
            for leaf in leaves {
                for (place, order) in leaf.payment.freezes().into_iter().enumerate() {
                    self.take_freeze(leaf.id, place, order);
                }
                self.take(leaf)?;
            }
        } else if self.ledger > self.upgrade.before_accounts {
            self.reread(&ledger, &Vec::from_iter(leaves))?;
        } else {
            for leaf in leaves {
                if self.deferred.contains(&leaf.id.to_string()) {
                    self.take(leaf)?;
                }
            }
        }
        if self.ledger == last {
            self.end_rereading();
        }
        self.expire();
        Ok(())
    }

    /// Ends the pending payments and the announcements that no ledger can pay any more.
    fn expire(&mut self) {
        let now_ms = self.close_time_ms;
        self.unpaid.retain(|_, it| it.expires_ms >= now_ms);
        let has_failed = |it: &Pending| {
            it.payment.expires_ms < now_ms || self.overtaken.contains(&it.payment.id)
        };
        let failed = self
            .pending
            .extract_if(|_, rows| rows.iter().any(has_failed));
        for it in Vec::from_iter(failed.flat_map(|(_, rows)| rows)) {
            self.settle(it.payment, PaymentStatus::Expired);
        }
    }

    fn settle(&mut self, mut payment: Payment, status: PaymentStatus) {
        payment.status = status;
        payment.ledger = (status == PaymentStatus::Confirmed).then_some(self.ledger);
        self.report_payment(&payment);
        self.added.payments.push(payment);
    }

    pub(super) fn take_freeze(&mut self, payment: Hash, place: usize, order: Freeze) {
        match order.frozen {
            true => self.frozen.insert((order.asset, order.owner)),
            false => self.frozen.remove(&(order.asset, order.owner)),
        };
        self.report_freeze(payment, place, order);
    }

    /// The customers among them.
    pub(super) fn signers_of(&self, payment: PaymentView) -> Vec<String> {
        let holders = payment.signers().filter_map(|key| self.holders.get(&key));
        holders.map(|it| it.id.clone()).collect()
    }

    pub(super) fn take(&mut self, applied: Applied) -> database::Result<()> {
        let payment = applied.payment;
        let spent = Vec::from_iter(
            payment
                .inputs()
                .filter_map(|number| self.outputs.remove(&number)),
        );
        self.overtaken
            .extend(spent.iter().filter_map(|it| it.held_by.clone()));
        let mut nets = self.add_outputs(applied, &spent);
        let pending = self.pending.remove(&applied.id).unwrap_or_default();
        let mut own = Vec::from_iter(pending.into_iter().map(|it| it.payment));
        let was_pending = !own.is_empty();
        if !was_pending {
            own = (self.hindsight.payments.remove(&applied.id)).unwrap_or_default();
        }
        if self.is_sweep(payment, &nets) && own.is_empty() {
            for (whose, net) in nets {
                *self.swept.entry(whose).or_default() += net.unsigned_abs() as u64;
            }
            return Ok(());
        } else if own.is_empty() && !self.signers_of(payment).is_empty() {
            self.unknown_spend.get_or_insert((self.ledger, applied.id));
        }
        for review in spent.iter().filter_map(|it| it.review.as_ref()) {
            self.locked.remove(review);
        }
        nets.retain(|_, amount| *amount != 0);
        self.enter_all(applied, nets, &own)?;
        for payment in own {
            match was_pending {
                true => self.settle(payment, PaymentStatus::Confirmed),
                false => self.report_payment(&payment),
            }
        }
        Ok(())
    }

    /// `own` are the firm's payments that it is.
    pub(super) fn enter_all(
        &mut self,
        applied: Applied,
        nets: Nets,
        own: &[Payment],
    ) -> database::Result<()> {
        let (payment, entered) = (applied.payment, self.added.entries.len());
        let signers = self.signers_of(payment);
        for ((customer, asset), amount) in nets {
            let own = own.iter().find(|it| it.customer == customer);
            let payer = signers.first().filter(|_| payment.signers().len() == 1);
            let first_signer = payment
                .signers()
                .next()
                .or_else(|| Some(payment.transfer()?.initiator))
                .filter(|_| amount > 0)
                .map(|it| it.address());
            let (kind, counterparty) = match (own, payer) {
                (Some(own), _) => (entry_kind(own.kind), Some(own.payee.clone())),
                _ if signers.contains(&customer) => (EntryKind::UnknownSpend, first_signer),
                (_, Some(payer)) => (EntryKind::TransferReceived, Some(payer.clone())),
                _ => (EntryKind::Deposit, first_signer),
            };
            let entry = Entry {
                customer,
                ledger: self.ledger,
                place: applied.place,
                close_time_ms: self.close_time_ms,
                asset,
                amount,
                kind,
                ledger_payment: applied.id,
                payment: own.map(|it| rows::id(&it.id)).transpose()?,
                counterparty,
                firm: own.and_then(|it| it.firm.clone()),
                reference: hex::encode(payment.reference()),
                review: None,
            };
            self.enter(applied, entry);
        }
        self.mark_reviewed(applied.outputs(), entered);
        Ok(())
    }

    pub(super) fn add_outputs(
        &mut self,
        Applied {
            payment,
            first_output,
            ..
        }: Applied,
        spent: &[Output],
    ) -> Nets {
        let mut nets = BTreeMap::new();
        let mut count = |it: &Output, sign: i128| {
            let customer = self.holders[&it.address.0].id.clone();
            *nets.entry((customer, it.money.asset)).or_default() +=
                sign * i128::from(it.money.amount);
        };
        spent.iter().for_each(|it| count(it, -1));
        for (number, it) in (first_output..).zip(payment.outputs()) {
            if self.holders.contains_key(&it.owner) {
                let money = Amount {
                    asset: it.asset,
                    amount: it.amount,
                };
                let output = Output {
                    number,
                    address: Address(it.owner),
                    money,
                    review: None,
                    held_by: None,
                };
                count(&output, 1);
                self.outputs.insert(number, output);
            }
        }
        nets
    }

    /// Another copy's sweep may take outputs that these books lack, and is then an unknown spend.
    fn is_sweep(&self, payment: PaymentView, nets: &BTreeMap<(String, AssetId), i128>) -> bool {
        let arrived = payment
            .outputs()
            .map(|it| (it.owner, it.asset, -i128::from(it.amount)));
        arrived.eq(nets
            .iter()
            .map(|((_, asset), net)| (self.upgrade.opening.head.address, *asset, *net)))
    }

    fn enter(&mut self, applied: Applied, mut entry: Entry) {
        let announced = (self.take_announcement(applied.payment, &entry))
            .or_else(|| self.hindsight.take_announcement(applied.payment, &entry));
        if let Some(it) = &announced {
            entry.firm = Some(it.firm.clone());
            entry.kind = match it.refund_of {
                Some(_) => EntryKind::RefundReceived,
                None => EntryKind::RemittanceReceived,
            };
        }
        self.quarantine(&mut entry, announced.as_ref());
        self.report_entry(&entry, announced.as_ref());
        let review = entry.review.clone();
        self.added
            .received
            .extend(announced.map(|it| Announcement { review, ..it }));
        self.added.entries.push(entry);
    }

    /// Gives the newest payment's outputs the reviews of its entries.
    fn mark_reviewed(&mut self, outputs: Range<u64>, first_entry: usize) {
        let entries = self.added.entries[first_entry..].iter();
        let reviews = HashMap::<_, _>::from_iter(
            entries.filter_map(|it| Some(((&it.customer, it.asset), it.review.as_ref()?))),
        );
        for (_, output) in self.outputs.range_mut(outputs) {
            let whose = (&self.holders[&output.address.0].id, output.money.asset);
            output.review = reviews.get(&whose).map(|id| id.to_string());
        }
    }

    /// Anyone can copy a reference. So a credit is a remittance only if it is just what was announced, from the announced
    /// payer, with nothing in return, and only once.
    fn take_announcement(&mut self, payment: PaymentView, entry: &Entry) -> Option<Announcement> {
        let announced = self.unpaid.get(&entry.reference)?;
        let is_payee = |key| {
            self.holders
                .get(&key)
                .is_some_and(|it| it.id == entry.customer)
        };
        let for_others = payment
            .outputs()
            .filter(|it| !payment.lists_signer(&it.owner));
        let is_as_announced = (
            &announced.customer,
            announced.money.asset,
            announced.money.amount.into(),
        ) == (&entry.customer, entry.asset, entry.amount)
            && payment.signers().next() == Some(announced.payer.0)
            && !payment.signers().skip(1).any(is_payee)
            && for_others.count() <= 1
            && entry.close_time_ms <= announced.expires_ms;
        if !is_as_announced
            || announced
                .refund_of
                .clone()
                .is_some_and(|id| !self.refunded.insert(id))
        {
            return None;
        }
        self.unpaid.remove(&entry.reference)
    }

    pub fn money(&self, amount: &str, code: &str) -> database::Result<trellis_books::Money> {
        self.assets
            .parse_or_zero(amount, code)
            .map(Into::into)
            .map_err(unexpected)
    }
}

/// Also under the seeds that a customer has not been moved to, since later books may have moved its money there.
async fn read_holders(
    session: &mut Session,
    upgrade: &Upgrade<'_>,
) -> database::Result<HashMap<PublicKey, Holder>> {
    let mut holders: Vec<Holder> = all(session, "SELECT * FROM old_former_addresses").await?;
    let seeds = upgrade.seeds.all();
    for present in all::<Holder>(session, "SELECT id, address, seed FROM old_customers").await? {
        let later = (0..).zip(&seeds).filter(|(seed, _)| *seed > present.seed);
        holders.extend(later.map(|(seed, keys)| Holder {
            id: present.id.clone(),
            address: Address(keys.customer(&present.id).public()),
            seed,
        }));
        holders.push(present);
    }
    Ok(holders.into_iter().map(|it| (it.address.0, it)).collect())
}

fn entry_kind(kind: PaymentKind) -> EntryKind {
    match kind {
        PaymentKind::Remittance => EntryKind::RemittanceSent,
        PaymentKind::Refund => EntryKind::RefundSent,
        PaymentKind::Exchange => EntryKind::Exchange,
        PaymentKind::Capture
        | PaymentKind::Hold
        | PaymentKind::Payment
        | PaymentKind::Sweep
        | PaymentKind::Freeze
        | PaymentKind::Thaw => EntryKind::Payment,
    }
}
