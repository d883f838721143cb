//! `--age-days`: a network that starts from the state which a long life would have left.
//!
//! The wallets hold what they would in a new network, but their outputs are scattered among all the numbers that so many
//! payments would have used. That state reaches a store as a fetched snapshot does, so the files are a real node's. The
//! ledgers before it do not exist, and the genesis has no outputs.

use std::path::Path;
use std::sync::Arc;

use crate::plan::Setting;
use anyhow::Context;
use rayon::prelude::*;
use trellis_ledger::snapshot::{Chunk, Manifest, Schedule, part_hash, piece_hashes};
use trellis_ledger::{Genesis, Output, State, encode};
use trellis_replica::Storage;
use trellis_sim::network::test_key;
use trellis_store::{Folder, Options, Store};

const CHUNKS_AT_ONCE: usize = 64;

/// The state that the run's first real ledger follows.
pub fn first_state(setting: &Setting, genesis: &Genesis) -> State {
    let (sequence, numbering) = (setting.first_ledger(), setting.wallets.numbering);
    if sequence == 0 {
        return State::at_genesis(genesis);
    }
    let unspent = (0..numbering.count).map(|place| numbering.number_of(place));
    let close_time_ms = setting.prepared_close_time_ms(sequence);
    State::invented(genesis, sequence, close_time_ms, numbering.end(), unspent)
}

/// Takes the store in `folder`, which has the genesis, to [`first_state`].
pub fn install(setting: &Setting, genesis: &Genesis, folder: &Path) -> anyhow::Result<()> {
    let (state, wallets) = (first_state(setting, genesis), &setting.wallets);
    let (numbering, size) = (wallets.numbering, Schedule::default().chunk_outputs);
    let places: Vec<_> = (0..numbering.count)
        .step_by(size)
        .map(|first| first..numbering.count.min(first + size as u64))
        .collect();
    // The store looks only at the chunks' numbers until the end, so their hashes can follow as they are made.
    let unhashed = places.iter().map(|places| Chunk {
        numbers: numbering.number_of(places.start)..numbering.number_of(places.end - 1) + 1,
        hash: Default::default(),
    });
    let mut manifest = Manifest {
        pieces: Vec::new(),
        chunks: unhashed.collect(),
    };
    let (disk, options) = (
        Arc::new(Folder::new(folder)?),
        Options::new(&test_key("aged")),
    );
    let mut store = Store::open(disk.clone(), options.clone())?.store;
    store.begin_snapshot(&state, &manifest)?;
    let mut chunks = (0..).zip(&mut manifest.chunks);
    for some in places.chunks(CHUNKS_AT_ONCE) {
        let made: Vec<Vec<u8>> = (some.par_iter())
            .map(|places| wallets.first_outputs(places.clone()))
            .map(|outputs| outputs.iter().flat_map(Output::to_bytes).collect())
            .collect();
        for bytes in made {
            let (index, chunk) = chunks.next().context("the manifest is too short")?;
            chunk.hash = part_hash(&bytes);
            store.keep_snapshot_chunk(index, &bytes)?;
        }
    }
    manifest.pieces = piece_hashes(&state);
    store.finish_snapshot(encode(&state), manifest)?;
    drop(store);
    Store::open(disk, options)?;
    Ok(())
}
