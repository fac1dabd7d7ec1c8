# Unread change streams, and early refusals

## Change streams

An independent model opened 199 streams of `/v1/changes` and read none. They took 4 GiB, because each held up to 64 fetched and four encoded
pages outside every budget.

| option | result |
| --- | --- |
| count each page on arrival, and refuse, as listings do | by reasoning: stalled streams would abort a healthy one |
| wait for memory before each page | by reasoning: stalled streams would delay every follower's revocations for the 120 s of the send timeout |
| drop a stalled stream's pages, and read them again | by reasoning: a slow reader would fetch 2 MiB for each chunk that it takes |
| read ahead only within half of the read memory, and otherwise spool one page (chosen) | 200 stalled streams took 316 MiB in a debug build, and a further stream completed beside them |

The cost is one temporary file, of one page, for each stream that finds no memory. The speed of a single stream was not measured again. It keeps its read-ahead and its parallel encoding.

Three more holders were uncounted: the ids of `/v1/acls`, the spool of an HTTP/1.0 response, and the CLI's `history`. For a log of 40 MB, that command took
242 MiB as JSON and 167 MiB as text, and now takes 33 and 35 MiB in a debug build. Its text aligns the columns of each page separately.
`history --save-proof` and `verify` still hold a whole proof, because its file is one JSON value that the verifier compares as a whole.

## Early refusals

The agent answered 404 and closed the socket while the body was arriving, so Python's `http.client` got a broken pipe in 8% of tries, and always with a large body.
Reading the body before the answer would delay a 413, and would trigger `100 Continue`. So the agent answers at once, and discards a body within the size limit
in the background, which keeps the connection usable. Otherwise it ends its output and reads until the caller closes, for at most 30 s or 5 s of silence.
That also covers hyper's own refusals, such as 431, and the 8 newest connections beyond the limit.
