# A block with stray characters missed a folder

Found by an independent model.

## How it showed

`block 'projects ' user:ann` succeeded and blocked nobody, if `projects` had children but no record. The block gave the stray id a record, so `trash 'projects '` then passed the guard too.

## Cause

The guard let a block through when the clean id had no record. Only a trash and a deletion were [known](stray-grants-and-folders.md) to narrow such a folder.

## Fix

A block of an unknown id with stray characters is always refused, like those. The same mistake was in three more changes:

- A move of such a folder, or into it, missed the trash, deletion and blocks that it was to inherit. It is now refused if the clean id has a child. Refusing it always would stop the creation of documents whose ids are not in NFC.
- A restriction without a parent holds for a later move, so it is always refused.

A revocation or a removal narrows only an id that has a record, so those were right.

## Test

`block_or_move_is_refused_for_a_stray_id_of_a_folder_without_a_record`.

## Cost

One more read for a move with such an id. Before `cluster upgrade` has indexed the children, it finds none.
