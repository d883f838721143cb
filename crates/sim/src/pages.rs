//! A file's bytes, in pages that copies share until one of them writes. A thousand machines then hold one genesis between
//! them, and a file takes no more memory for having a synced version beside its current one.

use std::ops::Range;
use std::sync::Arc;

pub const PAGE_BYTES: usize = 4 << 10;

#[derive(Clone, Default)]
pub struct Pages {
    /// `None` reads as zeros.
    pages: Vec<Option<Arc<[u8; PAGE_BYTES]>>>,
    len: usize,
}

/// For each page that these bytes of a file touch: its number, their place in it, and their place among the bytes.
fn pieces(offset: usize, len: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / PAGE_BYTES..(offset + len).div_ceil(PAGE_BYTES)).map(move |number| {
        let base = number * PAGE_BYTES;
        let (start, end) = (offset.max(base), (offset + len).min(base + PAGE_BYTES));
        (
            number,
            start - base..end - base,
            start - offset..end - offset,
        )
    })
}

impl Pages {
    pub fn len(&self) -> usize {
        self.len
    }

    fn grow_to(&mut self, len: usize) {
        self.len = self.len.max(len);
        self.pages.resize(self.len.div_ceil(PAGE_BYTES), None);
    }

    /// Grows the file if need be.
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.grow_to(offset + bytes.len());
        for (number, within, among) in pieces(offset, bytes.len()) {
            let (page, bytes) = (&mut self.pages[number], &bytes[among]);
            if page.is_some() || bytes != &[0; PAGE_BYTES][..bytes.len()] {
                let page = page.get_or_insert_with(|| Arc::new([0; PAGE_BYTES]));
                Arc::make_mut(page)[within].copy_from_slice(bytes);
            }
        }
    }

    /// False if the file ends first.
    pub fn read(&self, offset: usize, buffer: &mut [u8]) -> bool {
        let end = offset.checked_add(buffer.len());
        if end.is_none_or(|end| end > self.len) {
            return false;
        }
        for (number, within, among) in pieces(offset, buffer.len()) {
            match &self.pages[number] {
                Some(page) => buffer[among].copy_from_slice(&page[within]),
                None => buffer[among].fill(0),
            }
        }
        true
    }

    /// Takes the other's version of every page that these bytes touch.
    pub fn share(&mut self, other: &Pages, offset: usize, len: usize) {
        self.grow_to(other.len);
        for (number, ..) in pieces(offset, len) {
            self.pages[number].clone_from(&other.pages[number]);
        }
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len];
        self.read(0, &mut bytes);
        bytes
    }

    pub fn flip(&mut self, offset: usize, bits: u8) {
        let mut byte = [0];
        self.read(offset, &mut byte);
        self.write(offset, &[byte[0] ^ bits]);
    }
}
