# Finding a node's process, and vouching for it

## Problem

`cluster up`, `down` and `status` must know which process runs a node. They must never signal a reused pid, must treat
a zombie as dead and a SIGSTOPped process as alive, and must see a node that someone restarted by hand.

## Options

| option | defect |
| --- | --- |
| pid file written by `up` | stale after kill -9; misses a node started by hand |
| pid file with start time and boot id | still misses that node; zombies need a second check |
| scan `/proc/*/cmdline` | a relative path or another executable name defeats the match |
| **the node holds a POSIX lock; `F_GETLK` returns the pid** | chosen |

These were compared by reasoning; only the last was built. It stores nothing, so nothing can go stale. The signal follows
the query directly, so reuse would need the pid space to wrap between two system calls. `flock` would not do, because
the kernel does not report its holder. The lock has a file of its own, because closing any descriptor of a file drops a
process's POSIX locks on it. That file is beside the manifest, since fault tests delete the data and runtime directories.

Exit is detected through `/proc/PID/task`, not through the lock, so that a restart never finds the old ports still bound.

## Temporary clusters

Nodes and files must vanish even if the owner is killed with SIGKILL. `PR_SET_PDEATHSIG` needs unsafe code, fires when the
spawning *thread* exits, and removes no file. Instead two shells block on pipes. One leads the nodes' process group and
kills it when the owner's end closes. The other removes the files when the owner's and every node's end has closed, so it
cannot race with a node that still writes. Ports come in blocks, each claimed by listening on a guard port, which keeps
a stopped node's ports reserved.

## The voucher

A `--vouch` flag on `node` was the first design. It can stay in a unit file and vouch for a disk that is restored a year
later. A one-shot file is better, but the disk can be restored between writing it and the next start. So the voucher names
one running process by boot id, pid and start time; that process executes itself again and consumes it.

The first confirmation text, `node-1-disk-is-current`, had the flag's defect one level up: the whole command could stay in
a script. It now includes the pid.
