# Background failures of the client

## Problem

The periodic flush only logged its errors, so an agent that stored no head reported ready. Reading it showed more of the
kind: a failed replacement of the manifest file was never retried, an unreadable manifest file was skipped, a flush that
hangs reported nothing, and a fork that only the flush found did not reach readiness.

## Options

| option | why not, or why |
| --- | --- |
| fail every call while heads are unstored | the answers are still verified, and a full disk would deny all access |
| unready after any failed flush | a busy lock of a shared head file would make readiness flap |
| count consecutive failures | a write that hangs never fails |
| record when the first attempt since the last success began | chosen: a file error counts at once, and any other delay after 10 s |

The 10 s is five times the timeout of a periodic flush, and was not tuned. A flush without a new head writes nothing, so on an
idle ledger an agent would have become ready with an unwritable file. Its first flush is therefore forced.

## The manifest file

A first version failed each flush while the manifest file could not be replaced. With a read-only configuration, one
replacement of a member then made every command exit with 2 and every agent unready, across the whole fleet. The head
file holds the manifest too, so the old file matters only once the head file is lost. The failure is now a warning, and
each new process tries again.
