//! Starting the node's threads, each with a name and a priority.

use std::io;
use std::thread::{self, JoinHandle};

use tokio::runtime;
use tokio::sync::oneshot;

/// The values are niceness, added to the process's own.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    Votes = 0,
    Checks = 3,
    Background = 8,
}

impl Priority {
    /// Gives it to the calling thread.
    pub fn assume(self) {
        // Only on Linux does niceness belong to a thread. A refusal costs speed under load, and nothing else.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(self as i32);
        }
    }
}

/// Joined when it is dropped, so its owner must first tell it to end.
pub(crate) struct Thread(Option<JoinHandle<()>>);

impl Thread {
    pub fn spawn(
        name: &str,
        priority: Priority,
        work: impl FnOnce() + Send + 'static,
    ) -> io::Result<Thread> {
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            priority.assume();
            // A node that lost a thread would look alive and do nothing, so it is better off restarted.
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).is_err() {
                std::process::abort();
            }
        })?;
        Ok(Thread(Some(thread)))
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

/// A thread that runs tasks, until it is dropped.
pub(crate) struct TaskThread {
    pub handle: runtime::Handle,
    _stop: oneshot::Sender<()>,
    _thread: Thread,
}

impl TaskThread {
    /// `when_idle` runs each time that the thread has run out of work.
    pub fn spawn(
        name: &str,
        priority: Priority,
        when_idle: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<TaskThread> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(when_idle)
            .build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        let thread = Thread::spawn(name, priority, move || {
            let _ = runtime.block_on(stopped);
            // A name look-up cannot be cancelled, and is not worth waiting for.
            runtime.shutdown_background();
        })?;
        Ok(TaskThread {
            handle,
            _stop: stop,
            _thread: thread,
        })
    }
}

/// Tasks with no thread of their own. They run only while some thread is inside one of these methods.
pub(crate) struct LentRuntime(Option<runtime::Runtime>);

impl LentRuntime {
    pub fn new() -> io::Result<LentRuntime> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            // One round then runs every task that is ready, even with a task for each of a thousand peers.
            .event_interval(4_096)
            .build()?;
        Ok(LentRuntime(Some(runtime)))
    }

    pub fn handle(&self) -> &runtime::Handle {
        self.runtime().handle()
    }

    /// Runs the tasks that are ready, and then learns which sockets and timers are, without waiting for any.
    pub fn run_one_round(&self) {
        self.run_until(tokio::task::yield_now());
    }

    pub fn run_until<T>(&self, done: impl Future<Output = T>) -> T {
        self.runtime().block_on(done)
    }

    fn runtime(&self) -> &runtime::Runtime {
        self.0.as_ref().expect("only a drop takes it")
    }
}

/// A runtime's own drop would panic inside another runtime, which is where a node that fails to start drops this.
impl Drop for LentRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
