//! Parses the JSON results of the agent and the command line, which have the same fields.

use anyhow::Result;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::workload::{Call, sum_allowed_positions};

#[derive(Default, Deserialize)]
#[serde(default)]
struct Output<'a> {
    decision: &'a str,
    results: Vec<Output<'a>>,
    evaluations: Vec<Evaluation>,
    #[serde(alias = "heads", alias = "deleted")]
    entries: Vec<IgnoredAny>,
    leaf_index: Option<u64>,
    outcome: &'a str,
}

#[derive(Deserialize)]
struct Evaluation {
    decision: bool,
}

/// Returns the count that [`Call::get_expected_count`] defines.
pub(super) fn count_results(call: &Call, json: &[u8]) -> Result<usize> {
    let parse_output = || serde_json::from_slice::<Output>(json);
    let parse_results = || {
        parse_output()
            .map(|output| if output.results.is_empty() { vec![output] } else { output.results })
    };
    Ok(match call {
        Call::Check(_) => {
            sum_allowed_positions(parse_results()?.iter().map(|it| it.decision == "allowed"))
        }
        Call::Authzen(checks) if checks.len() == 1 => {
            sum_allowed_positions([serde_json::from_slice::<Evaluation>(json)?.decision])
        }
        Call::Authzen(_) => {
            sum_allowed_positions(parse_output()?.evaluations.iter().map(|it| it.decision))
        }
        Call::Write(_) => parse_results()?.iter().filter(|it| it.leaf_index.is_some()).count(),
        Call::Changes(_) => {
            let lines = serde_json::Deserializer::from_slice(json).into_iter::<Output>();
            lines.map(|line| Ok(usize::from(line?.outcome == "changed"))).sum::<Result<_>>()?
        }
        Call::Acl(_) | Call::History(_) | Call::Heads | Call::Reconcile(..) => {
            parse_output()?.entries.len()
        }
    })
}
