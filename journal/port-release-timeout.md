# A restart gave up on a port after one second

Found by a run of the tests on a busy host, once.

`full_disk_stops_its_node_and_loses_nothing` could not start a node again: "Address already in use". The node had logged its stop 2.4 s earlier, and its lock was free. The port was still taken
after the launcher's wait of 1 s, and free 0.9 s later. The history had no violation. `cluster up` has the same wait.

I did not find what held the port. It lies below the ephemeral range, and I suspect that the kernel was still closing the process's files on a saturated disk.
The launcher now waits 10 s. The scenario is unchanged. `start_waits_for_a_port_that_is_released_late` holds a port for 2 s. A port that stays in use is now reported after 10 s.
