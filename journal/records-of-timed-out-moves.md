# A timed-out move blocked the deletion of its target

Found by an independent model, on real processes. A batch of moves passed its deadline. Seconds later another cell stopped, and the deletion of the target folder failed in a healthy cell.

## Cause
The [removal of a failed move's records](records-of-failed-moves.md) got half of the call's remaining time, which is none after a timeout. Only a later move retried it, for 256 records.

## Fix
The task of `Client::open` removes the abandoned records once they are 2 s old, with a timeout of its own for each 4,096. Each pair of cells has its own list, so a stopped cell delays no other's.
A client remembers 131,072 records instead of 16,384, which is four [attempts](deep-batch-of-moves.md) of the largest size. A client that was built from parts has no task, and can call `remove_abandoned_records`.

Extending the call would have broken its timeout, and a reserve within it would have shortened every move's.

`client_removes_the_records_of_timed_out_moves_without_another_move` tests the removal, also beside a stopped cell. Only the finder's script has tested the task.

## What remains
The records of a process that ends before that, such as a command that has timed out, stay until the folder's deletion or move. That is a known issue, with an expected failure.

## Cost
A timer every 500 ms, and the memory of those ids. The removal adds a confirmation to each document's history, and makes a repetition that is in flight reissue.
