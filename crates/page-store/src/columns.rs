//! The private log's values as SQL has them. Those that it compares are big-endian, so that their bytes sort as they do.

use std::error::Error;

use borsh::BorshDeserialize;
use trellis_books::Flight;
use trellis_ledger::{Hash, encode};
use trellis_pages::{Entry, Epoch, Lineage, PageName, Process, Stored, Tips, Twin};

pub type Bytes = Vec<u8>;
pub type Fallible<T> = Result<T, Box<dyn Error + Send + Sync>>;

pub const NAME_BYTES: usize = 24;

pub fn name_bytes(name: &PageName) -> Bytes {
    [&name.height.to_be_bytes()[..], &name.page].concat()
}

pub fn read_name(bytes: &[u8]) -> Fallible<PageName> {
    let (height, page) = bytes
        .split_first_chunk()
        .ok_or("a page's name is cut short")?;
    Ok(PageName {
        height: u64::from_be_bytes(*height),
        page: page.try_into()?,
    })
}

pub fn epoch_bytes(epoch: Epoch) -> Bytes {
    [epoch.close_time_ms, epoch.ledger]
        .map(u64::to_be_bytes)
        .concat()
}

pub fn read_epoch(bytes: &[u8]) -> Fallible<Epoch> {
    let both = u128::from_be_bytes(bytes.try_into()?);
    Ok(Epoch {
        close_time_ms: (both >> 64) as u64,
        ledger: both as u64,
    })
}

/// One after another.
pub fn tips_bytes(tips: &Tips) -> Bytes {
    tips.iter().flat_map(name_bytes).collect()
}

pub fn read_tips(bytes: &[u8]) -> Fallible<Tips> {
    bytes.chunks(NAME_BYTES).map(read_name).collect()
}

pub fn read_lineage(name: &[u8], parents: &[u8]) -> Fallible<Lineage> {
    Ok(Lineage {
        name: read_name(name)?,
        parents: read_tips(parents)?,
    })
}

pub fn read_all<T: BorshDeserialize>(bodies: &[Bytes]) -> Fallible<Vec<T>> {
    bodies.iter().map(|it| Ok(borsh::from_slice(it)?)).collect()
}

pub fn read_stored(bytes: Bytes, secrets: &[Bytes], flights: &[Bytes]) -> Fallible<Stored> {
    let secrets = secrets
        .iter()
        .filter_map(|it| it[..].try_into().ok().map(Hash));
    Ok(Stored {
        bytes,
        secrets: secrets.collect(),
        flights: read_all(flights)?,
    })
}

pub fn read_twin(process: i64, silent_ms: i64, in_step: &[u8]) -> Fallible<Twin> {
    Ok(Twin {
        process: Process(process.cast_unsigned()),
        // The database's clock may have been set back.
        silent_ms: silent_ms.unsigned_abs(),
        in_step: borsh::from_slice(in_step)?,
    })
}

/// An entry's rows, a list for each column. An empty `contact` stands for none, and an empty block for one that is forgiven.
#[derive(Default)]
pub struct Columns {
    pub key_customers: Vec<String>,
    pub key_epochs: Vec<Bytes>,
    pub key_contacts: Vec<Bytes>,
    pub key_secrets: Vec<Bytes>,
    pub ending_customers: Vec<String>,
    pub ending_epochs: Vec<Bytes>,
    pub ending_contacts: Vec<Bytes>,
    pub block_ids: Vec<String>,
    pub blocks: Vec<Bytes>,
    pub flight_ids: Vec<Bytes>,
    pub flights: Vec<Bytes>,
}

impl Columns {
    pub fn of(
        Entry {
            page,
            keys,
            flights,
            ..
        }: &Entry,
    ) -> Columns {
        let contact = |it: Option<Hash>| it.map_or_else(Vec::new, |hash| hash.0.into());
        let mut it = Columns::default();
        for key in keys {
            it.key_customers.push(key.lock.customer.to_string());
            it.key_epochs.push(epoch_bytes(key.lock.made));
            it.key_contacts.push(contact(key.lock.contact));
            it.key_secrets.push(key.secret.0.into());
        }
        for ending in &page.endings {
            it.ending_customers.push(ending.customer.to_string());
            it.ending_epochs.push(epoch_bytes(ending.scope.at));
            it.ending_contacts.push(contact(ending.scope.contact));
        }
        let owed = page.owed.iter().map(|block| (block.id(), encode(block)));
        let forgiven = page.forgiven.iter().map(|id| (id.clone(), Vec::new()));
        (it.block_ids, it.blocks) = owed.chain(forgiven).unzip();
        let row = |shared: &(Process, Flight)| (shared.1.id.0.into(), encode(shared));
        (it.flight_ids, it.flights) = flights.iter().map(row).unzip();
        it
    }
}
