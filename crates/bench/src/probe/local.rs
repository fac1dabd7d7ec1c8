//! The probes of a temporary cluster.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

use super::ProbeAddress;

/// One process for each node, because each needs as many open files as that node.
#[derive(Debug, Default)]
pub(crate) struct LocalProbes {
    processes: Vec<Child>,
    pub(crate) addresses: Vec<ProbeAddress>,
}

impl LocalProbes {
    /// Starts the probes of one cell. `nodes` has the node id and the process id of each live member.
    pub(crate) fn start_cell(&mut self, nodes: &[(u32, u32)]) -> Result<()> {
        let first_index = self.processes.len();
        for &(node_id, pid) in nodes {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["probe", "--listen=127.0.0.1:0", &format!("--local-node-pid={pid}")]);
            let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            let output = BufReader::new(process.stdout.take().expect("stdout is piped"));
            self.processes.push(process);
            let address = output.lines().next().context("a probe exited early")??;
            self.addresses.push(ProbeAddress { node_id, address });
        }
        let cell = &self.addresses[first_index..];
        for (process, own) in self.processes[first_index..].iter().zip(cell) {
            let peers = cell.iter().filter(|peer| peer.node_id != own.node_id);
            let line = Vec::from_iter(peers.map(|peer| peer.address.as_str())).join(" ");
            writeln!(process.stdin.as_ref().expect("stdin is piped"), "{line}")?;
        }
        Ok(())
    }
}

impl Drop for LocalProbes {
    fn drop(&mut self) {
        for process in &mut self.processes {
            _ = process.kill();
            _ = process.wait();
        }
    }
}

/// The probe's side of [`LocalProbes::start_cell`].
pub(super) fn receive_peers() -> Result<Vec<String>> {
    let line = io::stdin().lines().next().context("the parent process exited early")??;
    crate::parent_process::exit_when_input_closes();
    Ok(line.split_whitespace().map(str::to_owned).collect())
}
