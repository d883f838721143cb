//! The seals and early seals on the ledgers around the tip, for clients to wait on. Reading them costs the replica nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use trellis_ledger::trust::Roster;
use trellis_ledger::{EarlySeal, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;
use trellis_replica::Sealed;

/// How many ledgers before the tip are kept. With 130 validators that is half a megabyte. The replica bounds those after it.
pub(crate) const KEPT_LEDGERS: u64 = 32;

/// No signature here has been checked. A page may be shown only once its ledger is served.
#[derive(Clone, Default)]
pub(crate) struct RecentSeals(BTreeMap<u64, Arc<BTreeMap<PublicKey, Sealed>>>);

impl RecentSeals {
    /// Keeps one for each signer of a ledger. A seal takes the place of an early one.
    pub fn add(&mut self, tip: u64, news: Vec<Sealed>) {
        for new in news {
            let page = Arc::make_mut(self.0.entry(new.sequence).or_default());
            if !new.is_early || !page.contains_key(&new.signer) {
                page.insert(new.signer, new);
            }
        }
        self.0 = self.0.split_off(&tip.saturating_sub(KEPT_LEDGERS));
    }

    /// The validators that have signed any header of this sequence.
    pub fn signers(&self, sequence: u64, roster: &Roster) -> NodeSet {
        validators(roster, self.of(sequence))
    }

    /// Those that have signed `header`, early or not.
    pub fn signers_of(&self, header: &Header, roster: &Roster) -> NodeSet {
        validators(roster, self.on(header))
    }

    /// Those that have given it an ordinary seal.
    pub fn sealers_of(&self, header: &Header, roster: &Roster) -> NodeSet {
        validators(roster, self.on(header).filter(|it| !it.is_early))
    }

    pub fn seals(&self, header: &Header) -> Vec<Seal> {
        let seals = self.on(header).filter(|it| !it.is_early);
        Vec::from_iter(seals.map(|it| Seal {
            signer: it.signer,
            signature: it.signature,
        }))
    }

    pub fn early_seals(&self, header: &Header) -> Vec<EarlySeal> {
        let early = self.on(header).filter(|it| it.is_early);
        Vec::from_iter(early.map(|it| EarlySeal {
            signer: it.signer,
            signature: it.signature,
        }))
    }

    /// Those that `news` holds once they are enough, or else at the deadline.
    pub async fn until(
        news: &watch::Receiver<RecentSeals>,
        deadline: Instant,
        is_enough: impl Fn(&RecentSeals) -> bool,
    ) -> RecentSeals {
        let mut news = news.clone();
        loop {
            // A copy, since the replica's thread would wait for whoever holds the lock.
            let held = news.borrow_and_update().clone();
            if is_enough(&held) || !matches!(timeout_at(deadline, news.changed()).await, Ok(Ok(())))
            {
                return held;
            }
        }
    }

    fn of(&self, sequence: u64) -> impl Iterator<Item = &Sealed> {
        self.0.get(&sequence).into_iter().flat_map(|it| it.values())
    }

    fn on(&self, header: &Header) -> impl Iterator<Item = &Sealed> {
        let hash = header.hash();
        self.of(header.sequence).filter(move |it| it.header == hash)
    }
}

fn validators<'a>(roster: &Roster, sealed: impl Iterator<Item = &'a Sealed>) -> NodeSet {
    sealed
        .filter_map(|it| roster.validator(&it.signer))
        .collect()
}
