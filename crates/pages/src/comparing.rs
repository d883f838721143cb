//! Finding the pages that only the folder has, and those that only the database has.

use std::collections::{BTreeMap, BTreeSet};

use crate::database::{Database, Incarnation};
use crate::failure::Failure;
use crate::folder::Folder;
use crate::page::{Lineage, PageName, Tips};

/// Both by rising names, so parents come before their children.
#[derive(Default)]
pub(crate) struct Difference {
    pub only_in_folder: BTreeSet<PageName>,
    pub only_in_database: BTreeSet<PageName>,
}

/// Walks down from the tips that only one copy has, `window` pages at a time. Whatever is below a page that both have, both
/// have too. So the walk is as long as the difference, however long the log is.
pub(crate) async fn compare(
    folder: &impl Folder,
    database: &impl Database,
    incarnation: Incarnation,
    mut open: Tips,
    window: usize,
) -> Result<Difference, Failure> {
    let mut difference = Difference::default();
    while let Some(top) = open.pop_last() {
        let here = by_name(folder.lineages(top, window).await?);
        let there = by_name(database.lineages(incarnation, top, window).await?);
        // Below the end of a list that was cut, nothing can be told.
        let cut = [&here, &there].into_iter().filter(|it| it.len() == window);
        let floor = cut.filter_map(|it| it.keys().next().copied()).max();
        for (own, other, found) in [
            (&here, &there, &mut difference.only_in_folder),
            (&there, &here, &mut difference.only_in_database),
        ] {
            for (name, parents) in own {
                if Some(*name) >= floor && !other.contains_key(name) {
                    found.insert(*name);
                    open.extend(parents);
                }
            }
        }
        open.retain(|it| Some(*it) < floor);
    }
    Ok(difference)
}

fn by_name(lineages: Vec<Lineage>) -> BTreeMap<PageName, Tips> {
    BTreeMap::from_iter(lineages.into_iter().map(|it| (it.name, it.parents)))
}
