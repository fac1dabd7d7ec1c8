# The CPU of a client

The aim was 0.6 times the CPU of 0.3.0 for a restore, and 0.8 for a single check, with one cell.

## Signatures

They were 43% of a single check, with [tables](signature-verification.md) over curve25519-dalek's public addition. The tables now hold affine points, over fiat-crypto's field.
An addition takes 7 multiplications instead of 9, and a certificate's three signatures share one inversion.
