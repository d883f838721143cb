//! Which keyspace has what, and under which keys. A table that is not named here is kept like the small ones.

use trellis_books::Text;
use trellis_ledger::AssetId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// Customers, each beside its balances, and addresses.
    People,
    /// Small tables, and transfers.
    Small,
    /// What grows with every payment and stays for ever. A value is the place of its row in a file.
    Ids,
    /// Entries, events, alarms, and the beginnings of addresses.
    Lists,
    Notes,
}

impl Space {
    pub const ALL: [Space; 5] = [
        Space::People,
        Space::Small,
        Space::Ids,
        Space::Lists,
        Space::Notes,
    ];
}

/// In each keyspace, the store's records of itself sort before this, and all that tallies count sorts after it.
pub const FIRST_COUNTED: &[u8] = &[2];
pub const MARKS: &[u8] = &[0];
/// These are in [`Space::Small`].
pub const STATE: &[u8] = &[1];
pub const OPEN_TRANSFERS: &[u8] = b"-open";
/// This is in [`Space::People`].
pub const CUSTOMERS: &[u8] = b"-";
/// These are in [`Space::Lists`].
pub const EVENTS: &[u8] = b"v";
pub const ALARMS: &[u8] = b"a";
pub const PREFIXES: &[u8] = b"p";
/// So many addresses with consecutive serials have their beginnings in one value.
pub const ADDRESSES_IN_A_BLOCK: u64 = if cfg!(test) { 2 } else { 1_024 };

/// Where one table of the books is.
#[derive(Clone, Copy)]
pub struct Layout {
    name: &'static str,
    pub space: Space,
    form: Form,
}

#[derive(Clone, Copy)]
enum Form {
    /// The table's name, and the key in Borsh.
    Plain,
    /// The same with a number's high byte first, so that keys sort as numbers.
    Number,
    /// The customer with which the key begins, this tag, and the rest of the key. So one read finds all of a customer's rows.
    Customers(u8),
}

impl Layout {
    pub fn of(name: &'static str) -> Layout {
        let (space, form) = match name {
            "customers" => (Space::People, Form::Customers(b'a')),
            "balances" => (Space::People, Form::Customers(b'b')),
            "addresses" => (Space::People, Form::Plain),
            "answers" | "received" | "refusals" => (Space::Ids, Form::Plain),
            "deposits" => (Space::Small, Form::Number),
            _ => (Space::Small, Form::Plain),
        };
        Layout { name, space, form }
    }

    /// All of its keys begin with this.
    pub fn prefix(self) -> Vec<u8> {
        match self.form {
            Form::Customers(_) => CUSTOMERS.into(),
            Form::Plain | Form::Number => [self.name.as_bytes(), &[0]].concat(),
        }
    }

    pub fn key(self, encoded: &[u8]) -> Vec<u8> {
        match self.form {
            Form::Plain => [self.name.as_bytes(), &[0], encoded].concat(),
            Form::Number => self
                .prefix()
                .into_iter()
                .chain(encoded.iter().rev().copied())
                .collect(),
            Form::Customers(tag) => {
                let (length, rest) = encoded.split_first_chunk().expect("a text has its length");
                let (customer, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
                [CUSTOMERS, customer, &[0, tag], rest].concat()
            }
        }
    }

    /// Whether a key with its prefix is its own. No customer's id has a zero byte.
    pub fn owns(self, key: &[u8]) -> bool {
        match self.form {
            Form::Customers(tag) => key.iter().skip_while(|it| **it != 0).nth(1) == Some(&tag),
            Form::Plain | Form::Number => true,
        }
    }
}

/// Where an entry is in its customer's history. Its parts are those of [`Entry::cursor`](trellis_books::rows::Entry::cursor).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryCursor {
    pub ledger: u64,
    pub place: u32,
    pub asset: AssetId,
}

pub fn entries_of(customer: &Text) -> Vec<u8> {
    [b"e", customer.as_str().as_bytes(), &[0]].concat()
}

/// The newest sorts first.
pub fn entry(customer: &Text, at: EntryCursor) -> Vec<u8> {
    let mut key = entries_of(customer);
    key.extend((!at.ledger).to_be_bytes());
    key.extend((!at.place).to_be_bytes());
    key.extend((!at.asset).to_be_bytes());
    key
}

pub fn numbered(prefix: &[u8], number: u64) -> Vec<u8> {
    [prefix, &number.to_be_bytes()].concat()
}

pub fn alarm(ledger: u64, place: u32) -> Vec<u8> {
    numbered(&numbered(ALARMS, ledger), place.into())
}

pub fn note(key: &[u8]) -> Vec<u8> {
    [b"n", key].concat()
}
