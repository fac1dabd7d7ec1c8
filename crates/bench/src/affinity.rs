//! Pins child processes to sets of CPUs.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A list of CPUs such as `0-7,16`.
#[derive(Debug, Clone)]
pub(crate) struct CpuList(CpuSet);

impl FromStr for CpuList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cpus = CpuSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (first.trim().parse(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last && last < CpuSet::MAX_CPU => {
                    (first..=last).for_each(|cpu| cpus.set(cpu));
                }
                _ => {
                    return Err(format!(
                        "{range:?} is not CPU or FIRST-LAST below {}",
                        CpuSet::MAX_CPU
                    ));
                }
            }
        }
        Ok(Self(cpus))
    }
}

/// Runs `action` with this thread pinned to `cpus`. Processes that it starts inherit the pinning.
pub(crate) fn run_pinned<T>(
    cpus: Option<&CpuList>,
    action: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some(CpuList(cpus)) = cpus else { return action() };
    let original = sched_getaffinity(None)?;
    sched_setaffinity(None, cpus).with_context(|| format!("cannot run on {cpus:?}"))?;
    // The kernel silently drops the CPUs that it does not have.
    ensure!(sched_getaffinity(None)? == *cpus, "some CPUs of {cpus:?} are not available");
    let result = action();
    sched_setaffinity(None, &original)?;
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_lists_are_parsed() {
        assert_eq!("0-3, 8".parse::<CpuList>().unwrap().0.count(), 5);
        for text in ["", "3-1", "a", "0-99999"] {
            assert!(text.parse::<CpuList>().is_err(), "{text:?}");
        }
    }
}
