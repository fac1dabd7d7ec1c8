//! The calls through the command line: one process for each, including its input files.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tokio::process::Command;

use super::Caller;
use super::output::count_results;
use super::workload::{Call, Feature, Scenario, TIMEOUT};

#[derive(Clone)]
pub(super) struct CommandLine {
    pub(super) program: PathBuf,
    pub(super) config_path: PathBuf,
}

impl CommandLine {
    pub(super) fn is_supported(scenario: Scenario) -> bool {
        match scenario.feature {
            Feature::Authzen => false,
            Feature::Check | Feature::Write => scenario.item_count * scenario.caller_count == 1,
            _ => true,
        }
    }

    fn write_input(&self, name: &str, contents: &str) -> Result<PathBuf> {
        let path = self.config_path.with_file_name(name);
        std::fs::write(&path, contents)?;
        Ok(path)
    }
}

impl Caller for CommandLine {
    async fn send_call(&mut self, call: &Call) -> Result<usize> {
        let mut command = Command::new(&self.program);
        match call {
            Call::Check(items) | Call::Authzen(items) => {
                command.args(["check", items[0].0.as_str(), &items[0].1.to_string()])
            }
            Call::Write(items) => {
                command.args(["grant", items[0].0.as_str(), &items[0].1.to_string(), "viewer"])
            }
            Call::Acl(document) => command.args(["acl", document.as_str()]),
            Call::History(document) => command.args(["history", document.as_str()]),
            Call::Heads => command.arg("heads"),
            Call::Reconcile(documents, _) => {
                let lines = String::from_iter(documents.iter().flat_map(|id| [id.as_str(), "\n"]));
                command.arg("reconcile").arg(self.write_input("documents", &lines)?)
            }
            Call::Changes(_) => command.arg("changes"),
        };
        if let Call::Reconcile(_, cursor) | Call::Changes(cursor) = call {
            command.arg("--since").arg(self.write_input("cursor", &cursor.json)?);
        }
        command.args(["--json", "--timeout", &format!("{TIMEOUT:?}"), "--config"]);
        let output = command.arg(&self.config_path).output().await?;
        // Exit code 1 is a verified denial.
        let is_verified = matches!(output.status.code(), Some(0 | 1));
        ensure!(is_verified, "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        count_results(call, &output.stdout)
    }
}
