//! Runs one process's part of a plan against a system, and judges every answer.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use freshledger_client::CallTrace;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::breakdown::Breakdown;
use crate::call_outcome::{CallOutcome, CallType};
use crate::clock::{PreciseTimer, read_cpu_seconds};
use crate::distributions::mix_bits;
use crate::measurement::{Measurement, StreamMeasurement};
use crate::plan::{BatchSize, Benchmark, Herd, Pacing, Part, Plan, Stream};
use crate::restore_profile::RestoreSample;
use crate::system::{Answers, CallError, ListingAnswer, Session, System, Traffic};
use crate::workload::{Change, Check, Workload};

/// Bounds the memory of an open-loop stream in one process. A call beyond it counts as failed.
const OUTSTANDING_OPERATIONS_MAX: u32 = 500_000;
const WARM_UP_CONCURRENCY: usize = 32;
/// A call is canceled this long after its timeout, so that the client's own error usually comes first.
const CANCEL_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
enum CallKind {
    Restore,
    Check,
    Write,
    BackgroundCheck,
    Listing,
}

/// Creates `part` of the fleet, and connects it.
pub(crate) async fn start_fleet<S: System>(
    system: &S,
    plan: &Plan,
    part: Part,
) -> Result<Vec<Arc<S::Session>>> {
    let client_count @ 1.. = plan.count_fleet_clients() else { return Ok(Vec::new()) };
    let fleet = create_sessions(system, part, client_count);
    let warm_ups = stream::iter(&fleet).map(|session| session.warm_up());
    warm_ups.buffer_unordered(WARM_UP_CONCURRENCY).try_collect::<()>().await?;
    Ok(fleet)
}

/// Every process has a share of a stream's calls, so it gets at least one session.
fn create_sessions<S: System>(system: &S, part: Part, client_count: u64) -> Vec<Arc<S::Session>> {
    let indexes = part.list_indexes(client_count.max(part.index + 1));
    indexes.map(|index| Arc::new(system.create_session(index))).collect()
}

/// The state that all tasks of one process share.
pub(crate) struct Generator<S: System> {
    system: S,
    workload: Workload,
    plan: Plan,
    part: Part,
    /// The measured time, after the warm-up.
    run: Range<Instant>,
    /// The fleet's calls outlast `run` while this process still has clients that are not ready.
    is_herd_running: AtomicBool,
    /// The benchmark's own sessions. They stay connected until the run ends.
    sessions: Mutex<Vec<Arc<S::Session>>>,
    /// That of the sessions which were closed earlier.
    closed_traffic: Mutex<Traffic>,
    fleet: Vec<Arc<S::Session>>,
    reads: Mutex<StreamMeasurement>,
    writes: Mutex<StreamMeasurement>,
    revocations: Mutex<StreamMeasurement>,
    background_checks: Mutex<StreamMeasurement>,
    background_listings: Mutex<StreamMeasurement>,
    breakdown: Mutex<Breakdown>,
    restores: Mutex<Vec<RestoreSample>>,
}

impl<S: System> Generator<S> {
    /// Generates `part` of `plan`. The measured time begins at `start`.
    pub(crate) async fn run_plan(
        system: S,
        fleet: Vec<Arc<S::Session>>,
        plan: Plan,
        part: Part,
        start: Instant,
    ) -> Result<Measurement> {
        let shard_count = system.get_shard_count();
        let generator = Arc::new(Self {
            workload: Workload::new(
                plan.dataset.to_dataset(),
                plan.keys,
                S::CHECK_SCOPE,
                shard_count,
            ),
            system,
            plan,
            part,
            run: start..start + plan.duration,
            is_herd_running: AtomicBool::new(matches!(plan.benchmark, Benchmark::Herd(_))),
            sessions: Mutex::default(),
            closed_traffic: Mutex::default(),
            reads: Mutex::default(),
            writes: Mutex::default(),
            revocations: Mutex::default(),
            background_checks: Mutex::default(),
            background_listings: Mutex::default(),
            breakdown: Mutex::default(),
            restores: Mutex::default(),
            fleet,
        });
        let benchmark = tokio::spawn(Arc::clone(&generator).run_benchmark());
        let [writes, checks, listings] = [
            (CallKind::Write, plan.background_writes),
            (CallKind::BackgroundCheck, plan.background_checks),
            (CallKind::Listing, plan.background_listings),
        ]
        .map(|(kind, stream)| tokio::spawn(Arc::clone(&generator).run_fleet(kind, stream)));
        // Tokio's timer may fire 2 ms late, by when an instant herd has already used CPU time.
        tokio::time::sleep_until((start - Duration::from_millis(2)).into()).await;
        let warmup_cpu_seconds = read_cpu_seconds();
        let warmup_traffic = sum_traffic(&generator.sessions.lock());
        let warmup_fleet_traffic = sum_traffic(&generator.fleet);
        for task in [benchmark, writes, checks, listings] {
            task.await??;
        }
        let process_traffic = generator.system.stop_clients().await;
        Ok(Measurement {
            breakdown: std::mem::take(&mut generator.breakdown.lock()),
            restores: std::mem::take(&mut generator.restores.lock()),
            reads: std::mem::take(&mut generator.reads.lock()),
            writes: std::mem::take(&mut generator.writes.lock()),
            revocations: std::mem::take(&mut generator.revocations.lock()),
            background_checks: std::mem::take(&mut generator.background_checks.lock()),
            background_listings: std::mem::take(&mut generator.background_listings.lock()),
            traffic: sum_traffic(&generator.sessions.lock())
                .combine_with(warmup_traffic, u64::saturating_sub)
                .combine_with(*generator.closed_traffic.lock(), u64::saturating_add)
                .combine_with(process_traffic, u64::saturating_add),
            fleet_traffic: sum_traffic(&generator.fleet)
                .combine_with(warmup_fleet_traffic, u64::saturating_sub),
            client_cpu_seconds: read_cpu_seconds() - warmup_cpu_seconds,
            shard_count,
            ..Measurement::default()
        })
    }

    async fn run_benchmark(self: Arc<Self>) -> Result<()> {
        let (kind, stream) = match self.plan.benchmark {
            Benchmark::Herd(herd) => return self.run_herd(herd).await,
            Benchmark::Checks(stream) => (CallKind::Check, stream),
            Benchmark::Writes(stream) => (CallKind::Write, stream),
        };
        let sessions = create_sessions(&self.system, self.part, stream.client_count);
        self.sessions.lock().clone_from(&sessions);
        self.run_stream(kind, stream, &sessions).await
    }

    async fn run_fleet(self: Arc<Self>, kind: CallKind, stream: Option<Stream>) -> Result<()> {
        let Some(stream) = stream else { return Ok(()) };
        self.run_stream(kind, stream, &self.fleet).await
    }

    fn create_rng(&self, kind: CallKind, index: u64) -> SmallRng {
        SmallRng::seed_from_u64(
            mix_bits(mix_bits(!self.plan.dataset.seed) ^ kind as u64) ^ mix_bits(index),
        )
    }

    async fn run_herd(self: &Arc<Self>, herd: Herd) -> Result<()> {
        let build_arrival = |client_index| {
            let mut rng = self.create_rng(CallKind::Restore, client_index);
            (self.run.start + herd.arrival_window.mul_f64(rng.random()), client_index, rng)
        };
        let mut arrivals: Vec<_> =
            self.part.list_indexes(herd.client_count).map(build_arrival).collect();
        arrivals.sort_by_key(|(scheduled, ..)| *scheduled);
        let (mut timer, mut clients) = (PreciseTimer::new()?, JoinSet::new());
        for (scheduled, client_index, mut rng) in arrivals {
            timer.sleep_until(scheduled).await?;
            let generator = Arc::clone(self);
            clients.spawn(async move {
                let trace = CallTrace::default();
                let restore = async {
                    let checks =
                        generator.sample_checks(herd.get_working_set_size(client_index), &mut rng);
                    let (answers, session) =
                        generator.system.restore_client(client_index, &checks, &trace).await;
                    session.into_iter().for_each(|it| generator.keep_session(it, answers.is_ok()));
                    classify_answers(&checks, answers)
                };
                let outcome = generator.run_bounded(scheduled, restore).await;
                let outcome = outcome.with_trace(CallType::Restore, &trace);
                generator.record_call(CallKind::Restore, scheduled, outcome);
            });
        }
        clients.join_all().await;
        self.is_herd_running.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Closes the `session` of a failed restore, of which an overload has enough to fill the memory.
    fn keep_session(&self, session: S::Session, is_ready: bool) {
        if is_ready {
            return self.sessions.lock().push(Arc::new(session));
        }
        let (closed_traffic, traffic) = (&mut *self.closed_traffic.lock(), session.get_traffic());
        *closed_traffic = closed_traffic.combine_with(traffic, u64::saturating_add);
    }

    async fn run_stream(
        self: &Arc<Self>,
        kind: CallKind,
        stream: Stream,
        sessions: &[Arc<S::Session>],
    ) -> Result<()> {
        match stream.pacing {
            Pacing::OpenLoop { operations_per_second } => {
                self.run_open_loop(kind, stream.batch_size, operations_per_second, sessions).await
            }
            Pacing::ClosedLoop { caller_count } => {
                self.run_closed_loop(kind, stream.batch_size, caller_count, sessions).await;
                Ok(())
            }
        }
    }

    /// Starts call `n` at a random time within the `n`-th period, so that the rate is exact.
    /// Its session is random, so the calls of each session are nearly a Poisson process.
    async fn run_open_loop(
        self: &Arc<Self>,
        kind: CallKind,
        batch_size: BatchSize,
        operations_per_second: u64,
        sessions: &[Arc<S::Session>],
    ) -> Result<()> {
        let period_seconds = batch_size.compute_mean() / operations_per_second as f64;
        let mut timer = PreciseTimer::new()?;
        let outstanding = Arc::new(Semaphore::new(OUTSTANDING_OPERATIONS_MAX as usize));
        for call_index in self.part.list_indexes(u64::MAX) {
            let mut rng = self.create_rng(kind, call_index);
            let session = sessions.choose(&mut rng).expect("a stream has a session");
            let batch_size = batch_size.sample_size(&mut rng);
            let offset_seconds = (call_index as f64 + rng.random::<f64>()) * period_seconds;
            let scheduled =
                self.run.start - self.plan.warmup + Duration::from_secs_f64(offset_seconds);
            if scheduled >= self.run.end && !self.is_herd_running.load(Ordering::Relaxed) {
                break;
            }
            timer.sleep_until(scheduled).await?;
            let Ok(permit) = Arc::clone(&outstanding).try_acquire_many_owned(batch_size as u32)
            else {
                let reason = format!(
                    "{OUTSTANDING_OPERATIONS_MAX} operations are outstanding in one process"
                );
                self.record_call(kind, scheduled, CallError::Failed(reason).into());
                continue;
            };
            let (generator, session) = (Arc::clone(self), Arc::clone(session));
            tokio::spawn(async move {
                let outcome =
                    generator.execute_call(kind, scheduled, batch_size, &session, &mut rng).await;
                generator.record_call(kind, scheduled, outcome);
                drop(permit);
            });
        }
        drop(outstanding.acquire_many(OUTSTANDING_OPERATIONS_MAX).await?);
        Ok(())
    }

    async fn run_closed_loop(
        self: &Arc<Self>,
        kind: CallKind,
        batch_size: BatchSize,
        caller_count: u64,
        sessions: &[Arc<S::Session>],
    ) {
        tokio::time::sleep_until((self.run.start - self.plan.warmup).into()).await;
        let mut callers = JoinSet::new();
        for (caller_index, session) in
            self.part.list_indexes(caller_count).zip(sessions.iter().cycle())
        {
            let (generator, session) = (Arc::clone(self), Arc::clone(session));
            callers.spawn(async move {
                let mut rng = generator.create_rng(kind, caller_index);
                let mut scheduled = Instant::now();
                while scheduled < generator.run.end {
                    let batch_size = batch_size.sample_size(&mut rng);
                    let outcome = generator
                        .execute_call(kind, scheduled, batch_size, &session, &mut rng)
                        .await;
                    scheduled = generator.record_call(kind, scheduled, outcome);
                    // A call that fails without I/O would otherwise never yield.
                    tokio::task::consume_budget().await;
                }
            });
        }
        callers.join_all().await;
    }

    /// Bounds `call` from its `scheduled` time, so that a run ends whatever the clients and the
    /// generator's backlog do. A call whose timeout has already passed is not started.
    async fn run_bounded(
        &self,
        scheduled: Instant,
        call: impl Future<Output = CallOutcome>,
    ) -> CallOutcome {
        let deadline = scheduled + self.plan.timeout;
        if Instant::now() > deadline {
            return CallError::Failed("the load generator was too late to start it".into()).into();
        }
        let result = tokio::time::timeout_at((deadline + CANCEL_DELAY).into(), call).await;
        result.unwrap_or_else(|_| CallError::Failed("canceled after its timeout".into()).into())
    }

    fn sample_checks(&self, count: u64, rng: &mut SmallRng) -> Vec<Check> {
        (0..count).map(|_| self.workload.sample_check(rng)).collect()
    }

    async fn execute_call(
        &self,
        kind: CallKind,
        scheduled: Instant,
        batch_size: u64,
        session: &S::Session,
        rng: &mut SmallRng,
    ) -> CallOutcome {
        let trace = &CallTrace::default();
        if matches!(kind, CallKind::Listing) {
            let check = self.workload.sample_check(rng);
            let call =
                async { classify_listing(&check, session.list_documents(&check, trace).await) };
            return self.run_bounded(scheduled, call).await.with_trace(CallType::Listing, trace);
        }
        if !matches!(kind, CallKind::Write) {
            let call = async {
                let checks = self.sample_checks(batch_size, rng);
                classify_answers(&checks, session.check_batch(&checks, trace).await)
            };
            let call_type = if batch_size == 1 { CallType::Check } else { CallType::CheckBatch };
            return self.run_bounded(scheduled, call).await.with_trace(call_type, trace);
        }
        let write_change = |change: Change| async move {
            let result = session.write_change(&change, trace).await;
            result.inspect(|_| self.workload.record_acknowledgement(change))
        };
        let changes: Vec<_> = (0..batch_size).map(|_| self.workload.sample_change(rng)).collect();
        let is_revocation = changes.iter().all(|change| change.role.is_none());
        let call = async {
            let mut outcome = CallOutcome { operation_count: batch_size, ..CallOutcome::default() };
            for result in join_all(changes.into_iter().map(write_change)).await {
                match result {
                    Ok(shard) => outcome.shards.insert(shard),
                    Err(error) => outcome.errors.push(error),
                }
            }
            outcome
        };
        let outcome = CallOutcome { is_revocation, ..self.run_bounded(scheduled, call).await };
        outcome.with_trace(CallType::Write, trace)
    }

    /// Records a call that has just returned, and returns the current time.
    fn record_call(&self, kind: CallKind, scheduled: Instant, mut outcome: CallOutcome) -> Instant {
        let now = Instant::now();
        // The session's own timeout starts later if the generator is behind its schedule.
        if now - scheduled > self.plan.timeout && outcome.errors.is_empty() {
            let reason =
                format!("answered more than {:?} after the scheduled time", self.plan.timeout);
            outcome.errors.push(CallError::Failed(reason));
        }
        if scheduled >= self.run.start {
            self.breakdown.lock().record_call(&(scheduled..now), &outcome);
        }
        if matches!(kind, CallKind::Restore) {
            let sample = RestoreSample::new(self.run.start, &(scheduled..now), &outcome);
            self.restores.lock().push(sample);
        }
        if outcome.is_revocation {
            let is_success = outcome.errors.is_empty();
            self.revocations.lock().record_latency(&self.run, &(scheduled..now), is_success);
        }
        let stream = match kind {
            CallKind::Restore | CallKind::Check => &self.reads,
            CallKind::Write => &self.writes,
            CallKind::BackgroundCheck => &self.background_checks,
            CallKind::Listing => &self.background_listings,
        };
        stream.lock().record_call(&self.run, scheduled..now, outcome);
        now
    }
}

fn sum_traffic(sessions: &[Arc<impl Session>]) -> Traffic {
    sessions.iter().map(|session| session.get_traffic()).sum()
}

fn classify_answers(checks: &[Check], answers: Result<Answers, CallError>) -> CallOutcome {
    let Answers { decisions, shards } = match answers {
        Ok(answers) => answers,
        Err(error) => return error.into(),
    };
    if decisions.len() != checks.len() {
        return CallError::Wrong(format!("{} answers to {} checks", decisions.len(), checks.len()))
            .into();
    }
    let mut outcome =
        CallOutcome { operation_count: checks.len() as u64, shards, ..CallOutcome::default() };
    for (check, actual) in checks.iter().zip(decisions) {
        outcome.probe_count += u64::from(check.probed_grant.is_some());
        if !check.is_correct(actual) {
            outcome.errors.push(CallError::Wrong(format!("{actual:?} is the answer to {check:?}")));
        }
    }
    outcome
}

/// A listing shows a trashed or deleted document as it shows a denied one.
fn classify_listing(check: &Check, answer: Result<ListingAnswer, CallError>) -> CallOutcome {
    match answer {
        Err(error) => error.into(),
        Ok(ListingAnswer { decision: Some(actual), .. })
            if actual.role() != check.expected.role() && !check.is_correct(actual) =>
        {
            CallError::Wrong(format!("a listing has {actual:?} for {check:?}")).into()
        }
        Ok(answer) => CallOutcome { operation_count: answer.item_count, ..CallOutcome::default() },
    }
}

#[cfg(test)]
mod tests;
