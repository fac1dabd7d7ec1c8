//! `cluster recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use freshledger_cluster::{
    Address, ClusterDirectory, ClusterError, Host, RecoveredShard, Recovery, RecoveryOptions,
    RecoveryPlan,
};
use freshledger_protocol::NodeId;
use serde_json::{Value, json};

use super::add_cell::join_values;
use super::backup::{describe_confirmation, format_time};
use super::upgrade::backfill_indexes;
use crate::cluster_arguments::{DirectoryArgument, build_launcher};
use crate::exit::ExitStatus;
use crate::output::{Report, format_table, print_diagnostic};
use crate::values::{parse_duration, parse_node_id};

const LOSS_WARNING: &str = "A recovery loses every write that only the other disks held. Afterward, repeat every narrowing \
    and move of these shards since their last write; see docs/guide/runbook.md.";
const FENCE_WARNING: &str = "These hosts were fenced. Unless their disks are those from just before the rollback, repeat the \
    writes since the snapshot.";
const OLD_FORMAT_WARNING: &str = "Stop any job that purges deleted documents until then. Before `cluster upgrade`, a lost move can make a \
    document count as deleted.";
const CONFIRMATION_REQUEST: &str = "Nothing was changed. Destroy every copy of the old members' signing.key, tls.pem and identities/ outside \
    this directory. Then confirm that and the loss with --yes.";

#[derive(Debug, Args)]
pub(crate) struct RecoverArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The stopped cells, numbered from 0 as in `cluster status`
    #[arg(
        long = "cell",
        value_name = "N,...",
        value_delimiter = ',',
        required_unless_present = "confirm"
    )]
    cells: Vec<usize>,
    /// Accept the loss of the writes that the surviving disks lack, and confirm that the old members'
    /// keys are destroyed. Without it, the command only shows where each shard would continue
    #[arg(long)]
    yes: bool,
    /// After a recovery or a restore, state that its lost writes are repeated. Only then does a backup
    /// have a last write time, and a document in a deleted folder count as deleted again
    #[arg(long, conflicts_with_all = ["cells", "yes", "destroyed", "from_nodes"])]
    confirm: bool,
    /// Nodes that no longer exist, with their disks and keys
    #[arg(long, value_name = "ID,...", value_delimiter = ',', value_parser = parse_node_id)]
    destroyed: Vec<NodeId>,
    /// If a disk is fenced or damaged, or may have another history, the nodes whose disks hold the one to keep
    #[arg(long, value_name = "ID,...", value_delimiter = ',', value_parser = parse_node_id)]
    from_nodes: Vec<NodeId>,
    /// How long to wait for the new members, and for each later step
    #[arg(long, default_value = "30m", value_parser = parse_duration)]
    timeout: Duration,
}

pub(super) fn run_recover(arguments: &RecoverArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let (cells, timeout) = (arguments.cells.iter().copied().collect(), arguments.timeout);
    if arguments.confirm {
        return confirm_recovery(&cluster, timeout);
    }
    let restart_advice = format!("to begin another one, delete {:?}", cluster.get_recovery_path());
    let (recovery, json) = match cluster.resume_recovery()? {
        Some(recovery) => {
            ensure!(
                arguments.yes && recovery.cells == cells,
                "a recovery is unfinished; resume it with --cell {} --yes, or {restart_advice}",
                join_values(&recovery.cells).replace(' ', "")
            );
            (recovery, json!({}))
        }
        None => {
            if let Some((recovery, silent_cells)) = cluster.find_unindexed_recovery(&cells)? {
                ensure!(
                    arguments.yes,
                    "these cells are recovered and serve; resume their indexing with --yes"
                );
                return finish_indexing(&cluster, &recovery, &silent_cells, timeout, json!({}));
            }
            if cluster.load_manifest()?.cells.len() > cells.len() {
                print_diagnostic(
                    "Reading the disks, and a log of each other cell for its revocations.",
                );
            }
            let (destroyed_nodes, source_nodes) =
                (arguments.destroyed.clone(), arguments.from_nodes.clone());
            let plan =
                cluster.plan_recovery(&RecoveryOptions { cells, destroyed_nodes, source_nodes })?;
            let (lines, json) = describe_plan(&plan);
            if !arguments.yes {
                print_diagnostic(CONFIRMATION_REQUEST);
                return Ok(Report::new(lines.join("\n"), json).with_status(ExitStatus::BadInput));
            }
            // An interrupted command would otherwise never show what was lost.
            print_diagnostic(&lines.join("\n"));
            (cluster.commit_recovery(plan)?, json)
        }
    };
    print_remote_steps(&cluster, &recovery)?;
    let skipped_cells = (cluster.finish_recovery(&recovery, &build_launcher()?, timeout))
        .with_context(|| {
            format!(
                "the recovery is unfinished; repeat the command to resume it, or {restart_advice}"
            )
        })?;
    finish_indexing(&cluster, &recovery, &skipped_cells, timeout, json)
}

fn confirm_recovery(cluster: &ClusterDirectory, timeout: Duration) -> anyhow::Result<Report> {
    let is_changed = match cluster.confirm_recovery(timeout) {
        result @ Err(ClusterError::Client(_) | ClusterError::Timeout { .. }) => {
            result.context("the confirmation is unfinished; repeat it once every cell serves")?
        }
        result => result?,
    };
    let text = match is_changed {
        true => {
            "The recovery or restore is confirmed. Documents in deleted folders count as deleted."
        }
        false => "No recovery or restore is unconfirmed.",
    };
    Ok(Report::new(text.to_owned(), json!({ "is_changed": is_changed })))
}

/// Completes the indexes after `recovery`, and returns the command's report, which extends `json`.
fn finish_indexing(
    cluster: &ClusterDirectory,
    recovery: &Recovery,
    skipped_cells: &BTreeSet<usize>,
    timeout: Duration,
    mut json: Value,
) -> anyhow::Result<Report> {
    let text = format!(
        "Recovered cells: {}. Their members are nodes {}. A client that has seen a lost write fails \
         until you follow docs/guide/runbook.md.",
        join_values(&recovery.cells),
        join_values(recovery.predecessors.keys())
    );
    let backfill_result = rebuild_indexes(cluster, skipped_cells, timeout);
    if let Err(error) = &backfill_result {
        print_diagnostic(&format!(
            "warning: listings are refused until `cluster upgrade` has completed the indexes: {error}"
        ));
    }
    let text = format!("{text}\n{}", describe_confirmation(&*cluster.load_manifest()?));
    json["needs_confirmation"] = json!(true);
    json["needs_backfill"] = json!(backfill_result.is_err());
    let nodes =
        recovery.predecessors.iter().map(|(id, host)| json!({ "id": id, "predecessor": host }));
    json["nodes"] = json!(Vec::from_iter(nodes));
    (json["recovered"], json["skipped_cells"]) = (json!(true), json!(skipped_cells));
    Ok(Report::new(text, json))
}

fn rebuild_indexes(
    cluster: &ClusterDirectory,
    skipped_cells: &BTreeSet<usize>,
    timeout: Duration,
) -> anyhow::Result<()> {
    // Only format version 5 has indexes.
    if !cluster.load_manifest()?.is_chained {
        return Ok(());
    }
    ensure!(
        skipped_cells.is_empty(),
        "cells {} have no quorum, or are fenced",
        join_values(skipped_cells)
    );
    print_diagnostic("The cells serve. If you interrupt the indexing, repeat the command.");
    Ok(backfill_indexes(cluster, false, timeout)?)
}

/// Returns the lines and the JSON that state where each shard continues, and what is known to be lost.
fn describe_plan(plan: &RecoveryPlan) -> (Vec<String>, Value) {
    let rows =
        plan.shards.iter().map(|RecoveredShard { head, last_write_ms, source_nodes, .. }| {
            let time = last_write_ms.map_or("unknown".to_owned(), format_time);
            format!("{}\t{}\t{time}\t{}", head.shard, head.size, join_values(source_nodes))
        });
    let mut lines =
        vec![format_table("SHARD\tSIZE\tLAST WRITE\tON NODES", rows), LOSS_WARNING.to_owned()];
    lines.extend((!plan.withholds_deletions()).then(|| OLD_FORMAT_WARNING.to_owned()));
    lines.extend(
        plan.shards.iter().any(|it| it.has_fenced_source).then(|| FENCE_WARNING.to_owned()),
    );
    let mut rows = Vec::new();
    for shard in &plan.shards {
        let RecoveredShard { head, last_write_ms, source_nodes, .. } = shard;
        let RecoveredShard { conflicting_nodes, unproven_nodes, damaged_nodes, .. } = shard;
        for (nodes, verb) in [
            (conflicting_nodes, "hold"),
            (unproven_nodes, "cannot be compared, and may hold"),
            (damaged_nodes, "are damaged, and may hold"),
        ] {
            if !nodes.is_empty() {
                let (nodes, shard) = (join_values(nodes), head.shard);
                lines.push(format!(
                    "Nodes {nodes} {verb} writes of shard {shard} that are DISCARDED."
                ));
            }
        }
        rows.push(json!({
            "head": head,
            "last_write_time": last_write_ms.map(format_time),
            "source_nodes": source_nodes,
            "has_fenced_source": shard.has_fenced_source,
            "conflicting_nodes": conflicting_nodes,
            "unproven_nodes": unproven_nodes,
            "damaged_nodes": damaged_nodes,
        }));
    }
    for (shard, head) in &plan.rolled_back_shards {
        lines.push(format!(
            "Shard {shard} is in another cell, but has shared disks with these. If their rollback preceded \
             `cluster add-cell`, it has lost writes too, so repeat those as well."
        ));
        rows.push(json!({
            "head": head.map_or(json!({ "shard": shard }), |head| json!(head)),
            "last_write_time": null,
            "source_nodes": [],
            "conflicting_nodes": [],
            "unproven_nodes": [],
            "damaged_nodes": [],
        }));
    }
    lines.extend(
        plan.newer_head_files.iter().map(|path| format!("{path:?} proves that writes are lost.")),
    );
    if !plan.silent_cells.is_empty() {
        lines.push(format!(
            "Cells {} have no quorum, are fenced or cannot read a log, so their revocations of credentials may be unknown.",
            join_values(&plan.silent_cells)
        ));
    }
    let json = json!({
        "recovered": false,
        "shards": rows,
        "revoked_credentials": plan.revocations,
        "silent_cells": plan.silent_cells,
        "newer_head_files": plan.newer_head_files,
        "warning": LOSS_WARNING,
    });
    (lines, json)
}

fn print_remote_steps(cluster: &ClusterDirectory, recovery: &Recovery) -> anyhow::Result<()> {
    for Host { id, address, .. } in cluster.list_recovered_hosts(recovery)? {
        if !address.parse::<Address>()?.is_loopback() {
            let (directory, previous) =
                (cluster.node_directory(id), recovery.predecessors.get(&id));
            let files =
                if previous.is_some() { "the files" } else { "`manifest` and `generation`" };
            print_diagnostic(&format!(
                "Waiting for node {id}. Unless it has run since, copy {files} of {directory:?} to node {} \
                 at {address}, keep its data directory, and start it.",
                previous.unwrap_or(&id)
            ));
        }
    }
    Ok(())
}
