# The CPU of a restore, a check and a write on the servers

A restore reads its hints and builds its proofs with fewer decodings and cache misses. The measurements follow.
