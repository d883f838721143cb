//! Fetching the parts of a proved snapshot: first its manifest, then its state, then the outputs that the store lacks.
//! The hash of each is known before it is asked for, so a bad one names its sender.

use std::collections::BTreeMap;

use trellis_ledger::snapshot::{Manifest, Part, Snapshot, part_hash};
use trellis_ledger::{PublicKey, State};

use super::search::Search;
use crate::context::{Context, View};
use crate::recovery::limits::SNAPSHOT_STALL_MS;
use crate::recovery::resolver::{Ask, Resolver};
use crate::recovery::sources::Sources;
use crate::{CatchUpStatus, Halt, HistoryRequest, Now, SnapshotProgress};

pub(super) enum Outcome {
    Unfinished,
    /// Its state shows that this ledger changed the map, and we have not followed the changes that far.
    PastAChange(u64),
    /// The store has all of the snapshot, and will start from it.
    Stored,
}

pub(super) struct Fetch {
    snapshot: Snapshot,
    /// Empty until it has come.
    manifest: Manifest,
    pieces: BTreeMap<u32, Vec<u8>>,
    parts: Resolver<Part>,
    parts_done: u64,
    from: u64,
    began_ms: u64,
    last_part_ms: u64,
}

impl Fetch {
    pub fn new(view: &View, snapshot: Snapshot) -> Fetch {
        let mut parts = Resolver::new();
        parts.want([Part::Manifest]);
        Fetch {
            snapshot,
            manifest: Manifest::default(),
            pieces: BTreeMap::new(),
            parts,
            parts_done: 0,
            from: view.tip(),
            began_ms: view.now.steady_ms,
            last_part_ms: view.now.steady_ms,
        }
    }

    pub fn sequence(&self) -> u64 {
        self.snapshot.header.sequence
    }

    pub fn has_stalled(&self, now: Now, search: Option<&Search>, sources: &Sources) -> bool {
        now.steady_ms >= self.last_part_ms + SNAPSHOT_STALL_MS
            && sources
                .downlink
                .reprieve_ms(now, self.last_part_ms)
                .is_none()
            || search.is_some_and(|it| it.is_withdrawn(&self.snapshot))
    }

    pub fn forget_requests_to(&mut self, peer: &PublicKey) {
        self.parts.forget_requests_to(peer);
    }

    pub fn step(&mut self, cx: &mut Context, search: &Search, sources: &mut Sources) {
        let sequence = self.sequence();
        self.parts.step(cx, sources, |part| {
            let holders = search.holders(&self.snapshot).copied().collect();
            Ask::small(HistoryRequest::SnapshotPart { sequence, part }, holders)
        });
    }

    /// Every change of the map up to ledger `followed_to` is proved to us.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        sources: &mut Sources,
        from: PublicKey,
        part: Part,
        bytes: Vec<u8>,
        followed_to: u64,
    ) -> Result<Outcome, Halt> {
        if !self.parts.pieces().any(|it| it == part) {
            return Ok(Outcome::Unfinished);
        }
        let expected = match part {
            Part::Manifest => Some(self.snapshot.manifest),
            _ => self.manifest.hash_of(part),
        };
        let is_sound = expected == Some(part_hash(&bytes));
        if !self.parts.receive(cx.now, sources, from, part, is_sound) {
            return Ok(Outcome::Unfinished);
        }
        (self.parts_done, self.last_part_ms) = (self.parts_done + 1, cx.now.steady_ms);
        if let Some(state) = self.keep(cx, part, bytes)? {
            let last_change = state.map_changes().last().map(|(it, _)| it.sequence);
            if let Some(change) = last_change.filter(|it| *it > followed_to) {
                return Ok(Outcome::PastAChange(change));
            }
            let chunks = cx.disk.begin_snapshot(&state, &self.manifest)?;
            self.parts.want(chunks.into_iter().map(Part::Chunk));
        }
        if self.parts.pieces_left() > 0 {
            return Ok(Outcome::Unfinished);
        }
        cx.disk
            .finish_snapshot(self.encoded_contents(), self.manifest.clone())?;
        Ok(Outcome::Stored)
    }

    /// Keeps a part that has the right hash, and adds those that it leads to. Returns the state if that completes it.
    fn keep(
        &mut self,
        cx: &mut Context,
        part: Part,
        bytes: Vec<u8>,
    ) -> Result<Option<State>, Halt> {
        let unsound = Halt::UnsoundSnapshot(self.sequence());
        match part {
            Part::Manifest => {
                let manifest: Option<Manifest> = borsh::from_slice(&bytes).ok();
                self.manifest = manifest.filter(|it| !it.pieces.is_empty()).ok_or(unsound)?;
                self.parts
                    .want((0..self.manifest.pieces.len() as u32).map(Part::Piece));
            }
            Part::Piece(index) => {
                self.pieces.insert(index, bytes);
                if self.pieces.len() == self.manifest.pieces.len() {
                    let state = borsh::from_slice(&self.encoded_contents()).ok();
                    let state = state.filter(|it| self.fits(cx, it)).ok_or(unsound)?;
                    return Ok(Some(state));
                }
            }
            Part::Chunk(index) => cx.disk.keep_snapshot_chunk(index, &bytes)?,
        }
        Ok(None)
    }

    /// No honest node signs a snapshot for which this is false.
    fn fits(&self, view: &View, state: &State) -> bool {
        let ranges = self.manifest.chunks.iter().map(|chunk| &chunk.numbers);
        let bounds = ranges
            .clone()
            .flat_map(|numbers| [numbers.start, numbers.end]);
        let (first, end) = (view.genesis.output_count, state.tip().output_count);
        state.network() == *view.network
            && *state.tip() == self.snapshot.header
            && view.state.tip().output_count <= end
            && [first].into_iter().chain(bounds).chain([end]).is_sorted()
            && !{ ranges }.any(|numbers| numbers.is_empty())
    }

    fn encoded_contents(&self) -> Vec<u8> {
        Vec::from_iter(self.pieces.values().map(Vec::as_slice)).concat()
    }

    pub fn status(&self, view: &View) -> CatchUpStatus {
        let knows_its_size =
            !self.pieces.is_empty() && self.pieces.len() == self.manifest.pieces.len();
        let elapsed_ms = view.now.steady_ms.saturating_sub(self.began_ms);
        CatchUpStatus {
            from: self.from,
            target: self.sequence(),
            left_ms: knows_its_size
                .then(|| elapsed_ms * self.parts.pieces_left() / self.parts_done),
            snapshot: Some(SnapshotProgress {
                parts_done: self.parts_done,
                parts_left: self.parts.pieces_left(),
            }),
        }
    }
}
