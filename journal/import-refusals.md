# What an import refuses

An export with `revoked_at` or `"action": "revoke"` was granted in full, and `1.23457E+17`, `\N` and ids with U+200B were
stored. All exited with 0.

## Columns

A list of dangerous names misses the next one, such as `state`. Interpreting `revoked_at` guesses the application's rules.
So every other column with a value is refused until it is named. SQL's null markers count as no value: otherwise a
correctly filtered export would teach its user to ignore `revoked_at`.

The same kind had three more cases. A concatenated file's second header could rename an ignored column. A map of JSON keys
would keep only the last of two equal keys, so a visitor sees each. `csv-core` reads `"Q3" plan` as `Q3 plan`.

## Ids

Repair is impossible for rounded numbers, and trimming U+00A0 may grant another principal, so damaged ids are refused. The
warning for ids outside NFC became a refusal too, since their effect is the same.

Rounding to 15 digits cannot be judged by row: one intact 16-digit id in 10 ends with a zero, and one 18-digit id in 1,000
with three. Every large file would need `--verbatim-ids`, which turns off all other rules. So it is judged by column. The
first version forgot to turn that rule off with the option, which the command's test caught.

Parsing 1 million rows of UUIDs, in the development profile on a busy 32-core machine, alternately:

| | CPU seconds | Wall seconds |
| --- | --- | --- |
| with the id rules | 1.84, 1.92, 1.89 | 0.54, 0.43, 0.39 |
| `--verbatim-ids` | 1.62, 1.43, 1.39 | 0.45, 0.32, 0.29 |

That is about 0.4 microseconds for each row, beside the 4 that a whole import took in a release build.

Of 105 generated variants of a CSV, a TSV and a JSON Lines file, 63 gave the clean result, 14 stored a deliberately changed
value correctly, and 28 were refused with a line. Of 25 variants of a topology, 18 gave the clean result, 1 used a default
as intended, and 6 were refused. None was misread.
