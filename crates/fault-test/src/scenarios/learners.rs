//! Learners that are cut off, rolled back, paused, promoted and removed, while restored clients spread over them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshledger_cluster::{CurrentRole, HostOptions, SuccessorOptions};
use freshledger_protocol::HostRole;

use super::harness::{Harness, PROGRESS_TIMEOUT};
use super::membership::{begin_replacement, shuffle_for_replacement};
use super::probes::REVOCATION;
use crate::history::Effect;
use crate::injection::Damage;

/// Each learner takes a node id, and with it reserved ports.
const LEARNER_COUNT_MAX: usize = 6;
const LEARNER: HostRole = HostRole::Learner(0);

fn are_ids_used_up(harness: &Harness) -> Result<bool> {
    let enrollments = harness.cluster.load_hosts()?.enrollments.into_values();
    Ok(enrollments.filter(|it| it.get_unverified().role == LEARNER).count() >= LEARNER_COUNT_MAX)
}

pub(super) fn fail_learners(harness: &mut Harness) -> Result<()> {
    if are_ids_used_up(harness)? {
        return harness.log_action("skip learners, whose ids are used up");
    }
    let (document, voters) = (harness.create_granted_document()?, harness.shuffle_members());
    let options = HostOptions { zone: Some("learners".into()), ..HostOptions::new(LEARNER) };
    let add_learner = || harness.cluster.add_host(&options, PROGRESS_TIMEOUT).map(|it| it.id);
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
        harness.cluster.remove_host(learner, CurrentRole::Learner, PROGRESS_TIMEOUT)?;
        harness.discard_disk(learner)?;
    }
    Ok(())
}

/// The promoted disk lacks a revocation, and the new member is then needed for every majority.
pub(super) fn promote_learner(harness: &mut Harness) -> Result<()> {
    if are_ids_used_up(harness)? {
        return harness.log_action("skip the promotion, since the learners' ids are used up");
    }
    let (document, voters) = (harness.create_granted_document()?, shuffle_for_replacement(harness));
    let manifest = harness.cluster.load_manifest()?;
    let zone = manifest.cells[0].find_member(voters[0]).map(|member| member.zone.clone());
    let options = HostOptions { zone, ..HostOptions::new(LEARNER) };
    let learner = harness.cluster.add_host(&options, PROGRESS_TIMEOUT)?.id;
    harness.adopt_members()?;
    harness.start_nodes(&[learner])?;
    harness.expect_service(&[learner])?;
    harness.save_backups(&[learner])?;
    harness.write_change(None, document, REVOCATION)?;
    harness.damage_disks(&[learner], Damage::Old)?;

    harness.kill_nodes(&voters[1..2])?;
    let options = SuccessorOptions { learner: Some(learner), ..SuccessorOptions::default() };
    let successor = begin_replacement(harness, voters[0], &options)?;
    harness.cluster.finish_promotion(&successor, PROGRESS_TIMEOUT)?;
    harness.network.remove_node(learner);
    harness.adopt_members()?;
    harness.start_nodes(&[successor.id])?;
    harness.cut_power(&[successor.id])?;
    harness.start_nodes(&[successor.id])?;
    harness.probe_coordinator(successor.id, document)?;
    harness.cluster.activate_successor(&successor, harness.cluster.launcher(), PROGRESS_TIMEOUT)?;
    harness.cluster.decommission_retired_nodes()?;
    harness.discard_disk(voters[0])?;
    harness.kill_nodes(&voters[2..3])?;
    harness.expect_denial(&[successor.id, voters[3], voters[4]], document)
}
