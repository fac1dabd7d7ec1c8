"""A known issue of the proofs that a `checker` credential receives."""

import json

from known_issue import expect_result, known_issue
from local_agent import build_grant, build_write, start_agent
from local_cluster import run_program, start_cluster

GRANTEE_COUNT, CHECK_COUNT = 10, 200


@known_issue
def test_checker_cannot_enumerate_the_grantees_of_a_document():
    users = [f"user:secret-user-{index}" for index in range(GRANTEE_COUNT)]
    groups = [f"group:secret-group-{index}" for index in range(GRANTEE_COUNT)]
    with start_cluster(shard_count=1) as cluster:
        with start_agent(cluster.config_path) as writer:
            writer.post("/v1/write", **build_write("plan", *map(build_grant, users + groups)))
        run_program("credential", "issue", "web", "--role", "checker", "--dir", cluster.directory)
        with start_agent(cluster.directory / "clients/web/client.toml") as checker:
            checker.post("/v1/acl", 403, document="plan")
            checks = [{"document": "plan", "principal": f"user:{it}"} for it in range(CHECK_COUNT)]
            text = json.dumps(
                [checker.post("/v1/check", **it, include_proof=True) for it in checks]
            )
    revealed = [it for it in users + groups if it.partition(":")[2].encode().hex() in text]
    expect_result(len(revealed), right=0, known=2 * GRANTEE_COUNT)
