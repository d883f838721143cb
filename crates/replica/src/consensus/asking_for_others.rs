//! Asking further on for a laggard, when a partner cannot [answer](super::answering) its summary.
//!
//! A node asks only about its open slots. So what a laggard needs from three links away would never cross the nodes between,
//! once those have closed the slot. They therefore ask for it themselves, each of a neighbour that its own asker does not hear,
//! and only for the authors that neither hears. That set shrinks at every step, and a node that is merely down sets nothing off.

use std::collections::BTreeMap;
use std::ops::Range;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use super::Consensus;
use super::limits::{ASKING_FOR_OTHERS_GAP_MS, LAGGARD_WAITS_MS};
use crate::common::seal_book::SealBook;
use crate::context::{Class, Context, Cost};
use crate::{Message, SlotSummary, Summary};

/// When we may next ask for each peer's sake.
#[derive(Default)]
pub(super) struct AskingForOthers(BTreeMap<PublicKey, u64>);

impl Consensus {
    /// The first slot of `theirs` is late, and `asker` does not hear the `unheard`. Returns the slots that we have asked about.
    pub fn ask_further(
        &mut self,
        cx: &mut Context,
        seals: &SealBook,
        asker: PublicKey,
        theirs: &Summary,
        unheard: NodeSet,
    ) -> Range<u64> {
        let (now_ms, next_ms) = (cx.now.steady_ms, &mut self.asking_for_others.0);
        next_ms.retain(|_, at_ms| now_ms < *at_ms);
        // Where links are full, what is missing is in a queue.
        let prompt = cx.neighbours() - cx.peers.delayed_by(LAGGARD_WAITS_MS / 4);
        let (near, far) = (unheard & prompt, unheard - cx.neighbours());
        let moving = (cx.peers).coming_up_to(u64::MAX, now_ms.saturating_sub(LAGGARD_WAITS_MS));
        let is_stuck = cx.roster().id(&asker).is_some_and(|it| {
            prompt.contains(it) && (theirs.is_for_another() || !moving.contains(it))
        });
        if theirs.slot > cx.tip()
            || near.is_empty()
            || far.is_empty()
            || !is_stuck
            || next_ms.contains_key(&asker)
        {
            return 0..0;
        }
        next_ms.insert(asker, now_ms + ASKING_FOR_OTHERS_GAP_MS);
        let authors = Vec::from_iter(far.iter().map(|it| cx.key_of(it)));
        let closed = (theirs.slot..=cx.tip()).take(cx.window() as usize);
        let slots = closed.zip(&theirs.slots).map(|(slot, it)| {
            self.with_what_we_hold(SlotSummary::new(true, it.progress), seals, slot, &authors)
        });
        let mut ours = Summary::new(theirs.slot, &authors, &[], slots.collect());
        ours.is_late = false;
        let (asked, ours) = (
            ours.slot..ours.slot + ours.slots.len() as u64,
            Message::from(ours),
        );
        if !cx.charge(&asker, Cost::of(&ours), Class::Errands) {
            return 0..0;
        }
        let partner = cx.rng.pick(&Vec::from_iter(near.iter()));
        cx.send_to(partner.into_iter().collect(), ours);
        asked
    }
}
