# A manual with more features in fewer words

## Problem

The manual had 31,982 words at ab8da137, and 37,291 after gateways, spares, hierarchies, listings and the one recovery. It was to
return to the first figure, and also take in the known issues. Earlier cuts had shortened sentences, until some could be read only
by someone who knew the code.

## Options

| Option | Result |
| --- | --- |
| Shorten sentences again | Rejected: that is what made the pages hard to read. |
| Drop the rules of saved checks before version 4, about 1,200 words | Rejected: a check without a hierarchy's records is still saved as version 2 or 3. |
| Drop the account filter's records, about 450 words | Rejected: a replay of an older log needs them for its state roots. Only the client's steps went. |
| Drop the compact encoding, about 750 words | Rejected: the Python verifier decodes it. Only the forms that it does not decode moved to their crate. |
| Give each fact one place | Chosen. |

## Where the words went

| Pages | Before | After | What left them |
| --- | --- | --- | --- |
| Guides | 10,349 | about 8,500 | Cases that an error message explains when they occur, and the exact rules of imports and audits, which are now in their entries here |
| Internals | 4,912 | about 3,450 | Safety arguments and tuning constants, which are above their code or in their entries here |
| Wire protocol | 4,205 | about 2,700 | The messages of operators, gateways and load control, which the `wire` crate documents |
| Other reference pages | 16,594 | about 14,900 | Lists that `--help`, `/metrics`, the OpenAPI description or a Rust type already has |

Long paragraphs of procedures became numbered steps, and the guides now say *voter* for a cell's member, since a group has members too.
The guides' commands were run on loopback clusters. The steps for separate hosts, containers and S3 were not.

## What remains

The record formats and the rules of saved checks are still terse. They have five format versions to describe, and only an end of
support for the old ones would shorten them.
