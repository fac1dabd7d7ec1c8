# A blocked actor's writes applied after the block's import

Found by an independent model, on real processes. With the actor's agent paused for 50 ms, her grants with `require_role` applied after `import` had blocked her on the
folder and exited with 0. The client skips its barrier for a write whose identity the caller has chosen, and the import had none of its own.

The import now calls `Client::commit_role_barrier` once, after its narrowings and before its moves. That covers all blocks of the file, also those that an earlier
run has written, because that run may have been killed before its barrier.

`every_shard_has_a_leaf_after_the_writes_of_a_blocked_actor_have_expired` tests both runs. As with `block`, a file that blocks a document with children takes 650 ms more, needs every cell,
and adds a leaf to each shard. Until the import finds such a document, each blocked one costs two reads.
