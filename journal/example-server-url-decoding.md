# The example server revoked another id than its URL named

Suspected by an independent model from the code, and then reproduced. `DELETE /documents/ID/viewers/kim%40corp` returned 200 and revoked
`user:kim%40corp`, so `user:kim@corp` kept the access. `viewers/kim?notify=false` did the same.

## Cause and fix

`app_server.py` split the raw request target. It now drops the query, splits the path and then decodes each segment, so that an id may hold `%2F`.
A path that is not percent-encoded UTF-8 gives 400. The Node example has no server, and passes ids only in JSON.

## Test

All three cases of `test_app_server_revokes_the_viewer_that_the_url_names` in `tests/python/test_examples.py` failed before the fix.

## Cost

A grant that the earlier example stored under an encoded id is now addressed with `%25` for each `%`.
