//! Whether the books have every ledger that had closed when a request came.
//!
//! The ledger's conflict check guards only the account's own appends. Deposits, freezes, settlements and the time of day are
//! none of those, so books that lag could refuse money that has come, or pay from a balance that is frozen.
//!
//! No clock can tell that books are not behind, since the gateway's and the validators' differ. An append can: one that was
//! signed after a request came is in a ledger that closed after that. Such an append is the request's **witness**, and the
//! books are **present** for the request once they have posted it.

use trellis_ledger::Hash;
use trellis_ledger::accounts::ShortId;

use super::flight::Flight;
use crate::rows::Head;

/// Of the witnesses in flight, this many may have nothing else to record. So requests that fail cannot fill ledgers.
const MOST_PINGS: usize = 4;

/// A request's place in the order in which requests came to one process. Any books are present for the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(pub u64);

#[derive(Clone, Default)]
pub struct Presence {
    /// Books that have the ledger `proven_by` are present for the requests up to this one.
    proven: Stamp,
    proven_by: u64,
    witnesses: Vec<Witness>,
}

#[derive(Clone)]
struct Witness {
    append: Hash,
    /// The last request that is known to have come before it was signed.
    after: Stamp,
    is_ping: bool,
}

impl Presence {
    /// Takes in the witnesses that `head` has posted, and forgets those that are no longer among the `flights`.
    pub fn note(&mut self, head: &Head, flights: &[Flight]) {
        self.witnesses.retain(|it| {
            let is_posted = (head.account.as_ref()).is_some_and(|log| log.has_accepted(&it.append));
            if is_posted && it.after > self.proven {
                (self.proven, self.proven_by) = (it.after, head.last.sequence);
            }
            !is_posted && flights.iter().any(|flight| flight.id == it.append)
        });
        if head.last.sequence < self.proven_by {
            (self.proven, self.proven_by) = Default::default();
        }
    }

    /// The last request for which the books that were noted are present.
    pub fn proven(&self) -> Stamp {
        self.proven
    }

    /// The last request that has a witness, posted or in flight.
    pub fn witnessed(&self) -> Stamp {
        (self.witnesses.last()).map_or(self.proven, |it| it.after.max(self.proven))
    }

    pub fn may_ping(&self) -> bool {
        self.witnesses.iter().filter(|it| it.is_ping).count() < MOST_PINGS
    }

    pub fn add_witness(&mut self, append: Hash, after: Stamp, is_ping: bool) {
        self.witnesses.push(Witness {
            append,
            after,
            is_ping,
        });
    }
}

/// The same books and requests give the same append, so another copy may have signed a witness's bytes long ago. It therefore
/// also names an append that nobody else can have thought of. The ledger ignores a name that it does not know.
pub fn nonce(entropy: &Hash, after: Stamp) -> ShortId {
    let place = after.0.to_le_bytes();
    ShortId::of(&Hash(std::array::from_fn(|i| {
        entropy.0[i] ^ place[i % place.len()]
    })))
}
