//! How counters grew over a run, so that each phase can be given its part.

use std::collections::BTreeMap;

use crate::workload::Workload;

/// Counters by name, or how much each grew in a second.
pub type Readings = BTreeMap<String, f64>;

/// Readings, each with its time in seconds into the run. Counters are taken to grow evenly in between.
#[derive(Default)]
pub struct Course(Vec<(f64, Readings)>);

impl Course {
    pub fn note(&mut self, at_s: f64, readings: Readings) {
        self.0.push((at_s, readings));
    }

    /// For each phase, how much each counter grew in a second.
    pub fn by_phase(&self, workload: &Workload) -> Vec<Readings> {
        let phases = workload.timed_phases();
        Vec::from_iter(phases.map(|(from_s, it)| self.rates(from_s, from_s + it.duration_s)))
    }

    fn rates(&self, from_s: f64, until_s: f64) -> Readings {
        let (mut grown, mut covered_s) = (Readings::new(), 0.0);
        for [(first_s, first), (last_s, last)] in self.0.array_windows() {
            let shared_s = last_s.min(until_s) - first_s.max(from_s);
            if shared_s > 0.0 {
                covered_s += shared_s;
                for (name, count) in last {
                    let growth = count - first.get(name).unwrap_or(&0.0);
                    *grown.entry(name.clone()).or_default() +=
                        growth * shared_s / (last_s - first_s);
                }
            }
        }
        grown.values_mut().for_each(|it| *it /= covered_s);
        grown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_gets_its_part_of_each_step_that_it_overlaps() {
        let mut course = Course::default();
        for (at_s, count) in [(0.0, 0.0), (2.0, 20.0), (4.0, 220.0)] {
            course.note(at_s, [("bytes".into(), count)].into());
        }
        let spans = [(0.0, 2.0), (1.0, 3.0), (3.0, 9.0)];
        let rates = spans.map(|(from_s, until_s)| course.rates(from_s, until_s)["bytes"]);
        assert_eq!(rates, [10.0, 55.0, 100.0]);
        assert!(course.rates(5.0, 6.0).is_empty());
    }
}
