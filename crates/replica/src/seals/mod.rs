//! Sending our seal, and collecting everyone's. A seal is a validator's signature on a ledger's header.
//!
//! Seals do four jobs. They make receipts. They prove history to a node that is behind. They tell who is present. And
//! to a node still in the slot, a seal is as good as its signer's acceptance.

mod commits;
mod limits;
mod map_changes;
mod serving;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, Header, PublicKey, Seal, Signature};

use self::limits::{RECEIPT_REQUEST_GAP_MS, SAVE_INTERVAL_MS};
use self::map_changes::MapChanges;
use crate::common::seal_book::{KEPT_WINDOWS, SealBook};
use crate::context::{Class, Context, Cost, Relayed, View};
use crate::{Effect, Evidence, Halt, Message, Sealed};

pub(crate) struct Seals {
    book: SealBook,
    map_changes: MapChanges,
    saved_ms: u64,
    /// When clients may next make us ask our peers for seals.
    next_receipt_request_ms: u64,
}

/// Whether clients may be waiting for its proof, now or soon.
fn is_near_the_tip(view: &View, sequence: u64) -> bool {
    sequence.abs_diff(view.tip()) <= view.windows(KEPT_WINDOWS)
}

/// What a seal from a peer turned out to be.
pub(crate) enum Received {
    /// The first of its signer on that ledger. It is kept.
    New,
    /// Its signer seems to have sealed another header too. Neither signature need have been checked.
    Contradiction(Evidence),
    Ignored,
}

impl Seals {
    pub fn new(view: &View) -> Seals {
        Seals {
            book: SealBook::default(),
            map_changes: MapChanges::load(view),
            saved_ms: 0,
            next_receipt_request_ms: 0,
        }
    }

    /// Whether we collect seals on this ledger at all.
    pub fn accepts(&self, view: &View, sequence: u64) -> bool {
        self.book.accepts(view, sequence)
    }

    /// Takes in one seal on `header`, whose hash is `hash`, and passes it on.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        header: &Header,
        hash: Hash,
        seal: &Seal,
    ) -> Received {
        let message = || Message::Seals {
            header: header.clone(),
            seals: vec![*seal],
        };
        let is_direct = seal.signer == *from;
        if !self.may_seal(cx, header.sequence, &seal.signer) {
            // It may have been a validator under the map that an asker is still at.
            if is_direct {
                cx.pass_on(from, from, 0, message);
            }
            return Received::Ignored;
        }
        let may_be_change = header.sequence > cx.tip() && header.trust_map != cx.roster().hash();
        let is_signed = |view: &View| seal.is_for(view.network, header);
        if let Some((sealed, held)) = self.book.held(header.sequence, &seal.signer) {
            if sealed == header {
                return Received::Ignored;
            }
            let pair = [(sealed.clone(), held), (header.clone(), *seal)];
            // The only proof of a change of the map may need a liar's seal, which its seal on a rival must not keep out.
            if may_be_change
                && self.book.count(header) > self.book.count(sealed)
                && cx.check_relayed(from, &seal.signer, Relayed::Proof, is_signed)
            {
                self.book.insert(header, hash, *seal);
            }
            return Received::Contradiction(Evidence::Seals(Box::new(pair)));
        }
        let relayed = match header.sequence > cx.tip() || self.book.needs(cx, header.sequence) {
            true => Relayed::Proof,
            false => Relayed::Stale,
        };
        // As with statements, the link vouches for a peer's own seal. Whoever gets it from us checks it. But we may
        // close a change of the map on its seals, and must then be able to prove it to others.
        let is_vouched =
            is_direct && !may_be_change || cx.check_relayed(from, &seal.signer, relayed, is_signed);
        if !is_vouched {
            return Received::Ignored;
        }
        self.book.insert(header, hash, *seal);
        cx.pass_on(from, &seal.signer, 0, message);
        if is_near_the_tip(cx, header.sequence) {
            cx.emit(Effect::Sealed(Sealed {
                sequence: header.sequence,
                header: hash,
                signer: seal.signer,
                signature: seal.signature,
                is_early: false,
            }));
        }
        Received::New
    }

    /// Only clients have a use for an early seal, and they check it.
    pub fn receive_early(
        &self,
        cx: &mut Context,
        signer: PublicKey,
        sequence: u64,
        header: Hash,
        signature: Signature,
    ) {
        if cx.roster().validator(&signer).is_some() && is_near_the_tip(cx, sequence) {
            cx.emit(Effect::Sealed(Sealed {
                sequence,
                header,
                signer,
                signature,
                is_early: true,
            }));
        }
    }

    /// A ledger that changes the map is sealed by the validators of the old one, and an old ledger by keys that may
    /// have been retired since.
    fn may_seal(&self, view: &View, sequence: u64, key: &PublicKey) -> bool {
        let mut rosters = [&view.membership.roster, view.chain.tip_roster()]
            .into_iter()
            .chain(self.book.roster_of(sequence));
        rosters.any(|roster| roster.validator(key).is_some())
    }

    pub fn book(&self) -> &SealBook {
        &self.book
    }

    /// A peer has announced its tip. If that is not on our chain, we collect the seals on it, however far back it is.
    pub fn compare_tips(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        theirs: &Header,
    ) -> Result<(), Halt> {
        // Seals near our tip are collected anyway. Further back, the comparison costs a read of the disk.
        let is_affordable = self.accepts(cx, theirs.sequence)
            || theirs.sequence < cx.tip() && cx.charge(&from, Cost::SIGNATURE, Class::Errands);
        let request = Message::WantSeals(theirs.sequence);
        if is_affordable
            && cx.chain.rival_of(theirs)?.is_some()
            // The answer may bring another tip, so the sender pays now for all the seals that it could hold.
&& cx.charge(&from, Cost::of_checking_singly(cx.roster().node_count()), Class::Errands)
        {
            self.book.want(theirs.sequence);
            cx.send(from, request);
            // If its chain has stopped, the seals on the last window may never be complete.
            let earlier = theirs.sequence.min(cx.tip()).saturating_sub(cx.window());
            if cx.window() > 1 && earlier > 0 {
                self.book.want(earlier);
                cx.send(from, Message::WantSeals(earlier));
            }
        }
        Ok(())
    }

    /// All the seals that we hold on a ledger that we applied, in memory or in the log.
    pub fn on_our_ledger(&self, view: &View, sequence: u64) -> Result<Vec<Seal>, Halt> {
        let Some(header) = view.chain.header(sequence)? else {
            return Ok(Vec::new());
        };
        let in_memory = self
            .book
            .on(sequence)
            .filter(|(sealed, _)| **sealed == header)
            .map(|(_, seal)| seal);
        let all = view
            .chain
            .seals(sequence)?
            .into_iter()
            .chain(in_memory)
            .chain(self.own_seal(view, &header));
        let by_signer: BTreeMap<PublicKey, Seal> = all.map(|seal| (seal.signer, seal)).collect();
        Ok(by_signer.into_values().collect())
    }

    /// `None` if we were no validator for that ledger.
    pub fn own_seal(&self, view: &View, header: &Header) -> Option<Seal> {
        self.may_seal(view, header.sequence, &view.key)
            .then(|| self.sign(view, header))
    }

    fn sign(&self, view: &View, header: &Header) -> Seal {
        match self.book.held(header.sequence, &view.key) {
            Some((sealed, seal)) if sealed == header => seal,
            _ => Seal::sign(view.network, &view.config.key, header),
        }
    }

    /// Keeps the seals on a ledger that catching up tries to prove, however far it is from the tip.
    pub fn collect_proof_of(&mut self, sequence: u64) {
        self.book.add_proving(sequence);
    }

    /// Keeps the seals on an old ledger for a while, so that they can be passed on.
    pub fn collect_for_a_peer(&mut self, sequence: u64) {
        self.book.want(sequence);
    }

    /// Returns whether it asked.
    pub fn request_for_receipt(
        &mut self,
        cx: &mut Context,
        sequence: u64,
        roster: Arc<Roster>,
    ) -> bool {
        let is_due = cx.now.steady_ms >= self.next_receipt_request_ms;
        if is_due {
            self.next_receipt_request_ms = cx.now.steady_ms + RECEIPT_REQUEST_GAP_MS;
            self.book.want_under(sequence, Some(roster));
            self.request(cx, sequence);
            self.request_from_outsiders(cx, sequence);
        }
        is_due
    }

    /// A proof takes a quorum. Every quorum has one among the voters, whom we need not trust directly.
    pub fn request_for_proof(&mut self, cx: &mut Context, sequence: u64) {
        self.request(cx, sequence);
        let others = cx.membership.federation.voters() - cx.membership.trusted();
        cx.send_to(others, Message::WantSeal(sequence));
    }

    /// The same in half the bytes: each is asked for its own seal, and only `holder` for all that it has.
    pub fn request_sparingly(&mut self, cx: &mut Context, holder: PublicKey, sequence: u64) {
        self.book.want(sequence);
        let signers = cx.membership.federation.voters() | cx.membership.trusted();
        cx.send_to(signers, Message::WantSeal(sequence));
        cx.send(holder, Message::WantSeals(sequence));
    }

    /// Asks the validators of `later`, which is our map with some keys replaced, that our map does not have.
    pub fn request_from_successors(&mut self, cx: &mut Context, sequence: u64, later: Arc<Roster>) {
        for key in later.validators().iter().map(|node| later.key(node)) {
            if cx.roster().validator(&key).is_none() && cx.peers.is_linked(&key) {
                cx.send(key, Message::WantSeal(sequence));
            }
        }
        self.book.want_under(sequence, Some(later));
    }

    /// Asks those whom we trust for their seals on a ledger.
    fn request(&mut self, cx: &mut Context, sequence: u64) {
        self.book.want(sequence);
        // One more peer, drawn afresh, in case those are out of reach or we have no quorum set yet.
        let others: Vec<PublicKey> = cx.peers.keys_at_least(sequence).collect();
        if let Some(other) = cx.rng.pick(&others) {
            cx.send(other, Message::WantSeals(sequence));
        }
        let asked = if cx.membership.me.is_some() {
            cx.membership.trusted()
        } else {
            cx.peers.linked()
        };
        cx.send_to(asked, Message::WantSeals(sequence));
        cx.wake_at(cx.now.steady_ms);
    }

    /// Appends new seals to the log now and then, and whenever it is about to be synced anyway.
    pub fn save(&mut self, cx: &mut Context) -> Result<(), Halt> {
        if cx.now.steady_ms < self.saved_ms + SAVE_INTERVAL_MS && !cx.disk.will_sync() {
            return Ok(());
        }
        self.save_now(cx)
    }

    pub fn save_now(&mut self, cx: &mut Context) -> Result<(), Halt> {
        self.saved_ms = cx.now.steady_ms;
        for sequence in self.book.unsaved_up_to(cx.tip()) {
            if let Some(header) = cx.chain.header(sequence)? {
                self.save_on(cx, &header)?;
            }
        }
        self.book.prune(cx);
        Ok(())
    }

    pub fn save_on(&mut self, cx: &mut Context, header: &Header) -> Result<(), Halt> {
        let mut seals = self.book.take_unsaved(header);
        // We forget which seals of an old ledger we saved, so a liar could make us append the same ones again and again.
        if !seals.is_empty() && header.sequence + cx.windows(KEPT_WINDOWS) < cx.tip() {
            let saved = cx.chain.history().seals_at_hand(header.sequence)?;
            seals.retain(|seal| saved.iter().all(|saved| saved.signer != seal.signer));
        }
        if header.sequence > 0 && !seals.is_empty() {
            cx.disk.append_seals(header.sequence, &seals)?;
        }
        Ok(())
    }
}
