# A client of the first release that allowed a deleted account

Replaced by [format-5](format-5.md), which ends the support for programs before release 0.3.0.

Found by an independent model.

## How it showed

A client of `3582383` read an account at once, and the document after a delay. In between, the account was deleted and then granted. The client allowed it,
although it never had access. That breaks R4.

## Cause

That client reads the account once, in parallel with the document, and never orders the two. Nodes refused it for suspended accounts, but not for deleted ones.

## Fix

The client cannot be changed, and the node cannot know when its call began. Its answer is right if the account was active when each grant and membership was
read. In another shard than the account's, only a complete account filter without a mark shows that. So for wire version 1, a node refuses the read of an account's
access or membership until the shard's filter is complete, and afterwards if the account is marked.

The first version answered a membership without the filter, on the wrong guess that only a check of a document combines it with the account. An independent model
showed that `group check` does so too, and reported a member who never was one.

It needs no filter if the same request reads the header of the account from this shard, and that is active. At first that case was refused too, which broke
`older_client_is_told_to_upgrade_only_for_a_new_record`.

Both refusals say to upgrade. Refusing every check would be simpler, but a server that is restored from an old backup could then never work again.

## Tests

`grant_after_a_deletion_is_never_shown_and_other_accounts_need_the_filter` speaks wire version 1 to real nodes. An older test required an answer for a deleted
account beside a later grant to `anyone`, which is this bug. It now requires the refusal.

## Cost

- Without the filter, that client can check no account outside its document's shard, and no link, because a read does not tell the two apart. A cluster of format 1 cannot have the filter, so an upgrade without
  failed checks must go through 0.2.0.
- With it, a deleted account gets an error instead of a denial. A refusal covers a shard's whole request, and that client retries its reads together, so the checks that share it fail too.
- The client has to trust its node for this.
