//! Finding and signaling node processes.
//!
//! A node holds a POSIX record lock on its lock file for as long as it runs, and the kernel reports
//! the holder's pid. No pid is ever stored, so none can be stale or reused: a dead process or a
//! zombie holds no lock, a paused one does, and it does not matter who started the node.

use std::fs::{self, File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_server::{LOCK_TIMEOUT, NodeConfig};
use freshledger_transport::{FileError, read_text_file};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk, kill_process};

use crate::ClusterError;
use crate::error::WithPath;

/// Time for a node to hand over leadership and exit, before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// A killed process still has to finish its disk I/O and free its memory.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

// Field numbers of proc_pid_stat(5).
const STATE_FIELD: usize = 3;
const THREAD_COUNT_FIELD: usize = 20;
const START_TIME_FIELD: usize = 22;

/// The process, if any, that runs one node on this machine.
#[derive(Debug)]
pub(crate) struct NodeProcess {
    node: NodeId,
    lock_path: PathBuf,
}

impl NodeProcess {
    pub(crate) fn new(config: &NodeConfig) -> Self {
        Self::in_directory(config.id, get_node_directory(config))
    }

    pub(crate) fn in_directory(node: NodeId, node_directory: &Path) -> Self {
        Self { node, lock_path: node_directory.join(format!("node-{node}.lock")) }
    }

    pub(crate) fn acquire_lock(&self) -> Result<File, ClusterError> {
        let path = &self.lock_path;
        let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path);
        let file = file.with_path(path)?;
        loop {
            match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
                Err(Errno::AGAIN | Errno::ACCESS) => {}
                result => return result.map(|()| file).with_path(path),
            }
            self.wait_until_unlocked()?;
        }
    }

    /// Fails if another process runs the node, but waits for one that was just killed. Returns the
    /// lock file, if it exists.
    pub(crate) fn wait_until_unlocked(&self) -> Result<Option<File>, ClusterError> {
        let (deadline, file) = (Instant::now() + LOCK_TIMEOUT, self.open_lock_file()?);
        while let Some(pid) = self.query_lock(file.as_ref())? {
            if Instant::now() >= deadline {
                let pid = pid.as_raw_pid().unsigned_abs();
                return Err(ClusterError::AlreadyRunning { node: self.node, pid });
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        Ok(file)
    }

    pub(crate) fn has_ever_started(&self) -> bool {
        self.lock_path.exists()
    }

    pub(crate) fn voucher_path(&self) -> PathBuf {
        self.lock_path.with_extension("voucher")
    }

    fn open_lock_file(&self) -> Result<Option<File>, ClusterError> {
        match File::open(&self.lock_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).with_path(&self.lock_path),
        }
    }

    fn query_lock(&self, file: Option<&File>) -> Result<Option<Pid>, ClusterError> {
        let Some(file) = file else { return Ok(None) };
        let lock = fcntl_getlk(file, &FlockType::WriteLock.into()).with_path(&self.lock_path)?;
        Ok(lock.and_then(|lock| lock.pid))
    }

    fn find_lock_holder(&self) -> Result<Option<Pid>, ClusterError> {
        self.query_lock(self.open_lock_file()?.as_ref())
    }

    pub(crate) fn find_pid(&self) -> Result<Option<u32>, ClusterError> {
        Ok(self.find_lock_holder()?.map(|pid| pid.as_raw_pid().unsigned_abs()))
    }

    /// Sends `signal` to the node, and returns whether it was running.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<bool, ClusterError> {
        let Some(pid) = self.find_lock_holder()? else { return Ok(false) };
        match kill_process(pid, signal) {
            Ok(()) => Ok(true),
            Err(Errno::SRCH) => Ok(false),
            Err(errno) => Err(ClusterError::Signal { node: self.node, cause: errno.into() }),
        }
    }
}

/// Returns the manifest's directory. The node can write to it, and it outlives the data and runtime
/// directories.
pub(crate) fn get_node_directory(config: &NodeConfig) -> &Path {
    let parent = config.manifest_file.parent();
    parent.filter(|path| !path.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Stops `processes` gracefully and in parallel, and returns how many were running.
pub(crate) fn stop_processes(processes: &[NodeProcess]) -> Result<usize, ClusterError> {
    // A paused process handles SIGTERM only once it is resumed.
    let mut exiting = signal_processes(processes, &[Signal::TERM, Signal::CONT])?;
    let running_count = exiting.len();
    wait_for_exit(&mut exiting, STOP_TIMEOUT);
    if !exiting.is_empty() {
        kill_processes(processes)?;
    }
    Ok(running_count)
}

/// Kills `processes` with SIGKILL, and waits until they have exited.
pub(crate) fn kill_processes(processes: &[NodeProcess]) -> Result<(), ClusterError> {
    let mut exiting = signal_processes(processes, &[Signal::KILL])?;
    wait_for_exit(&mut exiting, KILL_TIMEOUT);
    match exiting.first() {
        None => Ok(()),
        Some((node, pid)) => Err(ClusterError::Timeout {
            timeout: KILL_TIMEOUT,
            reason: format!("node {node} (pid {pid}) has not exited after SIGKILL"),
        }),
    }
}

fn signal_processes(
    processes: &[NodeProcess],
    signals: &[Signal],
) -> Result<Vec<(NodeId, u32)>, ClusterError> {
    let mut signaled = Vec::new();
    for process in processes {
        signaled.extend(process.find_pid()?.map(|pid| (process.node, pid)));
        for signal in signals {
            process.send_signal(*signal)?;
        }
    }
    Ok(signaled)
}

/// Removes processes from `exiting` as they exit. The lock is no evidence of that, because the
/// kernel may release it before it closes the listening sockets.
fn wait_for_exit(exiting: &mut Vec<(NodeId, u32)>, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while !exiting.is_empty() && Instant::now() < deadline {
        std::thread::sleep(EXIT_POLL_INTERVAL);
        exiting.retain(|(_, pid)| !has_exited(*pid));
    }
}

/// Returns whether every thread of `pid` has exited.
///
/// The main thread is a zombie as soon as it exits, while other threads still hold the files. A listing
/// of the threads can omit them, because the kernel ends it at a thread that has just exited.
fn has_exited(pid: u32) -> bool {
    match fs::read_to_string(format!("/proc/{pid}/stat")) {
        Ok(stat) => matches!(
            (get_stat_field(&stat, STATE_FIELD), get_stat_field(&stat, THREAD_COUNT_FIELD)),
            (Some("Z" | "X"), Some("0" | "1"))
        ),
        Err(error) => matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::SRCH)),
    }
}

/// Returns field `number` of `stat`, which must follow the command name in field 2.
fn get_stat_field(stat: &str, number: usize) -> Option<&str> {
    stat.rsplit_once(") ")?.1.split(' ').nth(number - STATE_FIELD)
}

/// Returns whether `pid` is stopped by a signal or a debugger.
pub(crate) fn is_paused(pid: u32) -> bool {
    let mut states = list_thread_states(pid).peekable();
    states.peek().is_some() && states.all(|state| "Tt".contains(state))
}

/// Lists the state letter, as in proc_pid_stat(5), of each thread of `pid`.
fn list_thread_states(pid: u32) -> impl Iterator<Item = char> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().filter_map(|task| {
        let stat = fs::read_to_string(task.ok()?.path().join("stat")).ok()?;
        get_stat_field(&stat, STATE_FIELD)?.chars().next()
    })
}

/// Returns a text that identifies the process `pid` among all that ever ran, and survives `exec`.
pub(crate) fn read_process_identity(pid: u32) -> Result<String, ClusterError> {
    let boot_id = read_text_file(Path::new("/proc/sys/kernel/random/boot_id"))?;
    let stat_path = PathBuf::from(format!("/proc/{pid}/stat"));
    let stat = read_text_file(&stat_path)?;
    let start_time = get_stat_field(&stat, START_TIME_FIELD)
        .ok_or_else(|| FileError::new(&stat_path, "the start time is missing"))?;
    Ok(format!("{} {pid} {start_time}", boot_id.trim()))
}
