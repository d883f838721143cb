//! What has become of an item.

use trellis_ledger::Hash;

use crate::failure::Failure;
use crate::folder::Folder;
use crate::item::Sealed;
use crate::key::Epoch;
use crate::lockers::Lockers;
use crate::page::LogSecret;

/// It has no default, so that details which are gone cannot pass for none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept {
    Present(Vec<u8>),
    /// In that ledger, for good. A contact also goes when it is replaced, so a reader whose books are from before that ledger
    /// should wait for it, and read the profile again.
    Erased(Epoch),
    /// This folder lacks its page or its key. Another gateway may still put them back.
    Lost,
}

/// One for each name. The folder has every page from before the last exchange began.
pub async fn find(
    folder: &impl Folder,
    secret: &LogSecret,
    names: &[Hash],
) -> Result<Vec<Kept>, Failure> {
    let found = folder.items(names).await?;
    let locks = found.iter().flatten().filter_map(|it| it.lock.as_ref());
    let mut lockers = Lockers::read(folder, locks.map(|it| &it.customer)).await?;
    Ok(Vec::from_iter(
        (found.iter()).map(|copies| judge(copies, &mut lockers, secret)),
    ))
}

/// An item may have been kept twice, by twins or by a request that was sent again. An erasure of one copy counts for all.
fn judge(copies: &[Sealed], lockers: &mut Lockers, secret: &LogSecret) -> Kept {
    let locks = copies.iter().filter_map(|it| it.lock.as_ref());
    let ends = locks.filter_map(|it| lockers.of(&it.customer).end_of(it));
    if let Some(at) = ends.min() {
        return Kept::Erased(at);
    }
    let opened = copies.iter().find_map(|copy| match &copy.lock {
        None => copy.open(&secret.firms_key),
        Some(lock) => copy.open(&lockers.of(&lock.customer).key(lock)?.secret),
    });
    opened.map_or(Kept::Lost, |it| Kept::Present(it.text))
}
