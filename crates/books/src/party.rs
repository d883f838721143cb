//! Who pays or is paid.
//!
//! A firm that keeps its customers' money in a core ledger of its own has one customer here, the **pool**, and names an **account**
//! of that core in each order. Money, blocks and freezes go by the customer. Pseudonyms, daily limits, the budget for refusals and
//! erasures go by the party.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};

use crate::values::{BadText, Text};

/// Between the two ids in Borsh. No [`Text`] has it, so bytes that an earlier release could read mean what they meant then.
const SEPARATOR: char = '\u{1f}';

/// A customer, or an account in its pool. Without an account, its bytes are those of the customer's id.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Party {
    pub customer: Text,
    account: Option<Arc<Account>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Account {
    id: Text,
    key: Text,
}

impl Party {
    /// Together the ids must be shorter than [`MAX_TEXT_BYTES`](crate::MAX_TEXT_BYTES), as all that a gateway takes are.
    pub fn of_account(pool: Text, account: Text) -> Party {
        Party::checked(pool, account).expect("the ids are short")
    }

    pub fn new(customer: Text, account: Option<Text>) -> Party {
        match account {
            Some(account) => Party::of_account(customer, account),
            None => customer.into(),
        }
    }

    pub(crate) fn checked(customer: Text, id: Text) -> Result<Party, BadText> {
        let key = Text::new(format!("{customer}/{id}"))?;
        let account = Some(Arc::new(Account { id, key }));
        Ok(Party { customer, account })
    }

    pub fn account(&self) -> Option<&Text> {
        self.account.as_ref().map(|it| &it.id)
    }

    pub fn is_account(&self) -> bool {
        self.account.is_some()
    }

    /// The customer's id, or `POOL/ACCOUNT`. No customer's id has a slash.
    pub fn key(&self) -> &Text {
        self.account.as_ref().map_or(&self.customer, |it| &it.key)
    }

    /// The two ids in a [key](Party::key).
    pub fn split_key(key: &str) -> (&str, Option<&str>) {
        (key.split_once('/')).map_or((key, None), |(pool, account)| (pool, Some(account)))
    }
}

impl From<Text> for Party {
    fn from(customer: Text) -> Party {
        Party {
            customer,
            account: None,
        }
    }
}

impl fmt::Debug for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.key(), f)
    }
}

impl Serialize for Party {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(self.key(), serializer)
    }
}

impl BorshSerialize for Party {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.account() {
            None => BorshSerialize::serialize(&self.customer, writer),
            Some(id) => {
                BorshSerialize::serialize(&format!("{}{SEPARATOR}{id}", self.customer), writer)
            }
        }
    }
}

impl BorshDeserialize for Party {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Party> {
        let text = String::deserialize_reader(reader)?;
        let read = || match text.split_once(SEPARATOR) {
            None => Text::new(&*text).map(Party::from),
            Some((pool, account)) => Party::checked(Text::new(pool)?, Text::new(account)?),
        };
        read().map_err(io::Error::other)
    }
}
