use trellis_ledger::*;

use crate::world::*;

#[test]
fn the_state_knows_its_network_and_how_far_each_lane_has_come() {
    let mut world = World::new();
    world.close(&[]);
    world.close(&[]);
    assert_eq!(world.state.network(), world.genesis.hash());
    assert_eq!(
        ["north-1", "east-1"].map(|lane| world.state.lane_tip(&key(lane).public())),
        [2, 0]
    );
}

#[test]
fn no_changed_byte_of_a_checkpoints_books_goes_unnoticed() {
    let mut world = World::new();
    world.close(&[]);
    let bytes = encode(&world.state);
    for at in encode(&(world.network, world.state.window(), world.state.tip())).len()..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(
            borsh::from_slice::<State>(&changed).is_err(),
            "byte {at} of {}",
            bytes.len()
        );
    }
}

#[test]
fn replay_refuses_an_input_that_does_not_exist() {
    let mut world = World::new();
    let mut start = world.state.clone();
    let ledger = world.close(&[world.sign(draft(&[u64::MAX], &[]), &["alice"])]);
    assert_eq!(
        start
            .replay(&Ledger {
                results: Results {
                    applied: vec![1],
                    ..ledger.results.clone()
                },
                ..ledger
            })
            .err(),
        Some(Diverged { sequence: 1 })
    );
}

#[test]
fn a_checkpoint_that_leaves_out_a_page_of_spent_bits_does_not_load() {
    let world = World::new();
    let (bytes, pages_at) = (
        encode(&world.state),
        encode(&(world.network, world.state.window(), world.state.tip())).len(),
    );
    let one_unspent_page = [1, 0, 0, 0, 0];
    let rest = bytes[pages_at..].strip_prefix(&one_unspent_page).unwrap();
    assert!(borsh::from_slice::<State>(&[&bytes[..pages_at], &[0; 4], rest].concat()).is_err());
}

#[test]
fn unspent_outputs_are_listed_and_counted_across_every_kind_of_page() {
    const PAGE: u64 = 128 * 1024;
    let mixed: Vec<u8> = (0..PAGE / 8).map(|byte| (byte * 37 % 251) as u8).collect();
    // Four pages: wholly spent, mixed, wholly unspent, and mixed again. Beyond them nothing is spent.
    let spent: SpentBits =
        borsh::from_slice(&[&[4, 0, 0, 0, 2, 1], &mixed[..], &[0, 1], &mixed[..]].concat())
            .unwrap();
    let is_unspent = |number: &u64| match number / PAGE {
        0 => false,
        1 | 3 => mixed[(number % PAGE / 8) as usize] >> (number % 8) & 1 == 0,
        _ => true,
    };
    let edges = [
        0,
        70,
        PAGE,
        PAGE + 3,
        PAGE + 60,
        PAGE + 200,
        2 * PAGE - 1,
        3 * PAGE + 64,
        4 * PAGE + 129,
    ];
    for (index, &start) in edges.iter().enumerate() {
        for &end in &edges[index..] {
            let expected: Vec<u64> = (start..end).filter(is_unspent).collect();
            assert!(
                spent.unspent_in(start..end).eq(expected.iter().copied()),
                "{start}..{end}"
            );
            assert_eq!(
                spent.count_unspent(start..end),
                expected.len() as u64,
                "{start}..{end}"
            );
        }
    }
}

#[test]
fn a_range_that_ends_inside_a_word_is_counted_once() {
    for end in [10, 70, 20_481] {
        assert_eq!(SpentBits::default().count_unspent(0..end), end);
    }
}

#[test]
fn a_spent_input_is_a_final_answer() {
    let mut world = World::new();
    let [payment, ..] = world.three_payments();
    world.close(std::slice::from_ref(&payment));
    assert!(
        world
            .judge_at(&payment, FOUNDED_MS)
            .unwrap_err()
            .is_for_good()
    );
}
