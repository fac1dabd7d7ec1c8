//! Virtual time, which is a `Duration` since the start of the run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use slab::Slab;

/// An `Instant` has no other constructor. Only differences from it affect a run.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn to_instant(time: Duration) -> Instant {
    *ORIGIN + time
}

pub(crate) fn to_virtual_time(instant: Instant) -> Duration {
    instant - *ORIGIN
}

/// Events in order of time, and then of insertion.
pub(super) struct EventQueue<Event> {
    /// The time in nanoseconds, the insertion number and the key in `events`.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Slab<Event>,
    insertion_count: u64,
}

impl<Event> EventQueue<Event> {
    pub(super) fn new() -> Self {
        Self { heap: BinaryHeap::new(), events: Slab::new(), insertion_count: 0 }
    }

    pub(super) fn push(&mut self, time: Duration, event: Event) {
        self.insertion_count += 1;
        let time_ns = time.as_nanos().try_into().unwrap_or(u64::MAX);
        self.heap.push(Reverse((time_ns, self.insertion_count, self.events.insert(event))));
    }

    pub(super) fn pop_before(&mut self, end: Duration) -> Option<(Duration, Event)> {
        let Reverse((time_ns, _, key)) = *self.heap.peek()?;
        let time = Some(Duration::from_nanos(time_ns)).filter(|time| *time < end)?;
        self.heap.pop();
        Some((time, self.events.remove(key)))
    }
}

/// The earliest scheduled event of one task. A later deadline needs no event, since the task states
/// it again when it runs.
#[derive(Default)]
pub(crate) struct Wakeup(Option<Duration>);

impl Wakeup {
    /// Returns whether `time` is the new earliest, for which the caller must schedule an event.
    pub(crate) fn lower_to(&mut self, time: Duration) -> bool {
        let is_earliest = self.0.is_none_or(|scheduled| time < scheduled);
        if is_earliest {
            self.0 = Some(time);
        }
        is_earliest
    }

    /// Returns whether an event at `now` is the scheduled one, and not one that it superseded.
    pub(crate) fn take_due(&mut self, now: Duration) -> bool {
        self.0.take_if(|scheduled| *scheduled <= now).is_some()
    }
}
