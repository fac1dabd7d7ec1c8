//! `audit`: its arguments, progress bar and report.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, anyhow};
use clap::Args;
use freshledger_audit::verify_saved_heads;
use freshledger_client::{ClientConfig, Error as ClientError, load_cursor};
use freshledger_protocol::PublicKey;
use freshledger_replay::{
    AuditError, AuditOptions, AuditProgress, AuditReport, Finding, VerifiedShard, audit_ledger,
};
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_transport::{ORIGINAL_ROOT_KEY_FILE, TextFile};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::runtime::Handle;

use crate::client_arguments::ClientArguments;
use crate::exit::{ExitStatus, IncompleteAudit, classify_error};
use crate::output::{Report, format_value, print_diagnostic};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);
const THREAD_COUNT_DEFAULT_MAX: NonZeroUsize = NonZeroUsize::new(8).unwrap();

#[derive(Debug, Args)]
pub(crate) struct AuditArguments {
    /// Instead of a replay, prove that these head files or cursors belong to one history
    #[arg(value_name = "HEADS", conflicts_with_all = ["archive", "state", "threads", "cache_mib"])]
    head_files: Vec<PathBuf>,
    /// Verify and replay the segments in this directory or s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Keep the recomputed state in DIR, so that the next audit replays only newer leaves
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// The number of shards to replay at a time [default: the number of cores, at most 8]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Memory for state pages
    #[arg(long, value_name = "MIB", default_value = "2048")]
    cache_mib: NonZeroU32,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_audit(arguments: &AuditArguments) -> anyhow::Result<Report> {
    let config = arguments.client.load_config()?;
    if !arguments.head_files.is_empty() {
        return compare_head_files(arguments, &config);
    }
    let default_directory = config.head_file.with_added_extension("audit");
    let key_file = config.manifest_file.with_file_name(ORIGINAL_ROOT_KEY_FILE);
    let original_root_key = key_file.exists().then(|| PublicKey::load(&key_file)).transpose()?;
    let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let progress = Arc::new(AuditProgress::default());
    let mut report = AuditReport::default();
    let result = arguments.client.run_parallel_operation(async |client| {
        let options = AuditOptions {
            state_directory: arguments.state.as_ref().unwrap_or(&default_directory).clone(),
            archive: arguments.archive.as_deref().map(open_archive).transpose()?,
            // The default directory may be left from a failed audit of any age.
            skips_verified_segments: arguments.state.is_some(),
            thread_count: arguments.threads.unwrap_or(core_count.min(THREAD_COUNT_DEFAULT_MAX)),
            cache_bytes: u64::from(arguments.cache_mib.get()) << 20,
            original_root_key,
        };
        report = tokio::select! {
            result = audit_ledger(client, options, &progress) => result.map_err(convert_error)?,
            never = draw_progress(&progress) => match never {},
        };
        Ok(())
    });
    match result {
        // Only the evidence of a fork outranks a finding.
        Err(error)
            if !report.findings.is_empty()
                && classify_error(&error, false) != ExitStatus::VerificationFailed =>
        {
            print_diagnostic(&format!("warning: {error:#}"));
        }
        result => result?,
    }
    // Only an unfinished audit is resumed by default, so that the next one checks everything.
    if arguments.state.is_none()
        && let Err(error) = std::fs::remove_dir_all(&default_directory)
    {
        print_diagnostic(&format!("warning: cannot remove {default_directory:?}: {error}"));
    }
    Ok(build_report(&report, arguments.archive.is_some()))
}

fn compare_head_files(arguments: &AuditArguments, config: &ClientConfig) -> anyhow::Result<Report> {
    let files = arguments.head_files.iter().map(|path| {
        load_cursor(path, &config.root_key)
            .with_context(|| format!("{path:?} does not hold heads of this cluster"))
    });
    let files = files.collect::<anyhow::Result<Vec<_>>>()?;
    arguments.client.run_operation(async |client| Ok(verify_saved_heads(client, &files).await?))?;
    let file_count = files.len();
    let head_count: usize = files.iter().map(|file| file.heads().len()).sum();
    Ok(Report::new(
        format!(
            "valid: every head is a prefix of the ledger (files: {file_count}, heads: {head_count})"
        ),
        json!({ "valid": true, "file_count": file_count, "head_count": head_count }),
    ))
}

fn open_archive(location: &str) -> anyhow::Result<Archive> {
    if location.starts_with("s3://") {
        return Ok(Archive::open_s3(location, &BTreeMap::new(), Handle::current())?);
    }
    let directory = Path::new(location).canonicalize();
    let directory = directory.with_context(|| format!("cannot open the archive {location:?}"))?;
    Ok(Archive::open_directory(&directory, Handle::current())?)
}

/// Returns the error whose type decides the exit code.
fn convert_error(error: AuditError) -> anyhow::Error {
    match error {
        AuditError::Client(ClientError::Unavailable(_))
        | AuditError::Archive(StorageError::Io { .. }) => {
            anyhow!("{error}").context(IncompleteAudit)
        }
        AuditError::Client(error) => anyhow!(error),
        error => anyhow!("{error}"),
    }
}

/// Draws on standard error if that is a terminal. Dropping the future clears the bar.
async fn draw_progress(progress: &AuditProgress) -> Infallible {
    let style = ProgressStyle::with_template("auditing {wide_bar} {human_pos}/{human_len} leaves");
    let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    loop {
        tokio::time::sleep(REDRAW_INTERVAL).await;
        bar.set_length(progress.total_leaf_count.load(Ordering::Relaxed));
        bar.set_position(progress.finished_leaf_count.load(Ordering::Relaxed));
    }
}

/// Returns why the audit cannot tell whether the archive of `shard` has lost a segment.
fn describe_gap(shard: &VerifiedShard) -> Option<String> {
    let description = match shard.missing_segment {
        Some(segment) => format!(
            "segment {segment}, which is lost unless a node is still backfilling or uploading it; \
             repeat the audit later"
        ),
        None if shard.is_absence_unconfirmed => format!(
            "the newest {} leaves of complete segments, which may be lost; to rule that out, the archive \
             needs its `identity`, a member must use it, and every member of the shard's cell must \
             answer",
            shard.unverified_leaf_count
        ),
        None => return None,
    };
    Some(format!("unverified: shard {}: the archive lacks {description}", shard.head.shard))
}

fn build_report(report: &AuditReport, has_archive: bool) -> Report {
    let sum_counts = |get: fn(&VerifiedShard) -> u64| report.shards.iter().map(get).sum::<u64>();
    let leaf_count = sum_counts(|shard| shard.head.size);
    let replayed_count = sum_counts(|shard| shard.replayed_leaf_count);
    let archived_count = sum_counts(|shard| shard.archived_leaf_count);
    let unverified_count = sum_counts(|shard| shard.unverified_leaf_count);
    let gaps = Vec::from_iter(report.shards.iter().filter_map(describe_gap));
    let json = json!({
        "valid": report.findings.is_empty() && gaps.is_empty(),
        "findings": report.findings,
        "leaf_count": leaf_count,
        "replayed_leaf_count": replayed_count,
        "archived_leaf_count": archived_count,
        "unverified_leaf_count": unverified_count,
        "shards": report.shards,
    });
    if !report.findings.is_empty() {
        let lines = report.findings.iter().map(|Finding { shard, index, kind, message }| {
            format!("{}: shard {shard}, index {index}: {message}", format_value(kind))
        });
        let text = Vec::from_iter(lines).join("\n");
        return Report::new(text, json).with_status(ExitStatus::VerificationFailed);
    }
    if !gaps.is_empty() {
        return Report::new(gaps.join("\n"), json).with_status(ExitStatus::Unavailable);
    }
    if has_archive && archived_count == 0 {
        print_diagnostic("warning: the archive holds no unverified segment of this cluster");
    }
    let mut text = format!(
        "valid: both roots of every shard match a certified head (shards: {}, leaves: \
         {leaf_count}, replayed: {replayed_count}, read from the archive: {archived_count})",
        report.shards.len()
    );
    if unverified_count > 0 {
        text += &format!(
            "\nunverified: the archive lacks the newest {unverified_count} leaves of complete segments; \
             no member reports that it has archived them there"
        );
    }
    Report::new(text, json)
}
