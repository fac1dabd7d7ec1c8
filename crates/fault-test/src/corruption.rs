//! Corrupts a real history, to show that it holds enough evidence for each check to fail.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use freshledger_protocol::{ObjectStatus, Role, ShardId};
use rayon::prelude::*;

use crate::checker::{Property, ShardLog, check_history};
use crate::history::{Call, Condition, Effect, History, ReadValue, Reply};

/// Returns `None` if the history has no suitable operation.
type Corruption = fn(&mut History) -> Option<()>;

/// Each corruption with its name and the violations that it must cause.
const CORRUPTIONS: [(&str, Corruption, &[Property]); 8] = [
    ("lost write", shift_acknowledged_leaf, &[Property::P1]),
    ("stale allows", replay_allows, &[Property::P2, Property::P4, Property::R1]),
    ("fork", flip_log_root, &[Property::P3]),
    ("answer without a majority", remove_majority, &[Property::P5]),
    ("stale signature", lower_signed_head, &[Property::R3]),
    ("unfounded allows", invert_denials, &[Property::R4]),
    ("late grants", expire_write_deadlines, &[Property::R7]),
    ("expired grants", advance_clock, &[Property::Expiry]),
];

/// Requires that each corruption of `history` is reported, and returns their number.
pub fn check_corruptions(
    history: &History,
    fetch_log: impl Fn(ShardId) -> anyhow::Result<ShardLog> + Sync,
) -> anyhow::Result<usize> {
    let shards = (0..history.header.shard_count).into_par_iter().map(ShardId);
    let logs = shards.map(&fetch_log).collect::<anyhow::Result<Vec<_>>>()?;
    for (name, corrupt_history, expected_properties) in CORRUPTIONS {
        let mut corrupted = history.clone();
        corrupt_history(&mut corrupted)
            .with_context(|| format!("the history has no operation for the corruption {name:?}"))?;
        let report = check_history(&corrupted, |shard| Ok(logs[shard.index()].clone()))?;
        for property in expected_properties {
            let is_reported = report.violations.contains_key(property);
            ensure!(is_reported, "the corruption {name:?} caused no violation of {property:?}");
        }
    }
    Ok(CORRUPTIONS.len())
}

fn shift_acknowledged_leaf(history: &mut History) -> Option<()> {
    history.operations.iter_mut().find_map(|operation| {
        let Reply::Written { leaf_index, .. } = &mut operation.reply else { return None };
        *leaf_index += 1;
        Some(())
    })
}

/// Answers each check that follows an allow with that allow, as a cache would.
fn replay_allows(history: &mut History) -> Option<()> {
    let mut allows = HashMap::new();
    for operation in &mut history.operations {
        let Call::Check(document, slot) = operation.call else { continue };
        let Reply::Read { value, .. } = operation.reply else { continue };
        if let Some(allow) = allows.get(&(document, slot)) {
            operation.reply.clone_from(allow);
        } else if value.get_role().is_some() {
            allows.insert((document, slot), operation.reply.clone());
        }
    }
    (!allows.is_empty()).then_some(())
}

fn flip_log_root(history: &mut History) -> Option<()> {
    history.operations.iter_mut().find_map(|operation| {
        let Reply::Heads(heads) = &mut operation.reply else { return None };
        heads.first_mut().map(|head| head.log_root[0] ^= 1)
    })
}

fn remove_majority(history: &mut History) -> Option<()> {
    let answered = history.operations.iter().find(|operation| operation.reply.is_answer())?;
    let (start_ns, end_ns) = (answered.start_ns, answered.end_ns + 1);
    history.conditions.push(Condition { effect: Effect::NoMajority, start_ns, end_ns });
    Some(())
}

fn lower_signed_head(history: &mut History) -> Option<()> {
    history.signed_heads.iter_mut().max_by_key(|head| head.operation_id).map(|head| head.size = 0)
}

fn invert_denials(history: &mut History) -> Option<()> {
    for operation in &mut history.operations {
        if let Reply::Read { value: value @ ReadValue::Decision(_, None), .. } =
            &mut operation.reply
        {
            *value = ReadValue::Decision(ObjectStatus::Active, Some(Role::Viewer));
        }
    }
    Some(())
}

fn expire_write_deadlines(history: &mut History) -> Option<()> {
    history.write_deadlines_ns.extend(history.operations.iter().map(|operation| (operation.id, 0)));
    Some(())
}

fn advance_clock(history: &mut History) -> Option<()> {
    const DAY_NS: u64 = 86_400_000_000_000;
    history.header.start_unix_ns += DAY_NS;
    Some(())
}
