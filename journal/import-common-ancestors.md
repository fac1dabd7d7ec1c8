# An import took documents out of a folder's deletion or block

Found by an independent model, on real processes. It replaces the placeholders of [import-unlisted-descendants.md](import-unlisted-descendants.md).

## How it showed, and why

A file moved a folder and restricted its documents. The import first put them below `import-placeholder-…`, at the top level. A deletion or a block of the
folder then missed them, after a kill or with no fault at all: 5,000 of 5,000 stayed allowed. The repeated import refused to move them into the deleted folder.

The planner bounded the access in each state, but only for the deletions and blocks that it had read. Nothing bounded the ancestors. Its exceptions
(`may_move_within`, pinned nodes, three kinds of temporary parent) each covered one earlier find.

## The fix

One predicate, `is_safe_transition`, decides on every chain that is neither the current nor the final one:

- It has every ancestor that both have, in the final order, and none that both lack. Deleting such a stranger would delete the document.
- A grant that only one of them inherits needs all ancestors of that one. A grant that both inherit needs the blocks, the trash and the excessive length of both.

So the bound on access survives one concurrent deletion, trash or block of any folder. The planner tries changes that need no such chain, then any move that
the predicate permits, and last a temporary move. That restricts the document in place, or directly above the ancestors that it leaves.
A row that only restricts is written first. There are no placeholders. A document that 0.4.0 left in one is moved, even into a folder that was deleted since.

Placeholders kept the depth, because a shorter chain can allow an unknown descendant with too many ancestors. Format 5 has an index of children, so the import now
measures the changed subtrees, and only if it finds no order without that.

## Options that were rejected, by reasoning

- *A restricted move to the lowest common ancestor*, as the finder proposed. It shortens the chain, and leaves an old folder's block before it reaches the new one's.
- *Placeholders below each common ancestor.* They appear in users' listings, and their length must cover the moves above them.
- *A trashed temporary folder* makes every state safe. But checks would report `trashed`, and an application that empties its trash after a kill would lose the documents.

The first predicate required the denials of only one of the two chains. That found no order for 141 of 30,000 random cases instead of 522, but one
concurrent block could break its bound, and one case had no order after a kill. These counts omit swaps, and the final predicate is stricter
for a document that ends deleted: it finds none for about 3% of these dense cases.

The planner is greedy, so nothing proves that it finds an order again after a kill. Its first version found none in 2 of 300,000 cases, because it let a document enter its new folder
early. A second attempt with early temporary moves did not help those two. With that entry as the last resort, all 300,000 complete. Without an order, the state stays safe.

## What is impossible

Suppose that a document is below `a`, which is in `b`, and that the file puts it below `b`, and `b` into `a`. Some single write must turn the first order into the second.
It changes one parent, so the chain has a cycle or lacks one of the two. Such a file is withheld, and the user moves that document first. A swap without such a document applies.

Two concurrent blocks of one account, on a folder that only the old chain has and on one that only the new chain has, can both miss a document between them.

## Tests

`crates/import/src/move_order/tests.rs` checks every write of random plans against a model with unlisted descendants and a concurrent block on each folder, and plans again
after kills. Without blocks, trash, deletions or a low limit, it requires an order for every case that swaps no ancestors.
`import_model.rs` now checks the ancestors after every write on a real cluster. `import_order/ancestors.rs` has the finder's case, the swap and the placeholders of 0.4.0.

## Cost

No format or protocol changes. A swap as above is withheld. So are moves that wait for each other if they must pass a block or the trash, or shorten a chain
before `cluster upgrade` has indexed the children. Measuring takes one read for each descendant of a changed document, and needs their cells.
One run each on a busy host, with 2,000 folders and 20,000 documents: moving a tenth of the folders and a fifth of the documents at random took 4.7 s with a
development build, and 2.8 s with the release build of 0.4.0. The first import took 3.3 s and 2.5 s.
