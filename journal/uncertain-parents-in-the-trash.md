# The guide's repetition of moves lifted deletions and blocks

Found by an independent model, which followed the runbook of 0.4.0.

- **How it showed:** a recovery lost a move between two subfolders of a deleted or blocked folder. From the guide's `clear-parent` until its `set-parent`, a check allowed the document's own grants, while the cluster served.
- **Cause:** the step was written for a restore, which admits no users yet. No parent at all is not the lowest state.
- **Fix:** the step moves the documents into a trashed folder. A chain then either ends there or has only final links, so it denies or is right, in any order of the steps.
- **Rejected:** restricting the documents in place, since a folder's final move can take an unmoved child out of a block. A deleted folder would delete a forgotten document at the confirmation. The client refuses a move below a cycle.
- **Cost:** applications hide those documents as trashed meanwhile.
- **Test:** `test_guides_steps_for_uncertain_parents_lift_no_deletion_and_no_block` takes its commands from the guide.
