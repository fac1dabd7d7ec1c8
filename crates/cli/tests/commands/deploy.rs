//! The files in `deploy/` agree with a running node.

use freshledger_protocol::NodeId;

use crate::raw_connection::fetch_endpoint;
use crate::support::{TestCluster, wait_until};

#[test]
fn alerts_and_dashboard_use_only_exported_metrics() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor --node 1");
    let mut metrics = String::new();
    let mut scrape_metrics = || {
        metrics += &fetch_endpoint(&cluster, NodeId(1), "/metrics").ok()?.1;
        Some(metrics.contains("waiting_for_peer{"))
    };
    scrape_metrics().unwrap();
    // One metric exists only on a node that waits for its peers.
    cluster.stop_all_nodes().unwrap();
    std::fs::remove_dir_all(cluster.load_node_config(NodeId(1)).unwrap().runtime_directory)
        .unwrap();
    cluster.start_node(NodeId(1)).unwrap();
    wait_until(|| scrape_metrics().unwrap_or(false));

    let files = concat!(
        include_str!("../../../../deploy/prometheus/alerts.yml"),
        include_str!("../../../../deploy/grafana-dashboard.json"),
    );
    let words =
        files.split(|character: char| !character.is_alphanumeric() && !"_:".contains(character));
    for name in
        words.filter(|word| word.starts_with("freshledger_") || word.starts_with("process_"))
    {
        assert!(metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name)), "{name}");
    }
}
