# TLS for a herd

A herd of 12,000 clients makes 36,000 handshakes, and each client is a new process with no session to resume.

## Algorithms
`cargo run --release` in `experiments/tls-handshake` runs 2,000 handshakes in memory for each row. The root key is Ed25519 in all of them.
The figures are median microseconds in three runs on a shared, busy 32-core VM. Runs differ by 70%; the order of the rows hardly does.

| node key | key exchange | server | client | bytes |
| --- | --- | --- | --- | --- |
| **Ed25519** | **X25519** | 51, 77, 88 | 110, 165, 188 | 845 |
| Ed25519, with rustls's default 2 tickets | X25519 | 58, 85, 96 | 112, 168, 190 | 1,029 |
| Ed25519 | P-256 | 71, 105, 115 | 130, 193, 217 | 911 |
| Ed25519 | X25519MLKEM768 | 72, 102, 117 | 151, 215, 247 | 3,117 |
| ECDSA P-256 | X25519 | 59, 87, 99 | 129, 187, 213 | 898 |
| RSA 2048 | X25519 | 320, 411, 487 | 101, 149, 172 | 1,288 |

We use the first row. Tickets cost the server about 10% and no client would use one. The hybrid post-quantum exchange costs about a third more.
Without it, a recorded session, including its bearer credential, is open to a future quantum computer; the same computer would also forge the Ed25519 root key's signatures.

## The first random byte cost more than the restore
We expected the algorithms to be the whole cost. The same experiment showed that a process's first request to AWS-LC's generator takes 38 to 51 ms,
because that generator is seeded from CPU jitter. A load generator pays this once for thousands of simulated clients and so hides it; every real restored server and every CLI command pays it in full.

| option | result |
| --- | --- |
| build with `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | not taken: a Cargo setting here does not reach programs that depend on the library |
| give rustls the operating system's generator, for its random fields and for the X25519 private key | taken |

Time from process start to a completed loopback handshake, both sides in one process, alternating: 33.6, 33.1 and 33.1 ms before; 2.0, 1.7 and 1.8 ms after.

## Buffers
rustls reads its socket 4 KiB at a time, which is about 94 system calls for a restore of 385 KB. A permanent 64 KiB buffer would cost a node 750 MiB for 12,000 idle connections.
`Socket` allocates that buffer only after a read that filled rustls's own, and frees it once it is drained. Frame buffers shrink to 4 KiB when idle,
and grow to at most 8 times the bytes received, whatever the length prefix says. These three figures are computed, not measured.
