//! One page of spent bits: a bit for every number in its range, or only for those on its list.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::list::List;
use crate::hash_many::{HashedPage, PAGE_BYTES};
use crate::{Domain, Hash};

/// How many numbers a page without a list has.
pub(super) const PAGE_BITS: u64 = 8 * PAGE_BYTES as u64;
const PAGE: Domain = Domain::new("trellis/spent-page");
const LISTED_PAGE: Domain = Domain::new("trellis/spent-listed-page");

/// Copies of a state share these, until one of them spends an output here.
#[derive(Clone)]
enum Bits {
    Unspent,
    Mixed(Arc<HashedPage>),
    Spent,
    /// A bit for each number on the list, by rank. All other numbers are spent.
    Listed(Arc<List>, Arc<[u8]>),
}

/// Numbers here are offsets from the page's first.
#[derive(Clone)]
pub(super) struct Page {
    bits: Bits,
    unspent: u64,
    hash: Option<Hash>,
}

impl Page {
    pub fn all_unspent() -> Page {
        Page::new(Bits::Unspent)
    }

    pub fn listed(list: List) -> Page {
        let bits = vec![0; list.len().div_ceil(8)];
        Page::new(Bits::Listed(list.into_shared(), bits.into()))
    }

    fn new(bits: Bits) -> Page {
        let mut page = Page {
            bits,
            unspent: 0,
            hash: None,
        };
        page.unspent = page.count_clear(0..page.rank(page.span()));
        page
    }

    /// How many numbers it covers.
    pub fn span(&self) -> u64 {
        self.list().map_or(PAGE_BITS, |list| list.span())
    }

    pub fn unspent(&self) -> u64 {
        self.unspent
    }

    pub fn list(&self) -> Option<&Arc<List>> {
        match &self.bits {
            Bits::Listed(list, _) => Some(list),
            _ => None,
        }
    }

    pub fn is_spent(&self, offset: u64) -> bool {
        let is_set = |bytes: &[u8], bit: usize| bytes[bit / 8] & 1 << (bit % 8) != 0;
        match &self.bits {
            Bits::Unspent => false,
            Bits::Mixed(page) => is_set(page.bytes(), offset as usize),
            Bits::Spent => true,
            Bits::Listed(list, bytes) => list.rank(offset).map_or(true, |bit| is_set(bytes, bit)),
        }
    }

    /// Where the bit is, if the page has one for every number.
    pub fn byte_of(&self, offset: u64) -> Option<&u8> {
        match &self.bits {
            Bits::Mixed(page) => page.bytes().get(offset as usize / 8),
            _ => None,
        }
    }

    /// Returns whether it was unspent.
    pub fn spend(&mut self, offset: u64) -> bool {
        if matches!(self.bits, Bits::Unspent) {
            self.bits = Bits::Mixed(HashedPage::new([0; PAGE_BYTES]).into());
        }
        let (byte, bit) = match &mut self.bits {
            Bits::Mixed(page) => (
                Arc::make_mut(page).byte_mut(offset as usize / 8),
                offset as usize,
            ),
            Bits::Listed(list, bytes) => match list.rank(offset) {
                Ok(bit) => (&mut Arc::make_mut(bytes)[bit / 8], bit),
                Err(_) => return false,
            },
            Bits::Unspent | Bits::Spent => return false,
        };
        let mask = 1 << (bit % 8);
        if *byte & mask != 0 {
            return false;
        }
        *byte |= mask;
        (self.unspent, self.hash) = (self.unspent - 1, None);
        if self.unspent == 0 && self.list().is_none() {
            self.bits = Bits::Spent;
        }
        true
    }

    pub fn unspent_in(&self, offsets: Range<u64>) -> impl Iterator<Item = u64> {
        let bits = self.rank(offsets.start)..self.rank(offsets.end);
        let mut reader = self.list().map(|list| list.reader(bits.start));
        let clear = self.clear_words(bits).flat_map(|(first, word)| {
            let without_lowest = |word: &u64| Some(word & word.wrapping_sub(1));
            std::iter::successors(Some(word), without_lowest)
                .take_while(|word| *word != 0)
                .map(move |word| first + word.trailing_zeros() as usize)
        });
        clear.map(move |bit| reader.as_mut().map_or(bit as u64, |offset| offset(bit)))
    }

    pub fn count_unspent(&self, offsets: Range<u64>) -> u64 {
        if offsets == (0..self.span()) {
            return self.unspent;
        }
        self.count_clear(self.rank(offsets.start)..self.rank(offsets.end))
    }

    /// How many of the page's bits are for numbers below `offset`.
    fn rank(&self, offset: u64) -> usize {
        self.list().map_or(offset as usize, |list| {
            list.rank(offset).unwrap_or_else(|rank| rank)
        })
    }

    fn count_clear(&self, bits: Range<usize>) -> u64 {
        let words = self.clear_words(bits);
        words.map(|(_, word)| u64::from(word.count_ones())).sum()
    }

    /// The bits in a range, inverted, 64 at a time. Each word comes with the position of its lowest bit.
    fn clear_words(&self, bits: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
        let (bytes, end): (&[u8], _) = match &self.bits {
            Bits::Unspent => (&[0; PAGE_BYTES], bits.end),
            Bits::Mixed(page) => (page.bytes(), bits.end),
            Bits::Listed(_, bytes) => (bytes, bits.end),
            Bits::Spent => (&[], 0),
        };
        (bits.start / 64 * 64..end).step_by(64).map(move |first| {
            let (mut word, rest) = ([0; 8], &bytes[first / 8..]);
            word[..rest.len().min(8)].copy_from_slice(&rest[..rest.len().min(8)]);
            let from_start = u64::MAX << bits.start.saturating_sub(first);
            let up_to_end = u64::MAX >> (first + 64).saturating_sub(end);
            (first, !u64::from_le_bytes(word) & from_start & up_to_end)
        })
    }

    /// Does the work of [`Page::hash`] for all of these that have a bit for every number, which is quicker together.
    pub fn hash_together(pages: &mut [Page]) {
        let changed = pages.iter_mut().filter_map(|page| match &mut page.bits {
            Bits::Mixed(bits) if page.hash.is_none() => Some((Arc::make_mut(bits), &mut page.hash)),
            _ => None,
        });
        let (mut bits, hashes): (Vec<_>, Vec<_>) = changed.unzip();
        for (held, hash) in hashes.into_iter().zip(PAGE.hash_pages(&mut bits)) {
            *held = Some(hash);
        }
    }

    pub fn hash(&mut self) -> Hash {
        *self.hash.get_or_insert_with(|| match &self.bits {
            Bits::Unspent => PAGE.hash(&[0; PAGE_BYTES]),
            Bits::Mixed(page) => PAGE.hash(page.bytes()),
            Bits::Spent => PAGE.hash(&[0xff; PAGE_BYTES]),
            Bits::Listed(list, bytes) => LISTED_PAGE.hash(&[&list.hash.0, &bytes[..]].concat()),
        })
    }
}

impl BorshSerialize for Page {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.bits {
            Bits::Unspent => 0u8.serialize(writer),
            Bits::Mixed(page) => (1u8, page.bytes()).serialize(writer),
            Bits::Spent => 2u8.serialize(writer),
            Bits::Listed(list, bytes) => {
                (3u8, &**list).serialize(writer)?;
                writer.write_all(bytes)
            }
        }
    }
}

impl BorshDeserialize for Page {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Page> {
        Ok(Page::new(match u8::deserialize_reader(reader)? {
            0 => Bits::Unspent,
            1 => Bits::Mixed(HashedPage::new(BorshDeserialize::deserialize_reader(reader)?).into()),
            2 => Bits::Spent,
            3 => {
                let list = List::deserialize_reader(reader)?;
                let mut bytes = vec![0; list.len().div_ceil(8)];
                reader.read_exact(&mut bytes)?;
                Bits::Listed(list.into_shared(), bytes.into())
            }
            _ => return Err(io::Error::other("no such kind of page")),
        }))
    }
}
