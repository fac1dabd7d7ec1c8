# An older client's checks that fail together

Replaced by [format-5](format-5.md), which ends the support for programs before release 0.3.0.

Found by an independent model. **It is not fixed.**

While one caller of a format 2 agent checked a document with a parent, 8 to 9% of the other callers' checks on that shard were told to upgrade. No answer is wrong.

That client puts a shard's reads into one request, and accepts only an answer to all of them or a refusal of the shard. It also queues refused reads again together, so a refusal
that it retries would not separate them. Sending the newer record would fail the same reads as an invalid proof. So by reading that release's code, no reply of a node fails only
one read, and the client cannot be changed. Upgrading the client, or using no parent, expiry or suspension until then, avoids it.

`test_older_client_gets_the_plain_document_of_a_request_that_also_reads_a_child` shows it, and is expected to fail.

Another model read `engine/cell.rs` and `engine/queue.rs` of the last client of wire version 2 again, and found no reply that splits a request. `handle_refusal` passes all of a request's jobs to `retry_jobs` for every
refusal, which queues them together after one common delay, and `take_batch` merges them again. A job leaves early only at its own deadline. So a node that answered `Overloaded` instead would hold the other reads until the refused one
has timed out, and would hide the advice to upgrade. An answer that omits the newer record would be a wrong answer, and cannot verify.
