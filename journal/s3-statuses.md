# S3 statuses that were misread

Found by an independent model.

## How it showed

| Status | Taken for | Effect |
| --- | --- | --- |
| 501 to a conditional `PUT` | an outage | Nodes ran on a store to which they could never archive. |
| 409 | "the object exists" | A store that ignores conditions passed the probe. An intact segment counted as corrupt, and four nodes were unready at once. |
| 503 for 1 s | a lasting failure | The backup ended, because it had a node's two retries. |
| 416 (by reading) | an outage | A truncated object was not reported as damaged. |

## Cause

`object_store` maps both 409 and 412 to `AlreadyExists`, and returns `NotImplemented` only for its own settings. The code matched on those variants.

## Fix

One function reads the HTTP status from the error's chain. 409 is a transient error, 501 fails the probe, and 416 is an empty range. Backups and restores use the library's default retries.

My first version left four of five nodes running on a store that ignores conditions. They all probe one object, so the others got 409, took it for an outage, and started. After a conflict, the probe now uses an object of its own.

## Tests

`node_takes_neither_501_nor_409_for_an_enforced_condition` and `backup_outlasts_throttling_and_refuses_a_store_without_conditional_writes` fail on 0b3306c. `range_past_the_end_is_empty` covers 416.

## Cost

A backup takes up to 3 minutes to report a store that keeps answering 503. A conflict leaves a probe object of 5 bytes.
