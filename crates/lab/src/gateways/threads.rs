//! Threads for what stands in for other machines: back ends, and the links between regions.

use tokio::runtime::{Builder, Handle, Runtime};

/// Real ones have processors of their own, and do not wait for a gateway to finish with one.
const NICENESS: i32 = -10;

/// Dropping it ends their tasks. Unlike a runtime, it may be dropped by a task.
pub struct Threads {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl Threads {
    /// At most a quarter of the cores, so that a flood of retries cannot starve the gateways.
    pub fn start(name: &str, most: usize) -> std::io::Result<Threads> {
        let cores = std::thread::available_parallelism()?.get();
        let runtime = Builder::new_multi_thread()
            .worker_threads((cores / 4).clamp(1, most))
            .thread_name(name)
            .on_thread_start(|| _ = rustix::process::setpriority_process(None, NICENESS))
            .enable_all()
            .build()?;
        Ok(Threads {
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
