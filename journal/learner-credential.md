# A connection to a learner kept a rotated credential

Found by an independent model.

After the credential file was replaced, agents that were connected to a learner still wrote under the old credential. Once that was
revoked, an agent with `--node LEARNER` failed every call.

The engine closed the connections to the manifest's members, which omit learners. It now closes every connection that it has.

`test_connection_to_a_learner_adopts_a_new_credential` shows it, and fails with release 0b3306c. The fix costs one reconnect.
