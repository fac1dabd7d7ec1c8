//! Whether a client's calls go through a gateway, or directly to each cell that they need.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::Read;
use freshledger_verifier::ProvenRead;
use freshledger_wire::Endpoint;
use parking_lot::Mutex;

/// Up to this many cells, a client connects to each, unless there are dedicated gateways or hierarchies.
/// A voter would send most bytes a second time. `journal/gateway-routes.md` has the measurements.
const DIRECT_CELL_COUNT_MAX: usize = 3;
/// A client that has met a hierarchy keeps to its gateway until this many answers in sequence have none.
const FLAT_ANSWER_COUNT_MAX: u32 = 1_000;

/// What a client has learned for its choice of a route. None of it needs trust.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RouteHints {
    /// The dedicated gateways, which may be none.
    pub gateways: Vec<Endpoint>,
    /// Whether recent checks have met nested groups or unhinted ancestors, which a gateway follows in one trip.
    pub has_hierarchies: bool,
}

/// Returns whether `result` belongs to a search of nested groups. A parent alone does not count: nodes hint
/// at its ancestors, so a direct check takes two trips, at half of the servers' CPU on one cell.
pub(crate) fn is_in_hierarchy(result: &ProvenRead) -> bool {
    matches!(result.read(), Read::Reverse { .. } | Read::Subgroups { .. })
}

/// The argument of [`Client::set_route`](crate::Client::set_route).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Route {
    /// Through a gateway, unless the cluster is small, has no dedicated ones, and the calls meet no hierarchy and list nothing.
    #[default]
    Automatic,
    /// One connection and one spare for each cell.
    Direct,
    /// Through a gateway, if the nodes serve as gateways.
    Gateway,
}

/// What the nodes' greetings have said about gateways.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) enum Gateways {
    #[default]
    Unknown,
    /// The cluster is below format version 5.
    Unsupported,
    /// Every node is one. These have no other work.
    Dedicated(Arc<[Endpoint]>),
}

/// All that the choice depends on.
#[derive(Default)]
pub(crate) struct RouteInputs {
    pub(crate) route: Route,
    pub(crate) gateways: Gateways,
    pub(crate) cell_count: usize,
    pub(crate) has_fixed_coordinator: bool,
    has_hierarchies: bool,
    /// Direct answers would supersede the heads of a gateway's page, so checks follow a listing there.
    has_listing: bool,
}

impl RouteInputs {
    fn is_direct(&self) -> bool {
        match (self.route, &self.gateways) {
            _ if self.has_fixed_coordinator => true,
            (Route::Direct, _) | (_, Gateways::Unsupported) => true,
            (Route::Gateway, _) => false,
            _ if self.has_listing => false,
            // A wrong guess costs one handshake, and a few direct connections cost little more.
            (_, Gateways::Unknown) => self.cell_count <= DIRECT_CELL_COUNT_MAX,
            (_, Gateways::Dedicated(nodes)) => {
                nodes.is_empty()
                    && !self.has_hierarchies
                    && self.cell_count <= DIRECT_CELL_COUNT_MAX
            }
        }
    }
}

/// The present choice, which every call reads without a lock.
#[derive(Default)]
pub(crate) struct RouteChoice {
    inputs: Mutex<RouteInputs>,
    is_direct: AtomicBool,
    /// The flat answers that remain until `has_hierarchies` ends.
    hierarchy_credit: AtomicU32,
    /// The answers that remain until `has_listing` ends.
    listing_credit: AtomicU32,
}

impl RouteChoice {
    pub(crate) fn new(cell_count: usize, has_fixed_coordinator: bool) -> Self {
        let choice = Self::default();
        choice.update_inputs(|inputs| {
            *inputs = RouteInputs { cell_count, has_fixed_coordinator, ..RouteInputs::default() }
        });
        choice
    }

    pub(crate) fn update_inputs(&self, update: impl FnOnce(&mut RouteInputs)) {
        let mut inputs = self.inputs.lock();
        update(&mut inputs);
        self.is_direct.store(inputs.is_direct(), Ordering::Relaxed);
    }

    /// Notes an answer to checks, and whether it `has_hierarchy`.
    pub(crate) fn record_answer(&self, has_hierarchy: bool) {
        let old = self.hierarchy_credit.load(Ordering::Relaxed);
        let new = if has_hierarchy { FLAT_ANSWER_COUNT_MAX } else { old.saturating_sub(1) };
        // All threads read it, so it is written only when it changes.
        if new != old {
            self.hierarchy_credit.store(new, Ordering::Relaxed);
        }
        if (new == 0) != (old == 0) {
            self.update_inputs(|inputs| {
                inputs.has_hierarchies = self.hierarchy_credit.load(Ordering::Relaxed) > 0
            });
        }
        let (credit, order) = (&self.listing_credit, Ordering::Relaxed);
        if credit.fetch_update(order, order, |credit| credit.checked_sub(1)) == Ok(1) {
            self.update_inputs(|inputs| inputs.has_listing = credit.load(order) > 0);
        }
    }

    /// Notes a page of a listing, and whether it `needs_gateway` to find its reads.
    pub(crate) fn record_listing(&self, needs_gateway: bool) {
        self.update_inputs(|inputs| {
            let credit = if needs_gateway { FLAT_ANSWER_COUNT_MAX } else { 0 };
            self.listing_credit.store(credit, Ordering::Relaxed);
            inputs.has_listing = needs_gateway;
        });
    }

    /// Takes `hints`, but not their gateways if a greeting has listed any.
    pub(crate) fn add_hints(&self, hints: &RouteHints) {
        self.record_answer(hints.has_hierarchies);
        self.update_inputs(|inputs| {
            if inputs.gateways == Gateways::Unknown {
                inputs.gateways = Gateways::Dedicated(hints.gateways[..].into());
            }
        });
    }

    pub(crate) fn find_hints(&self) -> Option<RouteHints> {
        let gateways = self.find_gateways()?.to_vec();
        Some(RouteHints { gateways, has_hierarchies: self.inputs.lock().has_hierarchies })
    }

    pub(crate) fn is_direct(&self) -> bool {
        self.is_direct.load(Ordering::Relaxed)
    }

    pub(crate) fn is_unsupported(&self) -> bool {
        self.inputs.lock().gateways == Gateways::Unsupported
    }

    /// Returns the dedicated gateways, if the nodes are known to serve as gateways.
    pub(crate) fn find_gateways(&self) -> Option<Arc<[Endpoint]>> {
        match &self.inputs.lock().gateways {
            Gateways::Dedicated(nodes) => Some(Arc::clone(nodes)),
            Gateways::Unknown | Gateways::Unsupported => None,
        }
    }
}
