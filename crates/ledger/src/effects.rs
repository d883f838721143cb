//! All that a ledger did, in order, read from that ledger alone.

use crate::accounts::{Event, Note, Outcome, Transfer, read_events};
use crate::{Batch, Hash, Ledger, Output, PaymentView, PublicKey};

#[derive(Clone, Debug)]
pub enum Effect<'a> {
    /// A payment from a lane. If it has an [`action`](PaymentView::action), the ledger accepted that.
    Applied {
        payment: PaymentView<'a>,
        first_output: u64,
    },
    /// A transfer's moves were made. An `Ended` for each of its parties comes next.
    Settled {
        id: Hash,
        transfer: Transfer,
        /// Its form as a payment, which its receipt has.
        payment: PaymentView<'a>,
        first_output: u64,
    },
    /// The one result of an initiation or an authorization that `account` wrote.
    Ended {
        account: PublicKey,
        transfer: Hash,
        outcome: Outcome,
    },
    /// An output of the last `Applied` or `Settled` went to an account's balance, and is born spent.
    Credited { number: u64, output: Output },
    /// The ledger before this one expelled the account's sponsor.
    Expelled { account: PublicKey },
}

/// A leaf of the ledger's tree, with the number of its first output, or an event that is no leaf.
enum Item<'a> {
    Leaf(PaymentView<'a>, u64),
    Note(Note),
}

impl Ledger {
    /// The leaves of its tree, each with the number of its first output: the payments that it applied, and the transfers
    /// that it settled, in the order in which they took effect.
    pub fn applied(&self) -> impl Iterator<Item = (PaymentView<'_>, u64)> {
        self.items().filter_map(|item| match item {
            Item::Leaf(payment, first_output) => Some((payment, first_output)),
            Item::Note(_) => None,
        })
    }

    /// A ledger with no leaves can still have effects: entries lapse in it.
    pub fn effects(&self, network: &Hash) -> impl Iterator<Item = Effect<'_>> {
        let (network, mut last_leaf) = (*network, None);
        self.items().flat_map(move |item| {
            let (first, ended) = match item {
                Item::Leaf(payment, first_output) => {
                    last_leaf = Some((payment, first_output));
                    leaf_effects(&network, payment, first_output)
                }
                Item::Note(Note::Ended {
                    transfer,
                    outcome,
                    accounts,
                }) => (None, Some((accounts, transfer, outcome))),
                Item::Note(Note::Credited { place }) => {
                    (last_leaf.and_then(|leaf| credit(leaf, place)), None)
                }
                Item::Note(Note::Expelled { account }) => {
                    (Some(Effect::Expelled { account }), None)
                }
            };
            let ended = ended.into_iter().flat_map(|(accounts, transfer, outcome)| {
                accounts.into_iter().map(move |account| Effect::Ended {
                    account,
                    transfer,
                    outcome,
                })
            });
            first.into_iter().chain(ended)
        })
    }

    /// The rising numbers of its outputs that went to accounts.
    pub fn born_spent(&self) -> Vec<u64> {
        if self.event_bytes().is_empty() {
            return Vec::new();
        }
        let (mut numbers, mut first) = (Vec::new(), 0);
        for item in self.items() {
            match item {
                Item::Leaf(_, first_output) => first = first_output,
                Item::Note(Note::Credited { place }) => numbers.push(first + u64::from(place)),
                Item::Note(_) => {}
            }
        }
        numbers
    }

    pub(crate) fn event_bytes(&self) -> &[u8] {
        let bits = self.batches.iter().map(Batch::payment_count).sum::<usize>();
        (self.results.applied.get(bits.div_ceil(8)..)).unwrap_or_default()
    }

    fn items(&self) -> impl Iterator<Item = Item<'_>> {
        let outputs_of = |event: Event| match event {
            Event::Leaf(payment) => payment.outputs().len() as u64,
            Event::Note(_) => 0,
        };
        let created: u64 = self.merged().map(outputs_of).sum();
        let mut next = self.header.output_count.saturating_sub(created);
        self.merged().map(move |event| match event {
            Event::Leaf(payment) => {
                let first_output = next;
                next += payment.outputs().len() as u64;
                Item::Leaf(payment, first_output)
            }
            Event::Note(note) => Item::Note(note),
        })
    }

    /// The events, with each applied payment in its place among them.
    fn merged(&self) -> impl Iterator<Item = Event<'_>> {
        let mut events = read_events(self.event_bytes()).peekable();
        let mut payments = self.payments().filter(|(_, is_applied)| *is_applied);
        let mut count = 0;
        std::iter::from_fn(move || {
            if let Some((_, event)) = events.next_if(|(after, _)| *after <= count) {
                return Some(event);
            }
            count += 1;
            payments.next().map(|(payment, _)| Event::Leaf(payment))
        })
    }
}

/// The accounts whose entries for a transfer ended, and how.
type Ending = (Vec<PublicKey>, Hash, Outcome);

fn leaf_effects<'a>(
    network: &Hash,
    payment: PaymentView<'a>,
    first_output: u64,
) -> (Option<Effect<'a>>, Option<Ending>) {
    let Some(transfer) = payment.transfer() else {
        let applied = Effect::Applied {
            payment,
            first_output,
        };
        return (Some(applied), None);
    };
    let id = payment.id(network);
    let ending = (transfer.terms.parties(), id, Outcome::Settled);
    let settled = Effect::Settled {
        id,
        transfer,
        payment,
        first_output,
    };
    (Some(settled), Some(ending))
}

fn credit<'a>((payment, first_output): (PaymentView, u64), place: u8) -> Option<Effect<'a>> {
    Some(Effect::Credited {
        number: first_output + u64::from(place),
        output: payment.outputs().nth(place.into())?,
    })
}
