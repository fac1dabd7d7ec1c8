# A saved write was reported as failed

Found by an independent model.

If the head file or standard output could not be written after a `grant`, the command exited with `bad_input` or `unavailable`. Both mean that nothing was written, but the grant was in force.
The later error replaced the result, and was classified like an error of the write. The same code hid an audit's findings behind exit 2, and `credential revoke` reported one shard's error although others had saved the revocation.

## Fix

Such errors carry a marker. For a command that can change anything, it turns the status into `outcome_unknown`. A list names the commands that only read, so an omission errs toward "unknown". Findings keep exit 4.

Exit 0 with a warning would also be true for a saved write. I did not choose it, because a script would get no JSON, and the heads that detect a rollback would be lost unnoticed.

## Where the reported fix was wrong

The report wanted exit 3 for a write whose outcome is unknown because a verification failed. Scripts retry on 3, so that would hide a rollback behind an outage, and the manual promises 4 for it.
The exit code stays 4, and the JSON's `error` is now `outcome_unknown`, as in the agent. No status claims "no effect", and the worse one is still visible.

I first tested that with a write to a rolled-back cell. That command fails before it sends anything, so `verification_failed` was right, and the test became a unit test.

## Tests

`saved_write_is_not_reported_as_without_effect` fails on 0b3306c. `failed_verification_after_a_possible_write_has_code_4_and_an_unknown_outcome` covers the classification.
`findings_outrank_a_head_file_that_cannot_be_stored` and `import_that_loses_its_credential_after_a_write_has_an_unknown_outcome` got exit 2 before `audit` and `import` were changed too.

## Cost

A script that looks for `verification_failed` after a write must look at the exit code instead.
