//! Noticing that the ledger has forked. That takes more faults than the margin allows, or a bug, and no node can tell
//! which chain is right. So one that holds the proof records it and stops, until its operator gives it an empty folder.

use trellis_ledger::{Header, PublicKey};

use crate::peers::Cost;
use crate::{Fork, Halt, JournalEntry, Message, Now, Replica};

impl Replica {
    /// Our own header, if it shows that `theirs` is of another chain.
    fn rival_of(&self, theirs: &Header) -> Result<Option<Header>, Halt> {
        let tip = self.state.tip();
        Ok(if theirs.sequence <= tip.sequence {
            self.header(theirs.sequence)?.filter(|ours| ours != theirs)
        } else {
            (theirs.sequence == tip.sequence + 1 && theirs.parent != tip.hash())
                .then(|| tip.clone())
        })
    }

    /// A peer has announced its tip. If that is not on our chain, we collect the seals on it, however far back it is.
    pub(crate) fn compare_tips(
        &mut self,
        now: Now,
        from: PublicKey,
        theirs: &Header,
    ) -> Result<(), Halt> {
        // Seals near our tip are collected anyway. Further back, the comparison costs a read of the disk.
        let is_affordable = self.seals.takes(self.tip(), theirs.sequence)
            || theirs.sequence < self.tip()
                && self.peers.charge_if_spare(now, &from, Cost::SIGNATURE);
        let request = Message::WantSeals(theirs.sequence);
        if is_affordable
            && self.rival_of(theirs)?.is_some()
            && self.peers.charge_if_spare(now, &from, Cost::of(&request))
        {
            self.seals.want(theirs.sequence);
            self.send(from, request);
        }
        Ok(())
    }

    /// Stops if the seals that we hold at `sequence` prove a ledger of another chain.
    pub(crate) fn check_for_fork(&mut self, sequence: u64) -> Result<(), Halt> {
        let Some(fork) = self.find_fork(sequence)? else {
            return Ok(());
        };
        let halt = fork.halt();
        self.memory.record(JournalEntry::Fork(Box::new(fork)));
        self.storage.sync_log()?;
        self.memory.write(&mut *self.storage)?;
        Err(halt)
    }

    fn find_fork(&self, sequence: u64) -> Result<Option<Fork>, Halt> {
        for theirs in self.seals.headers(sequence) {
            if let Some(ours) = self.rival_of(theirs)?
                && self.is_convinced_by(&self.seals.sealers(theirs, &self.seat.roster))
            {
                let seals = self
                    .seals
                    .on(sequence)
                    .filter(|(sealed, _)| *sealed == theirs);
                let seals = seals.map(|(_, seal)| seal).collect();
                return Ok(Some(Fork {
                    ours,
                    theirs: theirs.clone(),
                    seals,
                }));
            }
        }
        Ok(None)
    }
}
