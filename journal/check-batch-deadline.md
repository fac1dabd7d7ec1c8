# A batch of checks that never returned

Found by an independent model.

## How it showed

With one of two cells down, `/v1/checks` got one top-level document and 9,999 checks of a document whose root folder was in the
stopped cell. No response came, even after the cell had returned, and eight such batches held all of the agent's permits. If the
root's shard was fenced, its reads failed at once, the loop had no await point, and four batches occupied every thread of the agent.

## Cause

A round admitted `free_count / (2 + mean)` new checks. The mean's numerator counted the hinted ancestor reads of every started
check, and its denominator only the first steps that had succeeded. With one success beside 8,000 stalled checks, the mean exceeded
the size of a round, and no round started anything again. The loop that starts rounds did not look at the deadline, and only the
code after it expires jobs.

## Fix

Three changes in `api/checks.rs`. The first two each end the hang.

- The loop compares the time with the deadline, and then fails every check whose step is unsent.
- A round starts at least one step, whatever the estimate.
- A new check is charged its first step's actual reads, hints included, and the mean covers only later steps. So stalled checks no
  longer distort it, and the checks behind them are answered.

I read the client's other loops for the same mistake. Each iteration of those awaits a job, which fails at the deadline, except in
`Client::flush`: see [head-file-outage](head-file-outage.md).

## Tests

- `batch_whose_hinted_ancestor_is_stalled_starts_every_check_and_ends_at_its_timeout`, in virtual time. Without the fix it was
  still in its loop when I ended it after 40 s.
- `test_batch_of_checks_with_an_unavailable_ancestor_ends`, through the agent. Release 0b3306c gave no response in 120 s.

## Cost

None in format or protocol. The existing tests of the rounds' sizes pass unchanged.
