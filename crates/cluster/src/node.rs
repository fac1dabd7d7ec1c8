//! The entry point of a node process, and the operator's voucher for its disk.
//!
//! A voucher must never apply to a later start, because the disk may be restored before it. So
//! there is no flag or setting for it. A voucher names one running process, which stops, executes
//! itself again, and deletes the voucher before it opens the disk. Any other process ignores it.

use std::error::Error;
use std::mem::ManuallyDrop;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use freshledger_protocol::NodeId;
use freshledger_server::{NodeConfig, NodeExit};
use freshledger_transport::{FileAccess, write_file_atomically};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::Signal;

use crate::ClusterError;
use crate::address::to_dial_address;
use crate::error::WithPath;
use crate::ownership::claim_runtime_directory;
use crate::process::{NodeProcess, read_process_identity};
use crate::wait::wait_until_resolved;

const VOUCHER_TIMEOUT: Duration = Duration::from_secs(60);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the node of `config_path` in this process until SIGTERM or SIGINT.
///
/// Every program that answers `node --config FILE` calls this, outside any tokio runtime.
pub fn run_node_process(config_path: &Path) -> Result<(), ClusterError> {
    let config = NodeConfig::load(config_path)?;
    let process = NodeProcess::new(&config);
    // Closing any descriptor of the lock file would release a lock that this process kept across `exec`.
    let probe_file = process.wait_until_unlocked()?;
    // The node's threads outlive this function, so only the exit or an `exec` releases the locks.
    std::mem::forget(claim_runtime_directory(&config)?);
    let lock_files = ManuallyDrop::new([probe_file, Some(process.acquire_lock()?)]);
    // Resolved now, because an upgrade may replace the file while the node runs.
    let program = env::current_exe().with_path(Path::new("/proc/self/exe"))?;
    let voucher_path = process.voucher_path();
    let is_vouched = is_own_voucher(&voucher_path);
    if voucher_path.exists() {
        fs::remove_file(&voucher_path).with_path(&voucher_path)?;
    }
    let exit = freshledger_server::run_node(config, is_vouched)?;
    if exit == NodeExit::Restart || is_own_voucher(&voucher_path) {
        // Otherwise a command could take the node for stopped, and start a second one or not stop it.
        for file in lock_files.iter().flatten() {
            fcntl_setfd(file, FdFlags::empty()).with_path(&program)?;
        }
        return Err(Command::new(&program).args(env::args_os().skip(1)).exec()).with_path(&program);
    }
    Ok(())
}

/// Returns the pid of the process that runs the node of `config` on this machine.
pub fn get_node_pid(config: &NodeConfig) -> Result<u32, ClusterError> {
    NodeProcess::new(config).find_pid()?.ok_or(ClusterError::NotRunning { node: config.id })
}

/// Makes the running node of `config` ask its cell's spares for links, and returns those that do not
/// answer. Fails if the node does not.
pub fn list_silent_hosts(config: &NodeConfig) -> Result<Vec<NodeId>, ClusterError> {
    let agent = ureq::Agent::config_builder().proxy(None).timeout_global(Some(QUERY_TIMEOUT));
    let (agent, address) =
        (agent.build().new_agent(), to_dial_address(config.metrics_listen_address));
    let fetch_hosts = || -> Result<Vec<NodeId>, Box<dyn Error>> {
        let mut response = agent.get(format!("http://{address}/links")).call()?;
        Ok(serde_json::from_str(&response.body_mut().read_to_string()?)?)
    };
    let mut hosts = Err(String::new());
    // A node that has just started does not listen yet.
    _ = wait_until_resolved(QUERY_TIMEOUT, || {
        hosts = fetch_hosts().map_err(|error| error.to_string());
        Ok(hosts.clone().err())
    });
    hosts.map_err(|cause| ClusterError::Unavailable {
        reason: format!(
            "node {} does not answer at {address}, its metrics_listen_address: {cause}; nothing was \
             vouched for; repeat the command once the node is waiting",
            config.id
        ),
    })
}

/// States that the data directory of the running node of `config_path` holds everything that the
/// node ever wrote. **If it lacks anything, acknowledged writes can be lost.**
pub fn vouch_for_node(config_path: &Path) -> Result<(), ClusterError> {
    let config = NodeConfig::load(config_path)?;
    let node = config.id;
    let process = NodeProcess::new(&config);
    let pid = get_node_pid(&config)?;
    let path = process.voucher_path();
    // The node usually runs as another user, and must read the voucher whatever this umask is.
    write_file_atomically(&path, build_voucher(pid)?.as_bytes(), FileAccess::WorldReadable)?;
    let result = process.send_signal(Signal::TERM).and_then(|_| {
        wait_until_resolved(VOUCHER_TIMEOUT, || {
            read_process_identity(pid).map_err(|_| ClusterError::VoucherDiscarded { node })?;
            Ok(path.exists().then(|| format!("node {node} has not read the voucher")))
        })
    });
    if path.exists() {
        fs::remove_file(&path).with_path(&path)?;
    }
    result?;
    match process.find_pid()? {
        Some(current_pid) if current_pid == pid => Ok(()),
        _ => Err(ClusterError::VoucherDiscarded { node }),
    }
}

fn build_voucher(pid: u32) -> Result<String, ClusterError> {
    Ok(format!("freshledger-voucher v1 {}\n", read_process_identity(pid)?))
}

fn is_own_voucher(path: &Path) -> bool {
    let own_voucher = build_voucher(std::process::id()).ok();
    own_voucher.is_some() && fs::read_to_string(path).ok() == own_voucher
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voucher_is_valid_only_for_the_process_that_it_names() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let own = build_voucher(std::process::id()).unwrap();
        let other_process = build_voucher(std::os::unix::process::parent_id()).unwrap();
        let reused_pid = own.replace('\n', "0\n");
        for (voucher, expected) in [(own, true), (other_process, false), (reused_pid, false)] {
            fs::write(&file, voucher).unwrap();
            assert_eq!(is_own_voucher(file.path()), expected);
        }
    }
}
