use trellis_ledger::encode;
use trellis_replica::{Missing, Storage, StorageError};

use crate::chain::Chain;
use crate::node::{Node, finished, founded};
use crate::tape::{Image, Tape};

/// Reads all that there is, none of which may be wrong, and then lets the store repair itself.
fn read_all_and_repair(chain: &Chain, image: Image) -> Vec<Missing> {
    read_all_and_repair_on(chain, Tape::of(image))
}

fn read_all_and_repair_on(chain: &Chain, tape: Tape) -> Vec<Missing> {
    let mut node = Node::open(chain, &tape);
    let (history, state) = (node.store.history(), chain.state(node.tip()));
    assert_eq!(node.recovered.state.tip(), state.tip());
    assert!(
        history
            .genesis_chunk(0)
            .unwrap()
            .is_none_or(|chunk| chunk == chain.first_outputs)
    );
    for sequence in 1..=node.tip() {
        let step = chain.step(sequence);
        assert!(
            history
                .header(sequence)
                .unwrap()
                .is_none_or(|header| header == step.ledger.header)
        );
        assert!(
            history
                .ledger(sequence)
                .unwrap()
                .is_none_or(|ledger| ledger == step.ledger)
        );
        assert!(
            history
                .seals(sequence)
                .unwrap()
                .iter()
                .all(|seal| step.seals.contains(seal))
        );
    }
    for number in state.spent().unspent_in(0..state.tip().output_count) {
        let read = node.store.output(number);
        assert!(
            read == Ok(chain.outputs[number as usize])
                || matches!(read, Err(StorageError::Damaged(_)))
        );
    }
    node.finish_maintenance();
    let mended = node.mend();
    node.run_to(chain.tip()).unwrap();
    node.assert_whole();
    drop(node);
    Node::open(chain, &tape).assert_whole();
    mended
}

fn is_from_the_log(name: &str) -> bool {
    [
        "checkpoint",
        "outputs",
        "packed",
        "ledger-index",
        "seal-index",
    ]
    .iter()
    .any(|stem| name.starts_with(stem))
}

#[test]
fn a_flipped_bit_anywhere_is_repaired_and_only_the_log_and_genesis_need_peers() {
    let chain = Chain::new(20);
    let image = finished(&chain).image();
    let mut fetched = 0;
    for (name, bytes) in image
        .iter()
        .filter(|(name, _)| *name != "genesis" && !name.starts_with("votes"))
    {
        for at in (0..bytes.len()).step_by(if name.starts_with("checkpoint") {
            997
        } else {
            19
        }) {
            let mut image = image.clone();
            image.get_mut(name).unwrap()[at] ^= 1 << (at % 8);
            let mended = read_all_and_repair(&chain, image);
            assert!(
                mended.len() <= usize::from(!is_from_the_log(name)),
                "{name} at {at} cost {mended:?}"
            );
            fetched += mended.len();
        }
    }
    assert!(fetched > 100);
}

#[test]
fn a_read_error_anywhere_is_repaired_and_only_the_log_and_genesis_need_peers() {
    let chain = Chain::new(20);
    let image = finished(&chain).image();
    let is_tried = |name: &String| name != "genesis" && !name.starts_with("votes");
    for (name, bytes) in image.iter().filter(|(name, _)| is_tried(name)) {
        for at in (0..bytes.len()).step_by(bytes.len() / 40 + 1) {
            let tape = Tape::of(image.clone());
            tape.spoil_sector(name, at);
            let mended = read_all_and_repair_on(&chain, tape);
            assert!(
                mended.len() <= usize::from(!is_from_the_log(name)),
                "{name} at {at} cost {mended:?}"
            );
        }
    }
}

#[test]
fn any_file_may_be_lost_or_cut_short() {
    let chain = Chain::new(30);
    let image = finished(&chain).image();
    for name in image.keys().filter(|name| *name != "genesis") {
        let (mut lost, mut short) = (image.clone(), image.clone());
        lost.remove(name);
        short.get_mut(name).unwrap().truncate(image[name].len() / 2);
        for image in [lost, short] {
            assert!(
                read_all_and_repair(&chain, image).is_empty() || !is_from_the_log(name),
                "{name}"
            );
        }
    }
}

#[test]
fn all_else_is_made_again_from_the_log_alone() {
    let chain = Chain::new(30);
    let mut image = finished(&chain).image();
    image.retain(|name, _| !is_from_the_log(name));
    let mut node = Node::open(&chain, &Tape::of(image));
    assert_eq!(node.tip(), chain.tip());
    node.assert_whole();
}

fn damage_ledger(chain: &Chain, image: &mut Image, sequence: u64) {
    let payment = chain
        .step(sequence)
        .ledger
        .payments()
        .next()
        .unwrap()
        .0
        .bytes();
    for bytes in image.values_mut() {
        if let Some(at) = bytes
            .windows(payment.len())
            .position(|window| window == payment)
        {
            bytes[at] ^= 1;
        }
    }
}

#[test]
fn ledgers_beyond_a_damaged_one_are_kept() {
    let chain = Chain::new(12);
    let mut image = finished(&chain).image();
    image.retain(|name, _| !name.starts_with("checkpoint"));
    damage_ledger(&chain, &mut image, 3);
    let tape = Tape::of(image);
    let mut node = Node::open(&chain, &tape);
    assert_eq!(node.tip(), 2);
    assert_eq!(
        node.store.history().stranded_ledger(4).unwrap().as_ref(),
        Some(&chain.step(4).ledger)
    );
    node.run_to(3).unwrap();
    drop(node);
    let mut node = Node::open(&chain, &tape);
    assert_eq!(node.tip(), chain.tip());
    node.assert_whole();
}

#[test]
fn an_output_lost_with_its_ledger_is_asked_for_first_thing_at_the_next_start() {
    let chain = Chain::new(30);
    let mut image = finished(&chain).image();
    let saved = 23;
    let sequence = (1..)
        .find(|sequence| chain.step(*sequence).ledger.header.output_count > saved)
        .unwrap();
    image.retain(|name, _| !name.starts_with("packed"));
    damage_ledger(&chain, &mut image, sequence);
    let tape = Tape::of(image);
    assert!(matches!(
        Node::open(&chain, &tape).store.output(saved),
        Err(StorageError::Damaged(_))
    ));
    let mut node = Node::open(&chain, &tape);
    assert!(!node.store.has_all_outputs());
    assert_eq!(
        node.mend(),
        [Missing::Ledger {
            sequence,
            header: chain.step(sequence).ledger.header.hash()
        }]
    );
    node.assert_whole();
}

#[test]
fn outputs_that_are_lost_with_many_ledgers_take_one_reopening() {
    let (chain, saved) = (Chain::new(60), [23, 46, 69]);
    let mut image = finished(&chain).image();
    image.retain(|name, _| !name.starts_with("packed"));
    for number in saved {
        let has_made_it = |it: &u64| chain.step(*it).ledger.header.output_count > number;
        damage_ledger(&chain, &mut image, (1..).find(has_made_it).unwrap());
    }
    let tape = Tape::of(image);
    assert!(Node::open(&chain, &tape).store.output(saved[0]).is_err());
    let mut node = Node::open(&chain, &tape);
    node.mend();
    for number in saved {
        assert_eq!(
            node.store.output(number),
            Ok(chain.outputs[number as usize])
        );
    }
}

#[test]
fn a_lost_segment_is_found_though_nobody_reads_it() {
    let chain = Chain::new(400);
    let tape = founded(&chain);
    Node::open(&chain, &tape).run_to(16).unwrap();
    let mut image = tape.image();
    image.remove("log-00000001").unwrap();
    let mut node = Node::open(&chain, &Tape::of(image));
    while node.store.missing(1).unwrap().is_empty() {
        node.run_to(node.tip() + 1).unwrap();
    }
    assert!(node.mend().len() > 1);
    node.assert_whole();
}

/// Each lost header is known only from the one after it, so asking for one at a time takes a round trip for each.
#[test]
fn ledgers_that_are_lost_with_their_headers_are_asked_for_many_at_once() {
    let chain = Chain::new(200);
    let mut image = finished(&chain).image();
    let header = encode(&chain.step(100).ledger.header);
    let has_it = |bytes: &[u8]| bytes.windows(header.len()).any(|it| it == header);
    let files_of = |kind: &str| {
        let of_kind = image.iter().filter(|(name, _)| name.starts_with(kind));
        let earlier = of_kind.take_while(|(_, bytes)| !has_it(bytes));
        Vec::from_iter(earlier.map(|(name, _)| name.clone()))
    };
    let lost = [files_of("log"), files_of("ledger")].concat();
    image.retain(|name, _| !lost.contains(name) && !name.starts_with("packed"));
    let mut node = Node::open(&chain, &Tape::of(image));
    assert_eq!(node.tip(), chain.tip());
    assert_eq!(node.store.history().header(40), Ok(None));
    node.finish_maintenance();
    let is_whole_run =
        |it: &Missing| matches!(it, Missing::Gap { first: 1, last, .. } if *last >= 95);
    let missing = node.store.missing(100).unwrap();
    assert!(missing.iter().any(is_whole_run), "it asks for {missing:?}");
    // These peers send seven ledgers in a reply.
    let replies = node.mend().len();
    assert!(replies <= 20, "it took {replies} replies");
    (1..=chain.tip()).for_each(|it| drop(node.store.history().ledger(it)));
    node.mend();
    node.assert_whole();
}
