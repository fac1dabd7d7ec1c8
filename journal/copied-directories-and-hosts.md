# Copied cluster directories, and hosts with a majority

## Copies

`cluster up` on a copy of a running cluster asked the manifest's addresses, heard the original, and reported five nodes. On
a copy of a stopped cluster it started nodes in the original's runtime directories, which hold the original's marks.

| Option | Result |
| --- | --- |
| Record the path in `cluster.toml` | Refuses every move and every restore on another machine, and existing directories have no record. |
| Give a copy its own runtime directories | The marks could no longer prove the copy old, and two histories would share one set of keys. |
| Refuse whenever a node answers without a process here | Breaks a node that is deployed from a copy of its own directory, and misses a stopped original. |
| **The node records its directory in its locked runtime directory** | Chosen. The record is outside what is copied, and lasts as long as the marks do. |

The third option remains for nodes that record no owner, if the copy holds their lock file. With five nodes of 0.1.0
running, the new `cluster up`, `cluster down` and `node` refused the copy. Not detected: a copy of a 0.1.0 cluster that is
stopped or was copied before its first start, and any copy after a reboot. The first directory to start then becomes the
original.

Clients at first accepted a copy's configuration, because restoring a client's files elsewhere is the main use case. So a test
on a copy wrote to the original. `ClientConfig::load` now applies the same record, but only to a file inside a cluster directory
whose nodes are on loopback. A path recorded in `client.toml` was not built: it would refuse every app server.

## Hosts

Zone labels were the only check, so three members could share a machine. The rule cannot be part of
`Manifest::validate`: an existing cluster that breaks it would stop loading. It runs in `init` and `replace`, and `replace`
looks only at the successor's host, so that such a cluster can be repaired.

Comparing text misses `[::ffff:192.0.2.1]`, `3221225985` and aliases in DNS. The system's resolver reads them all. A name
that does not resolve is compared as text, since records are often created later. Two unrelated addresses of one machine
cannot be detected.
