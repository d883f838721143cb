//! The numbers that were still unspent in a long, thin range, at two bytes each. A list never changes.

use std::io::{self, Read};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;

use crate::{Domain, Hash};

/// Numbers are grouped in buckets of this many, so that only their low 16 bits need keeping.
pub(super) const BUCKET: u64 = 1 << 16;
const LIST: Domain = Domain::new("trellis/spent-list");

/// Numbers here are offsets from the start of the range. A number's *rank* is how many come before it.
pub(super) struct List {
    /// For each bucket, how many numbers there are in it and before it.
    ends: Vec<[u8; 2]>,
    lows: Vec<[u8; 2]>,
    pub hash: Hash,
}

impl List {
    /// `offsets` rise, are below `span`, and are fewer than 2^16. `span` is whole buckets.
    pub fn new(span: u64, offsets: impl Iterator<Item = u64>) -> List {
        let (mut ends, mut lows) = (Vec::new(), Vec::new());
        for offset in offsets {
            ends.resize((offset / BUCKET) as usize, two_bytes(lows.len()));
            lows.push((offset as u16).to_le_bytes());
        }
        ends.resize((span / BUCKET) as usize, two_bytes(lows.len()));
        ends.shrink_to_fit();
        lows.shrink_to_fit();
        List::hashed(ends, lows)
    }

    fn hashed(ends: Vec<[u8; 2]>, lows: Vec<[u8; 2]>) -> List {
        let hash = Hash::default();
        let list = List { ends, lows, hash };
        List {
            hash: LIST.hash(&crate::encode(&list)),
            ..list
        }
    }

    /// The process's one copy of this list. A start decodes a checkpoint and two snapshots, which have nearly the same
    /// lists. Had each its own, even for a moment, the allocator would keep hundreds of megabytes that nothing uses.
    pub fn into_shared(self) -> Arc<List> {
        static LISTS: LazyLock<Mutex<HashMap<Hash, Weak<List>>>> = LazyLock::new(Mutex::default);
        let mut lists = LISTS.lock().unwrap_or_else(PoisonError::into_inner);
        if lists.len() == lists.capacity() {
            lists.retain(|_, list| list.strong_count() > 0);
        }
        let known = lists.entry(self.hash).or_default();
        let list = known.upgrade().unwrap_or_else(|| Arc::new(self));
        *known = Arc::downgrade(&list);
        list
    }

    pub fn span(&self) -> u64 {
        self.ends.len() as u64 * BUCKET
    }

    pub fn len(&self) -> usize {
        self.lows.len()
    }

    pub fn bytes(&self) -> usize {
        2 * (self.ends.len() + self.lows.len())
    }

    /// The rank of `offset`: `Ok` if it is listed, and `Err` with the rank that it would have.
    pub fn rank(&self, offset: u64) -> Result<usize, usize> {
        let bucket = (offset / BUCKET) as usize;
        let Some(end) = self.ends.get(bucket).map(number) else {
            return Err(self.len());
        };
        let start = self.ends[..bucket].last().map_or(0, number);
        self.lows[start..end]
            .binary_search_by_key(&usize::from(offset as u16), number)
            .map(|place| start + place)
            .map_err(|place| start + place)
    }

    /// Turns ranks into offsets. The ranks must rise, and none be below `first`.
    pub fn reader(&self, first: usize) -> impl FnMut(usize) -> u64 {
        let mut bucket = self.ends.partition_point(|end| number(end) <= first);
        move |rank| {
            while number(&self.ends[bucket]) <= rank {
                bucket += 1;
            }
            bucket as u64 * BUCKET + number(&self.lows[rank]) as u64
        }
    }
}

fn number(bytes: &[u8; 2]) -> usize {
    u16::from_le_bytes(*bytes).into()
}

fn two_bytes(count: usize) -> [u8; 2] {
    let count = u16::try_from(count).expect("a list has fewer than 2^16 numbers");
    count.to_le_bytes()
}

impl BorshSerialize for List {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.ends.len() as u32).serialize(writer)?;
        writer.write_all(self.ends.as_flattened())?;
        writer.write_all(self.lows.as_flattened())
    }
}

/// That the numbers rise is not checked here. The state's hash shows whether they are the right ones.
impl BorshDeserialize for List {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<List> {
        let buckets = u32::deserialize_reader(reader)?;
        let ends = read_pairs(reader, buckets as usize)?;
        let lows = read_pairs(reader, ends.last().map_or(0, number))?;
        Ok(List::hashed(ends, lows))
    }
}

/// It takes memory only as the bytes come, whatever `count` claims.
fn read_pairs(reader: &mut impl Read, count: usize) -> io::Result<Vec<[u8; 2]>> {
    let mut pairs = Vec::new();
    while pairs.len() < count {
        let before = pairs.len();
        pairs.resize(count.min(before + BUCKET as usize), [0; 2]);
        reader.read_exact(pairs[before..].as_flattened_mut())?;
    }
    Ok(pairs)
}
