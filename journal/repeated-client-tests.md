# Client tests that repeated until they passed, or proved too little

Found by an independent model, by reading the tests and their history.

| Test | Defect | Change |
| --- | --- | --- |
| `restore_that_waits_in_a_queue_opens_a_spare` | It was inverted without a review, and counts only handshakes. | The inversion is right: only a spare reports a slow node. `restore_that_waits_in_a_queue_leaves_a_node_that_its_spare_reports_as_slow` now shows that. |
| `revoked_credential_is_refused_before_any_certified_request` | It waits up to 120 s for a lease. | A limit in real time would fail on a busy host. `a_restarted_member_has_a_lease_within_200_ms_of_becoming_active` has it in virtual time. |
| `test_first_call_and_readiness_share_one_certificate` | Any miss was repeated. | A miss fails the test unless a late call, a refusal or a retry explains it. |
| `test_grant_is_not_reissued_for_a_revocation_before_its_call` | Any reissue was repeated. | A reissue fails the test unless the measured attempt was near its lifetime. |
| `test_checks_leave_the_restore_class` | A retried request, or its refusal, can be counted at any time. | It must still see only reads. It may count again only if the agent has retried a request. |
| `several_pages_are_revoked_although_the_version_changes_before_every_request` | It failed once, before its mock had a virtual clock. | None. It passed 150 more runs, and its only remaining random inputs are the other writer's request ids. |
