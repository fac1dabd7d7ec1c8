# One incomplete AuthZEN item failed its batch

Found by an independent model. Test c-3-4-1 of the AuthZEN certification scenario requires status 200, and `false` for a batch item that lacks a
required field. The agent answered 400, because its parser required `type`, `id` and `name`, and a missing object failed the request.

Such an item is now denied with the reason `missing_field`. A single evaluation still gets 400, as c-2-4-1 and c-2-4-2 require, and so does a
field of the wrong type. A missing `id` is not taken from the default, as the advisory c-3-2-7 would have it, because that could allow
access to a document that the item never named.

`test_missing_field_denies_only_its_item_of_a_batch` shows it. The cost is that a caller's mistake in a batch is a denial, and no longer an error.

The manual also said that the agent refuses whatever it would not act on. AuthZEN requires the opposite for unknown fields, `properties` and
`context`, so that sentence now names the endpoints to which it applies.
