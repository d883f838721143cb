//! Closing in on the size of a smallest set from both ends.

use super::{KeepGoing, OutOfTime, for_steps};

/// Enough for every question about a network with a top tier, at some tens of milliseconds.
const FIRST_EFFORT: u64 = 10_000;

/// What is known about the smallest set of some kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Minimum<W> {
    /// No smaller set exists.
    pub at_least: usize,
    /// The smallest set found, after its size.
    pub best: Option<(usize, W)>,
    /// The search finished: `best` is a smallest set, or there is no such set of any size.
    pub proven: bool,
}

impl<W> Minimum<W> {
    pub fn exact(&self) -> Option<usize> {
        self.best
            .as_ref()
            .filter(|_| self.proven)
            .map(|(size, _)| *size)
    }

    pub fn map<T>(self, witness: impl FnOnce(W) -> T) -> Minimum<T> {
        let Minimum {
            at_least,
            best,
            proven,
        } = self;
        Minimum {
            at_least,
            best: best.map(|(size, found)| (size, witness(found))),
            proven,
        }
    }
}

/// `find` looks for a set of at most the given size. Questions near the minimum are the hard ones, so each gets a
/// limited effort that grows, and a search that is cut short still has both bounds to show.
pub(super) fn minimize<W>(
    largest: usize,
    size: impl Fn(&W) -> usize,
    find: impl Fn(usize, KeepGoing<'_>) -> Result<Option<W>, OutOfTime>,
    keep_going: KeepGoing<'_>,
) -> Minimum<W> {
    let (mut at_least, mut best, mut effort) = (0, None::<(usize, W)>, FIRST_EFFORT);
    let mut from_below = true;
    loop {
        let too_large = best.as_ref().map_or(largest + 1, |(size, _)| *size);
        if at_least >= too_large || !keep_going() {
            return Minimum {
                at_least,
                best,
                proven: at_least >= too_large,
            };
        }
        let limit = if from_below { at_least } else { too_large - 1 };
        let within_effort = for_steps(effort);
        match find(limit, &|| within_effort() && keep_going()) {
            Ok(Some(found)) => best = Some((size(&found), found)),
            Ok(None) => at_least = limit + 1,
            Err(OutOfTime) => (from_below, effort) = (!from_below, effort.saturating_mul(2)),
        }
    }
}
