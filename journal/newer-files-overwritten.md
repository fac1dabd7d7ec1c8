# Repairs overwrote files of a newer format

Found by an independent model. Release 0.2.0 has it too.

## How it showed

A node replaced a sealed `.hashes` file, an archived `.index` and its `learners` file, although each had a valid header of version 9.

## Cause

The scrub took any difference from the expected bytes for damage, and the start any error in parsing `learners`.

## Fix

Every writer of a segment's two files first reads the header, and refuses a newer version. That also covers a copy from a peer, which could overwrite a newer `.leaves` file.
Packing skips such a file. A newer index stays, and a reader computes its own from the leaves. The scrub logs each of them. A newer `learners` file ends the start.

## Tests

Both tests in `crates/storage/tests/log/newer_formats.rs` failed before the fix, as did the new case in the server's `voter_starts_without_a_list_only_if_the_file_is_absent_or_damaged`.

## Cost

One read of 16 bytes for each opened file.

## A regression

The first words of `learners` have no checksum, and another independent model showed that one flipped bit in the version then ended a voter's start. A file whose remainder is a root-signed list of this format is
now read whatever its version says, so its repair loses nothing. The first model's script changes only that digit, so its `learners` case equals the flipped bit, and no longer applies.
`signed_list_is_kept_after_a_flipped_bit_in_its_version` follows the second model's script, which failed before.
