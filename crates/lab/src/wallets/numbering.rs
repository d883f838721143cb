//! Which numbers the wallets' first outputs have.

/// An output's *place* counts only the outputs that a run can spend: the first ones, and then all that it creates. In
/// a new network that is its number. In an aged one, each first output lies somewhere in a `stride` of spent numbers.
#[derive(Clone, Copy, Debug)]
pub struct Numbering {
    /// How many first outputs there are.
    pub count: u64,
    stride: u64,
}

impl Numbering {
    /// Among about `numbers`, or side by side if that is too few.
    pub fn new(count: u64, numbers: u64) -> Numbering {
        let stride = (numbers / count.max(1)).max(1);
        Numbering { count, stride }
    }

    /// The number of the first output that the run creates.
    pub fn end(self) -> u64 {
        self.count * self.stride
    }

    pub fn number_of(self, place: u64) -> u64 {
        match place.checked_sub(self.count) {
            None => place * self.stride + (scramble(place) >> 16) % self.stride,
            Some(later) => self.end() + later,
        }
    }

    /// `None` for an output that was spent before the run.
    pub fn place_of(self, number: u64) -> Option<u64> {
        match number.checked_sub(self.end()) {
            None => Some(number / self.stride).filter(|place| self.number_of(*place) == number),
            Some(later) => Some(self.count + later),
        }
    }
}

pub(super) const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) fn scramble(word: u64) -> u64 {
    (0..3).fold(word, |word, _| {
        (word ^ (word >> 29)).wrapping_add(1).wrapping_mul(GOLDEN)
    })
}
