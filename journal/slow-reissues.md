# Reissues that expire before they are sent

## Problem
On a slow cell, a grant to a document that is revoked all the time lost each reissue. A reissue lives for 400 ms after its rejection's timestamp, plus the receipt's age. The time from the
timestamp to the receipt counted as zero, so every reissue was expired at its send once a commit and its certificate took 400 ms. In the fleet simulator beside a delayed node, they took about 800 ms.

## Change
An earlier receipt of the cell with a shorter latency bounds the cell's clock from below, and so proves the rejection's age. A send time already relies on that. The age is at most the attempt's
latency, loses 0.1% for drift, and does not enter the limit by the deadline. So R7 and the 650 ms of a canceled grant hold as before.

## A wrong guess
I first applied it to every reissue. `slow-node-zone-down --scale 32 --calibrated --slowdown delay`, the slowest grant in ms:

| Seed | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,618 | 3,877 | 3,085 | 3,278 | 3,423 | 3,749 |
| Every reissue | 4,918 | 4,647 | 3,084 | 3,507 | timeout | 4,981 |

By the code, a leader that cannot bound the cell's time drops a write whose expiry counts, and its coordinator proposes it again later. An expired one goes straight through, behind
[deferred revocations](deferred-revocations.md). So the age counts only after an attempt with an expiry was rejected too. Unit tests show those expiries; no run on a slow host has shown a gain.

## What remains
Seed 16 had another cause. Its first attempt took 3.0 s, of which about 2.1 s followed its leaf. The leader defers revocations for 1.75 s, so the reissue was stale as well. No expiry can help
while a member's clock takes 300 ms to read, unless a canceled grant stays valid for longer than 650 ms, or revocations wait longer. We keep both bounds. The seed passes since the admission window
changed, **by timing alone**, and its test is an ordinary one again.
