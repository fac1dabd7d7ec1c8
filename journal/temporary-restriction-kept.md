# A plain move made an import's temporary restriction permanent

Found by an independent model. An application moved a document while an [import](import-common-ancestors.md) had restricted it for a time. The move [kept](restriction-lost-in-move.md) that restriction,
so the new folder's viewers were denied for good. Each of the two fixes was right alone.

## Fix

A move keeps the restriction of the document's last move that was not temporary, as the import's own rows do. The client reads the leaf at the header's `link_index`. Only if that is an untrash or has a temporary request id does it read the history.
It reads from the newest leaf, because an explicit restriction that follows a temporary one changes nothing, and must still count.

A mark in the header would need a new format, and would not help before `cluster upgrade`. A repair by the repeated import cannot tell a kept restriction from a stated one.

## Test and cost

`plain_move_ends_only_the_temporary_restrictions` moves documents after a kill at every batch. A plain move of a restricted document costs one more round trip.

The restriction stays if those reads fail or take over 1 s, because an old leaf may be in an unavailable archive. That only denies, and `--inherit` ends it. It is a known issue, with an expected failure
in the engine tests' `temporary_restrictions.rs`.

## Open

An independent model could not make a move end a real restriction. It found that the read of a long history outlasts a required role's 400 ms in every attempt. Keeping the result for the call is untried.
