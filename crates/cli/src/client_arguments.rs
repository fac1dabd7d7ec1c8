//! The options of every client command, and the lifecycle of its client.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use freshledger_client::{
    Client, ClientConfig, ClientOptions, Error, ForkEvidence, ForkReport, SavedHeads, load_cursor,
};
use freshledger_protocol::{InputError, NodeId, Principal};
use freshledger_transport::{FileAccess, write_file_atomically};
use tokio::runtime::Builder;

use crate::exit::LateFailure;
use crate::output::print_diagnostic;
use crate::values::{parse_duration, parse_node_id};

#[derive(Debug, Args)]
pub(crate) struct ClientArguments {
    /// The client's configuration
    #[arg(long, global = true, env = "FRESHLEDGER_CONFIG", value_name = "CLIENT_TOML")]
    config: Option<PathBuf>,
    /// The time limit of a request, with all its retries
    #[arg(long, global = true, default_value = "5s", value_parser = parse_duration)]
    timeout: Duration,
    /// Use only this node as the coordinator for its cell
    #[arg(long, global = true, value_name = "ID", value_parser = parse_node_id)]
    node: Option<NodeId>,
    /// Do not report a detected rollback or fork to the nodes, which would fence its shard
    #[arg(long)]
    no_fork_report: bool,
}

// A doc comment here would replace the description of each command that has this option.
#[derive(Debug, Args)]
pub(crate) struct ActorArgument {
    /// Record in the history that the write is made for this principal, such as user:ID
    #[arg(long, value_name = "PRINCIPAL")]
    actor: Option<String>,
}

impl ActorArgument {
    /// Returns a clone of `client` that records the actor, if there is one.
    pub(crate) fn build_client(&self, client: &Client) -> Result<Client, InputError> {
        Ok(self.parse_actor()?.map_or_else(|| client.clone(), |actor| client.with_actor(actor)))
    }

    pub(crate) fn parse_actor(&self) -> Result<Option<Principal>, InputError> {
        let actor = self.actor.as_deref().map(Principal::parse_listed).transpose();
        actor.map_err(|error| InputError { field: "actor", ..error })
    }
}

// Likewise without a doc comment.
#[derive(Debug, Args)]
pub(crate) struct RoleArgument {
    /// Write only if --actor has at least this role on the document
    #[arg(long, value_name = "ROLE", requires = "actor")]
    require_role: Option<String>,
}

impl RoleArgument {
    /// Returns a clone of `client` whose writes require the role, if there is one.
    pub(crate) fn build_client(&self, client: &Client) -> Result<Client, InputError> {
        let role = self.require_role.as_deref().map(str::parse).transpose();
        let role = role.map_err(|error| InputError { field: "require_role", ..error })?;
        Ok(role.map_or_else(|| client.clone(), |role| client.with_required_role(role)))
    }
}

impl ClientArguments {
    pub(crate) fn new(config: PathBuf, timeout: Duration) -> Self {
        Self { config: Some(config), timeout, node: None, no_fork_report: false }
    }

    pub(crate) fn load_config(&self) -> anyhow::Result<ClientConfig> {
        let path = self.config.as_ref().context(
            "the client configuration is missing; pass --config or set FRESHLEDGER_CONFIG",
        )?;
        ClientConfig::load(path).context("invalid client configuration")
    }

    /// Reads and verifies the cursor at `path`, if there is one.
    pub(crate) fn load_cursor(&self, path: Option<&Path>) -> anyhow::Result<Option<SavedHeads>> {
        let Some(path) = path else { return Ok(None) };
        let ClientConfig { root_key, head_file, .. } = self.load_config()?;
        let paths = path.canonicalize().ok().zip(head_file.canonicalize().ok());
        ensure!(
            paths.is_none_or(|(cursor, head_file)| cursor != head_file),
            "{path:?} is the client's head file, which advances on every check; \
             create a cursor with `heads --save`"
        );
        let cursor = load_cursor(path, &root_key);
        cursor.map(Some).with_context(|| format!("{path:?} is not a cursor of this cluster"))
    }

    /// Fails if writing to `output_path` would replace one of the client's own files.
    pub(crate) fn validate_output_path(&self, output_path: Option<&Path>) -> anyhow::Result<()> {
        let Some(output_path) = output_path.and_then(resolve_path) else { return Ok(()) };
        let ClientConfig { credential_file, manifest_file, head_file, .. } = self.load_config()?;
        let mut own_files =
            [credential_file, manifest_file, head_file].into_iter().chain(self.config.clone());
        let is_own_file =
            own_files.any(|file| resolve_path(&file).is_some_and(|file| file == output_path));
        ensure!(
            !is_own_file,
            "{output_path:?} is one of the client's own files; choose another path"
        );
        Ok(())
    }

    /// Runs `operation` on this thread, then stores the trusted heads, even after an error.
    pub(crate) fn run_operation<T>(
        &self,
        operation: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_on_runtime(Builder::new_current_thread(), operation)
    }

    /// Like [`Self::run_operation`], with a worker thread for each core.
    pub(crate) fn run_parallel_operation<T>(
        &self,
        operation: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_on_runtime(Builder::new_multi_thread(), operation)
    }

    pub(crate) fn run_on_runtime<T>(
        &self,
        mut builder: Builder,
        operation: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let config = self.load_config()?;
        let options = ClientOptions { timeout: self.timeout, coordinator: self.node };
        let runtime = builder.enable_all().build()?;
        let result = runtime.block_on(async {
            let client = Client::open(&config, options).await?;
            if self.no_fork_report {
                client.disable_fork_reports();
            }
            let result = operation(&client).await;
            if let Some(offset_ms) = client.find_clock_offset_ms() {
                let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
                print_diagnostic(&format!(
                    "warning: this host's clock is {} ms {direction} the nodes'; expiries follow the later clock",
                    offset_ms.unsigned_abs()
                ));
            }
            let result = match (result, client.flush().await) {
                (Ok(_), Err(error)) => Err(error)
                    .context(LateFailure("the operation completed, but the trusted heads cannot be stored")),
                (Err(error), Err(fork @ Error::Fork(_))) if has_unknown_outcome(&error) => {
                    Err(Error::OutcomeUnknown(Box::new(fork)).into())
                }
                (_, Err(fork @ Error::Fork(_))) => Err(fork.into()),
                (result, _) => result,
            };
            let error = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
            if let Some(evidence) = error.and_then(find_fork_evidence) {
                print_fork_report(evidence, client.report_fork(evidence).await);
            }
            result
        });
        // Dropping the runtime would wait for DNS lookups that have already timed out.
        runtime.shutdown_background();
        result.inspect_err(|error| {
            if let Some(evidence) = error.downcast_ref().and_then(find_fork_evidence) {
                save_fork_evidence(&config.head_file, evidence);
            }
        })
    }
}

/// Canonicalizes `path`, whose file may be missing, as a head file is until the first command ends.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    path.canonicalize().ok().or_else(|| {
        let path = std::path::absolute(path).ok()?;
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    })
}

fn has_unknown_outcome(error: &anyhow::Error) -> bool {
    error.is::<LateFailure>()
        || matches!(
            error.downcast_ref(),
            Some(Error::OutcomeUnknown(_) | Error::InheritedAccess(_))
        )
}

fn find_fork_evidence(error: &Error) -> Option<&ForkEvidence> {
    match error {
        Error::Fork(evidence) => Some(evidence),
        Error::OutcomeUnknown(cause) => find_fork_evidence(cause),
        _ => None,
    }
}

pub(crate) fn print_fork_report(evidence: &ForkEvidence, report: Result<ForkReport, impl Display>) {
    let shard = evidence.heads().larger().shard;
    print_diagnostic(&match report {
        Ok(ForkReport::Fenced) => {
            format!("The nodes verified the evidence and fenced shard {shard}.")
        }
        Ok(ForkReport::Consistent) => format!("The nodes found no conflict on shard {shard}."),
        Ok(ForkReport::Retired) => format!(
            "Shard {shard} is not fenced, because the older head is from before a restore or a recovery."
        ),
        Ok(ForkReport::Disabled) => return,
        Err(error) => format!("The evidence cannot be reported to the nodes: {error}"),
    });
}

pub(crate) fn save_fork_evidence(head_file: &Path, evidence: &ForkEvidence) {
    let head = evidence.heads().larger();
    let path =
        head_file.with_file_name(format!("fork-shard-{}-size-{}.json", head.shard, head.size));
    match write_file_atomically(&path, evidence.to_json().as_bytes(), FileAccess::Public) {
        Ok(()) => print_diagnostic(&format!("The two signed heads are saved in {path:?}.")),
        Err(error) => print_diagnostic(&format!("The signed heads cannot be saved: {error}")),
    }
}
