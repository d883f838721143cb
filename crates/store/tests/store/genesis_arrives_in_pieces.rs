use std::sync::Arc;

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, OUTPUT_BYTES};
use trellis_replica::{Missing, Storage};
use trellis_store::{
    CHUNKS_PER_FILE, Folder, GenesisWriter, OpenError, Options, Store, link_genesis, write_genesis,
};

use crate::chain::{Chain, key};
use crate::node::Node;
use crate::tape::{Crash, Tape};

const CHUNK_BYTES: usize = GENESIS_CHUNK_OUTPUTS as usize * OUTPUT_BYTES;

#[test]
fn a_node_that_is_interrupted_keeps_the_files_that_it_finished() {
    let chain = Chain::with_first_outputs(CHUNKS_PER_FILE * GENESIS_CHUNK_OUTPUTS + 20_000, 0);
    let tape = Tape::default();
    assert_eq!(
        Store::open(tape.disk(), Options::tiny(&key())).err(),
        Some(OpenError::NoGenesis)
    );
    write_genesis(tape.disk(), &chain.genesis, &[]).unwrap();
    let mut node = Node::open(&chain, &tape);
    assert!(node.recovered.journal.is_none() && !node.store.has_all_outputs());
    for index in [65, 3, 64] {
        node.store
            .mend_chunk(
                index,
                chain
                    .first_outputs
                    .chunks(CHUNK_BYTES)
                    .nth(index as usize)
                    .unwrap(),
            )
            .unwrap();
    }
    assert_eq!(node.store.history().genesis_chunk(3), Ok(None));
    assert!(
        !node
            .store
            .missing(100)
            .unwrap()
            .contains(&Missing::Chunk(3)),
        "it is not served yet, but it is no damage"
    );
    let mut node = Node::open(&chain, &tape.crashed(tape.moment(), Crash::PowerCut));
    assert_eq!(
        node.mend(),
        (0..CHUNKS_PER_FILE).map(Missing::Chunk).collect::<Vec<_>>()
    );
    node.assert_whole();
}

#[test]
fn a_genesis_written_by_many_threads_is_shared_by_link() {
    let chain = Chain::with_first_outputs(3 * GENESIS_CHUNK_OUTPUTS + 5, 0);
    let root = tempfile::tempdir().unwrap();
    let [written, linked] = ["written", "linked"].map(|name| root.path().join(name));
    let writer = GenesisWriter::new(Arc::new(Folder::new(&written).unwrap()));
    std::thread::scope(|scope| {
        for ((index, chunk), hash) in (0..)
            .zip(chain.first_outputs.chunks(CHUNK_BYTES))
            .zip(&chain.genesis.chunks)
        {
            let writer = &writer;
            scope.spawn(move || assert_eq!(writer.write_chunk(index, chunk), Ok(*hash)));
        }
    });
    writer.finish(&chain.genesis).unwrap();
    link_genesis(&written, &linked).unwrap();
    let mut store = Store::open(
        Arc::new(Folder::new(&linked).unwrap()),
        Options::new(&key()),
    )
    .unwrap()
    .store;
    let served: Vec<u8> = (0..5)
        .filter_map(|index| store.history().genesis_chunk(index).unwrap())
        .flatten()
        .collect();
    assert!(served == chain.first_outputs);
    assert_eq!(
        store.output(chain.genesis.output_count - 1).ok(),
        chain.outputs.last().copied()
    );
}
