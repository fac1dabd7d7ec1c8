# A proxy on the Unix socket delayed a grant past a revocation

Found by an independent model, and kept as an expected failure through 0.4.0.

## How it showed

A proxy held a grant, its caller gave up and revoked, and the proxy then passed the grant to the agent's Unix socket without a forwarding header. The grant applied.

## Cause

Without `deadline_ms`, the agent took an open connection as proof that the caller still waited. [No byte distinguishes](write-after-caller-left.md#what-remains) a proxy's late request from a new one.
The [earlier decision](agent-late-writes.md#requiring-the-deadline) exempted the socket so that existing programs kept working, which left the default unsafe.

## Fix

A write that can widen access needs `deadline_ms` on every listener. `--direct-callers`, or `FRESHLEDGER_DIRECT_CALLERS=true`, declares that nothing is in front of the socket, and gives the behavior of 0.4.0.

One option for both listeners was rejected. An operator with local callers on the socket and a proxy on `--listen` would have had to open the proxy's route too. `--direct-tcp-callers` is unchanged.

## Tests

`test_grant_that_an_undetectable_proxy_delays_does_not_undo_a_revocation`, which fails on 0.4.0, and a new case of `test_widening_write_that_may_have_passed_a_proxy_needs_a_deadline`.
The example server's restore test runs against an agent with the default.

## Cost

A program that sends no deadline gets `bad_input` for its grants until it does, or until the operator sets the option. Narrowings need none.

An independent model found that `FRESHLEDGER_DIRECT_CALLERS` with `1`, `0` or an empty value stopped the agent, because only `true` and `false` were parsed. Those now work. Other text is still refused,
so that a typing error cannot turn the option on. `test_agent_late_writes.py` has the three values.
