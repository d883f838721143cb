//! Taking most of a process's processors away, by letting it run only for the first part of every tenth of a second.
//!
//! That is how Linux throttles a container, but signals need no privileges. The periods go by the wall clock, so that
//! nodes which share a machine all run at the same time. Otherwise each would have the cores of those that are stopped.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal, kill_process, setpriority_process};

const PERIOD: Duration = Duration::from_millis(100);
/// The thread must get a core at once on a machine that the nodes fill, or they would run on beyond their share.
const NICENESS: i32 = -15;

/// It ends when it is dropped, and leaves the process running or stopped as it happens to be.
pub struct Ration {
    end: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Ration {
    pub fn impose(pid: Pid, share: f64) -> Ration {
        let (end, ended) = channel();
        let running = PERIOD.mul_f64(share);
        let thread = std::thread::spawn(move || {
            // On Linux this is for the calling thread alone. Where it is not allowed, the share is only less exact.
            _ = setpriority_process(None, NICENESS);
            loop {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let into = Duration::from_nanos((now.as_nanos() % PERIOD.as_nanos()) as u64);
                let (signal, until) = match into < running {
                    true => (Signal::CONT, running),
                    false => (Signal::STOP, PERIOD),
                };
                _ = kill_process(pid, signal);
                if ended.recv_timeout(until - into) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        });
        let thread = Some(thread);
        Ration { end, thread }
    }
}

impl Drop for Ration {
    fn drop(&mut self) {
        _ = self.end.send(());
        self.thread.take().map(JoinHandle::join);
    }
}
