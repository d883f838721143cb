use trellis_ledger::Batch;

use crate::chain::Chain;
use crate::node::{Node, finished};
use crate::tape::Image;

fn bytes_of(image: &Image, stems: &[&str]) -> usize {
    image
        .iter()
        .filter(|(name, _)| stems.iter().any(|stem| name.starts_with(stem)))
        .map(|(_, bytes)| bytes.len())
        .sum()
}

#[test]
fn spent_outputs_give_their_room_back() {
    let chain = Chain::new(300);
    let (tape, state) = (finished(&chain), chain.state(chain.tip()));
    let unspent = state.spent().count_unspent(0..state.tip().output_count) as usize;
    assert_eq!(
        unspent,
        state
            .spent()
            .unspent_in(0..state.tip().output_count)
            .count()
    );
    assert!(unspent < chain.outputs.len() / 5);
    assert!(bytes_of(&tape.image(), &["outputs", "packed"]) < 2 * 46 * unspent);
    assert_eq!(
        tape.image()
            .keys()
            .filter(|name| name.starts_with("checkpoint"))
            .count(),
        2
    );
    Node::open(&chain, &tape).assert_whole();
}

#[test]
fn each_payment_is_written_once() {
    let chain = Chain::new(10);
    let image = finished(&chain).image();
    let log: Vec<u8> = image
        .into_iter()
        .filter(|(name, _)| name.starts_with("log"))
        .flat_map(|file| file.1)
        .collect();
    for payment in chain
        .steps
        .iter()
        .flat_map(|step| &step.ledger.batches)
        .flat_map(Batch::payments)
    {
        assert_eq!(
            log.windows(payment.bytes().len())
                .filter(|window| *window == payment.bytes())
                .count(),
            1
        );
    }
}

#[test]
fn files_of_outputs_are_as_few_as_the_unspent_outputs_need() {
    let chain = Chain::new(300);
    let (tape, state) = (finished(&chain), chain.state(chain.tip()));
    let image = tape.image();
    let packed = image.keys().filter(|name| name.starts_with("packed"));
    let segments = state.tip().output_count as usize / 16;
    assert!(packed.count() < segments / 4, "{:?}", image.keys());
}
