//! Texts, each in the first form that it fits. A varint has its length, above two bits for that form.

use super::fields::{Decoder, Encoder};
use crate::party::Party;
use crate::values::{MAX_TEXT_BYTES, Text};

/// In small letters, with its four hyphens. It has no length.
const UUID: usize = 0;
const HEX: usize = 1;
const WORD: usize = 2;
const WHOLE: usize = 3;
/// In place of a text's head, it says that a pool's name and an account's id follow.
const ACCOUNT: u8 = 1 << 2 | UUID as u8;

/// [`HEX`] has the first 16, in four bits each, and [`WORD`] all of them in six.
const SYMBOLS: &[u8; 64] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_";
/// Each byte's place among those, or more than any.
const PLACES: [u8; 256] = {
    let (mut places, mut place) = ([u8::MAX; 256], 0);
    while place < SYMBOLS.len() {
        places[SYMBOLS[place] as usize] = place as u8;
        place += 1;
    }
    places
};
const UUID_HYPHENS: [usize; 4] = [8, 13, 18, 23];
const UUID_DIGITS: usize = 32;

fn fits(byte: &u8, bits: usize) -> bool {
    PLACES[usize::from(*byte)] >> bits == 0
}

fn is_uuid(text: &[u8]) -> bool {
    text.len() == UUID_DIGITS + UUID_HYPHENS.len()
        && UUID_HYPHENS.iter().all(|at| text[*at] == b'-')
        && text.iter().filter(|byte| fits(byte, 4)).count() == UUID_DIGITS
}

impl Encoder {
    pub fn text(&mut self, text: &Text) {
        let text = text.as_str().as_bytes();
        let head = |form| (text.len() << 2 | form) as u64;
        if is_uuid(text) {
            self.varint(UUID as u64);
            self.symbols(text.iter().filter(|byte| **byte != b'-'), 4);
        } else if text.iter().all(|byte| fits(byte, 4)) {
            self.varint(head(HEX));
            self.symbols(text.iter(), 4);
        } else if text.iter().all(|byte| fits(byte, 6)) {
            self.varint(head(WORD));
            self.symbols(text.iter(), 6);
        } else {
            self.varint(head(WHOLE));
            self.bytes.extend(text);
        }
    }

    fn symbols<'a>(&mut self, text: impl Iterator<Item = &'a u8>, bits: usize) {
        let (mut waiting, mut count) = (0, 0);
        for byte in text {
            waiting |= u16::from(PLACES[usize::from(*byte)]) << count;
            count += bits;
            if count >= 8 {
                self.bytes.push(waiting as u8);
                (waiting, count) = (waiting >> 8, count - 8);
            }
        }
        self.bytes.extend((count > 0).then_some(waiting as u8));
    }

    /// Begins a party, and returns the id that must follow. A pool is the same for all accounts, so its length need not be hidden.
    pub fn pool_of<'p>(&mut self, party: &'p Party) -> &'p Text {
        let Some(account) = party.account() else {
            return &party.customer;
        };
        self.plain(&ACCOUNT);
        self.name(&party.customer, 0);
        account
    }

    pub fn party(&mut self, party: &Party) {
        let id = self.pool_of(party);
        self.text(id);
    }

    /// A token's, a firm's or a pool's, which no customer chooses. It is spelled out once an append, and then has a number from 1 on.
    /// Three bits of `flags` go below that number.
    pub fn name(&mut self, name: &Text, flags: u8) {
        let number = self.names.get(name).copied();
        self.varint(number.unwrap_or(0) << 3 | u64::from(flags));
        if number.is_none() {
            self.text(name);
            self.names.insert(name.clone(), self.names.len() as u64 + 1);
        }
    }

    /// A flag must say whether it is empty.
    pub fn reference(&mut self, reference: &[u8]) {
        if !reference.is_empty() {
            self.varint(reference.len() as u64);
            self.bytes.extend(reference);
        }
    }
}

impl Decoder<'_> {
    pub fn text(&mut self) -> Option<Text> {
        let head = usize::try_from(self.varint()?).ok()?;
        let mut buffer = [0; MAX_TEXT_BYTES];
        let text = match (head >> 2, head & 3) {
            (0, UUID) => {
                self.symbols(&mut buffer[..UUID_DIGITS], 4)?;
                for at in UUID_HYPHENS {
                    buffer.copy_within(at..UUID_DIGITS + UUID_HYPHENS.len(), at + 1);
                    buffer[at] = b'-';
                }
                &buffer[..UUID_DIGITS + UUID_HYPHENS.len()]
            }
            (length, HEX) => self.symbols(buffer.get_mut(..length)?, 4)?,
            (length, WORD) => self.symbols(buffer.get_mut(..length)?, 6)?,
            (length, WHOLE) => self.take(length)?,
            _ => return None,
        };
        Text::new(str::from_utf8(text).ok()?).ok()
    }

    fn symbols<'t>(&mut self, text: &'t mut [u8], bits: usize) -> Option<&'t [u8]> {
        let mut packed = self.take((text.len() * bits).div_ceil(8))?.iter();
        let (mut waiting, mut count) = (0, 0);
        for byte in &mut *text {
            if count < bits {
                waiting |= usize::from(*packed.next()?) << count;
                count += 8;
            }
            *byte = SYMBOLS[waiting % (1 << bits)];
            (waiting, count) = (waiting >> bits, count - bits);
        }
        Some(text)
    }

    pub fn party(&mut self) -> Option<Party> {
        match self.rest.strip_prefix(&[ACCOUNT]) {
            None => self.text().map(Party::from),
            Some(rest) => {
                self.rest = rest;
                Party::checked(self.name()?.0, self.text()?).ok()
            }
        }
    }

    /// With its flags.
    pub fn name(&mut self) -> Option<(Text, u8)> {
        let head = usize::try_from(self.varint()?).ok()?;
        let name = match head >> 3 {
            0 => self.text().inspect(|it| self.names.push(it.clone()))?,
            number => self.names.get(number - 1)?.clone(),
        };
        Some((name, head as u8 & 7))
    }

    pub fn reference(&mut self, flag: u8) -> Option<Vec<u8>> {
        let length = self.when(flag, |input| input.varint()?.try_into().ok())?;
        Some(self.take(length.unwrap_or(0))?.into())
    }
}
