//! Which node gets each of an account's appends, and when another gets a copy. It touches no socket or clock.
//!
//! A node can say that it has taken an append on, and then drop or delay it. Sending each to two nodes guards against
//! that, but both put it in the ledger, and every node must then receive it twice. So an append goes to one node, its
//! *packer*, and another, its *lookout*, is asked how far it has come. A second copy leaves only if the lookout has
//! not seen it in a batch, or later in a proposal, in time. The packer then gives way to the next node.
//!
//! Nothing here is believed for more than that. A lying lookout can cause a second copy, and only a ledger ends an append.
//!
//! Tell a [`Dispatcher`] what has happened. Then do what [`Dispatcher::poll`] returns, and poll again by [`Dispatcher::wake_ms`].

mod errand;
mod limits;
mod node;
mod parcel;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trellis_ledger::{Hash, Payment};

pub use self::errand::{Errand, Offered, Why};
use self::limits::{
    APPENDS_PER_COPY, LEAST_RESEND_MS, LONGEST_RESEND_MS, MOST_SLACK_MS, POLL_TOGETHER_MS,
    SAVED_COPIES, USUAL_WAIT_MS,
};
use self::node::{Node, Sample};
use self::parcel::{Parcel, Watch};
use crate::api::{MAX_PROGRESS_IDS, Progress};

/// One account's appends in flight, and what is known of the nodes.
pub struct Dispatcher {
    nodes: Vec<Node>,
    /// By the order in which they came, so that the oldest is first to get a node's room.
    parcels: Vec<Parcel>,
    /// When the newest append that has been accepted was signed, and how long it took.
    newest_accepted_ms: u64,
    last_wait: Sample,
    resending: Resending,
    /// How many appends have yet to pay for a copy.
    credit: u64,
}

/// When nothing is accepted, the network may only be slow. So as in TCP, one append is sent again as a probe, and the others once
/// a later one has overtaken them.
#[derive(Clone, Copy, Default)]
struct Resending {
    /// The latest time at which an append was offered that has since been accepted.
    accepted_ms: u64,
    next_probe_ms: u64,
}

impl Resending {
    fn is_overtaken(self, parcel: &Parcel) -> bool {
        parcel.round_ms.is_some_and(|it| it < self.accepted_ms)
    }

    fn due_ms(self, parcel: &Parcel, first_ms: u64) -> Option<u64> {
        let earliest_ms = self.next_probe_ms * u64::from(!self.is_overtaken(parcel));
        Some(parcel.resend_ms(first_ms)?.max(earliest_ms))
    }
}

impl Dispatcher {
    /// Of the `nodes`, the earlier are preferred.
    pub fn new(nodes: usize) -> Dispatcher {
        Dispatcher {
            nodes: vec![Node::default(); nodes],
            parcels: Vec::new(),
            newest_accepted_ms: 0,
            last_wait: Sample::default(),
            resending: Resending::default(),
            credit: SAVED_COPIES * APPENDS_PER_COPY,
        }
    }

    /// For an append that has just been signed.
    pub fn send(&mut self, now_ms: u64, id: Hash, payment: Payment) {
        self.credit = (self.credit + 1).min(SAVED_COPIES * APPENDS_PER_COPY);
        self.parcels.push(Parcel::new(now_ms, id, payment));
    }

    /// For another process's append, which is sent only if it is overdue.
    pub fn adopt(&mut self, now_ms: u64, id: Hash, payment: Payment) {
        let mut parcel = Parcel::new(now_ms, id, payment);
        (parcel.wanted, parcel.round_ms) = (0, Some(now_ms));
        self.parcels.push(parcel);
    }

    /// A ledger has accepted the append, or none can any more.
    pub fn end(&mut self, now_ms: u64, id: &Hash, was_accepted: bool) {
        let ended = self.parcels.extract_if(.., |it| it.id == *id).next();
        let Some(parcel) = ended.filter(|_| was_accepted) else {
            return;
        };
        let accepted_ms = &mut self.resending.accepted_ms;
        *accepted_ms = parcel.round_ms.unwrap_or(0).max(*accepted_ms);
        // One that was overtaken may have been lost at first, and its wait says nothing of the network.
        if parcel.began_ms >= self.newest_accepted_ms {
            self.newest_accepted_ms = parcel.began_ms;
            self.last_wait = Sample::since(parcel.began_ms, now_ms);
        }
        // Of one that was sent again, nobody knows which copy was accepted (Karn's rule).
        if let Some((packer, since_ms)) = parcel.packer.filter(|_| parcel.rounds == 0) {
            self.nodes[packer].last_wait = Sample::since(since_ms, now_ms);
        }
    }

    /// The end of an [`Errand::Offer`].
    pub fn on_offer(&mut self, now_ms: u64, node: usize, id: &Hash, offered: Offered) {
        self.nodes[node].on_offer(now_ms, offered);
        let parcel = self.parcels.iter_mut().find(|it| it.id == *id);
        if let Some(parcel) = parcel.filter(|_| offered == Offered::Refused) {
            parcel.on_refusal(now_ms, node);
        }
    }

    /// `seen` has an entry for each of the `ids`. It is empty if the lookout could not say.
    pub fn on_progress(&mut self, now_ms: u64, lookout: usize, ids: &[Hash], seen: &[Progress]) {
        if seen.len() < ids.len() {
            self.nodes[lookout].on_blindness(now_ms);
        }
        for (place, id) in ids.iter().enumerate() {
            if let Some(parcel) = self.parcels.iter_mut().find(|it| it.id == *id)
                && parcel.on_progress(lookout, seen.get(place).copied())
                && let Some((packer, since_ms)) = parcel.packer
            {
                self.nodes[packer].blame(now_ms, since_ms);
                parcel.end_watch(Some(lookout), &mut self.credit);
            }
        }
    }

    /// The requests that are due.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Errand> {
        let (slack_ms, resend_ms) = (self.slack_ms(now_ms), self.resend_ms(now_ms));
        let (mut errands, mut asked) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for parcel in &mut self.parcels {
            if (self.resending.due_ms(parcel, resend_ms)).is_some_and(|it| it <= now_ms) {
                if !self.resending.is_overtaken(parcel) {
                    self.resending.next_probe_ms = now_ms + LEAST_RESEND_MS;
                }
                for node in parcel.begin_round() {
                    self.nodes[node].pass_over(now_ms);
                }
            }
            parcel.slack_ms = parcel.slack_ms.max(slack_ms);
            if parcel.look_ms().is_some_and(|it| it <= now_ms) {
                let fit = (0..self.nodes.len()).filter(|it| parcel.may_ask(*it));
                match fit.min_by_key(|it| self.nodes[*it].rank_as_lookout(now_ms)) {
                    Some(lookout) => {
                        parcel.ask(now_ms, lookout);
                        asked.entry(lookout).or_default().push(parcel.id);
                    }
                    None => parcel.end_watch(None, &mut self.credit),
                }
            }
            if let Some(node) = next_holder(&self.nodes, parcel, now_ms) {
                self.nodes[node].on_offering();
                errands.push(parcel.offer(now_ms, node));
            }
        }
        for (node, ids) in asked {
            let requests = ids.chunks(MAX_PROGRESS_IDS).map(Vec::from);
            errands.extend(requests.map(|ids| Errand::Ask { node, ids }));
        }
        errands
    }

    /// When there may next be something to do, unless something happens first.
    pub fn wake_ms(&self, now_ms: u64) -> Option<u64> {
        let resend_ms = self.resend_ms(now_ms);
        let times = self.parcels.iter().flat_map(|it| {
            let retry_ms = it.awaits_room(self.nodes.len()).then_some(now_ms);
            [it.look_ms(), self.resending.due_ms(it, resend_ms), retry_ms]
        });
        let first_ms = times.flatten().min()?;
        Some(first_ms.max(now_ms + POLL_TOGETHER_MS))
    }

    /// How much longer than usual a packer may take. If every node is slow, the network is, and copies would only add to its
    /// load. It goes by the quickest node, which no liar can slow. One that has not been tried lately counts as quick, and so
    /// gets its turn.
    fn slack_ms(&self, now_ms: u64) -> u64 {
        let mut waits = Vec::from_iter(self.nodes.iter().map(|it| it.last_wait.at(now_ms)));
        for (packer, since_ms) in self.parcels.iter().filter_map(|it| it.packer) {
            waits[packer] = waits[packer].max(now_ms - since_ms);
        }
        // One that refuses cannot be tried, so it counts only if all do.
        let has_refused = |node: &usize| self.nodes[*node].has_just_refused(now_ms);
        let quickest = (0..waits.len()).min_by_key(|it| (has_refused(it), waits[*it]));
        let least_ms = quickest.map_or(0, |it| waits[it]);
        (2 * least_ms.saturating_sub(USUAL_WAIT_MS)).min(MOST_SLACK_MS)
    }

    fn resend_ms(&self, now_ms: u64) -> u64 {
        (2 * self.last_wait.at(now_ms)).clamp(LEAST_RESEND_MS, LONGEST_RESEND_MS)
    }
}

/// A lookout that has missed the append is known to answer, so it comes first, unless it has failed this append before.
fn next_holder(nodes: &[Node], parcel: &Parcel, now_ms: u64) -> Option<usize> {
    let is_open = |it: &usize| parcel.may_offer(now_ms, *it) && nodes[*it].has_room(now_ms);
    let has_missed_it = |it: usize| parcel.watch == Watch::Over { lookout: Some(it) };
    let open = (0..nodes.len()).filter(is_open);
    open.min_by_key(|it| {
        (
            parcel.failures.get(it),
            !has_missed_it(*it),
            nodes[*it].rank(now_ms),
        )
    })
}
