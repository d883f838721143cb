//! The one thread that owns the wallets' books. It decides each payment as it falls due, and hands it to a client.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use indicatif::ProgressBar;
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;

use super::client::{Clients, Ending, Task};
use super::mix::Mix;
use super::order::Order;
use super::spender::{Spender, Void};
use crate::clock::{Micros, SECOND};
use crate::record::Errand;
use crate::wallets::{Coin, Wallet};
use crate::workload::{Flaw, Shape};

/// Sleeping less would cost more in wake-ups than it gains in punctuality.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);
const LONGEST_SLEEP: Duration = Duration::from_millis(5);

pub struct Dispatcher<'a> {
    pub spender: &'a mut Spender,
    pub endings: mpsc::Receiver<Ending>,
    pub rng: SmallRng,
    pub progress: ProgressBar,
    pub books: Books,
}

#[derive(Default)]
pub struct Books {
    pub errands: Vec<Errand>,
    due: u64,
    confirmed: u64,
    /// By serial: the change of unanswered payments without a rival, which `chain_pending` may claim.
    unanswered: BTreeMap<u64, Change>,
    /// By their parent's serial: payments that wait for its change.
    heirs: BTreeMap<u64, oneshot::Sender<(u64, Micros)>>,
    /// `spent_input` submissions that fell due before anything was spent.
    spent_inputs_owed: u64,
}

struct Change {
    owner: Wallet,
    coin: Coin,
    node: usize,
}

impl Books {
    /// Room that is never used is never touched, while growing would hold up the load.
    pub fn with_room_for(errands: usize) -> Books {
        Books {
            errands: Vec::with_capacity(errands),
            ..Books::default()
        }
    }
}

impl Dispatcher<'_> {
    /// Keeps the books until `due`. Even when late it books two endings, so that wallets get their money back.
    pub fn wait_for(&mut self, clients: &Clients, due: Micros) {
        let mut booked = 0;
        loop {
            let now = clients.clock.now();
            if now >= due && booked >= 2 {
                return;
            }
            match self.endings.try_recv() {
                Ok(ending) => self.book(ending),
                Err(_) if now >= due => return,
                Err(_) => {
                    self.show(now);
                    std::thread::sleep(
                        Duration::from_micros(due - now).clamp(SHORTEST_SLEEP, LONGEST_SLEEP),
                    );
                }
            }
            booked += 1;
        }
    }

    /// Keeps the books until every client is done.
    pub fn wait_for_clients(&mut self) {
        while let Ok(ending) = self.endings.recv() {
            self.book(ending);
        }
    }

    pub fn finish(self) -> Books {
        self.progress.finish_and_clear();
        self.books
    }

    pub fn dispatch(
        &mut self,
        clients: &Arc<Clients>,
        phase: usize,
        due: Micros,
    ) -> Result<(), Void> {
        let (mix, serial) = (&clients.mixes[phase], self.books.due);
        let mut node = clients.entrances.first(phase, &mut self.rng);
        let mut parent = None;
        let kind: f64 = self.rng.random();
        let chained = if kind < mix.traffic.chain_confirmed {
            self.spender.take_newest()
        } else if kind < mix.traffic.chain_confirmed + mix.traffic.chain_pending {
            self.books.unanswered.pop_last().map(|(of, change)| {
                let (heir, inheritance) = oneshot::channel();
                self.books.heirs.insert(of, heir);
                (node, parent) = (change.node, Some(inheritance));
                (change.owner, change.coin)
            })
        } else {
            None
        };
        // With nothing to chain to, as in a run's first moments, it is an ordinary payment.
        let order = match chained {
            Some((owner, coin)) => self.spender.spend_one(mix, owner, coin)?,
            None => self.spender.order(mix)?,
        };
        let rival = self.rival(mix, &order)?;
        if mix.traffic.chain_pending > 0.0
            && let Some(coin) = order
                .change()
                .filter(|coin| rival.is_none() && !Coin::is_dust(coin.amount))
        {
            self.books.unanswered.insert(
                serial,
                Change {
                    owner: order.sender,
                    coin,
                    node,
                },
            );
        }
        let spoiled_copies = self.send_invalid(clients, phase)?;
        let task = Task {
            serial,
            phase,
            due,
            node,
            order,
            rival,
            parent,
            spoiled_copies,
            seed: self.rng.random(),
        };
        tokio::spawn(clients.clone().pay(task));
        self.books.due += 1;
        Ok(())
    }

    fn rival(&mut self, mix: &Mix, order: &Order) -> Result<Option<Order>, Void> {
        let has_one = self.rng.random_bool(mix.traffic.double_spend);
        has_one
            .then(|| self.spender.spend_one(mix, order.sender, order.inputs[0]))
            .transpose()
    }

    /// Sends the invalid submissions that go with one payment, except spoiled copies of it, whose number it returns.
    fn send_invalid(&mut self, clients: &Arc<Clients>, phase: usize) -> Result<usize, Void> {
        let mix = &clients.mixes[phase];
        let (mut orders, mut spoiled_copies) = (Vec::new(), 0);
        for flaw in mix.flaws(&mut self.rng) {
            match flaw {
                Flaw::SpoiledCopy => spoiled_copies += 1,
                Flaw::SpentInput => self.books.spent_inputs_owed += 1,
                _ => orders.push((self.spender.draft(mix, Shape::PLAIN)?, flaw)),
            }
        }
        if let Some((owner, coin)) = self.spender.last_spent() {
            for _ in 0..std::mem::take(&mut self.books.spent_inputs_owed) {
                orders.push((self.spender.spend_one(mix, owner, coin)?, Flaw::SpentInput));
            }
        }
        for (order, flaw) in orders {
            let node = clients.entrances.first(phase, &mut self.rng);
            tokio::spawn(clients.clone().send_invalid(order, flaw, node, phase));
        }
        Ok(spoiled_copies)
    }

    fn book(
        &mut self,
        Ending {
            serial,
            errand,
            confirmed,
            outbid,
        }: Ending,
    ) {
        self.books.errands.push(errand);
        self.books.unanswered.remove(&serial);
        let heir = self.books.heirs.remove(&serial);
        if let Some(Order { sender, inputs, .. }) = outbid {
            inputs
                .into_iter()
                .skip(1)
                .for_each(|coin| self.spender.purses().put(sender, coin));
        }
        let Some((order, first_output)) = confirmed else {
            return;
        };
        self.books.confirmed += 1;
        self.spender.settle(&order, first_output);
        if let Some((heir, (owner, change))) = heir.zip(order.outputs(first_output).next_back()) {
            self.spender.purses().take(owner, &change);
            _ = heir.send((change.number, errand.ended));
        }
    }

    fn show(&self, now: Micros) {
        if self.progress.position() != now / SECOND {
            self.progress.set_position(now / SECOND);
            self.progress.set_message(format!(
                "{} due, {} confirmed",
                self.books.due, self.books.confirmed
            ));
        }
    }
}
