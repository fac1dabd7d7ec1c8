//! The file that `--output` writes and `merge` reads.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::fault::Fault;
use crate::measurement::Measurement;
use crate::plan::{Part, Plan};

/// The raw results of one part of a benchmark, or of all parts after merging.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Recording {
    pub(crate) plan: Plan,
    pub(crate) faults: Vec<Fault>,
    pub(crate) part: Part,
    pub(crate) runs: Vec<Measurement>,
    /// The peer and its version.
    pub(crate) peer_name: Option<String>,
    pub(crate) peer_runs: Vec<Measurement>,
}

/// The file's one top-level key names its format version.
#[derive(Serialize, Deserialize)]
enum Versioned<T> {
    #[serde(rename = "freshledger_bench_v1")]
    V1(T),
}

impl Recording {
    pub(crate) fn save(&self, mut file: File) -> Result<()> {
        Ok(file.write_all(&serde_json::to_vec(&Versioned::V1(self))?)?)
    }

    fn load(path: &Path) -> Result<Self> {
        let Versioned::<Self>::V1(recording) = serde_json::from_slice(&std::fs::read(path)?)?;
        ensure!(!recording.runs.is_empty(), "it holds no run");
        Ok(recording)
    }

    /// Merges `paths`, which hold different parts of one plan. A part that has no readable file is
    /// listed as missing, because a load machine that fails leaves an empty file or none.
    pub(crate) fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let mut recordings = Vec::new();
        for path in paths {
            match Self::load(path) {
                Ok(recording) => recordings.push(recording),
                Err(error) => eprintln!("cannot read the --output file {path:?}: {error:#}"),
            }
        }
        recordings.sort_by_key(|recording| recording.part.index);
        let parts = Vec::from_iter(recordings.iter().map(|recording| recording.part));
        let part_count = parts.first().context("no file holds a part")?.count;
        ensure!(
            parts
                .windows(2)
                .all(|pair| pair[0].index < pair[1].index && pair[1].count == part_count),
            "expected every part exactly once, found {}",
            Vec::from_iter(parts.iter().map(Part::to_string)).join(", ")
        );
        let mut total = Self { part: Part::WHOLE, ..recordings.remove(0) };
        for Self { plan, part, runs, .. } in recordings {
            ensure!(
                plan == total.plan,
                "part {part} ran with other options than part {}",
                parts[0]
            );
            total.runs.iter_mut().zip(runs).for_each(|(total, run)| total.merge(run));
        }
        for part in Part::WHOLE.split_into(part_count).filter(|part| !parts.contains(part)) {
            total.runs.iter_mut().for_each(|run| run.missing_parts.push(format!("part {part}")));
        }
        Ok(total)
    }
}
