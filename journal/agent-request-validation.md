# Request parts that the agent ignored

## Problem

`/v1/check?role=owner` allowed a viewer, and AuthZEN accepted `"context": "x"`. Reading the router and Serde's derived code
gave 38 test cases, of which 34 failed on 3582383.

The wrong assumption had been that `deny_unknown_fields` makes parsing strict. Serde also reads a structure from an array and
an `Option` from `null`. Inside a tagged enum it reads a nested tag from a number, so the change `{"action": 4}` was accepted
as `delete`. An AuthZEN item with `"subject": null` was evaluated for the default subject.

## Options

| option | result |
| --- | --- |
| parse into a `Value`, and validate it against `openapi.json` | not built: a `Value` has already lost duplicate keys, and every batch would be parsed twice |
| wrapper types that ask the parser for one JSON type | chosen: one pass, and errors keep their field paths |
| refuse every unknown header | not built: clients and proxies add their own |
| refuse the standard headers that restrict a request or transform its body | chosen |

Throughput was not measured again.

AuthZEN 1.0 says that receivers must ignore unknown fields, that `context` and `properties` are objects, that member names
should be unique, and that `null` properties should be omitted. So unknown fields are still skipped unexamined, and a defined
field with `null` is refused. `since: null` stays valid in the agent's own endpoints: the OpenAPI description promises it,
and it cannot make a cursor skip a change.
