//! The metrics of a node's gateway.

use freshledger_gateway::Statistics;
use prometheus_client::registry::Registry;

use crate::metrics::{register_counters, register_gauges};

pub(crate) fn register_statistics(registry: &mut Registry, statistics: Statistics) {
    let registry = registry.sub_registry_with_prefix("gateway");
    let counters = [
        ("calls", "Calls of clients", statistics.call_count),
        ("items", "Checks and shard requests in those calls", statistics.item_count),
        ("refused_items", "Items that were refused", statistics.refused_item_count),
        ("repeated_items", "Items that joined a further round", statistics.repeated_item_count),
        ("rounds", "Rounds of merged calls", statistics.round_count),
        ("requests", "Requests to the cells", statistics.request_count),
        ("reads", "Reads in those requests", statistics.read_count),
        ("invalid_responses", "Invalid responses of the cells", statistics.invalid_response_count),
    ];
    register_counters(registry, counters);
    let gauges = [
        ("open_calls", "Calls in progress", statistics.open_call_count),
        ("round_bytes", "Memory of the rounds of checks", statistics.round_bytes),
        ("silent_cells", "Cells whose last requests got no frame", statistics.silent_cell_count),
    ];
    register_gauges(registry, gauges.map(|(name, help, value)| (name, help, value as u64)));
}
