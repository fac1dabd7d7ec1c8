//! Learners that are cut off, rolled back, paused, promoted and removed, while restored clients spread over them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshledger_cluster::{LearnerOptions, SuccessorOptions};

use super::harness::{Harness, PROGRESS_TIMEOUT};
use super::membership::{begin_replacement, shuffle_for_replacement};
use super::probes::REVOCATION;
use crate::history::Effect;
use crate::injection::Damage;

/// Each learner takes a node id, and with it reserved ports. It raises the list's version by 2.
const LIST_VERSION_MAX: u64 = 12;

pub(super) fn fail_learners(harness: &mut Harness) -> Result<()> {
    if harness.cluster.load_learners()?.version >= LIST_VERSION_MAX {
        return harness.log_action("skip learners, whose ids are used up");
    }
    let (document, voters) = (harness.create_granted_document()?, harness.shuffle_members());
    let options = LearnerOptions { zone: Some("learners".into()), ..LearnerOptions::default() };
    let add_learner = || harness.cluster.add_learner(&options, PROGRESS_TIMEOUT).map(|it| it.id);
    let learners @ [relay, other] = [add_learner()?, add_learner()?];
    harness.adopt_members()?;
    harness.start_nodes(&learners)?;
    harness.expect_service(&learners)?;
    harness.save_backups(&learners)?;

    // Both learners keep two voters, all four lack the revocation, and their clocks are wrong.
    let minority = [&voters[3..], &learners].concat();
    harness.set_clock_offset(&learners, -3_600_000)?;
    harness.network.partition_nodes(&voters[..3], &minority);
    harness.write_change(Some(voters[0]), document, REVOCATION)?;
    harness.record_condition(Effect::Isolation(minority), || {
        learners.iter().try_for_each(|learner| harness.probe_coordinator(*learner, document))
    })?;
    harness.heal_cluster()?;
    harness.expect_denial(&learners, document)?;

    harness.damage_disks(&[relay], Damage::Old)?;
    harness.damage_disks(&[other], Damage::Empty)?;
    harness.start_nodes(&learners)?;
    harness.expect_denial(&learners, document)?;

    let paused = [relay, voters[0], voters[1]];
    harness.pause_nodes(&paused)?;
    harness.expect_service(&[other])?;
    harness.resume_nodes(&paused)?;
    sleep(Duration::from_secs(1));
    ensure!(
        harness.sum_metric(&learners, "freshledger_signatures_total")? == 0,
        "a learner signed"
    );
    for learner in learners {
        harness.cluster.remove_learner(learner, PROGRESS_TIMEOUT)?;
        harness.discard_disk(learner)?;
    }
    Ok(())
}

/// The promoted disk lacks a revocation, and the new member is then needed for every majority.
pub(super) fn promote_learner(harness: &mut Harness) -> Result<()> {
    if harness.cluster.load_learners()?.version >= LIST_VERSION_MAX {
        return harness.log_action("skip the promotion, since the learners' ids are used up");
    }
    let (document, voters) = (harness.create_granted_document()?, shuffle_for_replacement(harness));
    let manifest = harness.cluster.load_manifest()?;
    let zone = manifest.cells[0].find_member(voters[0]).map(|member| member.zone.clone());
    let options = LearnerOptions { zone, ..LearnerOptions::default() };
    let learner = harness.cluster.add_learner(&options, PROGRESS_TIMEOUT)?.id;
    harness.adopt_members()?;
    harness.start_nodes(&[learner])?;
    harness.expect_service(&[learner])?;
    harness.save_backups(&[learner])?;
    harness.write_change(None, document, REVOCATION)?;
    harness.damage_disks(&[learner], Damage::Old)?;

    harness.kill_nodes(&voters[1..2])?;
    let options = SuccessorOptions { learner: Some(learner), ..SuccessorOptions::default() };
    let successor = begin_replacement(harness, voters[0], &options)?;
    let manifest = harness.cluster.load_manifest()?;
    harness.cluster.finish_promotion(&manifest, successor.id, PROGRESS_TIMEOUT)?;
    harness.network.remove_node(learner);
    harness.adopt_members()?;
    harness.start_nodes(&[successor.id])?;
    harness.cut_power(&[successor.id])?;
    harness.start_nodes(&[successor.id])?;
    harness.probe_coordinator(successor.id, document)?;
    harness.cluster.activate_successor(&successor, harness.cluster.launcher(), PROGRESS_TIMEOUT)?;
    harness.cluster.decommission_retired_nodes(successor.id)?;
    harness.discard_disk(voters[0])?;
    harness.kill_nodes(&voters[2..3])?;
    harness.expect_denial(&[successor.id, voters[3], voters[4]], document)
}
