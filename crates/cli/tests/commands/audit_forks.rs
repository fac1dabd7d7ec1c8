//! A client remembers the conflicts that `verify_saved_heads` has proven.

use freshledger_audit::verify_saved_heads;
use freshledger_client::{Error, load_cursor};
use freshledger_protocol::{Identifier, NodeId, Principal};

use crate::storage::get_data_directory;
use crate::support::{TestCluster, copy_directory};

#[tokio::test]
async fn client_answers_nothing_after_it_has_proven_a_rollback() {
    let cluster = TestCluster::start_one_shard();
    let restart_cell = |is_restored| {
        cluster.simulate_power_loss();
        for node in (1..=5).map(NodeId) {
            let data = get_data_directory(&cluster, node);
            let backup = data.with_extension("backup");
            if is_restored {
                copy_directory(&backup, &data)
            } else {
                copy_directory(&data, &backup)
            }
        }
        cluster.start_stopped_nodes().unwrap();
    };
    cluster.run_successfully("grant plan anyone viewer");
    restart_cell(false);
    cluster.run_script("revoke plan anyone; heads --save cursor");
    restart_cell(true);
    let config = cluster.load_client_config();
    std::fs::remove_file(&config.head_file).unwrap();

    let client = cluster.open_client().await;
    let cursor = load_cursor(&cluster.path().join("cursor"), &config.root_key).unwrap();
    assert!(matches!(verify_saved_heads(&client, &[cursor]).await, Err(Error::Fork(_))));
    let document = Identifier::parse("document", "plan").unwrap();
    assert!(matches!(client.check(&document, &Principal::Anyone).await, Err(Error::Fork(_))));
    assert!(client.list_background_errors().iter().any(|error| matches!(error, Error::Fork(_))));
}
