//! Many seeds, on all cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::Serialize;
use trellis_ledger::Hash;

use super::{Broken, Graph, Plan, Promise, Tally, World};

#[derive(Default, Serialize)]
pub struct Campaign {
    #[serde(flatten)]
    pub tally: Tally,
    pub failed_seeds: Vec<u64>,
    /// The exclusive or of the runs' digests, so that those of parts of a range combine into that of the whole.
    pub digest: Hash,
    pub failures: BTreeMap<u64, Failure>,
    /// The seeds whose runs showed no progress, because they failed or left no quorum intact.
    #[serde(skip)]
    pub unhealed_seeds: BTreeSet<u64>,
}

#[derive(Debug, Serialize)]
pub struct Failure {
    pub broken: String,
    #[serde(skip)]
    pub account: String,
}

impl Campaign {
    pub fn run(seeds: Range<u64>, graph: Option<&Graph>, threads: usize, trace: bool) -> Campaign {
        let (next, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Campaign::default()));
        let work = || {
            for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
                .take_while(|it| *it < seeds.end)
            {
                let mut world = World::new(Plan::draw(seed, graph));
                if trace {
                    println!("{}", world.account());
                    world.trace();
                }
                let verdict =
                    catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(|panic| {
                        let text = panic
                            .downcast_ref::<String>()
                            .map(String::as_str)
                            .or(panic.downcast_ref().copied());
                        Err(Broken {
                            promise: Promise::Survival,
                            what: format!("panic: {}", text.unwrap_or_default()),
                        })
                    });
                campaign.lock().add(seed, &mut world, verdict.err());
            }
        };
        std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(work)));
        let mut campaign = campaign.into_inner();
        campaign.failed_seeds = campaign.failures.keys().copied().collect();
        campaign
    }

    fn add(&mut self, seed: u64, world: &mut World, broken: Option<Broken>) {
        let tally = world.tally();
        self.unhealed_seeds
            .extend((tally.runs_healed == 0).then_some(seed));
        self.tally.add(tally);
        self.digest
            .0
            .iter_mut()
            .zip(world.digest().0)
            .for_each(|(all, one)| *all ^= one);
        if let Some(broken) = broken {
            eprintln!("seed {seed} FAILED. {broken}");
            self.failures.insert(
                seed,
                Failure {
                    broken: broken.to_string(),
                    account: world.account(),
                },
            );
        }
    }
}
