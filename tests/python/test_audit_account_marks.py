"""`audit` and the marks of deleted accounts in the account filter."""

import itertools

from cluster_operator import start_operator
from independent_verifier import keys, records
from test_known_limits import open_wire_client, send_write


def test_audit_reports_a_deletion_without_marks_until_the_filter_is_activated_again():
    with start_operator() as operator:
        run_client, account = operator.cluster.run_client, operator.find_account(0)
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
