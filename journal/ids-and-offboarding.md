# Following the manual leaked or purged documents

An independent model found both on real processes.

## Reused ids

An app server with sequential ids kept the restore guide's four rules. Its restore rewound the sequence, so a new document had the grants of a lost one, and another was purged with a lost one's folder.

The ledger cannot tell a new document from an old one unless the write says so. The guide now has a fifth rule: random ids, and a first grant with `if_version: null`. The condition alone is not enough, because a folder that
only has children has no version, and accounts and groups have no first write. The example server does both, and `test_app_server_refuses_to_create_a_document_with_a_used_id` forces a collision.

## Offboarding

The guide removed what `list-documents --shared` showed. That listing checks each item, so it omitted the grants in the trash and below a block, which gave access again once the account was resumed.

No existing command finds those without reading the whole log. `--stored` lists the grant index for one principal, and confirms each entry in its document. Its items have no `grant`, so that none passes for an allow.
It also works for a suspended account, so the suspension now comes first and ends the access at once.

`stored_grants_are_listed_whatever_denies_their_access` compares it with a model, and `test_app_server_offboards_grants_that_give_no_access_now` runs the procedure.

An independent model then stopped the example's loop by deleting a listed document. It now skips that rejection.

## The example's owner

Another model found that sharing a document with its own owner demoted her, because a grant replaces the earlier role. Nobody could then unshare or delete it. The example now ignores that request, and refuses an owner's block or
revocation of herself. `test_app_server_never_locks_out_an_owner` shows it.

## Cost

One option, and one kind of listing that gateways of 0.4.0 refuse.
