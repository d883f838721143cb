//! The one place that keeps anything from leaving a node before the write that it depends on is durable.

use std::collections::VecDeque;

/// Writes are numbered from 1 at each start, and become durable in order. So 0 stands for what a start found on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(pub u64);

/// The replica has one for its effects, and its driver has one for what it reads from the replica.
pub struct Gate<T> {
    held: VecDeque<(WriteNumber, T)>,
}

impl<T> Default for Gate<T> {
    fn default() -> Gate<T> {
        Gate {
            held: VecDeque::new(),
        }
    }
}

impl<T> Gate<T> {
    pub fn hold(&mut self, until: WriteNumber, item: T) {
        self.held.push_back((until, item));
    }

    /// What may leave once the writes up to `durable` are, in the order in which it came.
    pub fn release(&mut self, durable: WriteNumber) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || self.held.pop_front_if(|(until, _)| *until <= durable))
            .map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_leaves_before_its_write_or_overtakes_what_came_before_it() {
        let mut gate = Gate::default();
        for (write, item) in [(1, 'a'), (3, 'b'), (2, 'c'), (4, 'd')] {
            gate.hold(WriteNumber(write), item);
        }
        let released = [0, 1, 2, 3, 4].map(|it| String::from_iter(gate.release(WriteNumber(it))));
        assert_eq!(released, ["", "a", "", "bc", "d"]);
    }
}
