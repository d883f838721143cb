//! What must outlast a crash, and the rule that nothing leaves before it has.
//!
//! | Module | Holds |
//! | --- | --- |
//! | [`storage`] | The traits that a store implements |
//! | [`disk`] | The part of them that a component may use |
//! | [`journal_entries`] | The vote journal as it is stored |
//! | [`vote_journal`] | The same in memory, where it is asked and added to |
//! | [`gate`] | The queue in which effects wait for their writes |

pub(crate) mod disk;
pub(crate) mod gate;
pub(crate) mod journal_entries;
pub(crate) mod storage;
pub(crate) mod vote_journal;
