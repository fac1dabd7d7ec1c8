# A batch of dependent moves aborted the agent

Found by an independent model. 900 moves that alternately put two folders into each other overflowed the stack, even from an actor without any role.

Each deferred group of moves was sent as a new batch from within the last one, so polling recursed through all of them.

[The batch's plan](batch-plan.md) is run by one loop, and every search in it has an explicit stack. The only nesting that remains is a write's index
writes, which need none themselves. `thousand_dependent_moves_apply` shows it.
