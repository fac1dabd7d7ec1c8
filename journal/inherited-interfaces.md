# New nodes reopened restricted ports

An independent model restricted `metrics_listen_address` to loopback, as the manual says. `cluster recover` and `cluster replace` gave the
successors `[::]`.

**Cause.** A new node inherited the tables of `node.toml` and the metrics port, but all three listen addresses were rebuilt from its advertised
address. `restore`, `add-spare`, `add-learner`, `add-gateway` and `add-cell` did the same.

**Fix.** Each placement carries the three IPs. On the same host they stay. Another host cannot bind them, so a port gets the IP of its advertised
address, and the metrics follow the port whose interface they shared, or move to loopback. Falling back to all interfaces was the bug.

**Cost.** On a new host, metrics that had an interface of their own need an edit before they can be scraped. Behind NAT, a node with a restricted
client or peer port refuses to start until that is edited.

**Tests.** `successors_of_a_replacement_and_a_restore_keep_the_interface_of_the_metrics` in `member_changes.rs`, and the table in `listen_ips.rs`.
