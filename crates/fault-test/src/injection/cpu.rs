//! Takes CPU time from a node's process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::{ProcState, Process};
use rand::seq::IteratorRandom;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// On loopback, one idle core is enough for a node.
const BUSY_THREAD_COUNT: usize = 4;
const STOP_DURATION: Duration = Duration::from_millis(30);

/// Threads that slow down one process until [`Self::stop`].
pub(crate) struct CpuFault {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl CpuFault {
    fn spawn_threads(
        thread_count: usize,
        run: impl Fn(&AtomicBool) -> Result<()> + Clone + Send + 'static,
    ) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let spawn_thread = |_| {
            let (is_stopped, run) = (Arc::clone(&is_stopped), run.clone());
            thread::spawn(move || run(&is_stopped))
        };
        Self { threads: (0..thread_count).map(spawn_thread).collect(), is_stopped }
    }

    /// Pins all threads of `process_id` to one core, on which other threads spin.
    pub(crate) fn pin_to_busy_core(process_id: u32) -> Result<Self> {
        let all_cores = sched_getaffinity(None)?;
        // Not seeded, so that concurrent runs rarely choose the same core.
        let cores = (0..CpuSet::MAX_CPU).filter(|core| all_cores.is_set(*core));
        let mut one_core = CpuSet::new();
        one_core.set(cores.choose(&mut rand::rng()).context("the affinity mask is empty")?);
        set_affinity(process_id, &one_core)?;
        Ok(Self::spawn_threads(BUSY_THREAD_COUNT, move |is_stopped| {
            sched_setaffinity(None, &one_core)?;
            while !is_stopped.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
            set_affinity(process_id, &all_cores)
        }))
    }

    /// Stops `process_id` for 30 ms in every 60.
    pub(crate) fn stop_periodically(process_id: u32) -> Self {
        Self::spawn_threads(1, move |is_stopped| {
            let process = Process::new(process_id as i32)?;
            let pid = Pid::from_raw(process.pid).context("process_id is 0")?;
            let mut stop_count = 0;
            while !is_stopped.load(Ordering::Relaxed) {
                kill_process(pid, Signal::STOP)?;
                sleep(STOP_DURATION);
                let state = process.stat().and_then(|stat| stat.state());
                kill_process(pid, Signal::CONT)?;
                stop_count += u32::from(state? == ProcState::Stopped);
                sleep(STOP_DURATION);
            }
            ensure!(stop_count > 0, "process {process_id} was never in the stopped state");
            Ok(())
        })
    }

    /// Ends the fault, and fails unless it took effect.
    pub(crate) fn stop(&mut self) -> Result<()> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.threads.drain(..).try_for_each(|thread| thread.join().expect("a CPU fault panicked"))
    }
}

impl Drop for CpuFault {
    fn drop(&mut self) {
        drop(self.stop());
    }
}

/// Returns once the kernel reports the affinity `cores` for every thread of `process_id`.
fn set_affinity(process_id: u32, cores: &CpuSet) -> Result<()> {
    let process = Process::new(process_id as i32)?;
    // A thread that starts during a pass inherits the old affinity.
    let mut is_changed = true;
    while std::mem::take(&mut is_changed) {
        for thread_id in process.tasks()?.flatten().map(|task| Pid::from_raw(task.tid)) {
            if sched_getaffinity(thread_id).is_ok_and(|affinity| affinity != *cores) {
                is_changed = true;
                match sched_setaffinity(thread_id, cores) {
                    Err(Errno::SRCH) => {}
                    result => result?,
                }
            }
        }
    }
    Ok(())
}
