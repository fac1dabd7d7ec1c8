# R4 without a further step

## Problem

An allow must prove that its grant began before the account was read. A grant's only known start was its document's
version, so any write to the document after the client's head cost a second step. On popular documents that was every
check. On the reference deployment those steps were about 15,000 of the fleet's 140,000 requests/s.

## Where a grant starts

From format version 2, a grant's `added_index` is the leaf that gave it its role. An untrash also starts access, so it needs
an index too. Only the last option was built.

| Option | Why not |
| --- | --- |
| A field in the header | Release 0.1.0 cannot decode it. |
| An untrash rewrites every grant's index | Its cost follows the ACL, which has no limit. |
| A record in a new section, with a new kind of read | A third query in every check, and a second kind of saved check. A parent stored there would be invisible to an old client, which would then allow below a trashed folder. |
| **A record in section 0, just after the header** | Chosen. `Access` already covers that range, so its absence costs no byte. `List` does not cover it. |

The record is an `Entry` of `anyone` without a role, which release 0.1.0 decodes and ignores. A later record that denies
access can use another tag in section 0 and a value that is no `Entry`: every older client then fails closed.

**Wrong guess.** With `anyone`, 256 groups and the record, a result has 259 records. Raising the limit to 260 gives the same
proofs, and a unit test with the old limit passed. The released program then rejected those checks, because it refuses any
result that reaches 259. So such a document has no record and counts as untrashed at its version. The write that takes it
below that size stores the record. For this, each write to an indirect grant scans at most 257 records; that cost was not measured.

**Not built:** an index for grants of version 1. They keep their bytes, and the second step, until their role changes.

## What the reported version means

Before, the account was active at an instant of the reported version. One step cannot prove that for a version newer than the client's head.

| Option | Result |
| --- | --- |
| Report the grant's index as the version | `if_version` fails without any concurrent write, and the version omits acknowledged writes. |
| Report the newest version, unrelated to the other records | A removal from a group followed by a write to the document would no longer stop a conditional write. |
| **Report the newest version, and still require any membership to have held during it** | Chosen. It adds no step to the earlier counts, and the fault test's rules are unchanged. |

One guarantee is weaker. If an account is deleted during a check, and then another grant of the document changes, the check can
allow and report the later version. R4 holds, at an instant before the deletion. `if_version` never covered the account.

## The group step

The second step read the document and the account again, in case the membership was newer than the client's head. That saves a
restore a third step, and rarely helps a running client. The tracker now records which shards have answered it. If the groups'
shards had, the step reads only the groups, and a membership newer than that answer costs a third step. Saved heads never count,
so a restore and a saved check take no more steps than before.

## Measurements

One shard with 65,536 documents of four grants and ids of 36 bytes. Both versions were applied alternately in one process, 16 writes
in an entry, in a development build on a loaded machine. State bytes are keys and values.

| | Version 1 | Version 2 | Version 2, untrashed |
| --- | --- | --- | --- |
| State bytes of a document | 524 | 556 | 633 |
| Proof bytes of one `Access` read | 669 | 677 | 693 |
| Median apply time of a grant | 11.0 us | 11.0 us | |
| Median apply time of an untrash | 9.7 us | | 10.9 us |

```sh
freshledger-bench herd --nodes 15 --records 1000000 --clients 100 --arrival-window 5s \
    --fleet-clients 1200 --check-rate 25000 --write-rate 3000 --warmup 6s
```

Both programs still sent a write in two requests. The two changes were not measured separately. Other load made latencies meaningless.

| | Before | After |
| --- | --- | --- |
| The fleet's requests, two runs | 71,884; 75,517 | 62,050; 61,982 |
| The fleet's MB received | 234; 256 | 220; 221 |
| The fleet's calls | 28,502; 29,986 | 28,731; 28,766 |
| Requests per call | 2.52; 2.52 | 2.16; 2.15 |
| KB per call | 8.2; 8.6 | 7.7; 7.7 |
| Requests and MB at a fifth of the rates, for five times as long | 75,644; 238 | 65,096; 216 |
| Requests of the 100 restores | 603; 602 | 601; 608 |

A third run of the old program was saturated, with 6 s of latency: 73,774 requests and 326 MB.

## A wrong step limit

The random interleavings found a check of five steps, against a stated limit of four: a direct grant is revoked during the check, and
the role passes to a group that was not read yet. It also happens with records of version 1. The stated limit was wrong, and now counts that change.

## Review

A model that did not write this change reviewed it; no person has. It traced grants and untrashes on both sides of the format upgrade, a grant
to a trashed document, role changes, and writes that cross the limit of indirect grants. It found no history that breaks P4 or R4. The client of release 0.1.0
gave the expected decisions and listings on an untrashed document. Each of 11 mutations of the rules failed an existing test.
The change redefines format version 2, so a build of that version from before it computes other state roots. Such a build must never share a cell or a data directory with a later one.

## Steps of a check in format 3

A check needs fewer steps if the client already holds a head that includes the grant and the document's last
untrash, and one that includes the user's joining of the group. A grant that was last changed under
[format version 1](../docs/reference/compatibility.md#format-versions) counts as being as new as the document's version.
The table assumes three different shards; records that share a shard may need fewer steps.

| Case | Steps | If another grant of the document changes during every step |
| --- | --- | --- |
| a denial without group grants, or a principal that is not an account | 1 | 1 |
| an allow that no group grant exceeds, and the client's head includes the grant | 1 | 1 |
| the same with an older head, or none | 2 | 2 |
| groups have higher grants, and the user is in none of them | 2 | 2 |
| an allow through a group, and the client's head includes the membership | 2 | 2 |
| the same, but a restore gets that head in the first step | 2 | 3 |
| the same with an older head, or none | 3 | 4 |

Once a client has found the [account filter](../docs/reference/formats.md#account-filter) complete, it proves the account at the document's head. An allow without
groups then takes one step on one shard, however new the grant. A marked account that has or may have a role is read from its
own shard in the next step. That concerns the accounts that were ever deleted or suspended, and of the others one in 1,700 with 10,000 deletions, or one in 84 with 200,000.

If the client has had an answer from each group's shard, the second step reads only the groups, and the account if
a grant is newer than the client's head. With saved heads or none, it also reads the document and the account again.

A new connection's [greeting](../docs/internals/protocol.md#restores) counts like a head, except for a saved proof. All ancestors together add one step, because the node names them with the document's answer. They add none if the client remembers the chain
from its recent checks, in a table of about 2 MiB. Both are only hints: every ancestor is read and proven again. After a folder has moved, and for a saved proof, each ancestor can add a step. A restore
reads the ancestors and groups in its first step, so it takes one step in all. It takes more only for an allow whose grant or membership is
newer than the greeting.

A grant to a further group during the check can add a step, up to a total of four. Only changes to this
user's memberships, or to the grants that apply to this user, add more. So does a mark that the account gets during the check, once.
