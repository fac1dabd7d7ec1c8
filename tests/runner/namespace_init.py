"""Process 1 of a job's namespaces. Usage: namespace_init.py PROGRAM ARGUMENT...

Enables the loopback interface, runs the command, reaps orphans, and exits with the command's code.
The kernel then kills every process that the test left behind.
"""

import fcntl
import os
import socket
import struct
import sys

SIOCSIFFLAGS, IFF_UP = 0x8914, 0x1

with socket.socket() as control_socket:
    fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
# An unprivileged user's test must not inherit the capabilities that the call above needed.
command = ["setpriv", "--ambient-caps=-all", "--inh-caps=-all", *sys.argv[1:]]
child_id = os.spawnvp(os.P_NOWAIT, command[0], command)
while (result := os.wait())[0] != child_id:
    pass
sys.exit(os.waitstatus_to_exitcode(result[1]))
