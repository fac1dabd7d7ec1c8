# A node counted as stopped while its last thread held its ports

Found by a run of the tests, once: a proxy could not listen on the port of a node that `stop_node` had just stopped.

## Cause

`cluster down`, `cluster restart` and the tests wait until no thread in `/proc/PID/task` is alive. That listing is not atomic. The kernel ends it at a thread that exits meanwhile,
so it could show the zombie main thread alone, while another thread was still closing the process's files.

A loop that killed a real node and bound its port at once failed in 9 of 1,500 rounds on a busy host. Commands that start a node hid it, because they [wait for its ports](port-release-timeout.md).

## Fix

A process has exited if one read of `/proc/PID/stat` shows a zombie with no other thread, or the process is gone. Any other error of that read no longer counts as an exit.
The same loop then passed 1,500 rounds. The fix cost nothing.

My first guess was a listener that a forked child had inherited. That cannot apply, because the node had bound the port itself.

## Test

`down_waits_for_the_last_thread_of_a_node` stops a process that keeps replacing its only live thread. Without the fix it failed in 3 of 3 runs.
