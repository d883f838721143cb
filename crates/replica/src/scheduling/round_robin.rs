//! Deficit round robin (DRR), in two parts: queues that take turns, and what each firm has used of its turns.
//!
//! What a piece of work costs is known only once it is done. So a firm is served while it has credit, is charged afterwards,
//! and carries any debt into the next rounds.

use std::collections::{BTreeMap, VecDeque};

use trellis_ledger::PublicKey;
use trellis_ledger::trust::Roster;

/// Who has a share: a firm, by its admin's key, so that it gains nothing by more nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Firm(PublicKey);

impl Firm {
    /// A node that is not in the map counts as a firm of its own.
    pub fn of(roster: Option<&Roster>, node: &PublicKey) -> Firm {
        let admin = roster.and_then(|roster| Some(roster.firm(roster.id(node)?).admin));
        Firm(admin.unwrap_or(*node))
    }
}

/// Queues in the order of their next turns. None is empty.
type Ring<K, T> = VecDeque<(K, VecDeque<T>)>;

fn queue_of<K: PartialEq, T>(ring: &mut Ring<K, T>, key: K) -> &mut VecDeque<T> {
    let place = ring.iter().rposition(|it| it.0 == key).unwrap_or_else(|| {
        ring.push_back((key, VecDeque::new()));
        ring.len() - 1
    });
    &mut ring[place].1
}

/// Firms take turns, and so do the nodes of each. One node's items stay in order.
pub(super) struct RoundRobin<T>(Ring<Firm, (PublicKey, VecDeque<T>)>);

impl<T> Default for RoundRobin<T> {
    fn default() -> RoundRobin<T> {
        RoundRobin(VecDeque::new())
    }
}

impl<T> RoundRobin<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns that node's queue, which must not be left empty.
    pub fn push(&mut self, firm: Firm, node: PublicKey, item: T) -> &mut VecDeque<T> {
        let queue = queue_of(queue_of(&mut self.0, firm), node);
        queue.push_back(item);
        queue
    }

    /// Takes out all that a node has queued.
    pub fn remove(&mut self, node: &PublicKey) -> Vec<T> {
        let mut items = Vec::new();
        self.0.retain_mut(|(_, nodes)| {
            let place = nodes.iter().position(|it| it.0 == *node);
            items.extend(
                place
                    .and_then(|it| nodes.remove(it))
                    .into_iter()
                    .flat_map(|it| it.1),
            );
            !nodes.is_empty()
        });
        items
    }

    /// Takes out the items that are wanted. The rest keep their turns.
    pub fn extract(&mut self, is_wanted: impl Fn(&T) -> bool) -> Vec<T> {
        let mut items = Vec::new();
        self.0.retain_mut(|(_, nodes)| {
            nodes.retain_mut(|(_, queue)| {
                let wanted: VecDeque<T>;
                (wanted, *queue) = queue.drain(..).partition(&is_wanted);
                items.extend(wanted);
                !queue.is_empty()
            });
            !nodes.is_empty()
        });
        items
    }

    pub fn firms(&self) -> impl Iterator<Item = Firm> {
        self.0.iter().map(|it| it.0)
    }

    /// Those that have something queued.
    pub fn nodes(&self) -> impl Iterator<Item = PublicKey> {
        self.0.iter().flat_map(|it| &it.1).map(|it| it.0)
    }

    /// The next item of the next firm, from the first of its nodes that may be served.
    pub fn pop(&mut self, may_serve: impl Fn(Firm, &PublicKey) -> bool) -> Option<(Firm, T)> {
        let (place, turn) = self
            .0
            .iter()
            .enumerate()
            .find_map(|(place, (firm, nodes))| {
                Some((place, nodes.iter().position(|it| may_serve(*firm, &it.0))?))
            })?;
        let (firm, mut nodes) = self.0.remove(place)?;
        let (node, mut queue) = nodes.remove(turn)?;
        let item = queue.pop_front()?;
        nodes.extend((!queue.is_empty()).then_some((node, queue)));
        self.0.extend((!nodes.is_empty()).then_some((firm, nodes)));
        Some((firm, item))
    }
}

/// What each firm has been charged, and rounds have yet to pay off.
#[derive(Default)]
pub(super) struct Debts(BTreeMap<Firm, u64>);

impl Debts {
    pub fn of(&self, firm: Firm) -> u64 {
        self.0.get(&firm).copied().unwrap_or(0)
    }

    pub fn highest(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }

    pub fn charge(&mut self, firm: Firm, cost: u64) {
        *self.0.entry(firm).or_default() += cost;
    }

    pub fn refund(&mut self, firm: Firm, cost: u64) {
        (self.0.entry(firm)).and_modify(|debt| *debt = debt.saturating_sub(cost));
    }

    /// Begins a round.
    pub fn grant(&mut self, quantum: u64) {
        self.0.retain(|_, debt| {
            *debt = debt.saturating_sub(quantum);
            *debt > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn firms_take_turns_and_then_their_nodes_and_one_without_credit_waits() {
        let (mut queues, key) = (RoundRobin::default(), |it| PublicKey([it; 32]));
        for (firm, node) in [(1, 11), (1, 11), (1, 12), (3, 31), (2, 21), (2, 21)] {
            queues.push(Firm(key(firm)), key(node), node);
        }
        let served = std::iter::from_fn(|| Some(queues.pop(|it, _| it != Firm(key(3)))?.1));
        assert_eq!(Vec::from_iter(served), [11, 21, 12, 21, 11]);
        assert_eq!(queues.pop(|_, _| true), Some((Firm(key(3)), 31)));
    }
}
