//! The `credential` commands.

use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use freshledger_client::{Client, Error, TargetStatus};
use freshledger_cluster::ClusterDirectory;
use freshledger_protocol::{CredentialId, CredentialRole, ObjectStatus};
use futures_util::future::try_join_all;
use serde_json::json;

use crate::client_arguments::{ActorArgument, ClientArguments};
use crate::cluster_arguments::DirectoryArgument;
use crate::exit::LateFailure;
use crate::output::{Report, format_table, print_diagnostic};
use crate::values::{parse_duration, parse_keyword};

#[derive(Debug, Subcommand)]
pub(crate) enum CredentialCommand {
    /// Write a self-contained client directory with a new credential
    Issue(IssueArguments),
    /// Revoke a credential permanently, on every shard
    Revoke {
        /// The credential's name or numeric id
        credential: String,
        #[command(flatten)]
        admin: AdminArguments,
        #[command(flatten)]
        actor: ActorArgument,
    },
    /// List the issued credentials with their proven status
    List(AdminArguments),
}

#[derive(Debug, Args)]
pub(crate) struct IssueArguments {
    /// A new name for the credential and its directory
    name: String,
    /// checker (no listings and no log), reader, writer or admin
    #[arg(long, value_parser = parse_keyword::<CredentialRole>)]
    role: CredentialRole,
    /// Also switch DIR/reader.toml, DIR/client.toml or DIR/admin.toml to it, according to its role
    #[arg(long)]
    default: bool,
    #[command(flatten)]
    directory: DirectoryArgument,
}

#[derive(Debug, Args)]
pub(crate) struct AdminArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The time limit of a request, with all its retries
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    timeout: Duration,
}

impl AdminArguments {
    fn open_cluster(&self) -> anyhow::Result<(ClusterDirectory, ClientArguments)> {
        let cluster = self.directory.open_cluster()?;
        let admin = ClientArguments::new(cluster.admin_config_path(), self.timeout);
        Ok((cluster, admin))
    }
}

pub(crate) fn run_credential_command(command: CredentialCommand) -> anyhow::Result<Report> {
    match command {
        CredentialCommand::Issue(arguments) => issue_credential(&arguments),
        CredentialCommand::Revoke { credential, admin, actor } => {
            revoke_credential(&credential, &admin, &actor)
        }
        CredentialCommand::List(admin) => list_credentials(&admin),
    }
}

fn issue_credential(arguments: &IssueArguments) -> anyhow::Result<Report> {
    let IssueArguments { name, role, .. } = arguments;
    ensure!(
        !arguments.default || *role != CredentialRole::Checker,
        "--default needs the role reader, writer or admin"
    );
    let cluster = arguments.directory.open_cluster()?;
    let record = cluster.issue_credential(name, *role)?;
    if arguments.default {
        cluster.set_default_credential(&record)?;
    }
    let (id, config) = (record.id, cluster.credential_config_path(name));
    Ok(Report::new(
        format!("Issued {name} ({role}, id {id})\nClient configuration: {}", config.display()),
        json!({ "id": id, "name": name, "role": role, "config": config }),
    ))
}

fn revoke_credential(
    name_or_id: &str,
    arguments: &AdminArguments,
    actor: &ActorArgument,
) -> anyhow::Result<Report> {
    let (cluster, admin) = arguments.open_cluster()?;
    // An id need not be listed: it may come from the log, after the directory was restored.
    let records = cluster.list_credentials()?;
    let listed = records.iter().find(|record| record.name == name_or_id);
    let id = listed.map(|record| record.id).or(name_or_id.parse().ok().map(CredentialId));
    let id = id.with_context(|| format!("no credential is named {name_or_id:?}"))?;
    ensure!(
        cluster.load_admin_credential()?.verify(&cluster.root_key())?.id != id,
        "admin.toml uses credential {id}; first run `credential issue NAME --role admin --default`"
    );
    actor.parse_actor()?;
    // A read-only directory must not prevent the revocation.
    if let Err(error) = cluster.record_revocation(id) {
        print_diagnostic(&format!(
            "warning: a restore of an earlier backup will undo this revocation; back up now: {error}"
        ));
    }
    admin.run_operation(async |client| {
        let results = actor.build_client(client)?.revoke_credential(id).await;
        let has_effect =
            results.iter().any(|it| matches!(it, Ok(_) | Err(Error::OutcomeUnknown(_))));
        let receipts: Result<Vec<_>, _> = results.into_iter().collect();
        let message = "the credential is not revoked on every shard; repeat the command";
        if has_effect { receipts.context(LateFailure(message)) } else { receipts.context(message) }
    })?;
    let report = Report::new(
        format!("Credential {id} is revoked on every shard."),
        json!({ "revoked": id }),
    );
    if records.iter().any(|record| record.id == id) {
        return Ok(report.with_target(TargetStatus::Known, None));
    }
    let description = format!(
        "unknown credential: this directory has no record of id {id}; `credential list` lists the ids"
    );
    Ok(report.with_target("unknown_credential", Some(description)))
}

fn list_credentials(arguments: &AdminArguments) -> anyhow::Result<Report> {
    let (cluster, admin) = arguments.open_cluster()?;
    let records = cluster.list_credentials()?;
    let statuses = admin.run_operation(async |client| {
        Ok(try_join_all(records.iter().map(|record| fetch_status(client, record.id))).await?)
    })?;
    let (rows, credentials): (Vec<_>, Vec<_>) = records
        .iter()
        .zip(statuses)
        .map(|(record, status)| {
            let (id, name, role) = (record.id, &record.name, record.role);
            let json = json!({ "id": id, "name": name, "role": role, "status": status });
            (format!("{id}\t{name}\t{role}\t{status}"), json)
        })
        .unzip();
    Ok(Report::new(
        format_table("ID\tNAME\tROLE\tSTATUS", rows),
        json!({ "credentials": credentials }),
    ))
}

async fn fetch_status(client: &Client, id: CredentialId) -> Result<&'static str, Error> {
    let statuses: Vec<_> =
        client.get_credential_statuses(id).await.into_iter().collect::<Result<_, _>>()?;
    Ok(match statuses.iter().filter(|status| **status == ObjectStatus::Deleted).count() {
        0 => "active",
        revoked_count if revoked_count == statuses.len() => "revoked",
        _ => "partly_revoked",
    })
}
