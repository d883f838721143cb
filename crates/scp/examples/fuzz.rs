//! A long run of the slot's fuzzer, on every core. A single seed is traced.
//!
//!     cargo run --release -p trellis-scp --example fuzz -- 0..1000000
//!     cargo run --release -p trellis-scp --example fuzz -- 1234

#[allow(unused_imports)]
#[path = "../tests/slot/fuzzer/mod.rs"]
mod fuzzer;

use std::process::ExitCode;

use fuzzer::{Report, fuzz};

fn main() -> ExitCode {
    let argument = std::env::args().nth(1).unwrap_or_default();
    let number = |it: &str| it.parse::<u64>().expect("give a seed, or FIRST..END");
    let (start, end) = match argument.split_once("..") {
        Some((start, end)) => (number(start), number(end)),
        None => (number(&argument), number(&argument) + 1),
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let share = (end - start).div_ceil(cores as u64).max(1);
    let run = move |first: u64| fuzz(first..end.min(first + share), end == start + 1);
    let firsts = (start..end).step_by(share as usize);
    let threads = Vec::from_iter(firsts.map(|first| std::thread::spawn(move || run(first))));
    let mut total = Report::default();
    for thread in threads {
        add(&mut total, thread.join().expect("a schedule panicked"));
    }
    println!("{total}");
    ExitCode::from(u8::from(!total.failures.is_empty()))
}

fn add(total: &mut Report, part: Report) {
    total.schedules += part.schedules;
    total.healed += part.healed;
    total.restarted += part.restarted;
    total.pledged += part.pledged;
    total.permitted_forks += part.permitted_forks;
    (total.paths.iter_mut().zip(part.paths)).for_each(|(sum, count)| *sum += count);
    total.failures.extend(part.failures);
}
