//! `cluster backup` and `cluster restore`.

use std::time::{Duration, UNIX_EPOCH};

use clap::Args;
use freshledger_client::SavedHeads;
use freshledger_cluster::{Address, BackupStore, ClusterDirectory, RestoreSummary};
use serde_json::{Value, json};

use crate::cluster_arguments::DirectoryArgument;
use crate::exit::ExitStatus;
use crate::output::{Report, format_table, print_diagnostic};
use crate::values::parse_duration;

const LOSS_WARNING: &str = "A restore loses every write after this position, including revocations of access and of credentials.";
const CONFIRMATION_REQUEST: &str = "Nothing was changed. Stop every node, empty its data directory, and destroy every copy of its \
    signing.key and tls.pem outside this directory. Then confirm that and the loss with --yes.";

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
    /// Accept the loss of later writes, and confirm that the old nodes' keys are destroyed on their
    /// hosts. Without it, the command only verifies the backup and states its position
    #[arg(long)]
    yes: bool,
}

pub(super) fn run_backup(arguments: &BackupArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let store = BackupStore::open(&arguments.to)?;
    let summary = cluster.update_backup(&store, arguments.timeout)?;
    if arguments.verify_all {
        store.verify_backup(&cluster.root_key())?;
    }
    let mut json = describe_position(&summary.heads);
    json["added_leaf_count"] = json!(summary.added_leaf_count);
    let text = format!(
        "The backup is complete. Leaves: {}, of which {} are new.",
        json["leaf_count"], summary.added_leaf_count
    );
    Ok(Report::new(text, json))
}

pub(super) fn run_restore(arguments: &RestoreArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let store = BackupStore::open(&arguments.from)?;
    let backup = store.verify_backup(&cluster.root_key())?;
    let last_write_time = backup.find_last_timestamp_ms().map(|timestamp_ms| {
        humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms))
            .to_string()
    });
    let rows = backup.heads().heads().iter();
    let rows = rows.map(|it| format!("{}\t{}\t{}", it.shard, it.size, hex::encode(it.log_root)));
    let mut lines = vec![
        format_table("SHARD\tSIZE\tLOG ROOT", rows),
        format!(
            "The backup is verified up to this position. Its last write: {}.",
            last_write_time.as_deref().unwrap_or("none")
        ),
        LOSS_WARNING.to_owned(),
    ];
    let mut json = describe_position(backup.heads());
    json["last_write_time"] = json!(last_write_time);
    json["warning"] = json!(LOSS_WARNING);
    json["restored"] = json!(arguments.yes);
    if !arguments.yes {
        print_diagnostic(CONFIRMATION_REQUEST);
        return Ok(Report::new(lines.join("\n"), json).with_status(ExitStatus::BadInput));
    }
    let summary = cluster.restore_backup(&backup)?;
    json["nodes"] = json!(Vec::from_iter(summary.manifest.members().map(|member| member.id)));
    json["newer_head_files"] = json!(summary.newer_head_files);
    lines.extend(list_next_steps(&cluster, &summary)?);
    Ok(Report::new(lines.join("\n"), json))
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
