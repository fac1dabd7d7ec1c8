# A returned retired member trapped clients that had seeds

Found by an independent model.

A member missed five replacements, and was started again with its keys. A client with the old manifest connected to it, got only
refusals, and never asked its `seeds`.

The client searched for a newer manifest only while it had no connection, because a connected member would point to one. This
member does not know any. A client with seeds now also searches once no other member is reachable and each connected one has refused.

`test_old_client_uses_its_seeds_beside_a_returned_retired_member` was an expected failure, and now passes. The cost is a search at most
every 500 ms by such clients, while a cell has only one or two reachable members.
