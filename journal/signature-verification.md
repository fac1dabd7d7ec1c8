# Verifying a certificate's signatures

## Problem
Every response needs three Ed25519 checks, about 120 µs, against a few microseconds for its hashes.
A restoring client is new, so it also pays for parsing the keys.

## Options
Median microseconds for three signatures, in three runs of `experiments/signature-verification`.
The variants alternate within a run. The machine, a 32-core AMD EPYC, was shared, at a load near 35.

| library | new keys | parsed keys |
| --- | --- | --- |
| aws-lc-rs | 116, 139, 124 | 115, 136, 122 |
| ed25519-dalek 3, single | 133, 150, 140 | 122, 133, 124 |
| ed25519-dalek 3, batch of 3 | 100, 120, 106 | 86, 97, 92 |

Keeping an aws-lc-rs `ParsedPublicKey` gains nothing.

## Decision
aws-lc-rs, which TLS and signing need anyway. A batch would save a new client 14%, or about 55 µs
for three cells out of an estimated 3 ms, and a long-lived client about 30 µs a round. That does not
pay for a second Ed25519 implementation in the trusted code.

The verifier avoids work instead:

- Each client remembers its last 64 valid signatures, so responses that share a certificate verify it
  once. Entries are single signatures, because shards of one round can need different signers.
- It verifies only the signatures that the answered shards need: three of a certificate's five.
- A client loads its own head store by checksum. Verifying 64 stored certificates would cost up to
  8 ms at each start. Cursors and evidence, which come from elsewhere, are verified in full.

## Precomputed tables
[client-cpu.md](client-cpu.md) replaces their arithmetic.

With one check in each call, Ed25519 verification was 36% of all CPU samples of clients and nodes together. A client sees the same few keys for its whole life,
so the verifier now keeps a table of each frequent key's multiples, over the group operations of curve25519-dalek. A verification is then 64 additions and no doubling.

- **Gain.** A single check's client CPU fell from 270 to 167 µs, and a single write's from 262 to 210 µs, with [the other changes](throughput.md) of that step. It was not timed alone.
- **Cost.** A second implementation of the verification equation in the trusted code, and 660 KB for each key, for at most 32 keys in a process.
- A client gets a table at its own 32nd verification with a key, so a restore neither builds one nor benefits from another client's.
  The clients of a process share the memory. The benchmark's tables are therefore warmer in the CPU caches than those of a client that calls a few times a second.
- Only a canonical key of prime order gets a table, because implementations differ on the others.

The tests fail without each of these: the comparison of `R`, the range check of `S`, and the two checks of the key's order. Only the model that wrote this code has reviewed it.
