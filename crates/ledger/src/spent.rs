//! One bit for each output ever created: set once it is spent.
//!
//! The bits are hashed in pages of 16 KiB, the smallest size at which BLAKE3 runs at full speed, and only the pages
//! that a ledger touched are hashed again. A page that is wholly spent, or wholly unspent, takes no memory.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::output::array_at;
use crate::{Domain, Hash};

const PAGE_BYTES: usize = 16 * 1024;
const PAGE_BITS: u64 = 8 * PAGE_BYTES as u64;
const PAGE: Domain = Domain::new("trellis/spent-page");
const PAGES: Domain = Domain::new("trellis/spent");

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Bits {
    Unspent,
    Mixed(Box<[u8; PAGE_BYTES]>),
    Spent,
}

#[derive(Clone)]
struct Page {
    bits: Bits,
    hash: Option<Hash>,
}

#[derive(Clone, Default)]
pub struct SpentBits {
    pages: Vec<Page>,
}

impl SpentBits {
    pub fn is_spent(&self, number: u64) -> bool {
        let (page, byte, mask) = locate(number);
        match self.pages.get(page).map(|page| &page.bits) {
            None | Some(Bits::Unspent) => false,
            Some(Bits::Mixed(bytes)) => bytes[byte] & mask != 0,
            Some(Bits::Spent) => true,
        }
    }

    /// The numbers in `range` that are not spent. Runs of spent ones cost almost nothing to pass over.
    pub fn unspent_in(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let pages = range.start / PAGE_BITS..range.end.div_ceil(PAGE_BITS);
        pages
            .filter(|page| {
                !matches!(
                    self.pages.get(*page as usize),
                    Some(Page {
                        bits: Bits::Spent,
                        ..
                    })
                )
            })
            .flat_map(move |page| {
                range.start.max(page * PAGE_BITS)..range.end.min((page + 1) * PAGE_BITS)
            })
            .filter(|number| !self.is_spent(*number))
    }

    /// How many numbers [`SpentBits::unspent_in`] yields, counted a word at a time.
    pub fn count_unspent(&self, range: Range<u64>) -> u64 {
        let first_word = range.start.next_multiple_of(64).min(range.end);
        let last_word = (range.end / 64 * 64).max(first_word);
        let edges = self
            .unspent_in(range.start..first_word)
            .chain(self.unspent_in(last_word..range.end));
        let words = (first_word..last_word).step_by(64).map(|number| {
            let (page, byte, _) = locate(number);
            match self.pages.get(page).map(|page| &page.bits) {
                None | Some(Bits::Unspent) => 64,
                Some(Bits::Mixed(bytes)) => {
                    u64::from_le_bytes(array_at(&bytes[..], byte)).count_zeros()
                }
                Some(Bits::Spent) => 0,
            }
        });
        edges.count() as u64 + words.map(u64::from).sum::<u64>()
    }

    /// `number` must be below the count last given to [`SpentBits::commit`].
    pub(crate) fn spend(&mut self, number: u64) {
        let (page, byte, mask) = locate(number);
        let page = &mut self.pages[page];
        if matches!(page.bits, Bits::Unspent) {
            page.bits = Bits::Mixed(Box::new([0; PAGE_BYTES]));
        }
        if let Bits::Mixed(bytes) = &mut page.bits {
            bytes[byte] |= mask;
            page.hash = None;
        }
    }

    /// Makes room for `output_count` bits, and hashes them all.
    pub(crate) fn commit(&mut self, output_count: u64) -> Hash {
        self.pages.resize(
            output_count.div_ceil(PAGE_BITS) as usize,
            Page {
                bits: Bits::Unspent,
                hash: None,
            },
        );
        let hashes: Vec<[u8; 32]> = self.pages.iter_mut().map(|page| page.hash().0).collect();
        PAGES.hash(hashes.as_flattened())
    }

    pub(crate) fn covers(&self, output_count: u64) -> bool {
        self.pages.len() as u64 == output_count.div_ceil(PAGE_BITS)
    }
}

impl Page {
    fn hash(&mut self) -> Hash {
        *self.hash.get_or_insert_with(|| {
            if matches!(&self.bits, Bits::Mixed(bytes) if bytes.iter().all(|byte| *byte == 0xff)) {
                self.bits = Bits::Spent;
            }
            match &self.bits {
                Bits::Unspent => PAGE.hash(&[0; PAGE_BYTES]),
                Bits::Mixed(bytes) => PAGE.hash(&bytes[..]),
                Bits::Spent => PAGE.hash(&[0xff; PAGE_BYTES]),
            }
        })
    }
}

fn locate(number: u64) -> (usize, usize, u8) {
    (
        (number / PAGE_BITS) as usize,
        (number % PAGE_BITS / 8) as usize,
        1 << (number % 8),
    )
}

impl BorshSerialize for SpentBits {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.pages
            .iter()
            .map(|page| &page.bits)
            .collect::<Vec<_>>()
            .serialize(writer)
    }
}

impl BorshDeserialize for SpentBits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<SpentBits> {
        let pages = Vec::<Bits>::deserialize_reader(reader)?;
        Ok(SpentBits {
            pages: pages
                .into_iter()
                .map(|bits| Page { bits, hash: None })
                .collect(),
        })
    }
}
