# Two commands exit with 3 although their result is known

Found by an independent model that ran every reproduction with and without its trigger. **Both are open, and no fix was built.** Neither changes any data.

| Symptom | Cause | Sketch |
| --- | --- | --- |
| With a cell down, a repeated `add-cell --cells 2` calls a finished move unfinished. Release 0.2.0 exits with 0. | `finish_move` [installs the current manifest again](undurable-manifests.md) on every cell before it reads the phase. | Skip silent cells once the move is complete. That must not hide a cell which has lost the last manifest. |
| After a restore, a revoked credential with the earlier manifest gets `unavailable` instead of `unauthorized`. Release 0.2.0 does the same. | Not traced. The error names a TLS name. | None yet. |

`tests/python/test_known_membership.py` has an expected failure for each.
