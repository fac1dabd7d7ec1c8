# Late grants after a narrowing of another key

A leader no longer stamps with its own clock, and an attempt's lifetime is bounded: see [cell-time](cell-time.md) and [write-conditions](write-conditions.md).

## Problem

A coordinator is paused, so `grant anyone` ends with an unknown outcome. The owner lists the ACL and revokes every entry. The coordinator
resumes, and the document is public. The rule for late writes compared keys, and nobody revokes a key that is not listed.
`grant_in_a_paused_coordinator_does_not_follow_a_later_revocation` reproduces it on real processes when the new rule is removed.

## Options for the rule

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Reject after any narrowing of the object since the base | At 1,000 revocations/s and a round trip of 10 ms, every attempt meets ten of them. |
| Tolerate a number of leaves | A quiet shard stays within the number forever. |
| A deadline from the client's wall clock | A restored host's clock is arbitrary. |
| A lifetime relative to the base leaf, compared with each narrowing's timestamp | The window needs a timestamp for every leaf. A base leaf can be days old, and a clock that was set back makes all later narrowings look timely. |
| **An absolute expiry, compared with the write's own leaf** | Chosen. |

A leader reads its clock after it has received everything before a leaf. So a leaf that is stamped before the deadline follows only narrowings
that began before it, and the state machine stores no time at all. The client takes ledger time from the proven leaf that rejected its
first attempt. An expiry counts only within 8,192 ms, so a clock that returns from 40 days ahead rejects the write. Timestamps are not forced
to be monotonic, because they would then stand still for those 40 days.

A first attempt has no expiry, and a reissue lives for about two round trips plus 100 ms instead of until the deadline. A killed command
or a dropped future is therefore fully covered unless its object was contended. A call that fails early waits for the expiry.

## Where the expiry is stored

A field in `Write` was the first plan. A client of release 0.1.0 cannot decode a leaf with a new field, so one contended grant would make
`reconcile --since` fail with "invalid proof" on every restored server. A clear refusal needs a new wire version, and a fallback for old nodes.
The last 8 bytes of the request id need neither. The price is that a random id is unexpired with probability 2^-51, and that a reissue has 64
random bits. An import marks its writes with an 8-byte prefix, which would leave none, so its reissue starts with a digest of the write.

## How narrowings are remembered

Counting every leaf of the object needs no memory, but concurrent grants to one document would reject each other, and old clients could not
overcome that. A state record for every narrowing adds a permanent record to each object that had a revocation. So the window takes one more key
for a revocation, removal or trash. A wrong guess was that the window suffices: it is rebuilt from leaves, and a leaf does not show whether a
grant lowered a role. Only that case has a state record.

## Cost

All runs shared a machine with a load average of 50 to 85 on 32 cores, so only counts and sizes are reliable.

`apply_cost`, release build, changed to select the version and to revoke in its second half; three alternating runs:

| Window | Version | Apply, one write in each entry | Restore | Window memory |
| --- | --- | --- | --- | --- |
| grants | 1 | 8.6, 9.3, 9.2 µs | 120, 126, 125 ms | 6.6 MiB |
| grants | 2 | 8.3, 8.4, 9.9 µs | 114, 125, 151 ms | 6.7 MiB |
| revocations | 1 | 8.2, 8.5, 9.6 µs | 112, 123, 116 ms | 6.3 MiB |
| revocations | 2 | 8.9, 9.6, 9.0 µs | 143, 156, 136 ms | 9.6 MiB |

Rejected first attempts add leaves. `freshledger-bench writes --rate 10000` added 87,620 leaves for 80,000 writes, where release 0.1.0 added
80,000. With 200,000 records instead of 2 million it added 92,131. An expiry on first attempts would save most of them. It was not built, because
every grant would then depend on the clocks, and could follow a narrowing that begins just after its caller was killed.
A caller can [now choose it](one-request-writes.md).

The fault test's workload at 20,000 writes/s for 12 s, in which every write is a narrowing and half of the calls go to 24 objects:

| Run | Version | Load average | Rejected as late | Of those, expired reissues | Failed or unknown |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 85 | 116,789 | | 712 |
| 2 | 2 | 81 | 184,005 | 5,063 | 5,119 |
| 3 | 1 | 71 | 79,423 | | 73 |
| 4 | 2 | 60 | 85,551 | 67 | 57 |
| 5 | 1 | 51 | 47,414 | | 8 |
| 6 | 2 | 50 | 56,729 | 0 | 0 |

At most 3% of the rejections are reissues that expired, so the short lifetime is not what limits them. Other reissues are rejected by
[contention on one key](write-contention.md). Run 2 suggests that the additional attempts make an overload worse; an idle machine must confirm that.
