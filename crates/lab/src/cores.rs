//! Keeping nodes to a few of the machine's cores, and the load off those. Threads that start later inherit the choice.

use std::io;

/// The nodes' are the last `count` of those that this thread may use.
pub fn keep_to_the_nodes(count: usize) -> io::Result<()> {
    keep_to(|cores| cores.into_iter().rev().take(count).collect())
}

/// `places` count among the cores that this thread may use, and wrap around.
pub fn keep_to_places(places: &[usize]) -> io::Result<()> {
    keep_to(|cores| places.iter().map(|it| cores[it % cores.len()]).collect())
}

/// Where the nodes have them all, the load has to share them.
pub fn keep_off_the_nodes(count: usize) -> io::Result<()> {
    keep_to(|cores| {
        if count < cores.len() {
            cores.into_iter().rev().skip(count).collect()
        } else {
            cores
        }
    })
}

/// Those that this thread may use.
#[cfg(target_os = "linux")]
pub fn allowed() -> io::Result<Vec<usize>> {
    use rustix::thread::{CpuSet, sched_getaffinity};
    let allowed = sched_getaffinity(None)?;
    Ok(Vec::from_iter(
        (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)),
    ))
}

#[cfg(not(target_os = "linux"))]
pub fn allowed() -> io::Result<Vec<usize>> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(target_os = "linux")]
fn keep_to(choose: impl FnOnce(Vec<usize>) -> Vec<usize>) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};
    let mut kept = CpuSet::new();
    choose(allowed()?).into_iter().for_each(|it| kept.set(it));
    Ok(sched_setaffinity(None, &kept)?)
}

#[cfg(not(target_os = "linux"))]
fn keep_to(_: impl FnOnce(Vec<usize>) -> Vec<usize>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
