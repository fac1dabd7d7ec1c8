# A restore under one certificate

## Problem
A restore took eight sequential round trips: TCP, TLS, and twice a request with a round of two trips. It verified 18 signatures or more.
The second nonce had two causes. The groups were known only from the first answer. And R4 needs proof that a record had taken effect
before the other reads' nonces, which old heads cannot give.

## Roofline
For a new client and `C` cells. These figures are derived, not measured.

| | Fewest that R1 to R7 allow | Why | Before | Now |
| --- | --- | --- | --- | --- |
| Trips | 2 | The nonce must reach three signers and return. Their positions may differ and they must sign one head, which takes a second exchange. The client would coordinate, without a connection. | | |
| Trips over TCP and TLS | 4 | Two more, since the credential may leave only after the handshake. | | |
| Trips with a coordinator too | 5 | One more. Without it, nonces are not batched, and a client opens `3C` connections. | 8 | 5 |
| Signature checks | `3C` | R5. Only an aggregate signature scheme would go lower. | `6C` | `4C` |
| The same with R4, across cells | `4C` | Without a second nonce, each cell must prove its past sizes before the first. A node's own claim is not enough. | `6C` | `4C` |
| Packets for each cell, with jumbo frames | 7 | Two for TCP, two for TLS, the request, the response and its acknowledgement. | 9 | 9 |

The connect race adds three packets for each cell to both designs. The two packets above the floor are the hints and the follow-up. A follow-up that arrives
after its round gets a response packet of its own. Only cells that send hints to each other could avoid them.

## Options

| For R4 | Defect |
| --- | --- |
| The newest certified heads in the handshake | Three signature checks for each certificate, so at least 18 again. |
| Another member's signed commit positions | **Unsafe**, and the first design. One replica applies a grant, and signs. The restore reads the account, which is then deleted. Another client gets a certificate from three other replicas, without the grant. Then the restore reads the grant and allows, although the grant took effect after the deletion. |
| Three members' signed commit positions | Safe, and one frame fresher, but 18 checks. |
| Another member's signed *quorum* sizes | A lying signer can overstate them through an honest node. |
| **The smaller of those and the node's own quorum sizes** | Chosen. Forging it takes two members. |

| For the groups | Trips | |
| --- | --- | --- |
| A follow-up after the certificate | 6 | Built. It remains as the path for a missing hint. |
| **Hints, and follow-ups during the round** | 5 | Chosen. It costs a second traversal of each document's path, and one packet. |
| The nonce in the TLS handshake | 4 | Not built. The nonce would precede the greeting, so R4 would need a second one. |

## Measurements
The fleet simulator with three cells, a zone down, 30,000 writes/s, 100,000 checks/s from 200 clients, and 800 restores of 256 checks. A round trip takes
2 to 2.8 ms. 2% of the checks probe one of the last eight acknowledged writes. All rows use [one patch](../experiments/restore-variants.patch) with switches.
The first pair of latencies has no machine stalls. The other columns have the default stalls, for seeds 1, 2 and 3.

| | p50, p99 without stalls, ms | p50, ms | p99, ms | Restores with a second nonce | Mean signature checks |
| --- | --- | --- | --- | --- | --- |
| before | 25.4, 34.7 | 31, 33, 31 | 85, 102, 96 | 100% | 19.6, 19.6, 19.7 |
| **with hints** | 16.8, 26.3 | 23, 26, 22 | 68, 100, 87 | 32%, 35%, 26% | 13.8, 13.9, 13.4 |
| with hints, without the version rule | 16.5, 17.9 | 20, 21, 20 | 65, 84, 73 | 0.2%, 0.5%, 0.1% | 12.04, 12.08, 12.04 |
| without hints, without the version rule | 18.7, 20.3 | 23, 24, 23 | 69, 87, 81 | 0.1%, 0.4%, 0.1% | 12.03, 12.10, 12.04 |
| the third row, with any signers | 16.4, 18.0 | 20, 21, 20 | 69, 81, 73 | 0.2%, 0.4%, 0.1% | 12.7, 12.8, 12.7 |

**The version rule decides the p99.** Beyond R4, an allow through a group [ties the membership to the document's reported version](grant-indexes.md#what-the-reported-version-means).
Any write to that document between the greeting and the round then costs a second nonce. The simulator has only 16,000 documents, which overstates it, but real
processes with a million records gave 18 to 69% too. Dropping the rule for restores weakens what a conditional write can rely on, and one assertion of the fault test.

**Signers.** With four or five nodes up, a second proposal took the lowest floors of each shard, so the signers differed between shards. A quarter of the restores verified more than 12 signatures.
Proposing at the floors of the first two peers left 21%, because a third peer's partial signature completed a quorum first. Also waiting for those two leaves 2 to 3%.
It applies to every round. If one of the two fails between the trips, that round can take up to 50 ms longer.

**Real processes**, on loopback with `herd --clients 1000 --arrival-window 5s --records 1000000 --write-rate 10000`, alternating three times. Other work kept the
host's load average at 42 to 88, so only the counts mean anything. No answer was wrong.

| | Restores with a second nonce | Mean signature checks | Response kB |
| --- | --- | --- | --- |
| before | 100% | 18.3, 18.2, 18.2 | 175, 171, 171 |
| **with hints** | 69%, 18%, 20% | 16.7, 13.0, 13.1 | 155, 150, 150 |
| with hints, without the version rule | 0.1%, 0.1%, 0.1% | 12.02, 12.02, 12.02 | 149, 149, 149 |

The kernel had no netem, so the patch delays reads in each process. With 2 ms each way, the last variant took a second nonce in 0.8% of the restores of one run, and in 19% of a run with a p99 of 303 ms.
There, either greetings trailed the probed writes, or handshakes took more than the 50 ms that the other cells wait. The runs did not tell the two apart.

## The remaining second nonces

| Cause | Change |
| --- | --- |
| The version rule | A restore no longer repeats a read for it, as in the rows without that rule above. Such an allow reports no version, which `if_version` rejects. A new result type would have broken callers. |
| A handshake more than 50 ms late | The other cells wait for an eighth of the timeout. The call ends with its slowest cell anyway. |
| A follow-up more than 250 ms after its certificate | The node keeps the versions until it has answered one, within the request's timeout and 32,768 later leaves. |
| The client gave up its follow-ups after a quarter of its timeout | It waits for three quarters. In the fleet simulator's instant herd with small packets, the median restore of four seeds fell from 5.5, 5.2, 5.0 and 5.0 s to 5.2, 4.4, 4.5 and 4.6 s. With each limit, one more seed failed the recovery check. |

The second and third changes have tests, but were not measured by themselves.

## Costs elsewhere
A peer frame grows by 430 bytes for 21 shards whenever a size has changed, and no frame is added. A node signs at most 4,000 statements a second, which is 3.6% of its core thread.
A handshake grows by 440 bytes. These are derived. `writes` on five local nodes gave a median of 71,000/s (59,000 to 83,000) with the statements and the choice of signers,
and 69,000/s (28,000 to 93,000) without, in seven runs each. That host was too noisy to exclude a loss of 10%. Fleet checks send and receive the same frames as before.
Grants of format version 1 have no start index, so restores of frequently written documents take a second nonce until those grants change.

## Failures
- The first client treated hints like any response. In a simulated instant herd with small packets, that gave nine elections. The likely cause: a hint replaced the notice of a queued request,
  so clients suspected a busy node after 100 ms. Hints now leave the silence timer and the early notice alone, and that run has no election.
- The first simulated runs showed no gain at all. The fleet simulator had preloaded its records in format version 1.
- Twelve seeds of the scripted forgery missed one broken variant, because the lying node also corrupts half of its follow-up proofs. The script now runs 40.

## Review
A model that did not write this change reviewed it; no person has. It traced greetings across a membership change, a restart, a superseded process, a downgrade and one lying member,
and follow-ups whose request is retried. It found no history that breaks R1 to R7.

- **A restarted node gave hints to a revoked credential** from its old state, before it had recovered. Only an active replica now gives hints. An isolated node that is still active
  and lacks the revocation still reveals hashed group ids from before it. Only waiting for the certificate would prevent that, which costs the trip that hints save.
- Of 12 mutations, five failed no scripted test: counting an inactive replica, counting reports of an earlier epoch, sending reports under format version 1,
  accepting a malformed report, and ending a follow-up's wait on an abandoned nonce. Each now has a test.
- Not built: a certificate below an earlier greeting suggests a rollback, but the client does not compare them. Two members could forge that evidence.

## Model check
The [greeting model](../docs/internals/testing.md#simulator) found no violation in 7.5 million states. It finds one without each of ten rules, and with two lying members.
Its tests take 5 s on two cores. With a replacement and no limit on concurrent recoveries, the search did not finish in 200 s on six threads.

- **A separate model.** The certification model already has 8 million states with two writes, and no epochs. This one assumes its floors, and follows one write.
- **It includes a replacement**, because gate 2 alone restores whatever an inactive replica reported. The rules on inactive replicas and epochs matter when
  the new member counts: it and two old members cover a write, while the other three old members still certify without it for a client with the old manifest.
- **Wrong guess:** the first test expected that mixing epochs hides no write, since an honest report of the new epoch follows the activation. A lying new member reports earlier.
- **One lying member** and two honest ones can cover a write, and it can then sign a head without that write with the other two. A certified head has the
  [same limit](../docs/internals/protocol.md), so the property counts only honest signers.
- The model permits more than the implementation. A counterexample shows that the check detects a removed rule, not that the same trace runs on real nodes.
