//! Apply takes a payment's mark of "funded" on trust. So a mark must be right, and may only ever be missing.

use std::convert::Infallible;
use std::sync::Arc;

use trellis_ledger::{
    Batch, Checked, Ledger, Output, Payment, PaymentBuilder, SecretKey, check_batches, encode,
};
use trellis_replica::{Storage, mark_funded};
use trellis_store::{Folder, Options, Store, write_genesis};

use crate::chain::{Chain, key};
use crate::node::{Node, finished, founded};
use crate::tape::Tape;

fn pay(chain: &Chain, signer: &SecretKey, inputs: &[u64], surplus: u64) -> Payment {
    let amount = inputs
        .iter()
        .filter_map(|input| chain.outputs.get(*input as usize))
        .map(|input| input.amount)
        .sum::<u64>();
    let outputs = vec![Output {
        owner: key().public(),
        asset: 0,
        amount: amount + surplus,
    }];
    let payment = PaymentBuilder {
        expiry_ms: 1_000,
        inputs: inputs.into(),
        outputs,
        ..PaymentBuilder::default()
    };
    payment.sign(&chain.genesis.hash(), &[signer]).unwrap()
}

fn with_bad_signature(payment: Payment) -> Payment {
    let mut bytes = payment.bytes().to_vec();
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    Payment::parse(bytes).unwrap()
}

fn batch_of(chain: &Chain, payments: &[Payment]) -> Batch {
    let bytes = payments
        .iter()
        .flat_map(|payment| payment.bytes().to_vec())
        .collect();
    Batch::sign(&chain.genesis.hash(), &key(), 1_000, Vec::new(), bytes).unwrap()
}

fn unmarked(chain: &Chain, batch: &Batch) -> Vec<Checked> {
    check_batches(&chain.genesis.hash(), std::slice::from_ref(batch)).remove(0)
}

fn marked(chain: &Chain, node: &Node, batch: &Batch) -> Vec<Checked> {
    let mut checked = unmarked(chain, batch);
    mark_funded(
        &*node.store.history(),
        &Vec::from_iter(batch.payments()),
        &mut checked,
    );
    checked
}

fn marks(chain: &Chain, node: &Node, payments: &[Payment]) -> Vec<bool> {
    marked(chain, node, &batch_of(chain, payments))
        .iter()
        .map(|checked| checked.is_funded())
        .collect()
}

fn unspent(chain: &Chain) -> Vec<u64> {
    chain
        .state(chain.tip())
        .spent()
        .unspent_in(0..chain.outputs.len() as u64)
        .collect()
}

/// The ledger after the chain's tip, the state that it leaves, and how many inputs had to be read for it.
fn close(chain: &Chain, batch: &Batch, checked: &[Checked]) -> (Ledger, Vec<u8>, usize) {
    let (mut state, mut reads) = (chain.state(chain.tip()), 0);
    let proposal = state.propose(&key(), chain.tip() + 1, std::slice::from_ref(batch));
    let read = |number: u64| {
        reads += 1;
        Ok::<_, Infallible>(chain.outputs[number as usize])
    };
    let Ok((ledger, _)) = state.close(proposal, vec![batch.clone()], checked, read);
    (ledger, encode(&state), reads)
}

/// Sound payments between flawed ones, so that none may be judged by its neighbour's inputs. Each has whether it is sound.
fn mixed_payments(chain: &Chain) -> (Vec<Payment>, Vec<bool>) {
    let (inputs, not_yet, thief) = (
        unspent(chain),
        chain.outputs.len() as u64,
        SecretKey::from_seed([9; 32]),
    );
    let payments = [
        (
            with_bad_signature(pay(chain, &key(), &inputs[0..2], 0)),
            false,
        ),
        (pay(chain, &key(), &inputs[0..1], 0), true),
        (pay(chain, &thief, &inputs[1..3], 0), false),
        (pay(chain, &key(), &inputs[3..5], 0), true),
        (pay(chain, &key(), &inputs[1..3], 1), false),
        (pay(chain, &key(), &[not_yet, inputs[1]], 0), false),
        (pay(chain, &key(), &[inputs[1], u64::MAX], 0), false),
        (pay(chain, &key(), &inputs[5..8], 0), true),
    ];
    payments.into_iter().unzip()
}

#[test]
fn wrong_owners_wrong_sums_bad_signatures_and_inputs_that_do_not_exist_are_never_marked() {
    let chain = Chain::new(12);
    let (payments, sound) = mixed_payments(&chain);
    assert_eq!(
        marks(&chain, &Node::open(&chain, &finished(&chain)), &payments),
        sound
    );
}

#[test]
fn a_ledger_is_the_same_whenever_its_inputs_were_read_ahead_and_if_they_never_were() {
    let chain = Chain::new(12);
    let (inputs, (mut payments, _)) = (unspent(&chain), mixed_payments(&chain));
    // Each of these is funded, yet no ledger may take it: its input is spent in this ledger, twice over, or long ago.
    payments.extend(
        [&inputs[3..4], &[inputs[1]; 2], &[1]].map(|inputs| pay(&chain, &key(), inputs, 0)),
    );
    let batch = batch_of(&chain, &payments);
    let (ledger, state, all_reads) = close(&chain, &batch, &unmarked(&chain, &batch));
    assert_eq!(ledger.header.confirmed_count, 3);
    let (mut node, mut reads_saved) = (Node::open(&chain, &founded(&chain)), Vec::new());
    for tip in 0..=chain.tip() {
        node.run_to(tip).unwrap();
        let (same_ledger, same_state, reads) =
            close(&chain, &batch, &marked(&chain, &node, &batch));
        assert_eq!(
            (&same_ledger, &same_state),
            (&ledger, &state),
            "read ahead at ledger {tip}"
        );
        reads_saved.push(all_reads - reads);
    }
    assert_eq!(
        (reads_saved.first(), reads_saved.last()),
        (Some(&1), Some(&6))
    );
}

#[test]
fn an_output_is_marked_only_once_the_ledger_that_made_it_is_synced() {
    let chain = Chain::new(2);
    let mut node = Node::open(&chain, &founded(&chain));
    node.run_to(1).unwrap();
    let payment = [pay(&chain, &key(), &[chain.outputs.len() as u64 - 1], 0)];
    let step = chain.step(2);
    node.store
        .append_ledger(&step.ledger, None, &step.applied, &step.state)
        .unwrap();
    assert_eq!(marks(&chain, &node, &payment), [false]);
    node.store.sync_log().unwrap();
    assert_eq!(marks(&chain, &node, &payment), [true]);
}

#[test]
fn a_damaged_output_funds_neither_its_true_amount_nor_the_one_that_it_now_shows() {
    let chain = Chain::new(12);
    let (tape, inputs) = (finished(&chain), unspent(&chain));
    for input in [inputs[0], inputs[inputs.len() - 1]] {
        let output = chain.outputs[input as usize];
        let (sound, altered) = (
            output.to_bytes(),
            Output {
                amount: output.amount + 1,
                ..output
            }
            .to_bytes(),
        );
        // The store must be open first, or it would write the newest outputs again from its log.
        let tape = Tape::of(tape.image());
        let node = Node::open(&chain, &tape);
        let payments = [0, 1].map(|surplus| pay(&chain, &key(), &[input], surplus));
        assert_eq!(marks(&chain, &node, &payments), [true, false]);
        for (name, bytes) in tape
            .image()
            .iter()
            .filter(|(name, _)| name.contains("outputs"))
        {
            for (at, _) in bytes
                .windows(sound.len())
                .enumerate()
                .filter(|(_, window)| *window == sound)
            {
                tape.disk()
                    .open(name)
                    .unwrap()
                    .unwrap()
                    .write_at(at as u64, &altered)
                    .unwrap();
            }
        }
        assert_eq!(
            marks(&chain, &node, &payments),
            [false, false],
            "output {input}"
        );
    }
}

/// Only real files are mapped into memory.
#[test]
fn real_files_give_the_right_outputs_while_they_grow_and_are_packed_and_none_once_cut_short() {
    let (chain, folder) = (Chain::new(60), tempfile::tempdir().unwrap());
    let disk = Arc::new(Folder::new(&folder).unwrap());
    write_genesis(disk.clone(), &chain.genesis, &chain.first_outputs).unwrap();
    Store::init(disk.clone(), key().public()).unwrap();
    let mut node = Node::open_on(&chain, disk, Options::tiny(&key()));
    let (history, mut numbers) = (node.store.history(), Vec::new());
    for tip in 0..=chain.tip() {
        node.run_to(tip).unwrap();
        let state = chain.state(tip);
        numbers = Vec::from_iter(state.spent().unspent_in(0..state.tip().output_count));
        numbers.sort_by_key(|number| number.reverse_bits());
        let expected = numbers.iter().map(|it| Some(chain.outputs[*it as usize]));
        assert_eq!(history.outputs_at_hand(&numbers), Ok(expected.collect()));
    }
    let is_whole = |name: &str| name.starts_with("outputs") || name.starts_with("genesis-outputs");
    for entry in std::fs::read_dir(&folder).unwrap().flatten() {
        if is_whole(&entry.file_name().to_string_lossy()) {
            std::fs::write(entry.path(), []).unwrap();
        }
    }
    let outputs = history.outputs_at_hand(&numbers).unwrap();
    assert!(outputs.contains(&None) && outputs.iter().any(Option::is_some));
    for (number, output) in numbers.iter().zip(outputs) {
        assert!(output.is_none_or(|it| it == chain.outputs[*number as usize]));
    }
}
