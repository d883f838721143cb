//! A page, and its bytes.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::{Anchor, Block};
use trellis_ledger::{Domain, Hash, encode};

use crate::item::Sealed;
use crate::key::{Ending, Lock};

const FROM_SEED: Domain = Domain::new("trellis/pages-from-seed");
const TAG: Domain = Domain::new("trellis/page-tag");

/// A page is higher than all its parents, and the rest of its name is random. So a turn knows its page's name before it decides
/// anything, and each of its appends can name the very page that has its details.
pub type PageName = Anchor;

pub type Tips = BTreeSet<PageName>;

/// What only the firm's gateways know, and its database does not.
#[derive(Clone)]
pub struct LogSecret {
    tags: Hash,
    pub(crate) firms_key: Hash,
}

impl LogSecret {
    pub fn from_seed(first_seed: &[u8; 32]) -> LogSecret {
        LogSecret {
            tags: FROM_SEED.hash_of(&(first_seed, "tags")),
            firms_key: FROM_SEED.hash_of(&(first_seed, "items")),
        }
    }

    fn tag(&self, body: &[u8]) -> Hash {
        TAG.hash_parts(&[&self.tags.0, body])
    }
}

/// A page's place in the graph.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub name: PageName,
    pub parents: Tips,
}

impl Lineage {
    /// Call it for parents before their children.
    pub fn add_to(&self, tips: &mut Tips) {
        tips.retain(|it| !self.parents.contains(it));
        tips.insert(self.name);
    }
}

/// All that it has gives the same state in any order, and if it is taken twice.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub lineage: Lineage,
    pub items: Vec<Sealed>,
    /// The keys that were made for it. Their secrets travel beside it.
    pub locks: Vec<Lock>,
    pub endings: Vec<Ending>,
    /// Blocks that have been asked for, which every twin must put ahead of all else.
    pub owed: Vec<Block>,
    /// The ids of those that are over.
    pub forgiven: Vec<String>,
}

impl Page {
    pub(crate) fn is_empty(&self) -> bool {
        self.items.len() + self.endings.len() + self.owed.len() + self.forgiven.len() == 0
    }

    /// Where in the page's bytes each item is, so that a folder can read one without the rest.
    pub fn item_ranges(&self) -> impl Iterator<Item = (Hash, Range<usize>)> {
        fn length(part: &impl BorshSerialize) -> usize {
            borsh::object_length(part).expect("no page has 4 GB")
        }
        let mut end = length(&self.lineage) + size_of::<u32>();
        self.items.iter().map(move |item| {
            let start = end;
            end += length(item);
            (item.name, start..end)
        })
    }

    /// They end in a keyed hash, so whoever can write to the database can make a page go missing, but cannot change or add one.
    pub(crate) fn to_bytes(&self, secret: &LogSecret) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.extend(secret.tag(&bytes).0);
        bytes
    }

    /// `None` unless a gateway of the firm wrote just these bytes.
    pub fn from_bytes(bytes: &[u8], secret: &LogSecret) -> Option<Page> {
        let (body, tag) = bytes.split_last_chunk()?;
        (secret.tag(body) == Hash(*tag)).then(|| borsh::from_slice(body).ok())?
    }
}
