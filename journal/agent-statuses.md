# Responses of the agent that contradicted its manual

Found by an independent model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `/v1/acls` was aborted whenever its caller read slowly. | Up to 256 listings were polled only while the socket accepted data, and passed their deadlines. | Each listing is a task. The library's `stream_listing` also keeps the rest of its first timeout, instead of a deadline. |
| `/v1/changes` closed a checker's connection without a status. | The 200 was built before the first page was read. | Both streams wait for their first frame. |
| `/ready` was 200 after seconds of refused checks. | Only a poll started the probe, and did not wait long enough for it. | A refused check counts at once. Any other refusal starts the probe, because the role may be its cause. |
| A batch with a stray account id answered 400, and saved its other items. | That test needs no read, but ran only in the client. | It runs before anything is sent. |
| `/v1/reconcile` had no `document_count`. | Only the CLI counted. | It has the field. |

`Client::fetch_log_root` also failed for size 0, which nodes refuse. It now returns the empty log's root.

AuthZEN's certification test c-3-4-1 still fails. It expects `false` for a batch item without an id, where the agent answers 400.
The specification permits both, and the manual says that invalid input fails a whole batch.

## Tests

`tests/python/test_agent_statuses.py` and the tests of stray ids and of reconciliation in `test_agent_api.py`. My first test of a slow
reader passed with release 0b3306c, because equal listings all end in the same step. With unequal ones it fails.

## Cost

A task for each listing. One invalid account id now stops the other items of its batch.
