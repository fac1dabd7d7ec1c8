# A renewed certificate was not loaded after one error

Found by an independent model, by reading.

A node compared `tls.pem` with the contents that it had last *seen*, and read the file again to load it. If that second read failed, as without a free descriptor, the node kept its old certificate until the file changed again or the certificate expired.

It now repeats a failed load every second, and logs the error once for each version of the file. That costs nothing while the file is valid.

`load_that_fails_once_is_repeated` gives the two reads different results through named pipes. It fails on 0b3306c.
