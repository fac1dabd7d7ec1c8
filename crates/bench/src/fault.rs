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
    /// That zone restarts from a backup taken halfway through loading.
    ZoneRollback,
    /// One node gets SIGSTOP, and SIGCONT after [`PAUSE_DURATION`].
    NodePause,
    /// One node gets SIGKILL.
    NodeKill,
    /// One node restarts with an empty data directory.
    NodeRebuild,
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
        let kind = ValueEnum::from_str(kind, true).map_err(
            |_| "expected zone-down, zone-rollback, node-pause, node-kill or node-rebuild",
        )?;
        Ok(Self { kind, offset: offset.map(parse_duration).transpose()? })
    }
}
