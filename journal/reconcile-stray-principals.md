# `reconcile --principals` skipped an account whose line had stray characters

Found by an independent model. The lines `user: kim` and `user:lee` with a zero-width space gave exit code 0 and a saved cursor, and the deletions of those accounts were never reported.

The id was read byte for byte, and an account without a record is active. Nothing shows which id is meant, so the reconciliation now reads the clean id too, and reports
whichever has changed. That also covers the agent and the library. A refusal would have broken lists whose ids do have such characters.

`listed_principal_with_stray_characters_also_stands_for_its_clean_id` failed before the fix. It costs one more read for each such line.
