//! Whether an overloaded network starves a firm.
//!
//! A refused client turns to a freshly drawn node, so where a payment first entered says little about who got it
//! through. What counts is how many payments each firm's own nodes had confirmed, against an equal share of them all.

use crate::measure::PhaseTally;

/// For each firm, what its nodes got through as a part of its fair share. `entry` is each firm's share of the traffic.
pub fn shares(tally: &PhaseTally, due: u64, entry: &[f64]) -> Vec<f64> {
    let served = |firm: usize| {
        tally
            .served
            .get(&(firm as u16))
            .copied()
            .unwrap_or_default()
    };
    // A firm that clients have come to shun is hardly asked, and is starved all the same.
    let want = |(firm, share): (usize, &f64)| (served(firm).asked as f64).max(share * due as f64);
    let wants: Vec<f64> = entry.iter().enumerate().map(want).collect();
    let level = level(
        tally
            .served
            .values()
            .map(|served| served.confirmed as f64)
            .sum(),
        wants.clone(),
    );
    let share = |(firm, want): (usize, &f64)| {
        let fair = want.min(level);
        if fair < 1.0 {
            1.0
        } else {
            served(firm).confirmed as f64 / fair
        }
    };
    wants.iter().enumerate().map(share).collect()
}

/// The most that any firm gets when `whole` is shared equally, and what the modest do not want goes to the others.
fn level(mut whole: f64, mut wants: Vec<f64>) -> f64 {
    wants.sort_by(f64::total_cmp);
    for (place, want) in wants.iter().enumerate() {
        let equal = whole / (wants.len() - place) as f64;
        if *want >= equal {
            return equal;
        }
        whole -= want;
    }
    f64::INFINITY
}
