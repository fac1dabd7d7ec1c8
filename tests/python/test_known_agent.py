"""Known issues of the agent."""

from known_issue import expect_result, known_issue
from local_agent import build_evaluation, start_agent
from test_agent_deadlines import find_documents, pause_second_cell
from test_agent_outages import find_accounts


@known_issue
def test_listing_needs_no_cell_of_an_unmarked_account(cluster, manifest, config_path, document):
    (document,) = find_documents(manifest.cells[0], document, 1)
    cluster.run_client("grant", document, find_accounts(manifest.cells[1], 1)[0], "viewer")
    with start_agent(config_path, timeout="3s") as agent, pause_second_cell(cluster):
        status = agent.send_request("POST", "/v1/acl", {"document": document}).status
    expect_result(status, right=200, known=503)


@known_issue
def test_authzen_denies_a_batch_item_without_an_id(agent, document):
    evaluations = [{}, {"resource": {"type": "document"}}]
    request = build_evaluation(document) | {"evaluations": evaluations}
    status = agent.send_request("POST", "/access/v1/evaluations", request).status
    expect_result(status, right=200, known=400)
