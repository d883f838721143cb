//! What the firms' logs add up to. It shares no rule with a gateway's posting, so a mistake there cannot hide itself.

use std::collections::{BTreeSet, HashMap};

use trellis_ledger::Hash;
use trellis_ledger::accounts::Outcome;

use super::log::{Deal, Fact, Swap};
use crate::check::{Findings, Promise};
use crate::gateways::record::{Credit, Event, Fate, Paid};
use crate::gateways::terms::{Customer, Firm, Holdings, Key, Money, OrderNumber, PayoutId};

#[derive(Clone, Default)]
pub struct Replay {
    /// This host's firms. Of the others, it keeps only what became of their orders.
    pub own: BTreeSet<Firm>,
    /// Of the keys that are decided for good.
    pub fates: HashMap<Key, Fate>,
    /// The number of each one's first row.
    pub payouts: HashMap<PayoutId, OrderNumber>,
    /// Each with the firm whose back end must hear of it.
    pub events: Vec<(Firm, Event)>,
    /// What each customer held after each ledger that changed that.
    pub histories: HashMap<Customer, Vec<(u64, Holdings)>>,
    /// At a firm that is only a rail, what each account has got less what it has paid. Only the pool has a history there.
    pub accounts: HashMap<Customer, Holdings>,
    /// The last ledger that had any fact.
    pub last_busy: u64,
    pub findings: Findings,
    open: HashMap<(Firm, Hash), Transfer>,
    /// Those whose fate is only a shortfall's. If a back end was told it, another fate breaks that answer.
    short: HashMap<Key, Shortfall>,
}

#[derive(Clone)]
struct Shortfall {
    ledger: u64,
    payer: Customer,
    money: Money,
}

#[derive(Clone, Default)]
struct Transfer {
    deals: Vec<Deal>,
    if_cancelled: Option<Fate>,
}

impl Replay {
    /// `deposits` are those of this host's firms, from before the first order.
    pub fn after(deposits: &[Credit]) -> Replay {
        let mut replay = Replay::default();
        for &deposit in deposits {
            replay.own.insert(deposit.payee.firm);
            replay.change(deposit.ledger, deposit.payee, deposit.money, 1);
            replay
                .events
                .push((deposit.payee.firm, Event::Deposited(deposit)));
        }
        replay
    }

    pub fn holdings(&self) -> impl Iterator<Item = (Customer, Holdings)> {
        (self.histories.iter())
            .filter_map(|(customer, history)| Some((*customer, history.last()?.1)))
    }

    pub fn apply(&mut self, ledger: u64, firm: Firm, fact: Fact) {
        self.last_busy = ledger;
        match fact {
            Fact::Deal(None, deal) => self.settle(ledger, firm, deal),
            Fact::Deal(Some(id), deal) => self.open.entry((firm, id)).or_default().deals.push(deal),
            Fact::Payout(id, first) => _ = self.payouts.insert(id, first),
            Fact::Refusal(key, fate) => self.decide(key, fate),
            Fact::Shortfall(key, payer, money) => {
                self.decide(key, Fate::InsufficientFunds);
                self.short.insert(
                    key,
                    Shortfall {
                        ledger,
                        payer,
                        money,
                    },
                );
            }
            Fact::Cancellation(id, fate) => {
                if let Some(transfer) = self.open.get_mut(&(firm, id)) {
                    transfer.if_cancelled = Some(fate);
                }
            }
            Fact::Result(id, Outcome::Repeated) => {
                self.open.get_mut(&(firm, id)).map(|it| it.deals.pop());
            }
            Fact::Result(id, outcome) => {
                let Transfer {
                    deals,
                    if_cancelled,
                } = self.open.remove(&(firm, id)).unwrap_or_default();
                for deal in deals {
                    match (outcome, deal.order) {
                        (Outcome::Settled, _) => self.settle(ledger, firm, deal),
                        (_, None) => {}
                        (Outcome::Cancelled, Some((key, _))) => if_cancelled
                            .into_iter()
                            .for_each(|fate| self.decide(key, fate)),
                        (_, Some((key, _))) => self.end(firm, key, Fate::Expired),
                    }
                }
            }
        }
    }

    fn settle(&mut self, ledger: u64, firm: Firm, deal: Deal) {
        let paid = |it: Swap| Paid {
            ledger,
            payer: it.customer,
            paid: it.gives,
            received: it.gets,
        };
        if let Some((key, swap)) = deal.order {
            self.change(ledger, swap.customer, swap.gives, -1);
            self.end(firm, key, Fate::Paid(paid(swap)));
        }
        if let Some(trade) = deal.trade {
            self.change(ledger, trade.customer, trade.gives, -1);
            self.change(ledger, trade.customer, trade.gets, 1);
            self.tell(firm, Event::Traded(paid(trade)));
        }
        if let Some((payee, money)) = deal.credit {
            self.change(ledger, payee, money, 1);
            self.tell(
                firm,
                Event::Received(Credit {
                    ledger,
                    payee,
                    money,
                }),
            );
        }
    }

    /// Unlike a refusal, this has a webhook.
    fn end(&mut self, firm: Firm, key: Key, fate: Fate) {
        self.decide(key, fate);
        self.tell(firm, Event::Ended(key, fate));
    }

    fn tell(&mut self, firm: Firm, event: Event) {
        self.events
            .extend(self.own.contains(&firm).then_some((firm, event)));
    }

    fn decide(&mut self, key: Key, fate: Fate) {
        if let Some(earlier) = self.fates.insert(key, fate)
            && !self
                .short
                .remove(&key)
                .is_some_and(|it| self.may_be_void(&it))
        {
            let what = format!("the ledger has {key:?} as {earlier:?}, and again as {fate:?}");
            self.findings.violate(Promise::PaidOnce, what);
        }
    }

    /// Whether its payer had the money by the end of its ledger. Only the host of that payer's firm can tell.
    fn may_be_void(
        &self,
        Shortfall {
            ledger,
            payer,
            money,
        }: &Shortfall,
    ) -> bool {
        let history = self
            .histories
            .get(&self.holder(*payer))
            .into_iter()
            .flatten();
        let held = history.take_while(|it| it.0 <= *ledger).last();
        !self.own.contains(&payer.firm)
            || held.is_some_and(|it| it.1[usize::from(money.asset)] >= money.amount as i64)
    }

    /// The customer who has its money.
    fn holder(&self, customer: Customer) -> Customer {
        let pool = Customer::pool(customer.firm);
        let is_pooled = self.histories.contains_key(&pool);
        if is_pooled { pool } else { customer }
    }

    fn change(&mut self, ledger: u64, customer: Customer, money: Money, sign: i64) {
        if !self.own.contains(&customer.firm) {
            return;
        }
        let holder = self.holder(customer);
        if holder == Customer::pool(customer.firm) {
            let net = self.accounts.entry(customer).or_default();
            net[usize::from(money.asset)] += sign * money.amount as i64;
        }
        let history = self.histories.entry(holder).or_default();
        let mut holdings = history.last().map_or_else(Holdings::default, |it| it.1);
        let balance = &mut holdings[usize::from(money.asset)];
        *balance += sign * money.amount as i64;
        if *balance < 0 && sign < 0 {
            let what = format!("ledger {ledger} overdraws {customer:?}");
            self.findings.violate(Promise::Balances, what);
        }
        history.pop_if(|it| it.0 == ledger);
        history.push((ledger, holdings));
    }
}
