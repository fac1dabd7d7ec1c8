"""The agent's Prometheus metrics."""

from local_agent import start_agent
from local_cluster import run_program, wait_until


def test_metrics_count_requests_and_hold_no_text_of_a_caller(config_path, document):
    with start_agent(config_path, "--listen", "127.0.0.1:0") as agent:
        agent.get_decision(document, "user:ann")
        agent.post("/v1/check", 400, document=document)
        assert agent.get(f"/{document}").status == 404
        assert agent.send_request("GET", f"/{document}", use_tcp=True).status == 401
        samples = agent.fetch_samples()
    expected = {
        'request_seconds_count{path="/v1/check"}': 2,
        'request_seconds_count{path="other"}': 2,
        'errors_total{error="bad_input"}': 1,
        'errors_total{error="unavailable"}': 0,
        "forked_shards": 0,
    }
    assert {name: samples[name] for name in expected} == expected
    assert samples["node_requests_total"] >= 1
    assert not any(document in name for name in samples)


def test_ready_gauge_follows_a_revocation_without_other_requests(cluster):
    run_program("credential", "issue", "scraped", "--role", "checker", "--dir", cluster.directory)
    with start_agent(cluster.directory / "clients/scraped/client.toml") as agent:
        wait_until(lambda: agent.fetch_samples()["ready"] == 1)
        run_program("credential", "revoke", "scraped", "--dir", cluster.directory)
        wait_until(lambda: agent.fetch_samples()["ready"] == 0)
