//! Which outputs are spent, in memory that follows how many are not.
//!
//! Each new output gets a bit, in pages of 131,072. Only the pages that a ledger touched are hashed again. As a network
//! ages, its unspent outputs come to lie thinly among a great many numbers. So two
//! neighbouring pages with few unspent outputs are *merged* into one, which lists those and has bits only for them.
//! Every node merges the same pages at the same ledger, and the state's hash covers the result.

mod list;
mod page;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use self::list::List;
use self::page::{PAGE_BITS, Page};
use crate::{Domain, Hash, PaymentView};

/// Two pages are merged once they have no more unspent outputs than this. So there is at most one page for every half
/// as many unspent outputs, and the lists take at most four bytes for each.
const MAX_LISTED: u64 = PAGE_BITS / 4;
const PAGES: Domain = Domain::new("trellis/spent");

#[derive(Clone, Default)]
pub struct SpentBits {
    pages: Vec<Page>,
    /// For each page, the first number after it.
    ends: Vec<u64>,
}

impl SpentBits {
    /// With all of `output_count` outputs spent but for `unspent`, which must rise.
    pub(crate) fn with_unspent(output_count: u64, unspent: impl Iterator<Item = u64>) -> SpentBits {
        let (mut bits, mut unspent) = (SpentBits::default(), unspent.peekable());
        // Those that wait for a listed page, which would begin where `bits` ends.
        let mut listed = Vec::new();
        for start in (0..=output_count).step_by(PAGE_BITS as usize) {
            let (end, before) = (start + PAGE_BITS, listed.len());
            listed.extend(std::iter::from_fn(|| unspent.next_if(|it| *it < end)));
            let is_plain = end > output_count || (listed.len() - before) as u64 > MAX_LISTED;
            if (is_plain || listed.len() as u64 > MAX_LISTED) && bits.end() < start {
                let first = bits.end();
                let offsets = listed.drain(..before).map(|number| number - first);
                bits.push(Page::listed(List::new(start - first, offsets)));
            }
            if is_plain && start < output_count {
                let (mut page, mut kept) = (Page::all_unspent(), listed.drain(..).peekable());
                (start..end.min(output_count))
                    .filter(|number| kept.next_if_eq(number).is_none())
                    .for_each(|number| _ = page.spend(number - start));
                bits.push(page);
            }
        }
        bits
    }

    pub fn is_spent(&self, number: u64) -> bool {
        let place = self.place_of(number);
        let page = self.pages.get(place);
        page.is_some_and(|page| page.is_spent(number - self.start_of(place)))
    }

    /// Brings the bits of these payments' inputs into the processor's cache. Each is a miss, and here the misses overlap.
    pub fn prefetch<'a>(&self, payments: impl Iterator<Item = PaymentView<'a>>) {
        let byte_of = |number| {
            let place = self.place_of(number);
            self.pages
                .get(place)?
                .byte_of(number - self.start_of(place))
        };
        let bytes = Vec::from_iter(payments.flat_map(PaymentView::inputs).filter_map(byte_of));
        std::hint::black_box(bytes.into_iter().fold(0, |all, byte| all | byte));
    }

    /// The numbers in `range` that are not spent. Runs of spent ones cost almost nothing to pass over.
    pub fn unspent_in(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let beyond = range.start.max(self.end())..range.end;
        self.parts_of(range)
            .flat_map(|(start, page, offsets)| page.unspent_in(offsets).map(move |it| start + it))
            .chain(beyond)
    }

    /// How many numbers [`SpentBits::unspent_in`] yields, without going through them.
    pub fn count_unspent(&self, range: Range<u64>) -> u64 {
        let beyond = range.end.saturating_sub(range.start.max(self.end()));
        let parts = self.parts_of(range);
        let counts = parts.map(|(_, page, offsets)| page.count_unspent(offsets));
        beyond + counts.sum::<u64>()
    }

    /// The size of the lists, which are most of an old network's state.
    pub fn list_bytes(&self) -> u64 {
        let lists = self.pages.iter().filter_map(Page::list);
        lists.map(|list| list.bytes() as u64).sum()
    }

    /// Returns whether it was unspent. `number` must be below the count last given to [`SpentBits::make_room`].
    pub(crate) fn spend(&mut self, number: u64) -> bool {
        let place = self.place_of(number);
        let offset = number - self.start_of(place);
        self.pages[place].spend(offset)
    }

    /// Merges the first two neighbours that are thin enough, among the pages that `output_count` outputs fill. One merge
    /// a ledger keeps up with any rate, and bounds the time that it takes.
    pub(crate) fn merge_thin_pages(&mut self, output_count: u64) {
        let is_thin = |pair: &[Page]| pair[0].unspent() + pair[1].unspent() <= MAX_LISTED;
        let full = &self.pages[..self.place_of(output_count)];
        let Some(place) = full.windows(2).position(is_thin) else {
            return;
        };
        let (start, end) = (self.start_of(place), self.ends[place + 1]);
        let offsets = self.unspent_in(start..end).map(|number| number - start);
        self.pages[place] = Page::listed(List::new(end - start, offsets));
        self.pages.remove(place + 1);
        self.ends.remove(place);
    }

    pub(crate) fn make_room(&mut self, output_count: u64) {
        while self.end() < output_count {
            self.push(Page::all_unspent());
        }
    }

    /// Makes room for `output_count` bits, and hashes them all.
    pub(crate) fn commit(&mut self, output_count: u64) -> Hash {
        self.make_room(output_count);
        Page::hash_together(&mut self.pages);
        let hashes: Vec<[u8; 32]> = self.pages.iter_mut().map(|page| page.hash().0).collect();
        PAGES.hash(hashes.as_flattened())
    }

    pub(crate) fn covers(&self, output_count: u64) -> bool {
        output_count.checked_next_multiple_of(PAGE_BITS) == Some(self.end())
    }

    fn push(&mut self, page: Page) {
        self.ends.push(self.end() + page.span());
        self.pages.push(page);
    }

    fn end(&self) -> u64 {
        self.start_of(self.pages.len())
    }

    fn start_of(&self, place: usize) -> u64 {
        self.ends[..place].last().copied().unwrap_or(0)
    }

    fn place_of(&self, number: u64) -> usize {
        // The newest pages are plain, so counting back from the end mostly spares the search.
        let from_end = self.end().saturating_sub(number).div_ceil(PAGE_BITS);
        let guess = self.ends.len().saturating_sub(from_end as usize);
        match self.ends.get(guess) {
            Some(end) if (self.start_of(guess)..*end).contains(&number) => guess,
            _ => self.ends.partition_point(|end| *end <= number),
        }
    }

    /// Each page that `range` reaches into, with its first number and the offsets in it that are in `range`.
    fn parts_of(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &Page, Range<u64>)> {
        (self.place_of(range.start)..self.pages.len()).map_while(move |place| {
            let start = self.start_of(place);
            let (from, to) = (range.start.max(start), range.end.min(self.ends[place]));
            (from < to).then(|| (start, &self.pages[place], from - start..to - start))
        })
    }
}

impl BorshSerialize for SpentBits {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.pages.serialize(writer)
    }
}

impl BorshDeserialize for SpentBits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<SpentBits> {
        let mut bits = SpentBits::default();
        for page in Vec::<Page>::deserialize_reader(reader)? {
            bits.push(page);
        }
        Ok(bits)
    }
}
