# Where a link token's length is enforced

`grant plan link:1 viewer` succeeded, and the unsalted hash stays in the log, where every reader can search for it. Nodes
see only the hash, and `Principal` dropped the token while parsing, so no later step knew its length.

| Option | Result |
| --- | --- |
| Refuse in `Principal::from_str` | Old short links could no longer be checked or revoked by token. |
| A second parser for grantees | Three callers must remember it, and `client.grant(.., &"link:1".parse()?, ..)` still works. |
| Refuse in `WriteBody::validate` | The state machine calls it on decoded writes, which have no token, and replay must not change. |
| Salt the hash | A new format, and a public salt does not protect a one-byte token. |
| **The hash carries whether its token was long enough, and the client's write path checks that** | Chosen. The flag is not encoded or compared, so no byte changes. |

A grant to `link:sha256:HEX` would bypass the rule: list a weak link, then grant it elsewhere. Refusing every such grant
would stop an operator from lowering the role of a listed link. So the client first proves that the document has that
grant. Only these writes pay the extra read. At first a revocation between the read and the write was
overwritten, which was [a fault](write-conditions.md). An import refuses all hashes, since it must refuse before its
first write and does not change grants that others made.

Length is not entropy: sixteen equal bytes pass. No estimate of entropy was tried.
