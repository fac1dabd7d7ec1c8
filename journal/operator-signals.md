# Lost disks, misleading signals and the checker role

## Three lost disks

With three empty disks, true vouchers for the two current nodes did nothing: a voucher shortened only its own node's recovery, and those
two had their runtime marks. The cell recovered only after a false voucher for an empty disk.

| Option | Result |
| --- | --- |
| Only a new statement, `--accept-data-loss`, on an empty node | It needs no protocol change, but the released procedure would still fail. Kept for five restored disks, where no disk is current. |
| Peers continue after any one voucher | One command would discard the writes of three volumes that may only be unmounted. |
| Peers continue once all five have answered and every undamaged disk is vouched | Chosen. A voucher ends when its replica is active, so it cannot cover a later loss. |

The report's `is_damaged` byte gained a third value, which a node sends only from format version 3 on.

## A deleted runtime directory

The node kept writing to the unlinked mark. Reporting that would leave a restart as the only repair, and the restart is the risk. So the WAL thread
compares the inode once a second and rewrites its last mark. That is safe, because a live process's last mark is true by definition.
Only a directory that cannot hold a mark is reported. The directory's lock and `owner` file return at the next start.

## The checker role

We first meant to allow the listing of a named ACL, for apps that keep a copy. But a node sees only an object's digest, and a long listing needs the
log, so the role gets no listing but the principal index. The client refuses such a call itself, since a node's refusal fails the whole shared request.

The role closes the log, and with it all past records and actors. It does not hide current records from a modified client, because a proof of absence holds
a neighboring leaf. That would need proofs with hashed values and requests that name ids instead of digests. We built neither.

## The build without protoc

Cargo's `[env]` can set `PROTOC` but not unset it, and the bundled binary has no stable path. A small crate therefore replaces `protobuf-build`
with `protobuf-codegen-pure`. The generated code differs in how it would parse an unknown enum value, and in its embedded descriptor. Nothing parses protobuf.

## Audits during an upgrade

On an idle loopback cell of 3582383, and on one of dddd2cd, we wrote a grant and ran both audits after each of the five restarts. The new one passed
all ten times. The old one passed until the fifth restart, and then gave its documented false alarm. No code changed.

## No dependency audit in CI

`cargo audit` and `cargo deny` read the RustSec database, which is a Git repository. CI reaches only package registries, and we found no package of it
for Debian, PyPI or npm. Run `cargo audit` on a connected machine before a release. RUSTSEC-2024-0437 is [known](../docs/replication.md).
