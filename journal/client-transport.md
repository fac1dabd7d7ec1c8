# Client transport: Borsh frames, not gRPC

The first design used a tonic bidirectional stream for clients and prost for peers. A herd is 36,000 new connections
that carry one large response each, so the cost of a connection matters more than that of a request. We built both.

## Method
`cargo run --release` in `experiments/grpc-transport` (base commit `6f124dd`). Both sides use the product's TLS
configuration, socket and allocator, and start and end with the product's own types. The client compares every response
with the expected one. Nothing is proven or verified, so these are the transport's costs alone.

- A **check** is a 173-byte request and a 1.7 KB response. A **restore** is one cell's third of a restore: 22 shards and
  88 checks, 9 KB and 96 KB. The proofs are filler, sized to the 284 KB for each client that the baseline herd measured.
- gRPC gets favorable choices: no router or middleware, a list of hashes as one `bytes` field, and the first request
  sent with the headers. Its buffer and window sizes are the defaults.
- Server and client are separate processes with one thread each, on loopback, with one request in flight.
- Five alternating runs (three for memory) on a shared 32-core VM with a load average of 135 to 170. Cells give the median,
  and the worst run in parentheses. CPU time is the reliable figure.

## Results
| microseconds | | server CPU | client CPU | p50 latency | p99 latency |
| --- | --- | --- | --- | --- | --- |
| connect and first restore | frames | **309** (352) | **405** (429) | 677 (787) | 1,480 (2,129) |
| | gRPC | 584 (620) | 715 (747) | 1,239 (1,297) | 2,792 (3,979) |
| connect and first check | frames | 229 (257) | 309 (333) | 513 (562) | 939 (1,968) |
| | gRPC | 418 (447) | 544 (599) | 926 (1,017) | 1,807 (4,842) |
| warm restore | frames | 69 (72) | 72 (76) | 138 (140) | 292 (449) |
| | gRPC | 142 (155) | 119 (132) | 249 (254) | 446 (822) |
| warm check | frames | 15 (33) | 15 (35) | 27 (28) | 180 (286) |
| | gRPC | 20 (21) | 21 (22) | 35 (37) | 122 (198) |

The CPU time of a connection includes closing it. For the warm check, gRPC had the better p99 and the better worst run.

| | frames | gRPC |
| --- | --- | --- |
| round trips to the first response, after TCP's own | 2 | 2 |
| round trips on a warm connection | 1 | 1 |
| bytes sent and received, connect and first restore | 9,699 and 96,341 | 10,455 and 96,246 |
| bytes sent and received, warm check | 199 and 1,720 | 189 and 1,699 |
| KiB for each of 4,000 idle connections after a check: server, client | 21, 14 | 69, 71 |
| the same after a restore | **19, 14** | 220, 206 |

HTTP/2 costs no round trip for its settings or its flow control: the client need not wait
for the server's settings, and hyper's windows exceed a restore. Its cost is CPU time, and memory that stays with an
idle connection after a large response.

Our first run showed 170 KiB for a framed client too. `FrameReader` frees its buffer when the next read starts, and the
experiment's client, unlike the real one, had stopped reading. Both clients now start that read.

## Decision
Frames. Computed from the medians, gRPC would add 10 server core-seconds to a herd, 0.9 ms of client CPU time to each
restore, and 790 MiB to a node that holds 4,000 restored clients. For steady checks the difference is 5 microseconds
for a whole request, which would not have decided it.

We give up generated stubs, gRPC proxies and protobuf's field evolution. A stub is of little use, because an answer is
worthless until a verifier has checked it; other languages use the agent. A balancing proxy would break the order of heads
on a connection. The last is a real cost: any change to a message needs a new `WIRE_VERSION`.

## Borsh against prost
One encoding and one decoding, in CPU microseconds, from the same runs. prost's figure includes the conversion to
fixed-size arrays, because it generates a `Vec` for each hash. The peer frames are models with the fields of the real ones,
less their enum tags and commit hints.

| message | Borsh | prost | Borsh bytes | prost bytes |
| --- | --- | --- | --- | --- |
| peer: append of 1 entry | 0.18 (0.19) | 0.69 (0.71) | 254 | 200 |
| peer: 13 shards, 1 entry each | 0.96 (1.14) | 3.7 (3.9) | 2,294 | 1,892 |
| peer: 13 shards, 50 entries each | 20 (20) | 70 (76) | 85,104 | 80,880 |
| peer: proposal of 22 heads | 0.77 (0.87) | 6.2 (6.5) | 1,818 | 1,748 |
| check request | 0.23 (0.25) | 0.84 (1.18) | 173 | 153 |
| check response | 0.57 (0.71) | 1.4 (1.9) | 1,694 | 1,663 |
| restore request | 7.4 (9.3) | 43 (48) | 9,338 | 9,826 |
| restore response | 13 (15) | 20 (22) | 95,587 | 95,181 |

prost's varints make peer frames 4 to 21% smaller, at 3.5 to 8 times the CPU time. Neither matters: the difference is
0.08 microseconds for a batched entry.

The deciding reason is that hashed and signed bytes need one canonical encoding, and protobuf has none. Of the 65,536
two-byte suffixes of an encoded head, prost decodes 1,302 to the same head; Borsh accepts none. So Borsh, or a codec of our
own, is needed for leaves, heads and manifests in any case. Using it everywhere leaves one definition of each type, and
one decoder to fuzz.
