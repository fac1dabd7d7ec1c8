# A duration that aborted the agent

Found by an independent model.

## How it showed

`"expires_at": "18446744073709551615s 1000000000ns"` ended the agent with SIGABRT, even with a checker's credential. `grant
--expires` and every other option that takes a duration did the same.

## Cause

`humantime` 2.4.0 checks its additions, but carries nanoseconds only above 10^9. At exactly 10^9 it leaves the carry to
`Duration::new`, which panics if the seconds are `u64::MAX`. The release profile aborts on a panic.

## Fix

`freshledger_protocol::parse_duration` first parses each term alone, which cannot reach that sum, and adds them with a check. It
then passes the whole text to `humantime`, so the syntax and the messages stay. The agent, the CLI, the benchmark, the fault test
and the fleet simulator all use it. An import accepts only RFC 3339 times, and configuration files hold plain numbers.

Not chosen:

- `catch_unwind` does nothing under `panic = "abort"`.
- A limit on digits needs a copy of the parser's rules: it skips whitespace inside a number, and many small terms add up.
- Another library has another syntax, and released command lines must keep working.

A wrong guess: I expected the largest valid duration to overflow where a command adds it to a time, and first clamped all options.
`cluster up`, `activate-filter` and `heads` of 0b3306c accept that timeout, and `renew-certificates` refuses that validity, so I
removed the clamp.

## Tests

`test_overflowing_expiry_is_bad_input` covers the agent, `--expires` and `--timeout`. With 0b3306c the agent's connection closed
without a response. The unit tests in `duration.rs` have other spellings of the same sum.

## Cost

A duration is parsed twice.
