//! Tasks that wait for a machine's cores, which are modeled as one core of their total speed.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::Machine;
use crate::costs::THREAD_WAKEUP;

/// On each `timer`, the owner calls [`Self::start_task`], runs the task and calls [`Self::finish_task`].
pub(crate) struct RunQueue<Task, Timer> {
    tasks: VecDeque<Task>,
    queued_tasks: BTreeSet<Task>,
    timer: Timer,
    /// Whether a task runs, or the timer is scheduled.
    is_active: bool,
    busy_until: Duration,
}

impl<Task: Copy + Ord, Timer: Copy> RunQueue<Task, Timer> {
    pub(crate) fn new(timer: Timer) -> Self {
        Self {
            tasks: VecDeque::new(),
            queued_tasks: BTreeSet::new(),
            timer,
            is_active: false,
            busy_until: Duration::ZERO,
        }
    }

    pub(crate) fn wake_task(&mut self, machine: &mut Machine<Timer>, task: Task) {
        if self.queued_tasks.insert(task) {
            self.tasks.push_back(task);
        }
        if !std::mem::replace(&mut self.is_active, true) {
            machine.schedule_timer(self.busy_until.max(machine.now + THREAD_WAKEUP), self.timer);
        }
    }

    pub(crate) fn start_task(&mut self) -> Task {
        let task = self.tasks.pop_front().expect("the timer is scheduled only for a task");
        self.queued_tasks.remove(&task);
        task
    }

    pub(crate) fn finish_task(&mut self, machine: &mut Machine<Timer>, cpu_time: Duration) {
        self.finish_paced_task(machine, cpu_time + machine.config.get_costs().wakeup_cpu_time);
    }

    /// Like [`Self::finish_task`], for one that runs as often at any scale. Its wakeups are negligible.
    pub(crate) fn finish_paced_task(&mut self, machine: &mut Machine<Timer>, cpu_time: Duration) {
        // The other threads have used a part of the time in which no task ran.
        let idle_time = machine.now.saturating_sub(self.busy_until);
        let preemption = std::mem::take(&mut machine.priority_cpu_time).saturating_sub(idle_time);
        self.busy_until = machine.now + machine.scale_cpu_time(cpu_time) + preemption;
        self.is_active = !self.tasks.is_empty();
        if self.is_active {
            machine.schedule_timer(self.busy_until, self.timer);
        }
    }
}
