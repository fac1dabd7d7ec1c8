"""Known issues of the agent."""

from known_issue import expect_result, known_issue
from local_agent import build_evaluation


@known_issue
def test_authzen_denies_a_batch_item_without_an_id(agent, document):
    evaluations = [{}, {"resource": {"type": "document"}}]
    request = build_evaluation(document) | {"evaluations": evaluations}
    status = agent.send_request("POST", "/access/v1/evaluations", request).status
    expect_result(status, right=200, known=400)
