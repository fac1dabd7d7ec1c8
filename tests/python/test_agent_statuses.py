"""Streams and `/ready` report what the manual says, and a learner gets a rotated credential."""

import contextlib
import json
import shutil
import time

from local_agent import JSON_HEADERS, build_grant, build_write, start_agent
from local_cluster import run_program, start_cluster, wait_until


def issue_credential(cluster, name, role):
    """Return the credential's id and its client configuration."""
    arguments = ("credential", "issue", name, "--role", role, "--dir", cluster.directory, "--json")
    credential_id = json.loads(run_program(*arguments).stdout)["id"]
    return credential_id, cluster.directory / "clients" / name / "client.toml"


def test_change_stream_of_a_checker_is_unauthorized(cluster, agent, document):
    agent.post("/v1/trash", document=document)
    with start_agent(issue_credential(cluster, f"c{document}", "checker")[1]) as checker:
        assert checker.post("/v1/changes", 403)["error"] == "unauthorized"
        wait_until(lambda: checker.get("/ready").status == 200)


def test_listings_outlast_a_reader_that_pauses_beyond_the_timeout(agent, config_path, document):
    documents = [f"{document}-{index}" for index in range(1_000)]
    grants = [build_grant(f"user:{index:0200}") for index in range(200)]
    # The listings of the other documents take one step less, so the steps do not end together.
    agent.post("/v1/writes", writes=[build_write(it, *grants) for it in documents[::20]])
    with (
        start_agent(config_path, timeout="8s") as lister,
        contextlib.closing(lister.open_connection()) as connection,
    ):
        connection.request("POST", "/v1/acls", json.dumps({"documents": documents}), JSON_HEADERS)
        response = connection.getresponse()
        time.sleep(10)
        assert len(response.read().splitlines()) == len(documents)


def test_refused_check_makes_the_agent_unready_without_an_earlier_poll(cluster, document):
    check = {"document": document, "principal": "anyone"}
    with start_agent(issue_credential(cluster, f"c{document}", "reader")[1]) as agent:
        wait_until(lambda: agent.get("/ready").status == 200)
        run_program("credential", "revoke", f"c{document}", "--dir", cluster.directory)
        wait_until(lambda: agent.send_request("POST", "/v1/check", check).status == 403)
        assert agent.get("/ready").status == 503


def test_connection_to_a_learner_adopts_a_new_credential(document):
    with start_cluster() as cluster:
        run_program("cluster", "add-learner", "--dir", cluster.directory, "--cell", 0)
        config_path = issue_credential(cluster, "old", "writer")[1]
        new_id, new_config_path = issue_credential(cluster, "new", "writer")
        with start_agent(config_path, "--node", "6") as agent:

            def get_logged_credential():
                agent.post("/v1/trash", document=document)
                return agent.post("/v1/history", document=document)["entries"][-1]["credential"]

            assert get_logged_credential() != new_id
            replacement = shutil.copy(new_config_path.with_name("credential"), cluster.directory)
            shutil.move(replacement, config_path.with_name("credential"))
            wait_until(lambda: get_logged_credential() == new_id, timeout_seconds=20)
