//! `cluster backup` and `cluster restore`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{anyhow, bail};
use clap::Args;
use freshledger_client::{Error as ClientError, SavedHeads};
use freshledger_cluster::{
    Address, BackupStore, BackupSummary, ClusterDirectory, ClusterError, ConcurrentMove,
    ObservedHeads, RestoreSummary, VerifiedBackup,
};
use freshledger_protocol::{Manifest, NodeId, ShardMask};
use serde_json::{Value, json};

use super::add_cell::join_values;
use crate::client_arguments::{print_fork_report, save_fork_evidence};
use crate::cluster_arguments::DirectoryArgument;
use crate::exit::ExitStatus;
use crate::output::{Report, format_table, print_diagnostic};
use crate::quoting::quote_id;
use crate::values::{parse_duration, parse_node_id};

const LOSS_WARNING: &str = "A restore loses later writes. Before you admit users, repeat every narrowing since then: revocations of access and of \
    credentials, lower roles, earlier expiries, blocks, trash, suspensions, deletions, moves and restrictions.";
const CONFIRMATION_ADVICE: &str = "Repeat the lost writes, and then run `cluster recover --confirm`. Until then, a new backup cannot \
    state which writes it holds.";
const WITHHELD_DELETION_NOTICE: &str =
    "Meanwhile, a document in a deleted folder is only denied, and its status is unavailable.";
const UNCONFIRMED_ADVICE: &str = "were backed up before `cluster recover --confirm`, so the backup may lack the writes that an earlier \
    restore or recovery lost. Repeat those since the time that it reported, also if the backup has later ones";
const BACKFILL_ADVICE: &str = "A restore leaves the indexes incomplete. Run `cluster upgrade` once the nodes are up; \
    until then, listings are refused, and a denial beside a group with many subgroups is slow or fails.";
const MISSING_CUT_WARNING: &str = "This backup has no cut, so its shards are from different instants. Until those narrowings are \
    repeated, it may allow what the ledger never allowed.";
const ROLLBACK_ADVICE: &str = "may have been rolled back, so the backup may lack their writes since the disk snapshot that they returned to. \
    Repeat those, also if the backup has later ones";
const CONCURRENT_MOVE_ADVICE: &str =
    "moved or left the trash during the backup, and is denied until you run, with admin.toml";
const UNCERTAIN_PARENT_ADVICE: &str = "is denied, because it may never have been in a deleted or trashed folder. If no lost write \
    moved it, its last step in docs/guide/backup.md is, with admin.toml";
const CHOICE_REQUEST: &str = "the newest backup is partial, so its shards are from different times. Pass --keep-newer-shards to \
    restore it: until you repeat the lost narrowings of the older shards, it may allow what the ledger never allowed. Or pass \
    --last-complete to restore the last complete backup, and lose the newer shards' writes since then";
const CONFLICT_ADVICE: &str = "the cluster does not extend the backup. If you have discarded the backup's history \
    on purpose, by a restore or a recovery, keep this location as evidence and back up to a new one";
const CONFIRMATION_REQUEST: &str = "Nothing was changed. To test the backup, use --rehearse, never --yes: every client of this \
    cluster accepts the result of --yes. For a real restore, stop every node, empty its data directory, and destroy every copy of its \
    signing.key, tls.pem and identities/ outside this directory. Then confirm that and the loss with --yes.";

#[derive(Debug, Args)]
pub(crate) struct BackupArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// Also read and verify everything that earlier backups stored
    #[arg(long)]
    verify_all: bool,
    /// The time limit of each request to the cluster
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    timeout: Duration,
}

#[derive(Debug, Args)]
pub(crate) struct RestoreArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables
    #[arg(long, value_name = "LOCATION")]
    from: String,
    /// Replace the real cluster: accept the loss of later writes, and confirm that the old nodes' keys
    /// are destroyed. Without it, the command verifies the backup and DIR, and changes neither
    #[arg(long)]
    yes: bool,
    /// If the newest backup is partial, restore it, although its shards are from different times
    #[arg(long)]
    keep_newer_shards: bool,
    /// If the newest backup is partial, restore the last complete one instead
    #[arg(long, conflicts_with = "keep_newer_shards")]
    last_complete: bool,
    /// Nodes whose hosts do not answer, and that no longer exist, with their keys
    #[arg(long, value_name = "ID,...", value_delimiter = ',', value_parser = parse_node_id)]
    destroyed: Vec<NodeId>,
    /// How long the preview waits for the heads that it compares with the backup
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
    /// Test the backup: restore it into a new local cluster, whose keys no real client accepts
    #[arg(long, value_name = "NEW_DIR", conflicts_with = "yes")]
    rehearse: Option<PathBuf>,
    /// The first of the 15 ports of that cluster
    #[arg(
        long,
        value_name = "PORT",
        requires = "rehearse",
        conflicts_with = "yes",
        default_value_t = 8400
    )]
    base_port: u16,
}

pub(super) fn run_backup(arguments: &BackupArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let store = BackupStore::open(&arguments.to)?;
    // This also gives the directory the links that a restore must continue.
    mark_outdated_archives(&cluster);
    let summary = update_backup(&cluster, &store, arguments.timeout)?;
    if arguments.verify_all {
        store.verify_backup(&cluster.root_key())?;
    }
    let mut json = describe_position(&summary.heads);
    json["added_leaf_count"] = json!(summary.added_leaf_count);
    let fenced_shards = Vec::from_iter(summary.stale_shards.fenced.iter());
    let unavailable_shards = Vec::from_iter(summary.stale_shards.unavailable.iter());
    json["fenced_shards"] = json!(fenced_shards);
    json["unavailable_shards"] = json!(unavailable_shards);
    let text = describe_update(&summary);
    if fenced_shards.is_empty() && unavailable_shards.is_empty() {
        return Ok(Report::new(text, json));
    }
    json["message"] = json!(text);
    for shard in fenced_shards {
        print_diagnostic(&format!(
            "Shard {shard} stays at the previous backup. Its cell is fenced, because a client proved a rollback or fork."
        ));
    }
    for shard in unavailable_shards {
        print_diagnostic(&format!(
            "Shard {shard} stays at the previous backup. It is unavailable."
        ));
    }
    Ok(Report::new(text, json).with_status(ExitStatus::Unavailable))
}

/// Reports each fork that the backup proves, and then still updates the other cells. Any fork is an error.
fn update_backup(
    cluster: &ClusterDirectory,
    store: &BackupStore,
    timeout: Duration,
) -> anyhow::Result<BackupSummary> {
    let (mut forked_shards, mut first_fork) = (ShardMask::EMPTY, None);
    let result = loop {
        let result = cluster.update_backup(store, forked_shards, timeout);
        let Err(ClusterError::Client(ClientError::Fork(evidence))) = &result else { break result };
        save_fork_evidence(&cluster.admin_config_path(), evidence);
        print_fork_report(evidence, cluster.report_fork(evidence, timeout));
        first_fork.get_or_insert_with(|| ClientError::Fork(evidence.clone()));
        let shard = evidence.heads().larger().shard;
        // After a restore, no cell's new history belongs beside the discarded one.
        if evidence.has_disjoint_members() || forked_shards.contains(shard) {
            break result;
        }
        forked_shards.insert(shard);
    };
    let Some(fork) = first_fork else { return Ok(result?) };
    print_diagnostic(&match result {
        Ok(summary) => describe_update(&summary),
        Err(ClusterError::Client(ClientError::Fork(_))) => "The backup is unchanged.".to_owned(),
        Err(error) => format!("The other cells cannot be backed up: {error}"),
    });
    Err(anyhow!(fork).context(CONFLICT_ADVICE))
}

fn describe_update(summary: &BackupSummary) -> String {
    let outcome = match summary.stale_shards.to_mask() {
        ShardMask::EMPTY => "complete",
        mask if mask == summary.heads.manifest().shards() => "unchanged",
        _ => "updated, except for the fenced or unavailable shards",
    };
    let leaf_count = &describe_position(&summary.heads)["leaf_count"];
    format!(
        "The backup is {outcome}. Leaves: {leaf_count}, of which {} are new.",
        summary.added_leaf_count
    )
}

pub(super) fn run_restore(arguments: &RestoreArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let store = BackupStore::open(&arguments.from)?;
    let (mut backup, damage) = match arguments.last_complete {
        true => store.verify_last_complete(&cluster.root_key())?,
        false => (store.verify_backup(&cluster.root_key())?, Vec::new()),
    };
    for error in damage {
        print_diagnostic(&format!(
            "warning: the newer, partial backup may hold credential revocations that cannot be read; check `credential list` after the restore: {error}"
        ));
    }
    let needs_choice = backup.has_earlier_complete_backup() && !arguments.keep_newer_shards;
    if needs_choice && (arguments.yes || arguments.rehearse.is_some()) {
        bail!(CHOICE_REQUEST);
    }
    backup.add_revocations(cluster.list_revocations()?);
    backup.resolve_parents()?;
    backup.find_unconfirmed_shards(&cluster)?;
    let mut observed = cluster.load_observed_heads()?;
    if !arguments.yes && arguments.rehearse.is_none() {
        observe_cluster(&cluster, &backup, &mut observed, arguments.timeout)?;
    }
    backup.add_rolled_back_shards(
        observed.get_fenced_shards()
            | cluster.load_restored_fences(&backup)?
            | cluster.load_node_fences(&backup)?,
    );
    let (mut lines, mut json) = describe_backup(&backup);
    json["is_older_than_last_backup"] = json!(warn_of_newer_backup(&cluster, &store));
    json["restored"] = json!(arguments.yes);
    if let Some(path) = &arguments.rehearse {
        ClusterDirectory::rehearse_restore(path, arguments.base_port, &backup)?;
        json["rehearsal_directory"] = json!(path);
        lines.push(format!(
            "The real cluster is unchanged. Start the restored copy with `freshledger cluster up --dir {path:?}`."
        ));
        return Ok(Report::new(lines.join("\n"), json));
    }
    let comparisons = backup.compare_heads(&observed)?;
    let mut rows = Vec::new();
    for head in backup.heads().heads() {
        let comparison = comparisons.iter().find(|it| it.shard == head.shard);
        rows.push(json!({
            "shard": head.shard,
            "time": comparison.map(|it| format_time(it.time_ms)),
            "size": comparison.map(|it| it.size),
            "is_in_backup": comparison.map(|it| it.is_in_backup),
        }));
    }
    json["comparisons"] = json!(rows);
    describe_comparisons(&rows, arguments.yes).iter().for_each(|line| print_diagnostic(line));
    if !arguments.yes {
        if needs_choice {
            print_diagnostic(&format!("warning: {CHOICE_REQUEST}"));
        }
        print_diagnostic(CONFIRMATION_REQUEST);
        return Ok(Report::new(lines.join("\n"), json).with_status(ExitStatus::BadInput));
    }
    let summary = cluster.restore_backup(&backup, &arguments.destroyed)?;
    json["nodes"] = json!(Vec::from_iter(summary.manifest.members().map(|member| member.id)));
    json["newer_head_files"] = json!(summary.newer_head_files);
    json["needs_confirmation"] = json!(true);
    lines.extend(list_next_steps(&cluster, &summary)?);
    lines.push(describe_confirmation(&summary.manifest));
    Ok(Report::new(lines.join("\n"), json))
}

/// Validates the directory for a restore of `backup`, and saves what the serving cells have beyond it.
fn observe_cluster(
    cluster: &ClusterDirectory,
    backup: &VerifiedBackup,
    observed: &mut ObservedHeads,
    timeout: Duration,
) -> anyhow::Result<()> {
    mark_outdated_archives(cluster);
    cluster.validate_restore(backup)?;
    let mut revocations = BTreeSet::new();
    let result = cluster.update_observed_heads(observed, &mut revocations, backup, timeout);
    let result = revocations.iter().try_for_each(|it| cluster.record_revocation(*it)).and(result);
    if let Err(error) = cluster.save_observed_heads(observed).and(result) {
        print_diagnostic(&format!(
            "warning: the cluster's heads are not saved, or not all of its credential revocations: {error}"
        ));
    }
    Ok(())
}

/// Returns the last step of the restore or the recovery that has signed `manifest`.
pub(super) fn describe_confirmation(manifest: &Manifest) -> String {
    match manifest.has_unconfirmed_recovery {
        true => format!("{CONFIRMATION_ADVICE} {WITHHELD_DELETION_NOTICE}"),
        false => CONFIRMATION_ADVICE.to_owned(),
    }
}

/// Returns whether the last backup to the path of `store` had more leaves, or `None` if that is unknown.
fn warn_of_newer_backup(cluster: &ClusterDirectory, store: &BackupStore) -> Option<bool> {
    let result = cluster.is_older_than_last_backup(store);
    match &result {
        Ok(false) => {}
        Ok(true) => print_diagnostic(
            "warning: the last backup to this path had more leaves. Another disk may hold it; restore that one if you can.",
        ),
        Err(error) => print_diagnostic(&format!("warning: a newer backup may exist: {error}")),
    }
    result.ok()
}

/// A backup and a preview need no write access to the directory, so a failure ends neither.
fn mark_outdated_archives(cluster: &ClusterDirectory) {
    match cluster.mark_outdated_archives() {
        Ok(nodes) => nodes.into_iter().for_each(|node| {
            let path = cluster.node_config_path(node);
            print_diagnostic(&format!(
                "warning: node {node} uses another archive than {path:?} names; a restore refuses that file"
            ));
        }),
        Err(error) => print_diagnostic(&format!("warning: a restore may use an outdated archive setting: {error}")),
    }
}

/// Returns the lines and the JSON that state the position of `backup`, and what a restore loses.
fn describe_backup(backup: &VerifiedBackup) -> (Vec<String>, Value) {
    let last_write_time = backup.find_last_timestamp_ms().map(format_time);
    let rows = backup.heads().heads().iter();
    let rows = rows.map(|it| format!("{}\t{}\t{}", it.shard, it.size, hex::encode(it.log_root)));
    let mut lines = vec![
        format_table("SHARD\tSIZE\tLOG ROOT", rows),
        format!(
            "The backup is verified up to this position. It holds every write that was acknowledged before {}.",
            last_write_time.as_deref().unwrap_or("an unknown time; assume the ledger's creation")
        ),
        LOSS_WARNING.to_owned(),
    ];
    lines.extend((!backup.has_cut()).then(|| MISSING_CUT_WARNING.to_owned()));
    let (mut json, stale) = (describe_position(backup.heads()), backup.get_stale_shards());
    for (field, moves, advice) in [
        ("concurrent_moves", backup.get_concurrent_moves(), CONCURRENT_MOVE_ADVICE),
        ("uncertain_parents", backup.get_uncertain_parents(), UNCERTAIN_PARENT_ADVICE),
    ] {
        let (move_lines, rows): (Vec<_>, Vec<_>) =
            moves.iter().map(|it| describe_move(it, advice)).unzip();
        lines.extend(move_lines);
        json[field] = json!(rows);
    }
    let last_write_time_max = backup.find_last_timestamp_max_ms().map(format_time);
    for (field, shards, advice) in [
        ("rolled_back_shards", backup.get_rolled_back_shards(), ROLLBACK_ADVICE),
        ("unconfirmed_shards", backup.get_unconfirmed_shards(), UNCONFIRMED_ADVICE),
    ] {
        let shards = Vec::from_iter(shards.iter());
        if !shards.is_empty() {
            lines.push(format!(
                "Shards {} {advice}. Begin no later than {}.",
                join_values(&shards),
                last_write_time_max.as_deref().unwrap_or("the ledger's creation")
            ));
        }
        json[field] = json!(shards);
    }
    json["last_write_time_max"] = json!(last_write_time_max);
    for (state, shards) in [("fenced", stale.fenced), ("unavailable", stale.unavailable)] {
        let mut rows = Vec::new();
        for (shard, timestamp_ms) in backup.list_shard_times(shards) {
            let time = timestamp_ms
                .filter(|_| !backup.get_incomplete_shards().contains(shard))
                .map(format_time);
            lines.push(format!(
                "Shard {shard} was {state}, so it is from an earlier backup. It holds every write before {}.",
                time.as_deref().unwrap_or("an unknown time")
            ));
            rows.push(json!({ "shard": shard, "last_write_time": time }));
        }
        json[format!("{state}_shards")] = json!(rows);
    }
    let newer_time = backup.find_newer_timestamp_ms().map(format_time);
    let newer_time = newer_time.filter(|_| backup.has_earlier_complete_backup());
    lines.extend(newer_time.iter().map(|time| {
        format!("The other shards hold every write before {time}; repeat none of those there.")
    }));
    json["newer_shards_write_time"] = json!(newer_time);
    json["last_write_time"] = json!(last_write_time);
    json["has_cut"] = json!(backup.has_cut());
    lines.extend(backup.needs_backfill().then(|| BACKFILL_ADVICE.to_owned()));
    json["needs_backfill"] = json!(backup.needs_backfill());
    json["warning"] = json!(LOSS_WARNING);
    (lines, json)
}

/// Returns the line and the JSON that tell the operator how to repeat a move.
fn describe_move(
    ConcurrentMove { document, parent, is_restricted }: &ConcurrentMove,
    advice: &str,
) -> (String, Value) {
    let (quoted_document, mut row) =
        (quote_id(document), json!({ "document": document, "parent": parent }));
    let mut command = String::from(if parent.is_some() { "set-parent" } else { "clear-parent" });
    if *is_restricted {
        command += " --no-inherit";
        row["no_inherit"] = json!(true);
    }
    let ids = Vec::from_iter([document].into_iter().chain(parent).map(quote_id)).join(" ");
    (format!("{quoted_document} {advice}: {command} --override-deletion -- {ids}"), row)
}

pub(super) fn format_time(timestamp_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms)).to_string()
}

/// Returns a line for each outcome among the `rows` of `comparisons`, with its oldest time.
fn describe_comparisons(rows: &[Value], is_from_earlier_run: bool) -> Vec<String> {
    let describe_outcome = |is_in_backup: Option<bool>| {
        let rows = rows.iter().filter(|row| row["is_in_backup"].as_bool() == is_in_backup);
        let time = rows.clone().filter_map(|row| row["time"].as_str()).min().unwrap_or_default();
        let shards = rows.map(|row| row["shard"].to_string());
        let shards = shards.reduce(|all, shard| format!("{all}, {shard}"))?;
        Some(match is_in_backup {
            Some(true) if is_from_earlier_run => format!(
                "warning: these shards were last compared at {time}, and the restore discards any write since then: {shards}."
            ),
            Some(true) => {
                format!("At {time}, these shards held nothing that the backup lacks: {shards}.")
            }
            Some(false) => format!(
                "warning: at {time}, these shards held later writes or another history, which a restore DISCARDS: {shards}. \
                 To keep later writes, stop the writers and back up once more before you stop the nodes."
            ),
            None => format!(
                "warning: no comparison ran for these shards, because the last preview, if any, did not reach them: {shards}. \
                 A restore discards any later writes that their disks hold."
            ),
        })
    };
    [Some(true), None, Some(false)].into_iter().filter_map(describe_outcome).collect()
}

fn describe_position(heads: &SavedHeads) -> Value {
    let heads = Vec::from_iter(heads.heads().iter().map(|head| head.head()));
    json!({ "leaf_count": heads.iter().map(|head| head.size).sum::<u64>(), "heads": heads })
}

fn list_next_steps(
    cluster: &ClusterDirectory,
    summary: &RestoreSummary,
) -> anyhow::Result<Vec<String>> {
    let mut lines = vec![
        "The cluster is restored with new keys, and the old keys in its directory are deleted."
            .to_owned(),
        "A client that has seen a lost write fails until you follow docs/guide/backup.md."
            .to_owned(),
    ];
    let files = summary.newer_head_files.iter();
    lines.extend(files.map(|path| format!("{path:?} proves that writes are lost.")));
    let line_count = lines.len();
    for member in summary.manifest.members() {
        if !member.address.parse::<Address>()?.is_loopback() {
            let directory = cluster.node_directory(member.id);
            lines.push(format!("Deploy {directory:?}, with its data, at {}.", member.address));
        }
    }
    if lines.len() == line_count {
        lines.push("Start the nodes with `freshledger cluster up`.".to_owned());
    }
    Ok(lines)
}
