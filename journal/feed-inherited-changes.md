# `changes` lost what an unlisted document inherits from a listed folder

Found by an independent model, on real processes. A reconciliation listed a folder but not its child, because the list was truncated or its parts ended out of order.
The feed then dropped the folder's revocation or deletion as reported, and its next cursor covered the change for every object.

## Cause

The feed asked whether a leaf's *own* object was reported. A document's leaf also changes its descendants.

## Options

| Option | Verdict |
| --- | --- |
| Drop a reported document's leaf only if it has no child now | Sound, because a former child has a later leaf of its own. But it needs a read for each such document, a complete index on every shard, and a page that survives a cancellation between the two reads. |
| Record in the cursor which listed documents have children | It changes the cursor's format, and a checker cannot read the children. |
| **Return every leaf of a document above the position that the cursor covers for all objects** | Chosen. It removes a condition. |

Groups and accounts keep the filter, because `reconcile` reports nothing that another object inherits from them.

## Tests

`tests/python/test_missed_changes.py` keeps a model server's copy of each chain through random writes, truncated lists, reordered parts and feeds.

## Cost

The feed reads the same leaves as before, and returns more of them. A consumer replays them in order, so its copy passes through older states and ends in the present one.
