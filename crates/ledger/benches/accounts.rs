//! Times ledgers of appends, on one core. Each ledger initiates a round of remittances and authorizes those of the ledger
//! before, so every entry is hashed into one header. A copy of the state is held meanwhile, as a node's readers hold one.

#![allow(dead_code)]

#[path = "../tests/ledger/accounts/network.rs"]
mod network;
#[path = "../tests/ledger/world.rs"]
mod world;

use std::convert::Infallible;
use std::hint::black_box;
use std::time::{Duration, Instant};

use network::Network;
use trellis_ledger::accounts::{MAX_STEPS, Step};
use trellis_ledger::{Output, Payment, State, check_batches, encode};
use world::{USD, change, key};

const LEDGERS: u32 = 40;
/// For each step, about what a gateway's record of a payment takes.
const RECORD_BYTES: usize = 100;

/// Appends in a chain, with `each` steps in each.
fn appends(net: &Network, name: &str, steps: &[Step], each: usize, record: usize) -> Vec<Payment> {
    let mut basis = net.account(name).basis();
    let append = |steps: &[Step]| {
        let append = net.append_with(name, |it| {
            (it.basis, it.steps) = (basis, steps.into());
            it.records.resize(8 + record * steps.len(), 0);
        });
        basis = basis.after(&net.world.id(&append), &[]);
        append
    };
    steps.chunks(each).map(append).collect()
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(work());
    *total += start.elapsed();
    result
}

/// `waiting` initiations stay open throughout.
fn run(per_ledger: usize, per_append: usize, waiting: usize) {
    let mut net = Network::new();
    net.accept(&[net.order("north", change(USD, 1 << 40, 0), vec![])]);
    let initiation = |net: &Network, to| Step::Initiate(net.terms(&[("north", to, USD, 1)]));
    let unanswered = vec![initiation(&net, "south"); waiting];
    net.accept(&appends(&net, "north", &unanswered, MAX_STEPS, 0));

    let (mut follower, mut times): (State, _) = (net.state().clone(), [Duration::ZERO; 4]);
    let (mut authorizations, mut bytes, mut settled) = (Vec::new(), 0, 0);
    for _ in 0..LEDGERS {
        let initiations = vec![initiation(&net, "east"); per_ledger];
        let norths = appends(&net, "north", &initiations, per_append, RECORD_BYTES);
        let easts = appends(&net, "east", &authorizations, per_append, RECORD_BYTES);
        let ids = norths.iter().flat_map(|it| net.transfer_ids(it));
        authorizations = ids.map(|id| net.authorize(id, "north")).collect();

        let (network, before) = (net.world.network, net.state().clone());
        let batches = net.batches("north-1", &[norths, easts].concat());
        let proposal = before.propose(&key("east-1"), before.tip().close_time_ms + 100, &batches);
        let checked = timed(&mut times[0], || check_batches(&network, &batches).concat());
        let read = |_| -> Result<Output, Infallible> { unreachable!("appends have no inputs") };
        let state = &mut net.world.state;
        let Ok((ledger, _)) = timed(&mut times[1], || {
            state.close(proposal, batches, &checked, read)
        });
        timed(&mut times[2], || follower.replay(&ledger).unwrap());
        timed(&mut times[3], || {
            ledger.effects(&network).map(black_box).count()
        });
        settled += ledger.header.confirmed_count as usize - checked.len();
        bytes += encode(&ledger).len();
    }
    assert_eq!(settled, per_ledger * (LEDGERS as usize - 1));
    let [check, close, replay, effects] = times.map(|it| it.as_nanos() / settled as u128);
    let bytes = bytes / settled;
    println!(
        "{per_ledger:>8} {per_append:>8} {waiting:>8} {check:>8} {close:>8} {replay:>8} {effects:>8} {bytes:>8}"
    );
}

fn main() {
    println!("    remittances in a           nanoseconds for each remittance");
    println!("  ledger   append  waiting    check    close   replay  effects    bytes");
    for (per_ledger, per_append, waiting) in [
        (2_000, 250, 0),
        (2_000, 250, 60_000),
        (2_000, 20, 0),
        (200, 1, 0),
        (20, 20, 60_000),
        (20_000, 250, 0),
    ] {
        run(per_ledger, per_append, waiting);
    }
}
