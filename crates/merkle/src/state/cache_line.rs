//! Prefetch instructions for the CPU cache.

const CACHE_LINE_BYTES: usize = 64;

/// Prefetches every cache line of `items`, whose elements are smaller than a line.
#[inline]
pub(super) fn prefetch_slice<T>(items: &[T]) {
    items.iter().step_by(CACHE_LINE_BYTES / size_of::<T>()).for_each(prefetch_line);
    items.last().into_iter().for_each(prefetch_line);
}

/// Starts loading the first cache line of `value`. Unlike a load, it retires without waiting.
#[inline(always)]
pub(super) fn prefetch_line<T>(value: &T) {
    prefetch_index::prefetch_index(std::slice::from_ref(value), 0);
}
