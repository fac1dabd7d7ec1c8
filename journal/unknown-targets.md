# Unknown targets and printed ids

`delete user:b` printed `saved` and deleted a document that nobody had written. `acl` padded `user:b ` with more spaces, so
a revocation of what it showed changed nothing.

## How a write knows its target

| Option | Extra requests | Result |
| --- | --- | --- |
| Refuse an unknown target | 1 | Wrong: a deletion or revocation must also stop a grant or an import that arrives later. |
| Read the header first | 1 | Racy, and it delays every revocation. |
| Follow the history to the last effective write | unbounded | Exact, but may read the archive. |
| **Use the write's own leaf** | 0 | Chosen: `previous_leaf_index` and the outcome are already proven. |

The cost is that a write without effect makes its object known: after `revoke typo user:a`, `delete typo` reports `known`.
A repeated revocation still reports `unknown_grant`. Accounts have no record until they are deleted, and no index leads
from a principal to its grants. Calling each first deletion unknown would be false for nearly all of them, so it is
`untracked`.

## How an id is printed

| Option | Result |
| --- | --- |
| A JSON string, with arguments unescaped to match | An id that looks like an escape becomes an alias of another, which changes what existing scripts revoke. |
| `$'\u200b'` | Readable, but Bash's result depends on the locale. |
| **Shell quoting with byte escapes** | Chosen. Arguments stay literal. The test pastes eight ids into Bash under `LC_ALL=C`. |

Full quoting in `reconcile` would make a script that purges `cut -f2` miss every deleted document with a space in its id.
It therefore quotes only ids that a reader would misread.
