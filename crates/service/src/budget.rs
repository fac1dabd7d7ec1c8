//! Counts what the requests of each class hold, without a lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshledger_wire::schedule::{Class, PerClass};

use crate::tuning::CLASS_WEIGHTS;

/// The sum of the live [`Reservation`]s of each class. Clones share it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Budget(Arc<PerClass<AtomicUsize>>);

impl Budget {
    pub(crate) fn reserve(&self, class: Class, amount: usize) -> Reservation {
        self.0[class].fetch_add(amount, Ordering::SeqCst);
        Reservation { budget: self.clone(), class, amount }
    }

    pub(crate) fn get_usage(&self, class: Class) -> usize {
        self.0[class].load(Ordering::SeqCst)
    }

    pub(crate) fn sum_usage(&self) -> usize {
        Class::ALL.into_iter().map(|class| self.get_usage(class)).sum()
    }

    /// Returns whether the total is below `limit`, or `class` below its share of it. The total
    /// therefore stays within twice `limit`, apart from the last reservation of each class.
    pub(crate) fn has_capacity(&self, class: Class, limit: usize) -> bool {
        self.has_capacity_by_weight(class, limit, CLASS_WEIGHTS[class])
    }

    /// Like [`Self::has_capacity`], with another `weight` for `class`.
    pub(crate) fn has_capacity_by_weight(&self, class: Class, limit: usize, weight: usize) -> bool {
        let weight_sum: usize = CLASS_WEIGHTS.0.iter().sum();
        self.get_usage(class) * weight_sum < limit * weight || self.sum_usage() < limit
    }
}

/// A part of a [`Budget`], which returns when this is dropped.
#[derive(Debug)]
pub(crate) struct Reservation {
    budget: Budget,
    class: Class,
    amount: usize,
}

impl Reservation {
    /// Returns everything above `amount`.
    pub(crate) fn shrink_to(&mut self, amount: usize) {
        let released = self.amount.saturating_sub(amount);
        self.budget.0[self.class].fetch_sub(released, Ordering::SeqCst);
        self.amount -= released;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
