# The example server revoked another id than its URL named

Suspected by an independent model from the code, and then reproduced. `DELETE /documents/ID/viewers/kim%40corp` returned 200 and revoked
`user:kim%40corp`, so `user:kim@corp` kept the access. `viewers/kim?notify=false` did the same.

## Cause and fix

`app_server.py` split the raw request target. It now drops the query, splits the path and then decodes each segment, so that an id may hold `%2F`.
A path that is not UTF-8 gives 400. The Node example has no server, and passes ids only in JSON.

An independent model found that this first fix left no way to share with a non-ASCII user whose client sends UTF-8: the path was decoded as UTF-8, but `X-User` as Latin-1.
The header is now decoded as UTF-8, or as Latin-1 if that fails, and a path may again hold unencoded UTF-8.

## Test

All three cases of `test_app_server_revokes_the_viewer_that_the_url_names` in `tests/python/test_examples.py` failed before the fix.
The two UTF-8 cases of `test_app_server_reads_a_non_ascii_user_as_its_url_names_it` failed before the second.

## Cost

A grant that the earlier example stored under an encoded id is now addressed with `%25` for each `%`. One that it stored for `zoÃ«`, its reading of `zoë`, must be granted again to `zoë`.
