# The manual's steps for clients after a restore stopped the agent

Found by an independent model. Release 0.2.0 has it too.

The manual started the client in step 3, and discarded its cursors in step 4. An app server reconciles at its start, so its agent got a cursor of the lost history,
recorded a fork, and failed every call on those shards. None of the 16 lost revocations could be repeated.

The agent is right to fail after a fork, and its error already names the cursors. The order of the steps was wrong, so step 2 now discards them.
No program changed, so it has no test. It cost nothing.
