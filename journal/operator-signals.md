# Lost disks, misleading signals and the checker role

A voucher is now [bound to the damaged disks](pending-voucher.md) that its operator saw.

## Three lost disks

With three empty disks, true vouchers for the two current nodes did nothing: a voucher shortened only its own node's recovery, and those
two had their runtime marks. The cell recovered only after a false voucher for an empty disk.

| Option | Result |
| --- | --- |
| Only a new statement, `--accept-data-loss`, on an empty node | It needs no protocol change, but the released procedure would still fail. Kept for five restored disks, where no disk is current. |
| Peers continue after any one voucher | One command would discard the writes of three volumes that may only be unmounted. |
| Peers continue once all five have answered and every undamaged disk is vouched | Chosen. A voucher ends when its replica is active, so it cannot cover a loss after that. |

The report's `is_damaged` byte gained a third value, which a node sends only from format version 3 on.

### Independent review

A model that did not write 89d25e2 reviewed it by reading. It ran none of the schedules below, and the simulator never vouches.

**Within the fault model, P1 to P5 and R1 to R3 are unaffected.** The new condition adds to case c only if one round holds three `Damaged` reports.
Damage always starts an incarnation, which replaces the round, so those three disks were bad at once. Without a voucher the condition is false.
A node's own voucher still shortens only its first recovery, and gate 2 is unchanged.

**Beyond the model, true vouchers do not preserve the promises.** A committed entry survives if any of the five logs holds it. Otherwise:

| Schedule | Result |
| --- | --- |
| Nodes 1 to 3 alone acknowledge a revocation and lose their disks. Nodes 4 and 5 are vouched. | The write is lost, and a client without a newer head accepts a stale certificate. No protocol can recover it, and the command warns of the loss. |
| The same, but nodes 1 to 3 had also elected a leader in a term that 4 and 5 never saw. | They can vote in that term again, so one `(term, index)` can name a lost entry and a new one. Incarnations reject the voters' old frames. We did not trace learners or old commit hints. |
| Nodes 4 and 5 are vouched while 1 to 3 are down. Those later start on empty directories, such as unmounted volumes. | A pending voucher has no expiry, so the cell continues without another command. Before 89d25e2 it waited. A restart discards the voucher. Binding it to the damaged nodes' incarnations would close this; that is not built. |
| Four disks are damaged and the fifth is vouched. One damaged log already reaches the target. | That replica passes gate 1 and reports `Undamaged`, which can leave the other three waiting. This fails closed, and `--accept-data-loss` ends it. |

The runbook now covers the last two, and a cell below format version 3, where vouchers are not reported.

Both changed test expectations are as strict as before. In e2ea691, `[::]:80` is still an exact value, and a new test connects with both IP versions.
That test cannot detect the removal of `set_only_v6(false)` where `bindv6only` is 0, and reaches the IPv4 fallback only on a kernel without IPv6.
In 0008757, `parse_reply` treats the three earlier media types as before, and still fails on one that the OpenAPI description lacks.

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
