# An older client's checks that fail together

Found by an independent model. **It is not fixed.**

While one caller of a format 2 agent checked a document with a parent, 8 to 9% of the other callers' checks on that shard were told to upgrade. No answer is wrong.

That client puts a shard's reads into one request, and accepts only an answer to all of them or a refusal of the shard. It also queues refused reads again together, so a refusal
that it retries would not separate them. Sending the newer record would fail the same reads as an invalid proof. So by reading that release's code, no reply of a node fails only
one read, and the client cannot be changed. Upgrading the client, or using no parent, expiry or suspension until then, avoids it.

`test_older_client_gets_the_plain_document_of_a_request_that_also_reads_a_child` shows it, and is expected to fail.
