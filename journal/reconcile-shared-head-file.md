# `reconcile` did not outlast an outage beside an agent

Found by an independent model: with an agent on the same head file, an outage of 12 s ended the command with exit code 3, although the manual promises 60 timeouts.

After each batch, the command stores its heads. That needs a consistency proof if another process has stored newer ones, and it used the ordinary timeout. It now
uses the reconciliation's, and also stores them after the groups and accounts. An outage that begins between that and the command's exit still has the ordinary timeout.

`command_outlasts_an_outage_after_another_process_has_stored_newer_heads` failed before the fix. No format or protocol changes.
