//! Learners that are cut off, rolled back, paused and removed, while restored clients spread over them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshledger_cluster::LearnerOptions;

use super::harness::{Harness, PROGRESS_TIMEOUT};
use super::probes::REVOCATION;
use crate::history::Effect;
use crate::injection::Damage;

/// Each run takes node ids, and with them reserved ports. It raises the list's version by 4.
const LIST_VERSION_MAX: u64 = 8;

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
