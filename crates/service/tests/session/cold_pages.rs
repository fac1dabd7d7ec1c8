//! A fleet and a herd whose answers all need the disk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use freshledger_protocol::{CredentialId, ObjectKey, Read, ShardId, ShardMask};
use freshledger_service::{Action, DiskQueue, WINDOW_MAX_DEFAULT};
use freshledger_wire::Response;
use freshledger_wire::schedule::{Class, PerClass};

use crate::harness::*;

const CONNECTION_COUNT: usize = 128;
const ROUND_DURATION: Duration = Duration::from_millis(40);
const DURATION_MS: usize = 6_000;
const RESTORE_INTERVAL_MS: usize = 8;

/// An action with the index of its connection.
type Task = (usize, Action);

/// What the second half of a run answered.
#[derive(Debug, Default)]
struct Outcome {
    answered_count: usize,
    latency_max: Duration,
}

/// Connections with an odd index restore.
fn get_class(index: usize) -> Class {
    [Class::Read, Class::Restore][index % 2]
}

fn complete_due_tasks(harness: &mut Harness, tasks: &mut VecDeque<(Instant, Task)>) {
    while let Some((_, (index, action))) = tasks.pop_front_if(|(due_at, _)| *due_at <= harness.now)
    {
        if let Action::ReadDisk(_, job, ..) = &action {
            harness.connections[index].backend.cached_reads.push(job.request.reads[0]);
        }
        harness.connections[index].actions.push_front(action);
        harness.complete_action(index, 0, Some(1));
    }
}

/// Offers a cost of 107 MB/s in 1,000 reads and 22 MB/s in 125 restores, like the headline on one node.
/// The disk starts a job every `interval_ms`, and each takes `latency_ms`.
fn run_load(interval_ms: f64, latency_ms: u64) -> PerClass<Outcome> {
    let mut harness = Harness::with_window(CONNECTION_COUNT, WINDOW_MAX_DEFAULT);
    harness.connections.iter_mut().for_each(|it| it.backend.cold_shards = ShardMask(0b11));
    let (mut rounds, mut disk_reads) = (VecDeque::new(), VecDeque::new());
    let (mut disk_queue, mut disk_free_ms) = (DiskQueue::<Task>::default(), 0.0);
    let (mut send_times, mut outcomes) =
        (vec![Vec::new(); CONNECTION_COUNT], PerClass::<Outcome>::default());
    for time_ms in 0..DURATION_MS {
        let (now, index) = (harness.now, 2 * time_ms % CONNECTION_COUNT);
        let restore_index = (2 * time_ms / RESTORE_INTERVAL_MS + 1) % CONNECTION_COUNT;
        let restore = time_ms.is_multiple_of(RESTORE_INTERVAL_MS).then_some((restore_index, 170));
        for (index, read_count) in restore.into_iter().chain([(index, 100)]) {
            let mut reads = build_reads((2 * time_ms / CONNECTION_COUNT % 2) as u8, read_count);
            let object = ObjectKey::for_credential(CredentialId(time_ms as _));
            reads.reads[0] = Read::Header { object };
            harness.send_request(index, build_request([reads]), build_schedule(get_class(index)));
            send_times[index].push(now);
        }
        complete_due_tasks(&mut harness, &mut rounds);
        complete_due_tasks(&mut harness, &mut disk_reads);
        for (index, send_times) in send_times.iter().enumerate() {
            for action in harness.connections[index].actions.drain(..) {
                match action {
                    Action::ReadDisk(.., class) => {
                        disk_queue.push_task(now, class, (index, action))
                    }
                    _ => rounds.push_back((now + ROUND_DURATION, (index, action))),
                }
            }
            for (id, response) in harness.take_responses(index) {
                if time_ms >= DURATION_MS / 2 && matches!(response, Response::Certified(_)) {
                    let outcome = &mut outcomes[get_class(index)];
                    outcome.answered_count += 1;
                    outcome.latency_max =
                        outcome.latency_max.max(now - send_times[id as usize - 1]);
                }
            }
        }
        while disk_free_ms <= time_ms as f64 {
            let due_at = now + Duration::from_millis(latency_ms);
            disk_reads.extend(disk_queue.pop_task().map(|task| (due_at, task)));
            disk_free_ms += interval_ms;
        }
        let delays = Class::ALL.map(|class| disk_queue.compute_delay(now, class));
        harness.service.handle_disk_delays(PerClass(delays));
        harness.advance_ms(1);
    }
    println!("reads: {:?}; restores: {:?}", outcomes[Class::Read], outcomes[Class::Restore]);
    outcomes
}

#[test]
fn slow_disk_with_spare_capacity_makes_no_request_wait() {
    let outcomes = run_load(0.1, 80);
    for (class, sent_count) in [(Class::Read, 3_000), (Class::Restore, 375)] {
        assert!(outcomes[class].answered_count >= sent_count * 98 / 100);
        assert!(outcomes[class].latency_max < Duration::from_millis(200));
    }
}

#[test]
fn reads_beyond_the_capacity_of_the_disk_delay_no_restore_and_keep_the_disk_busy() {
    let outcomes = run_load(4.0, 20);
    assert!(outcomes[Class::Restore].answered_count >= 370);
    assert!(outcomes[Class::Restore].latency_max < Duration::from_millis(100));
    // The disk starts 750 jobs in the second half.
    assert!(outcomes[Class::Read].answered_count >= 350);
}

#[test]
fn pages_are_read_ahead_on_admission_and_not_while_the_request_waits() {
    let mut harness = Harness::new(2);
    let take_shards = |harness: &Harness, index: usize| {
        harness.connections[index].backend.read_ahead_shards.take()
    };
    (0..2).for_each(|index| harness.send_reads(index, 256));
    assert_eq!(take_shards(&harness, 0), [(Class::Read, ShardId(0))]);
    assert_eq!(take_shards(&harness, 1), []);
    harness.complete_action(0, 0, Some(1));
    assert_eq!(take_shards(&harness, 1), [(Class::Read, ShardId(0))]);
}
