//! Answering a peer's summary from what each component holds.

use trellis_ledger::PublicKey;

use super::Replica;
use crate::chain::LAST_WINDOWS;
use crate::context::{Class, Cost};
use crate::wire::summary::Gap;
use crate::{Halt, Summary};

impl Replica {
    pub(super) fn on_summary(&mut self, asker: PublicKey, summary: &Summary) -> Result<(), Halt> {
        let (view, first) = (self.shared.view(), summary.slot);
        let is_near = first >= view.tip().saturating_sub(view.windows(LAST_WINDOWS + 1));
        let (window, peers) = (view.window_from(first), self.shared.peers_mut());
        peers.reached(&asker, first.saturating_sub(1));
        if is_near {
            peers.is_following(&asker);
        }
        let cx = &mut self.shared.context();
        if summary.is_late {
            self.consensus.on_activity(cx, first);
            self.consensus.repeat_pledge(cx, asker, first);
            if !(summary.is_bare() && window.contains(&cx.tip())) {
                self.seals.send_tip(cx, asker);
            }
        }
        if summary.is_bare() {
            for slot in window.clone() {
                if slot > cx.tip() || cx.charge(&asker, Cost::of_a_copy(0), Class::Errands) {
                    (self.seals).serve_own(cx, self.consensus.journal(), asker, slot)?;
                }
            }
            self.consensus.repeat_to(cx, asker, window);
        } else {
            self.fill_gaps(asker, summary)?;
        }
        Ok(())
    }

    fn fill_gaps(&mut self, asker: PublicKey, summary: &Summary) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        let mut all = summary.authors_in(cx.roster());
        all.retain(|it| it.key != asker);
        let mut unheard = Vec::from_iter(all.iter().copied().filter(|it| it.is_unheard));
        unheard.retain(|it| it.key != cx.key && cx.roster().id(&asker).is_some());
        let keys = unheard.iter().map(|it| it.key).collect();
        let nodes = unheard
            .iter()
            .filter_map(|it| cx.roster().id(&it.key))
            .collect();
        // What we have been carrying is on its way.
        let carried = cx.carry(asker, keys, summary);
        unheard.retain(|it| !carried.contains(&it.key));
        let window = cx.window_from(summary.slot);
        let is_stuck = summary.slots[0].is_late;
        for (slot, theirs) in window.clone().zip(&summary.slots) {
            let is_late = theirs.is_late || is_stuck && slot <= cx.tip();
            let gap = Gap {
                asker,
                slot,
                theirs,
                is_late,
                authors: if is_late { &all } else { &unheard },
            };
            self.consensus.fill_gap(cx, self.seals.book(), &gap)?;
            self.seals.fill_gap(cx, self.consensus.journal(), &gap)?;
        }
        let authors = if is_stuck { &all } else { &unheard };
        self.consensus.send_newest(cx, asker, authors, window.end);
        self.availability.send_lanes(cx, asker, &unheard);
        // Otherwise we may lack them because our ledgers have taken them.
        if window.end > cx.tip() + 1 {
            self.availability.fetch_late(cx, asker, &summary.batches);
        }
        if is_stuck {
            self.consensus.reply_in_kind(cx, self.seals.book(), asker);
            for slot in (self.consensus).ask_further(cx, self.seals.book(), asker, summary, nodes) {
                self.seals.collect_for_a_peer(slot);
            }
        }
        Ok(())
    }
}
