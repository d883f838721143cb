//! Finding cycles among a crate's modules, from its source.
//!
//! A module depends on another if it names something that the other defines. Declaring a module, or re-exporting from
//! it, does not count. Nor does code under `#[cfg(test)]`. A name that appears only inside a macro's arguments, with no
//! `use` for it, is not seen.

mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use source::{Crate, ModulePath};

/// Each cycle in the crate whose root is `root_file`, written as `a -> b -> a`.
///
/// A folder counts as one module to those outside it. So two folders that use each other are a cycle, even if no two of
/// their files do.
pub fn module_cycles(root_file: &Path) -> Vec<String> {
    let mut graph = Graph::new();
    for (user, used) in Crate::read(root_file).dependencies() {
        // Compare the two just below the module that holds both.
        let shared = user.iter().zip(&used).take_while(|(a, b)| a == b).count();
        let cut = |path: &[String]| path[..path.len().min(shared + 1)].to_vec();
        let level = graph.entry(user[..shared].to_vec()).or_default();
        level.entry(cut(&user)).or_default().insert(cut(&used));
    }
    let name = |module: &ModulePath| [&["crate".into()], &module[..]].concat().join("::");
    let mut cycles = Vec::new();
    for level in graph.values() {
        let mut reported = BTreeSet::new();
        for start in level.keys() {
            if let Some(cycle) = shortest_cycle(level, start).filter(|_| !reported.contains(start))
            {
                cycles.push(Vec::from_iter(cycle.iter().map(name)).join(" -> "));
                reported.extend(cycle);
            }
        }
    }
    cycles
}

/// For each module, what its children and its own code use of each other.
type Graph = BTreeMap<ModulePath, Level>;
type Level = BTreeMap<ModulePath, BTreeSet<ModulePath>>;

/// A breadth-first search.
fn shortest_cycle(level: &Level, start: &ModulePath) -> Option<Vec<ModulePath>> {
    let mut paths = std::collections::VecDeque::from([vec![start.clone()]]);
    let mut seen = BTreeSet::new();
    while let Some(path) = paths.pop_front() {
        for next in level.get(path.last()?).into_iter().flatten() {
            let longer = [&path[..], std::slice::from_ref(next)].concat();
            if next == start {
                return Some(longer);
            }
            if seen.insert(next) {
                paths.push_back(longer);
            }
        }
    }
    None
}
