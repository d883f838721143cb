//! `trellis gateway rebuild`.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use trellis_gateway::{Lost, Task};

const PROGRESS_GAP: Duration = Duration::from_secs(5);

/// Prints a line when a task begins, and then every few seconds.
pub fn show_progress() -> impl Fn(Task, u64, u64) + Sync {
    let shown = Mutex::new(None::<(Task, Instant)>);
    move |task, done, all| {
        let mut shown = shown.lock().expect("printing does not panic");
        if shown.is_some_and(|(last, time)| last == task && time.elapsed() < PROGRESS_GAP) {
            return;
        }
        *shown = Some((task, Instant::now()));
        let (verb, things) = match task {
            Task::WritingRows => ("Written", "rows"),
            Task::ProvingLedgers => ("Proved", "ledgers"),
            Task::LoadingRows => ("Loaded", "rows"),
            Task::PostingLedgers => ("Posted", "ledgers"),
        };
        eprintln!("{verb} {done} of {all} {things}.");
    }
}

pub fn print(Lost { lines, unsaved }: &Lost) {
    for line in lines {
        println!("{line}");
    }
    eprintln!(
        "The books are rebuilt. {} things that they said are no longer so, and each has a line above.",
        lines.len()
    );
    if let Some((first, last)) = unsaved.clone().map(|it| it.into_inner()) {
        eprintln!(
            "A gateway answered from ledgers {first} to {last}, and never saved them. If the network has given those up, \
             no line tells of them, so send again each request that was confirmed in one."
        );
    }
}
