# An import wrote cycles and overlong chains of groups

Found by an independent model, on real processes. One file with `staff,sales` and `sales,staff`, or with 20 levels, exited with 0, and members were denied.
The shards wrote concurrently, and the client validated each batch only against the ledger. So the import raced with itself.

New subgroups are now written before the other widenings, one shard at a time, so each batch is validated against all earlier ones.
A second graph in the import would have repeated the client's rules and its reads.

`subgroups_on_all_shards_are_validated_as_one_graph` tests 20 cycles and 20 chains on 16 shards. The cost is one sequential pass for each shard that has a new subgroup.
Which edge of a cycle is rejected depends on the shards, not on the order of the lines.
