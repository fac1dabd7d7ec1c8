# `verify` accepted a false claim that a duplicate field followed

Found by an independent model. A denial's proof with `"decision": "allowed"` at its top, and the true field again at its end, was valid. The output had the true decision, but a reader of the file saw the false one.

Every saved file was parsed into a `serde_json::Value`, which keeps the last duplicate. It is now also parsed from its text, which refuses one at any level. That pass alone would not do, because a flattened struct ignores unknown fields.
The independent verifier had the same mistake. `false_claim_is_rejected_although_a_duplicate_field_follows_it` shows the bug.

The cost is a second parse of each saved file.
