"""A caller of HTTP/1.0, such as a proxy, can tell a truncated response from a complete one."""

import contextlib
import http.client
import json

import pytest

from local_agent import build_grant, build_write, start_agent


@contextlib.contextmanager
def open_response(agent, path, **fields):
    body = json.dumps(fields)
    head = f"POST {path} HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    with contextlib.closing(agent.open_connection()) as connection:
        connection.sock.sendall(f"{head}\r\n\r\n{body}".encode())
        with http.client.HTTPResponse(connection.sock) as response:
            response.begin()
            assert response.status == 200
            yield response


def test_listings_of_a_killed_agent_are_an_incomplete_response(config_path, document):
    with start_agent(config_path) as agent:
        grants = [build_grant(f"link:{index:016}") for index in range(100)]
        agent.post("/v1/write", **build_write(document, *grants))
        # The response is far larger than the socket's buffer.
        with open_response(agent, "/v1/acls", documents=[document] * 1_000) as response:
            agent.process.kill()
            agent.process.wait()
            with pytest.raises(http.client.IncompleteRead):
                response.read()


def test_streamed_responses_are_complete(agent, document):
    agent.post("/v1/grant", document=document, principal="anyone", role="viewer")
    with open_response(agent, "/v1/acls", documents=[document] * 3) as response:
        assert [len(json.loads(line)["entries"]) for line in response] == [1] * 3
    with open_response(agent, "/v1/acls", documents=[]) as response:
        assert response.read() == b""
    with open_response(agent, "/v1/history", document=document) as response:
        assert len(json.load(response)["entries"]) == 1
    cursor = agent.post("/v1/heads")["cursor"]
    with open_response(agent, "/v1/changes", since=cursor, follow=True) as response:
        assert json.loads(response.readline())["is_caught_up"]
