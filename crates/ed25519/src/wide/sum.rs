//! A sum of many multiples of points, by Pippenger's method, with one digit position in each lane.
//!
//! Multipliers are written in base 256, with digits from -128 to 127. For one position, the sum wanted is that of
//! digit × point. A lane sorts the points by the size of their digit, largest first, and adds them up in that order,
//! noting the running total each time that it is done with a size. A point with digit d is then in d of the notes,
//! so the notes add up to the sum. The totals stay in registers, and nothing is scattered back to memory.
//!
//! The notes cost the same however few the points are. So a small group is summed in base 16, which takes twice the
//! additions for each point, and an eighth of the notes.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use super::LANES;
use super::point::{Points, decode};
use super::rows::Row;
use crate::wide::term::{SHORT_DIGITS, Term};

const LARGEST_DIGIT: usize = 128;
/// Below this many terms, which is two for each signature, base 16 is the quicker.
pub(super) const MANY_TERMS: usize = 256;

/// What the lanes do in one addition.
#[derive(Clone, Default)]
struct Step {
    terms: [u32; LANES],
    negated: u8,
}

/// After so many steps, this lane has added every point whose digit is of this size or more.
#[derive(Clone, Copy)]
struct Note {
    steps: u32,
    lane: u8,
    size: u8,
}

vectorized! {
    /// Whether every encoding is of a point, and eight times the sum is zero. The long terms must come first.
    pub fn has_small_order(terms: &[Term]) -> bool {
        let mut rows = Vec::with_capacity(terms.len().next_multiple_of(2 * LANES));
        for some in terms.chunks(2 * LANES) {
            let mut encodings = [[some[0].encoding; LANES]; 2];
            for (encoding, term) in encodings.as_flattened_mut().iter_mut().zip(some) {
                *encoding = term.encoding;
            }
            if !decode(&encodings, &mut rows) {
                return false;
            }
        }
        let total = if terms.len() < MANY_TERMS { sum::<4>(terms, &rows) } else { sum::<8>(terms, &rows) };
        doubled(total, 3).are_identity()
    }

    /// With digits of `BITS` bits.
    fn sum<const BITS: usize>(terms: &[Term], rows: &[Row]) -> Points {
        let long_terms = &terms[..terms.partition_point(|term| term.is_long)];
        let mut total = Points::identity();
        for first in (0..256 / BITS).step_by(LANES).rev() {
            let terms = if first * BITS < 8 * SHORT_DIGITS { terms } else { long_terms };
            let sums = sum_positions(plan::<BITS>(terms, first), rows);
            for lane in (0..LANES).rev() {
                total = doubled(total, BITS).plus(&sums.lane(lane));
            }
        }
        total
    }

    fn doubled(mut points: Points, times: usize) -> Points {
        for _ in 0..times {
            points = points.plus(&points);
        }
        points
    }

    /// In each lane, the sum of digit × point for one of the positions that were planned.
    fn sum_positions((steps, notes): (Vec<Step>, Vec<Note>), rows: &[Row]) -> Points {
        let mut noted = vec![Points::identity(); notes.len() / LANES];
        let (mut running, mut done) = (Points::identity(), 0);
        for note in notes {
            for (index, step) in (done..).zip(&steps[done..note.steps as usize]) {
                if let Some(next) = steps.get(index + 1) {
                    prefetch(next, rows);
                }
                running = running.plus_rows(step.terms.map(|term| &rows[term as usize]), step.negated);
            }
            done = note.steps as usize;
            noted[usize::from(note.size) - 1].copy_lanes(1 << note.lane, &running);
        }
        let mut sums = Points::identity();
        for running in &noted {
            sums = sums.plus(running);
        }
        sums
    }

    /// The rows are visited in no order, and a group's are too many for a small or shared cache. An addition is too long
    /// for the processor to look past it by itself.
    #[inline]
    fn prefetch(step: &Step, rows: &[Row]) {
        for term in step.terms {
            for line in (0..size_of::<Row>()).step_by(64) {
                _mm_prefetch::<_MM_HINT_T0>(rows.as_ptr().wrapping_add(term as usize).wrapping_byte_add(line).cast());
            }
        }
    }
}

/// A counting sort for each lane, of its position from `first` on. Digits of size zero come last, after the lane's final note.
fn plan<const BITS: usize>(terms: &[Term], first: usize) -> (Vec<Step>, Vec<Note>) {
    let mut next = [[0u32; LARGEST_DIGIT + 1]; LANES];
    for term in terms {
        for (counts, digit) in next
            .iter_mut()
            .zip(term.signed_digits::<BITS, LANES>(first))
        {
            counts[usize::from(digit.unsigned_abs())] += 1;
        }
    }
    let mut notes = Vec::with_capacity(LANES << (BITS - 1));
    for (lane, counts) in (0..).zip(&mut next) {
        let mut steps = 0;
        for (size, count) in counts[..=1 << (BITS - 1)].iter_mut().enumerate().rev() {
            steps += std::mem::replace(count, steps);
            notes.extend((size > 0).then_some(Note {
                steps,
                lane,
                size: size as u8,
            }));
        }
    }
    // Each lane's notes are in order already, which a stable sort makes use of.
    notes.sort_by_key(|note| note.steps);

    let mut steps = vec![Step::default(); terms.len()];
    for (index, term) in (0..).zip(terms) {
        let digits = term.signed_digits::<BITS, LANES>(first);
        for (lane, (places, digit)) in next.iter_mut().zip(digits).enumerate() {
            let place = &mut places[usize::from(digit.unsigned_abs())];
            let step = &mut steps[*place as usize];
            step.terms[lane] = index;
            step.negated |= u8::from(digit < 0) << lane;
            *place += 1;
        }
    }
    (steps, notes)
}
