"""`audit` and the marks of deleted accounts in the account filter."""

import itertools

import pytest

from cluster_operator import Operator, start_operator
from independent_verifier import keys, records
from test_agent_restore import RequestCounter
from test_known_limits import open_wire_client, send_write


def import_deleted_accounts(operator: Operator, account_count: int) -> None:
    rows_path = operator.cluster.directory / "accounts.csv"
    rows = (f"user:deleted-{index},deleted\n" for index in range(account_count))
    rows_path.write_text("account,status\n" + "".join(rows))
    operator.cluster.run_client("import", rows_path)


def test_audit_does_not_read_a_mark_for_each_account_and_shard():
    """Those reads would take 320 requests of 512 marks."""
    with start_operator(shard_count=8) as operator:
        import_deleted_accounts(operator, 20_000)
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        arguments = ("audit", "--state", operator.cluster.directory / "audit-state")
        assert operator.cluster.run_client(*arguments)["valid"]
        counter = RequestCounter(operator.cluster)
        assert operator.cluster.run_client(*arguments)["valid"]
        assert counter.take_counts()["bulk"] < 200


@pytest.mark.parametrize("other_account_count", [1, 3000])
def test_audit_reports_a_deletion_without_marks_until_the_filter_is_activated_again(
    other_account_count: int,
):
    with start_operator() as operator:
        run_client, account = operator.cluster.run_client, operator.find_account(0)
        import_deleted_accounts(operator, other_account_count)
        run_client("delete-account", "user:before-activation")
        assert run_client("audit")["valid"]
        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        run_client("suspend-account", "user:after-activation")
        assert run_client("audit")["valid"]

        principal = keys.parse_principal(account)
        groups = (f"freshledger:account-filter:{index}" for index in itertools.count())
        group = next(it for it in groups if keys.get_shard(keys.get_group_object(it), 2) == 0)
        permit = records.Service(f"permit:{keys.get_account_object(principal).digest.hex()}")
        with open_wire_client(operator.cluster, operator.find_document(0)) as client:
            send_write(client, records.GroupBody(group, [records.RemoveMember(permit)]))
            send_write(client, records.DeleteAccount(principal))
        (deletion,) = run_client("account-history", account)["entries"]
        findings = run_client("audit", exit_codes=(4,))["findings"]
        expected = [("unmarked_account", 0, deletion["index"])]
        assert [(it["kind"], it["shard"], it["index"]) for it in findings] == expected

        operator.run_command("cluster", "activate-filter", "--timeout", "60s")
        assert run_client("audit")["valid"]
