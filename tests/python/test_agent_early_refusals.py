"""A caller that sends its whole request before it reads gets the refusal, and no broken pipe."""

import contextlib
import json

import pytest

from local_agent import JSON_HEADERS, Agent
from local_cluster import PROGRAM, start_process

# Larger than the sockets' buffers, so that the refusal precedes its end.
LARGE_BODY = b" " * (12 << 20)


def build_headers(agent):
    return JSON_HEADERS | {"Authorization": f"Bearer {agent.token_path.read_text().strip()}"}


@pytest.mark.parametrize("use_tcp", [False, True], ids=["unix", "tcp"])
def test_connection_stays_usable_after_a_refusal_of_the_head(agent, use_tcp):
    with contextlib.closing(agent.open_connection(use_tcp)) as connection:
        for path, headers, expected_status in [
            ("/v1/unknown", {}, 404),
            ("/ready", {}, 405),
            ("/v1/check?role=owner", {}, 400),
            ("/v1/check", {"Content-Type": "text/plain"}, 415),
        ]:
            connection.request("POST", path, LARGE_BODY, build_headers(agent) | headers)
            response = connection.getresponse()
            assert (response.status, response.will_close) == (expected_status, False)
            assert json.load(response)["error"]


@pytest.mark.parametrize("use_tcp", [False, True], ids=["unix", "tcp"])
def test_refusal_that_closes_the_connection_is_readable(agent, use_tcp):
    cases = [
        ("/v1/check", LARGE_BODY * 2, {}, 413),
        ("/v1/unknown", iter([LARGE_BODY]), {}, 404),
        ("/v1/check", LARGE_BODY, {"X-Padding": "a" * (1 << 20)}, 431),
    ]
    cases += [("/v1/check", LARGE_BODY, {"Authorization": "Bearer wrong"}, 401)] * use_tcp
    for path, body, headers, expected_status in cases:
        with contextlib.closing(agent.open_connection(use_tcp)) as connection:
            connection.request("POST", path, body, build_headers(agent) | headers)
            with connection.getresponse() as response:
                assert (response.status, response.will_close) == (expected_status, True)


def test_refusal_of_a_connection_beyond_the_limit_is_readable(config_path):
    command = (PROGRAM, "agent", "--config", config_path, "--json")
    with (
        start_process("sh", "-c", 'ulimit -n 200 && exec "$@"', "sh", *command) as process,
        contextlib.ExitStack() as stack,
    ):
        agent = Agent(process)
        for _ in range(200):
            stack.enter_context(contextlib.closing(agent.open_connection()))
        reply = agent.send_request("POST", "/v1/check", LARGE_BODY)
        assert (reply.status, reply.body["error"]) == (503, "overloaded")
