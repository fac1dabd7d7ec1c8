# Quotes, escapes and truncated files in an import

Three files exited with 0 and made wrong grants. PostgreSQL's `COPY` text leaves quotes bare, so the title `"Draft` opened
a CSV field that ended in the next row, and one document got the other's principal. The same format doubles backslashes, so
the `bytea` id `\x00ff` was stored as `\\x00ff`. A file that was cut inside `user:12345` made `user:12` an owner.

## Two formats without a signature

Exports of PostgreSQL 15 show that a header does not tell CSV from text: both allow any separator. The options were
compared by reasoning about those exports; only the last was built.

| Option | Outcome |
| --- | --- |
| Tabs mean text | Rejected: spreadsheets and `FORMAT csv` write quoted, tab-separated files. |
| Strict CSV alone | It catches `"Draft` before `The "best" menu`, but `"Draft` before `19"` is valid CSV. |
| Infer the format from the first decisive row | Rejected: the result would depend on row order, and one mistyped row would change the meaning of all others. |
| Read an unclosed quote as text | Rejected: a CSV file that is cut inside a title would turn that title's lines into grants. |
| Read each row in both formats, and refuse a difference | Chosen, with `--format` to decide. |

A field with line breaks counts as joined rows if two of three signs hold: it contains a principal, it contains a role, and
every line has the header's number of fields. The third catches a joined row whose role is invalid.

Two guesses remain, because the other reading is implausible: a tab-separated `\\x` with pairs of hex digits is a `bytea`,
and a quoted id with a doubled quote is CSV. The price of the other refusals is that a tab-separated `corp\tom` now needs
`--format csv`, since text would read it as a tab.

## Truncation

Requiring a final line ending would refuse many typed files. No role is a prefix of another, so only an unquoted id, or a
missing column such as `revoked_at`, makes the last line ambiguous. A test cuts 72 files at every byte.

## Integers in JSON

JavaScript prints the id 1234567890123456789 as 1234567890123456800, which has 17 significant digits and passed the rule for
spreadsheets. Refusing all integers above 2^53 would refuse PostgreSQL's exact `bigint` ids. So the existing rule for whole
columns also counts a JSON integer as rounded if it is the shortest form of a float.

## Cost

Parsing 1 million rows of UUIDs, in the development profile on a busy 32-core machine, alternately, in user CPU seconds:

| Fields | Before | After |
| --- | --- | --- |
| unquoted | 2.83, 2.83, 2.83 | 2.85, 2.93, 2.98 |
| quoted | 3.69, 3.92, 3.96 | 3.45, 3.38, 3.61 |

The first version took 4.9 to 5.2 s for the quoted file. It computed a text reading that a complete comma-separated row
never uses.

## Variants

Of 157 generated variants of four import files, 127 gave the clean result, 3 had no rows, and 27 were refused with a line.
None was misread, nor were 25 variants of a topology and 24 of a client configuration. Among 49 variants of `reconcile`'s
list, an escaped id with trailing spaces or an empty column was not decoded, which is fixed.
