//! One phase's traffic, as distributions to draw from.

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use rand_distr::{Poisson, Zipf};

use crate::wallets::Wallet;
use crate::workload::{Flaw, Popularity, Shape, Traffic};

const CHECKED: &str = "the workload was checked when it was read";

pub struct Mix {
    pub traffic: Traffic,
    pub senders: Crowd,
    pub receivers: Crowd,
    shapes: Weighted<Shape>,
    /// `None` if nothing is invalid.
    flaws: Option<Weighted<Flaw>>,
    flaw_count: Count,
    pub duplicates: Count,
    pub status_reads: Count,
}

impl Mix {
    pub fn new(traffic: &Traffic, wallets: u32) -> Mix {
        Mix {
            senders: Crowd::new(traffic.senders, wallets),
            receivers: Crowd::new(traffic.receivers, wallets),
            shapes: Weighted::new(traffic.shapes.clone()).expect(CHECKED),
            flaws: Weighted::new(traffic.invalid.clone()),
            flaw_count: Count::new(traffic.invalid.values().sum()),
            duplicates: Count::new(traffic.duplicate),
            status_reads: Count::new(traffic.status_reads),
            traffic: traffic.clone(),
        }
    }

    pub fn shape(&self, rng: &mut impl Rng) -> Shape {
        self.shapes.draw(rng)
    }

    /// The invalid submissions that go with one payment.
    pub fn flaws(&self, rng: &mut impl Rng) -> Vec<Flaw> {
        (0..self.flaw_count.draw(rng))
            .filter_map(|_| Some(self.flaws.as_ref()?.draw(rng)))
            .collect()
    }
}

pub struct Crowd {
    popularity: Popularity,
    zipf: Zipf<f64>,
    wallets: u32,
}

impl Crowd {
    pub fn new(popularity: Popularity, wallets: u32) -> Crowd {
        Crowd {
            popularity,
            zipf: Zipf::new(wallets.into(), popularity.zipf).expect(CHECKED),
            wallets,
        }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Wallet {
        if rng.random_bool(self.popularity.hot_share) {
            rng.random_range(0..self.popularity.hot)
        } else {
            (self.zipf.sample(rng) as Wallet).clamp(1, self.wallets) - 1
        }
    }
}

/// How many of something go with one payment, given the mean.
pub struct Count(Option<Poisson<f64>>);

impl Count {
    pub fn new(mean: f64) -> Count {
        Count(Poisson::new(mean).ok())
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u32 {
        self.0.map_or(0, |poisson| poisson.sample(rng) as u32)
    }
}

pub struct Weighted<T> {
    items: Vec<T>,
    index: WeightedIndex<f64>,
}

impl<T: Copy> Weighted<T> {
    /// `None` if nothing has any weight.
    pub fn new(weights: impl IntoIterator<Item = (T, f64)>) -> Option<Weighted<T>> {
        let (items, weights): (Vec<T>, Vec<f64>) = weights.into_iter().unzip();
        Some(Weighted {
            items,
            index: WeightedIndex::new(weights).ok()?,
        })
    }

    pub fn draw(&self, rng: &mut impl Rng) -> T {
        self.items[self.index.sample(rng)]
    }
}
