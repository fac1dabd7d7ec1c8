"""The agent refuses every part of a request that it would not act on."""

import contextlib
import http.client
import json

import pytest

from local_agent import JSON_HEADERS, OPENAPI, build_evaluation, build_write

CHECK = {"document": "d", "principal": "user:ann"}
CHECK_BODY = json.dumps(CHECK)
EVALUATION = build_evaluation("d")


def send_text(agent, request):
    with contextlib.closing(agent.open_connection()) as connection:
        connection.sock.sendall(request.encode())
        with http.client.HTTPResponse(connection.sock) as response:
            response.begin()
            return response.status, response.read().decode()


def format_request(method, target, body="", header=""):
    return (
        f"{method.upper()} {target} HTTP/1.1\r\nHost: localhost\r\n"
        f"Content-Type: application/json\r\n{header}Content-Length: {len(body)}\r\n\r\n{body}"
    )


def test_query_string_is_refused_on_every_path(agent):
    for path, (method,) in OPENAPI["paths"].items():
        body = CHECK_BODY if method == "post" else ""
        status, text = send_text(agent, format_request(method, f"{path}?role=owner", body))
        assert (status, "query string" in text) == (400, True), path


def test_body_of_a_get_is_refused(agent):
    for path in (path for path, operations in OPENAPI["paths"].items() if "get" in operations):
        assert send_text(agent, format_request("GET", path, "{}"))[0] == 400
    assert send_text(agent, format_request("GET", "/openapi.json"))[0] == 200


@pytest.mark.parametrize(
    ("header", "expected_status"),
    [
        ('If-Match: "7"', 400),
        ("If-None-Match: *", 400),
        ("If-Unmodified-Since: Thu, 01 Jan 2026 00:00:00 GMT", 400),
        ("Content-Range: bytes 0-47/96", 400),
        ("Content-Type: text/plain", 400),
        ("Content-Encoding: gzip", 415),
    ],
)
def test_unsupported_header_is_refused_before_the_write(agent, document, header, expected_status):
    body = json.dumps({"document": document})
    status, text = send_text(agent, format_request("POST", "/v1/delete", body, f"{header}\r\n"))
    assert status == expected_status
    assert header.split(":")[0].lower() in text.lower()
    assert agent.post("/v1/history", document=document)["entries"] == []


@pytest.mark.parametrize(
    ("parameter", "expected_status"),
    [
        ('charset="UTF-8"', 200),
        ("charset=utf8", 200),
        ("Charset = 'UTF8';", 200),
        ("charset=utf_8", 200),
        ("charset=US-ASCII", 200),
        ("charset=iso-8859-1", 415),
        ("charset=utf-16", 415),
        ("charset", 415),
        ("version=2", 415),
    ],
)
def test_only_media_type_parameter_is_utf8(agent, parameter, expected_status):
    headers = {"Content-Type": f"application/json; {parameter}"}
    assert agent.send_request("POST", "/v1/check", CHECK, headers).status == expected_status


@pytest.mark.parametrize(
    ("encoding", "trailer", "expected_status"),
    [("chunked", "", 200), ("chunked", "Role: owner\r\n", 400), ("gzip, chunked", "", 415)],
)
def test_chunked_body_has_no_trailer_or_compression(agent, encoding, trailer, expected_status):
    body = f"{len(CHECK_BODY):x}\r\n{CHECK_BODY}\r\n0\r\n{trailer}\r\n"
    headers = JSON_HEADERS | {"Transfer-Encoding": encoding}
    assert agent.send_request("POST", "/v1/check", body, headers).status == expected_status


@pytest.mark.parametrize("change", [{"action": 4}, ["delete"], {"action": {"delete": None}}])
def test_mistyped_change_deletes_nothing(agent, document, change):
    agent.post("/v1/write", 400, **build_write(document, change))
    agent.post("/v1/writes", 400, writes=[build_write(document, change)])
    assert agent.post("/v1/history", document=document)["entries"] == []


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/checks", {"checks": [["d", "user:ann"]]}),
        ("/v1/writes", {"writes": [["delete_account", "user:mistyped"]]}),
        ("/v1/write", {"kind": "group", "group": "group:m", "changes": [["add", "user:ann"]]}),
        ("/v1/history", {"document": "d", "group": None}),
    ],
)
def test_array_or_null_is_no_object_or_omitted_field(agent, path, body):
    assert "invalid type" in agent.post(path, 400, **body)["message"]


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("context", "x"),
        ("context", []),
        ("context", None),
        ("subject", None),
        ("subject", ["user", "ann"]),
        ("action", ["read"]),
        *((field, EVALUATION[field] | {"properties": "x"}) for field in EVALUATION),
    ],
)
def test_mistyped_authzen_field_is_refused_at_every_level(agent, field, value):
    for path, fields in [
        ("/access/v1/evaluation", {field: value}),
        ("/access/v1/evaluations", {field: value, "evaluations": [EVALUATION]}),
        ("/access/v1/evaluations", {"evaluations": [{field: value}]}),
    ]:
        assert field in agent.post(path, 400, **EVALUATION | fields)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("evaluations", None),
        ("evaluations", [[None, None, None]]),
        ("options", None),
        ("options", ["execute_all"]),
        ("options", {"evaluations_semantic": None}),
        ("options", {"evaluations_semantic": {"execute_all": None}}),
    ],
)
def test_mistyped_authzen_batch_field_is_refused(agent, field, value):
    assert field in agent.post("/access/v1/evaluations", 400, **EVALUATION, **{field: value})


def test_duplicate_key_is_refused_at_every_depth(agent):
    evaluation = json.dumps(EVALUATION)[1:-1]
    cursor = json.dumps(agent.post("/v1/heads")["cursor"])[1:-1]
    write = '"kind": "document", "document": "duplicate", "changes"'
    for path, fields in [
        ("/v1/write", write + ': [{"action": "trash", "action": "delete"}]'),
        ("/v1/write", write + ': [{"action": "trash"}], "kind": "group"'),
        ("/v1/heads", '"since": {"heads": [], ' + cursor + "}"),
        ("/access/v1/evaluation", evaluation + ', "context": {}, "context": {}'),
        ("/access/v1/evaluation", evaluation + ', "context": {"a": [{"b": 1, "\\u0062": 2}]}'),
    ]:
        reply = agent.send_request("POST", path, "{" + fields + "}")
        assert (reply.status, "duplicate field" in str(reply.body)) == (400, True), fields


def test_authzen_context_holds_any_json_value(agent):
    context = {"values": [None, True, -1, 1, 0.5, "text", {"values": [1]}]}
    assert not agent.post("/access/v1/evaluation", **EVALUATION, context=context)["decision"]
