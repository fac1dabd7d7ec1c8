# A current `learners` file locked out a client with an old manifest

[reserved-ids](reserved-ids.md) replaces the count for reserved ids.

Found by two independent models. It was a regression of [removed-node-certificates.md](removed-node-certificates.md).

## How it showed

After five replacements or a restore, a learner was added and removed. A client got the new `learners` file, and kept its manifest.
It refused every member as retired, also at its seeds.

## Cause

The client took each id up to the list's highest that neither file named for a removed learner.

## Fix

The list's version tells how many learners were removed, because each took two versions. If more ids are missing from both files, the
manifest is outdated, or ids were reserved. The client then accepts the ids between the manifest's highest and the list's highest.

I built neither of the suggested fixes. A node sends no manifest without a credential, so asking without one needs a wire change.
Ignoring the list after a failed search would send the credential to a removed learner in any outage.

## Test

`learner_list_does_not_hide_a_seed_that_is_newer_than_the_manifest` fails without the fix.

## Cost

No format or wire change. A client with an outdated manifest can send its credential to a removed learner with such an id, until it has the
current manifest. So can a client with a current one, if one reservation skipped several ids, and until a member has a higher id.
A canceled `add-cell` is such a reservation. [A later fix](reserved-ids.md) closed it.
