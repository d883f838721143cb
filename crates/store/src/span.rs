//! The runs of segments that one packed file can hold.
//!
//! An old network has few unspent outputs in each of very many segments. So neighbouring segments are merged, four
//! spans into one, for as long as the result has no more outputs than a segment. The number of files then follows the
//! number of unspent outputs.

use std::ops::Range;

const FAN_OUT: u64 = 4;
/// A packed file gives each output's position in 32 bits, and a segment has up to 2^20.
pub(crate) const WIDEST: u64 = FAN_OUT.pow(6);

/// `width` segments from `first`, which is a multiple of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub first: u64,
    pub width: u64,
}

impl Span {
    pub fn single(segment: u64) -> Span {
        Span {
            first: segment,
            width: 1,
        }
    }

    /// The spans that have this segment, widest first.
    pub fn around(segment: u64) -> impl Iterator<Item = Span> {
        let narrower = |width: &u64| Some(width / FAN_OUT).filter(|it| *it > 0);
        std::iter::successors(Some(WIDEST), narrower).map(move |width| Span {
            first: segment - segment % width,
            width,
        })
    }

    /// The widest spans that together have all segments up to `last`.
    pub fn widest_up_to(last: u64) -> impl Iterator<Item = Span> {
        let width = WIDEST;
        (0..=last / width).map(move |at| Span {
            first: at * width,
            width,
        })
    }

    /// A single segment has none.
    pub fn parts(self) -> impl Iterator<Item = Span> {
        let width = self.width / FAN_OUT;
        let count = if width > 0 { FAN_OUT } else { 0 };
        (0..count).map(move |at| Span {
            first: self.first + at * width,
            width,
        })
    }

    pub fn end(self) -> u64 {
        self.first + self.width
    }

    pub fn segments(self) -> Range<u64> {
        self.first..self.end()
    }

    /// In the order of spans, a range that has this one and all within it, and also the wider ones that begin with it.
    pub fn within(self) -> Range<Span> {
        Span::single(self.first)..Span::single(self.end())
    }
}
