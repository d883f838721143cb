//! The threads on which single requests run: orders, offers and the rows of payouts.
//!
//! A ledger wakes thousands of those at once. The loops that serve them all, such as saving, fetching and following, take many
//! round trips in a row, and each would queue behind those thousands. So the loops have the process's first runtime to themselves.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

/// More would mostly wake each other. `TOKIO_WORKER_THREADS` gives any number.
const MOST_THREADS: usize = 8;

pub fn new_runtime(name: &str) -> std::io::Result<Runtime> {
    let mut runtime = Builder::new_multi_thread();
    if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
        runtime.worker_threads(MOST_THREADS.min(std::thread::available_parallelism()?.get()));
    }
    runtime.thread_name(name).enable_all().build()
}

pub(crate) fn requests() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| new_runtime("requests").expect("a process can have a few threads"));
    RUNTIME.handle()
}
