//! Orders the work that waits for the disk, so that each class gets its share of the reads.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use freshledger_wire::schedule::{Class, PerClass};

use crate::tuning::CLASS_WEIGHTS;

/// One FIFO queue for each class, served by smooth weighted round robin.
pub struct DiskQueue<T> {
    queues: PerClass<VecDeque<(Instant, T)>>,
    /// How far each class is behind its share.
    deficits: PerClass<isize>,
}

impl<T> Default for DiskQueue<T> {
    fn default() -> Self {
        Self { queues: PerClass::default(), deficits: PerClass::default() }
    }
}

impl<T> DiskQueue<T> {
    /// Appends `task` to the queue of `class`.
    pub fn push_task(&mut self, now: Instant, class: Class, task: T) {
        self.queues[class].push_back((now, task));
    }

    /// Removes the oldest task of the class that is furthest behind its share.
    pub fn pop_task(&mut self) -> Option<T> {
        let classes = Class::ALL.into_iter().filter(|class| !self.queues[*class].is_empty());
        let mut weight_sum = 0;
        for class in classes.clone() {
            self.deficits[class] += CLASS_WEIGHTS[class] as isize;
            weight_sum += CLASS_WEIGHTS[class] as isize;
        }
        let class = classes.max_by_key(|class| self.deficits[*class])?;
        self.deficits[class] -= weight_sum;
        self.queues[class].pop_front().map(|(_, task)| task)
    }

    /// Returns the length of the queue of `class`.
    pub fn count_tasks(&self, class: Class) -> usize {
        self.queues[class].len()
    }

    /// Returns how long the oldest task of `class` has waited.
    pub fn compute_delay(&self, now: Instant, class: Class) -> Duration {
        self.queues[class].front().map_or(Duration::ZERO, |(queued_at, _)| now - *queued_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_with_a_backlog_are_served_by_weight_and_each_in_order() {
        let (mut queue, now) = (DiskQueue::default(), Instant::now());
        for class in Class::ALL.into_iter().rev() {
            (0..100).for_each(|index| queue.push_task(now, class, (class, index)));
        }
        let mut counts = PerClass::<usize>::default();
        for (class, index) in std::iter::from_fn(|| queue.pop_task()).take(32) {
            assert_eq!(index, counts[class]);
            counts[class] += 1;
        }
        assert_eq!(counts, CLASS_WEIGHTS);
    }
}
