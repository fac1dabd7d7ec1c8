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

    /// Merges `paths`, which must hold every part of one plan exactly once.
    pub(crate) fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let load_file = |path: &PathBuf| {
            Self::load(path).with_context(|| format!("cannot read the --output file {path:?}"))
        };
        let mut recordings = paths.iter().map(load_file).collect::<Result<Vec<_>>>()?;
        recordings.sort_by_key(|recording| recording.part.index);
        let parts = recordings.iter().map(|recording| recording.part);
        ensure!(
            parts.clone().eq(Part::WHOLE.split_into(paths.len() as u64)),
            "expected every part exactly once, found {}",
            Vec::from_iter(parts.map(|part| format!("{}/{}", part.index, part.count))).join(", ")
        );
        let mut total = Self { part: Part::WHOLE, ..recordings.remove(0) };
        for Self { plan, part, runs, .. } in recordings {
            ensure!(plan == total.plan, "part {} ran with other options than part 0", part.index);
            total.runs.iter_mut().zip(runs).for_each(|(total, run)| total.merge(run));
        }
        Ok(total)
    }
}
