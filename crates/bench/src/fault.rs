//! The faults that a run can inject into a local cluster.

use std::str::FromStr;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::parsers::parse_duration;

/// Length of a [`FaultKind::NodePause`].
pub(crate) const PAUSE_DURATION: Duration = Duration::from_secs(2);

/// The node of a node fault is outside the zone of a zone fault, so the two can be combined.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum FaultKind {
    /// The nodes of one zone get SIGSTOP.
    ZoneDown,
    /// That zone gets SIGCONT.
    ZoneUp,
    /// That zone restarts from a backup taken halfway through loading.
    ZoneRollback,
    /// One node gets SIGSTOP, and SIGCONT after [`PAUSE_DURATION`].
    NodePause,
    /// One node gets SIGKILL.
    NodeKill,
    /// One node restarts with an empty data directory.
    NodeRebuild,
    /// All nodes get SIGKILL, and start again.
    ClusterRestart,
}

/// A fault, written as `KIND` or `KIND@TIME`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    /// Offset into the measured time. Without one, the fault precedes the warm-up.
    pub(crate) offset: Option<Duration>,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (kind, offset) =
            text.split_once('@').map_or((text, None), |(kind, time)| (kind, Some(time)));
        let kind = ValueEnum::from_str(kind, true).map_err(|_| {
            let values = FaultKind::value_variants().iter().flat_map(ValueEnum::to_possible_value);
            let names: Vec<_> = values.map(|value| value.get_name().to_owned()).collect();
            format!("expected one of {}", names.join(", "))
        })?;
        Ok(Self { kind, offset: offset.map(parse_duration).transpose()? })
    }
}
