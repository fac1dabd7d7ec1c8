//! A node of a cluster with one cell proves the ancestors and memberships of a batch in its response.

use freshledger_client::Decision;
use freshledger_protocol::{Identifier, Principal, Role};

use crate::support::{TIMEOUT, TestCluster};

#[tokio::test(flavor = "multi_thread")]
async fn batches_and_restores_take_one_request_and_see_a_removal() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "group add group:staff user:alice; grant root group:staff viewer; set-parent folder root",
    );
    let pages = (0..16).map(|index| Identifier::parse("id", format!("page-{index}")).unwrap());
    pages.clone().for_each(|page| cluster.run_script(&format!("set-parent {page} folder")));
    let user: Principal = "user:alice".parse().unwrap();
    let checks = Vec::from_iter(pages.map(|page| (page, user.clone())));
    let client = cluster.open_client().await.with_timeout(TIMEOUT);
    for expected in [Decision::Allowed(Role::Viewer), Decision::Denied] {
        // A new record, a hedge or a retry can cost a call further requests.
        let single_request_call = async |is_restore: bool| loop {
            let before = client.statistics();
            let results = match is_restore {
                true => client.restore(&checks).await.checks,
                false => client.check_many(&checks).await,
            };
            assert!(results.into_iter().all(|result| result.unwrap().decision == expected));
            let after = client.statistics();
            if (after.request_count, after.follow_up_count)
                == (before.request_count + 1, before.follow_up_count)
            {
                break;
            }
        };
        for is_restore in [true, false] {
            tokio::time::timeout(TIMEOUT, single_request_call(is_restore)).await.unwrap();
        }
        cluster.run_script("group remove group:staff user:alice");
    }
}
