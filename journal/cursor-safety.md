# When a cursor may advance

[A later fix](reconcile-omissions.md) refuses more lists: any changed unlisted document now counts.
`--save` now also waits for the reader of a Unix socket, and refuses other sockets: see [the manual](../docs/guide/audit.md#changes).
The log is now read only if an id is unknown: see [reconcile-cost](reconcile-cost.md).

## Problem

On 3582383, `reconcile --save` saved a cursor for an empty list, for unknown ids only, and for a list with `7` in place of
`007`. `changes --save | sleep 1` saved one too, because the output fitted in the pipe. Without `since`, the agent returned
a cursor and empty lists that it had not computed. The library returned the final cursor before any result was read.

## Which lists are refused

| rule | why not, or why |
| --- | --- |
| no known id | misses a list in which an export damaged only some ids |
| any unknown id | refuses a header line, and every application with a document that it never shared |
| any changed document that is not listed | refuses every ledger that two applications share |
| no known id; or an unknown id, and an unlisted document with leaves on both sides of the cursor | chosen: the scan for groups and accounts already reads those leaves |

Of 44 variants of a one-column CSV, 16 altered an id (dates, Unicode form, added text). The last clause refused all 16, and
the first rule alone would have refused none. No variant saved a cursor with a different result. The cost is a set with one
key for each listed document that was written after the cursor.

Two cases remain undetected: a truncated list of correct ids, and a damaged id of a document whose first write follows the
cursor. The second looks like any document that was created after the backup.

The rule is in `Reconciliation::cursor`, which returns the starting cursor until everything is read. The command fails. The
agent returns the results with the old cursor and a reason, because an application without documents still needs
`deleted_accounts`, and an existing caller that stores `cursor` stays correct.

## Output

`--save` syncs a regular file, and waits until a pipe is empty. A parent that reads only after the exit would wait forever,
so 60 s without progress is an error. A socket on standard output gets no such wait, and no check can show that a reader
acted on what it read.
