//! Keeps the client of the gateways, which is the last of the engine's cells, beside the direct ones.

use std::sync::Arc;

use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_wire::Endpoint;
use freshledger_wire::schedule::Class;
use parking_lot::Mutex;

use super::Engine;
use super::cell::CellClient;
use super::context::Context;
use super::serving_set::split_serving_set;
use super::tuning::DIRECT_IDLE_TIMEOUT;
use crate::ConnectionFailure;
use crate::route::Gateways;

impl Engine {
    /// Takes the `gateways` in the greeting of `node`, and returns whether that is the client's gateway.
    pub(super) fn record_gateways(
        &mut self,
        node: NodeId,
        gateways: Option<Arc<[Endpoint]>>,
    ) -> bool {
        let is_gateway = self.find_cell_index(node) == Some(self.cells.len() - 1);
        self.context.state.routes.update_inputs(|inputs| match gateways {
            Some(nodes) => inputs.gateways = Gateways::Dedicated(nodes),
            None if is_gateway || inputs.gateways == Gateways::Unknown => {
                inputs.gateways = Gateways::Unsupported
            }
            None => {}
        });
        self.has_new_greeting = true;
        is_gateway
    }

    /// Builds the gateways' roster anew after a change of the manifest or of the greetings' list.
    pub(super) fn adopt_gateways(&mut self) {
        let (context, client) =
            (&mut self.context, self.cells.last_mut().expect("the gateways' client is last"));
        let is_unused = client.shards.is_empty() && context.state.routes.is_direct();
        if is_unused || (!std::mem::take(&mut self.has_new_greeting) && self.gateways.is_some()) {
            return;
        }
        if context.state.routes.is_unsupported() {
            client.replace_shards(context, ShardMask::EMPTY);
            client.close_connections(context);
            (self.gateways, *context.state.gateway_failure.lock()) = (None, None);
            return;
        }
        let dedicated = context.state.routes.find_gateways().unwrap_or_default();
        let previous = self.gateways.replace(Arc::clone(&dedicated));
        if previous.as_ref() != Some(&dedicated) {
            let manifest = context.state.get_manifest();
            client.shards = manifest.shards();
            let nodes = split_serving_set(&manifest, &dedicated);
            client.pool.replace_gateways(context, nodes, previous.is_some());
        }
    }

    pub(super) fn get_connect_failure(&self, index: usize) -> &Mutex<Option<ConnectionFailure>> {
        match index + 1 == self.cells.len() {
            true => &self.context.state.gateway_failure,
            false => &self.context.state.cells[index].connect_failure,
        }
    }
}

/// Keeps the next connects of the gateways' pool, or else of the cells' pools, off the other side's nodes.
pub(super) fn reserve_nodes(context: &mut Context, cells: &[CellClient], is_for_gateway: bool) {
    let (gateway, cells) = cells.split_last().expect("the gateways' client is last");
    let others = match is_for_gateway {
        true if context.has_direct_work => cells,
        true => &[],
        false => std::slice::from_ref(gateway),
    };
    context.reserved_nodes.clear();
    context.reserved_nodes.extend(others.iter().flat_map(|cell| cell.pool.list_open_nodes()));
}

/// Closes the unused connections to gateways if one of them is a member of a cell that has jobs and no
/// connection. It may be the only member that the client can reach.
fn release_gateway_nodes(context: &mut Context, cells: &mut [CellClient]) {
    let (gateway, cells) = cells.split_last_mut().expect("the gateways' client is last");
    let is_needed = |node: NodeId| {
        let index = context.state.get_manifest().find_host_cell(node);
        index.and_then(|index| cells.get(index)).is_some_and(|cell| {
            cell.has_jobs() && cell.pool.list_connected_nodes().next().is_none()
        })
    };
    let is_unused = context.now >= gateway.last_queued_at + DIRECT_IDLE_TIMEOUT;
    if is_unused && gateway.pool.list_connected_nodes().any(is_needed) {
        gateway.close_if_unused(context);
    }
}

/// Lets each cell, and then the gateways' client, send its jobs. Those of `held_class` wait in the cells.
pub(super) fn send_jobs(
    context: &mut Context,
    cells: &mut [CellClient],
    held_class: Option<Class>,
) {
    let gateway_index = cells.len() - 1;
    if context.has_direct_work {
        release_gateway_nodes(context, cells);
        reserve_nodes(context, cells, false);
        // An unused direct connection may hold the only node that the gateways' pool can reach.
        let has_gateway = !context.state.routes.is_direct();
        let bypassed_shards = cells[gateway_index].bypass.shards;
        let (gateway, direct_cells) = cells.split_last_mut().expect("the gateways' client is last");
        for cell in direct_cells {
            cell.return_jobs_to_gateway(context, gateway);
            if has_gateway && (cell.shards & bypassed_shards).is_empty() {
                cell.close_if_unused(context);
            }
            cell.send_jobs(context, held_class);
        }
        context.has_direct_work = !cells[..gateway_index].iter().all(CellClient::is_idle);
    }
    if !cells[gateway_index].is_idle() {
        reserve_nodes(context, cells, true);
        cells[gateway_index].send_jobs(context, None);
    }
}

/// Begins to connect to a gateway or to every cell.
pub(super) fn open_connections(context: &mut Context, cells: &mut [CellClient]) {
    let (gateway, cells) = cells.split_last_mut().expect("the gateways' client is last");
    let is_direct = context.state.routes.is_direct();
    context.has_direct_work |= is_direct;
    for cell in if is_direct { cells } else { std::slice::from_mut(gateway) } {
        cell.pool.route_shard(context, ShardId(0));
    }
}
