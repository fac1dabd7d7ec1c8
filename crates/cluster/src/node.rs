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

use freshledger_server::{NodeConfig, NodeExit};
use freshledger_transport::{FileAccess, write_file_atomically};
use freshledger_wire::{DiskSurvey, Voucher};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::Signal;

use crate::ClusterError;
use crate::address::to_dial_address;
use crate::error::WithPath;
use crate::ownership::claim_runtime_directory;
use crate::process::{NodeProcess, read_process_identity};
use crate::wait::wait_until_resolved;

const VOUCHER_TIMEOUT: Duration = Duration::from_secs(60);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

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
    let voucher = read_own_voucher(&voucher_path);
    if voucher_path.exists() {
        fs::remove_file(&voucher_path).with_path(&voucher_path)?;
    }
    let exit = freshledger_server::run_node(config, voucher)?;
    if exit == NodeExit::Restart || read_own_voucher(&voucher_path).is_some() {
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

/// Asks the running node of `config` which disks of its cell are damaged. Fails if it does not answer.
pub fn survey_disks(config: &NodeConfig) -> Result<DiskSurvey, ClusterError> {
    let agent = ureq::Agent::config_builder().proxy(None).timeout_global(Some(SURVEY_TIMEOUT));
    let (agent, address) =
        (agent.build().new_agent(), to_dial_address(config.metrics_listen_address));
    let fetch_survey = || -> Result<DiskSurvey, Box<dyn Error>> {
        let mut response = agent.get(format!("http://{address}/disks")).call()?;
        Ok(serde_json::from_str(&response.body_mut().read_to_string()?)?)
    };
    let mut survey = Err(String::new());
    // At the timeout, the last survey names the peers that stayed silent.
    _ = wait_until_resolved(SURVEY_TIMEOUT, || {
        match fetch_survey() {
            Err(_) if survey.is_ok() => {}
            result => survey = result.map_err(|error| error.to_string()),
        }
        Ok(survey.as_ref().map_or(true, DiskSurvey::needs_answers).then(String::new))
    });
    survey.map_err(|cause| ClusterError::Unavailable {
        reason: format!(
            "node {} does not list the damaged disks at {address}, its metrics_listen_address: \
             {cause}; nothing was vouched for; repeat the command once the node is waiting",
            config.id
        ),
    })
}

/// States that the data directory of the running node of `config_path` holds everything that the
/// node ever wrote, or accepts the loss of what it lacks. **If it lacks anything, or `voucher` names
/// three damaged disks, acknowledged writes can be lost.**
pub fn vouch_for_node(config_path: &Path, voucher: &Voucher) -> Result<(), ClusterError> {
    let config = NodeConfig::load(config_path)?;
    let node = config.id;
    let process = NodeProcess::new(&config);
    let pid = get_node_pid(&config)?;
    let path = process.voucher_path();
    let mut text = build_voucher(pid)?;
    if !voucher.damaged_disks.is_empty() {
        text += &serde_json::to_string(voucher).expect("a voucher is representable in JSON");
    }
    // The node usually runs as another user, and must read the voucher whatever this umask is.
    write_file_atomically(&path, text.as_bytes(), FileAccess::WorldReadable)?;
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

fn read_own_voucher(path: &Path) -> Option<Voucher> {
    let own_line = build_voucher(std::process::id()).ok()?;
    match fs::read_to_string(path).ok()?.strip_prefix(&own_line)? {
        "" => Some(Voucher::default()),
        json => serde_json::from_str(json).ok(),
    }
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
            assert_eq!(read_own_voucher(file.path()).is_some(), expected);
            assert!(read_own_voucher(file.path()).is_none_or(|it| it == Voucher::default()));
        }
    }
}
