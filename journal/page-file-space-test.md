# A test of the page file's space failed by chance

Found by CI. `space_of_a_replaced_tree_is_released_once_no_version_uses_it` failed once there, and in 1 of 8 local runs on a busy ext4 volume.

## Cause

The test read `st_blocks`, which also counts the blocks of ext4's extent tree. Their number depends on how fragmented the volume's free space is.
The store's own use is the same in every run: 6,824 blocks of 512 bytes against a limit of 6,830. One further index block adds 8.

The first guess was this release's eviction of pages from the kernel's cache. The test does not reach that code.

## Fix

The test and its sibling in `migration.rs` sum the ranges that `SEEK_DATA` and `SEEK_HOLE` report. The limits and the workload are unchanged.
The result equals `st_blocks` on tmpfs, which has no such index, and was the same in 60 runs on ext4. The product did not change.

A second model judged the replacement equally strict, and noted that a preallocated range can look like a hole. So the helper also bounds `st_blocks` by the data plus 64 KiB.
