//! A fuzzer for one slot. A seed draws a trust map, its liars, and a *schedule* of deliveries and faults.
//!
//! Throughout, intertwined nodes must not externalize different values: **no fork**. After the schedule the network
//! heals, though the dead stay dead and the liars go on lying. A live, honest quorum must then externalize within one turn
//! of the leaders: **no wedge**.

mod healing;
mod liars;
mod maps;
mod network;
mod node;
mod schedule;

use std::fmt;
use std::ops::Range;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use trellis_scp::Path;

use maps::Setting;
pub use maps::{Map, nodes_of};
use network::Network;
pub use node::{BAD, Bodies, GOOD, bit};

/// Working out what a map promises takes longer than a schedule does, so this many seeds in a row share one.
pub const SEEDS_PER_MAP: u64 = 64;

/// From this seed on, schedules also have pledges.
pub const FIRST_WITH_PLEDGES: u64 = 1 << 32;

#[derive(Debug, Default)]
pub struct Report {
    pub schedules: u64,
    /// Those in which some nodes were owed progress, and had yet to externalize when the faults ended.
    pub healed: u64,
    /// Those in which some node installed a restart of the network.
    pub restarted: u64,
    /// Those in which some node held a pledge at the end.
    pub pledged: u64,
    /// Those in which nodes that were not intertwined disagreed. They show that the liars know how to cause a fork.
    pub permitted_forks: u64,
    /// How many took each of [`Path::ALL`].
    pub paths: [u64; Path::ALL.len()],
    pub failures: Vec<(u64, String)>,
}

/// With `is_traced`, every step is printed.
pub fn fuzz(seeds: Range<u64>, is_traced: bool) -> Report {
    let mut report = Report::default();
    let setting_of =
        |seed: u64| Setting::draw(&mut ChaCha8Rng::seed_from_u64(!(seed / SEEDS_PER_MAP)));
    let mut setting = setting_of(seeds.start);
    for seed in seeds {
        if seed % SEEDS_PER_MAP == 0 {
            setting = setting_of(seed);
        }
        let mut network = Network::new(&setting, ChaCha8Rng::seed_from_u64(seed), is_traced);
        network.run_schedule(seed >= FIRST_WITH_PLEDGES);
        report.healed += u64::from(network.heal());
        report.schedules += 1;
        report.restarted += u64::from(network.has_restarted());
        report.pledged += u64::from(network.nodes.iter().any(|it| it.pledge.is_some()));
        report.permitted_forks += u64::from(network.has_forked);
        for (count, path) in report.paths.iter_mut().zip(Path::ALL) {
            *count += u64::from(network.paths.contains(path));
        }
        report.failures.extend(network.failure.map(|it| (seed, it)));
    }
    report
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (seed, what) in self.failures.iter().take(10) {
            writeln!(f, "seed {seed}: {what}")?;
        }
        for (count, path) in self.paths.iter().zip(Path::ALL) {
            writeln!(f, "{count:>10} {}", path.name())?;
        }
        writeln!(f, "{:>10} had to decide after healing", self.healed)?;
        writeln!(f, "{:>10} had a restart of the network", self.restarted)?;
        writeln!(f, "{:>10} had a pledge", self.pledged)?;
        writeln!(
            f,
            "{:>10} forked where nothing is promised",
            self.permitted_forks
        )?;
        write!(
            f,
            "{:>10} schedules, {} failed",
            self.schedules,
            self.failures.len()
        )
    }
}
