//! Adding and removing learners, spares and gateways.
//!
//! The directory records a host only after a cell has, so two copies of it never enroll one id.

use std::time::Duration;

use freshledger_client::HostList;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Enrollment, HostRole, InputError, Manifest, Member, NodeId, Signed};
use freshledger_wire::{CELL_LEARNER_COUNT_MAX, MembershipChange};

use crate::cell_changes::{require_chained, select_host_id};
use crate::directory::NODES_DIRECTORY;
use crate::hosts::validate_hosts;
use crate::inventory::find_seat;
use crate::node_files::NewNode;
use crate::survey::Survey;
use crate::topology::Placement;
use crate::wait::{PEER_TIMEOUT, wait_until_resolved};
use crate::{
    Address, ClusterDirectory, ClusterError, CurrentRole, Host, Launcher, SuccessorOptions,
};

/// What a new host does, and where it runs.
#[derive(Debug, Clone)]
pub struct HostOptions {
    /// Any role but [`HostRole::Voter`].
    pub role: HostRole,
    /// The default is a free port on loopback. A cluster on real hosts has no default.
    pub address: Option<Address>,
    /// The default is the next free port.
    pub peer_address: Option<Address>,
    /// The default is the zone with the fewest hosts of this role.
    pub zone: Option<String>,
}

/// The result of an enrollment or a removal.
#[derive(Debug, Clone)]
pub struct HostChange {
    /// The host's id.
    pub id: NodeId,
    /// The cells that have no quorum, and so lack the change until a later command reaches them.
    pub skipped_cells: Vec<usize>,
    /// After a removal, the fewest log segments that a voter lacks. Unless that is 0, the host's data
    /// may hold their last copies.
    pub lost_segment_count: u64,
}

impl HostOptions {
    /// Creates the options for a host on loopback.
    pub fn new(role: HostRole) -> Self {
        Self { role, address: None, peer_address: None, zone: None }
    }

    /// Returns whether these options name the address of `host`, and nothing that differs from it.
    fn describes(&self, host: &Enrollment) -> bool {
        self.role == host.role
            && self.address.as_ref().is_some_and(|it| it.to_string() == host.address)
            && self.peer_address.as_ref().is_none_or(|it| it.to_string() == host.peer_address)
            && self.zone.as_ref().is_none_or(|zone| *zone == host.zone)
    }

    fn find_cell(&self) -> Option<usize> {
        match self.role {
            HostRole::Spare(Some(cell)) | HostRole::Learner(cell) => Some(cell as usize),
            HostRole::Voter | HostRole::Spare(None) | HostRole::Gateway => None,
        }
    }
}

impl ClusterDirectory {
    /// Writes the files of a new host, and enrolls it. It does not start it. Repeating the call with
    /// an address resumes it.
    pub fn add_host(
        &self,
        options: &HostOptions,
        timeout: Duration,
    ) -> Result<HostChange, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        if options.role == HostRole::Voter {
            return Err(InputError::new("role", "only a replacement adds a voter").into());
        }
        let survey = self.survey_cluster()?;
        require_chained(&survey.manifest)?;
        options.find_cell().map(|cell| survey.manifest.get_cell(cell)).transpose()?;
        let existing = survey.hosts.list_hosts().find(|host| options.describes(host));
        let id = match existing.map(|host| host.host) {
            Some(id) => id,
            None => self.enroll_host(survey, options, timeout)?,
        };
        Ok(HostChange {
            id,
            skipped_cells: self.synchronize_cells(timeout)?,
            lost_segment_count: 0,
        })
    }

    fn enroll_host(
        &self,
        survey: Survey,
        options: &HostOptions,
        timeout: Duration,
    ) -> Result<NodeId, ClusterError> {
        self.require_no_next_manifest()?;
        self.place_host(&survey, options)?;
        let (survey, cell_index) = self.wait_for_quorum(survey, options.find_cell())?;
        let (manifest, (template, placement)) =
            (&survey.manifest, self.place_host(&survey, options)?);
        let id = select_host_id(manifest, cell_index, self.compute_unused_host_id(manifest)?);
        let node = NewNode::for_role(id, placement, options.role);
        self.require_no_leftover_data(id)?;
        let settings = match options.role {
            HostRole::Gateway => self.inherit_gateway_settings(manifest)?,
            _ => self.inherit_node_settings(manifest, node.placement.cell, template)?,
        };
        let root = self.load_root_private_key()?;
        self.synchronize_cell(&survey, cell_index, timeout)?;
        self.write_node_files(&node, &root, manifest.signed(), &settings)?;
        let enrollment = node.sign_enrollment(&root);
        self.submit_change(
            manifest,
            cell_index,
            &MembershipChange::Enroll(enrollment.clone()),
            timeout,
        )?;
        self.record_enrollments([enrollment]).map(|()| id)
    }

    /// Waits briefly until `cell_index`, or with `None` any cell, has a quorum. Returns that cell.
    pub(crate) fn wait_for_quorum(
        &self,
        mut survey: Survey,
        cell_index: Option<usize>,
    ) -> Result<(Survey, usize), ClusterError> {
        let find_cell = |survey: &Survey| {
            let mut indexes = 0..survey.manifest.cells.len();
            indexes.find(|it| cell_index.is_none_or(|index| index == *it) && survey.has_quorum(*it))
        };
        wait_until_resolved(PEER_TIMEOUT, || {
            if find_cell(&survey).is_none() {
                survey = self.survey_cluster()?;
            }
            let cell = cell_index.map_or("each cell".to_owned(), |index| format!("cell {index}"));
            let reason =
                format!("fewer than {QUORUM} members of {cell} are active; expected {QUORUM}");
            Ok(find_cell(&survey).is_none().then_some(reason))
        })?;
        let cell_index = find_cell(&survey).expect("the wait has found a cell");
        Ok((survey, cell_index))
    }

    /// Returns the member whose settings the host of `options` takes, and where that host runs.
    fn place_host(
        &self,
        Survey { manifest, hosts, .. }: &Survey,
        options: &HostOptions,
    ) -> Result<(NodeId, Placement), ClusterError> {
        let HostOptions { role, address, peer_address, zone } = options.clone();
        let mut cells = manifest.cells.clone();
        if let Some(index) = options.find_cell() {
            cells = vec![cells.swap_remove(index)];
        }
        let peers = Vec::from_iter(hosts.list_hosts().filter(|host| host.role == role));
        if options.find_cell().is_some() {
            InputError::check_limit("cell", peers.len() + 1, "hosts", CELL_LEARNER_COUNT_MAX)?;
        }
        let members = || cells.iter().flat_map(|cell| &cell.members);
        let template = members().min_by_key(|member| {
            let voter_count = members().filter(|it| it.zone == member.zone).count();
            // The loss of the zone with the most voters needs the most spares elsewhere.
            let rank = if matches!(role, HostRole::Spare(_)) { voter_count } else { 0 };
            (peers.iter().filter(|host| host.zone == member.zone).count(), rank)
        });
        let template = template.expect("a cell has members").clone();
        if address.is_none() && !template.address.parse::<Address>()?.is_loopback() {
            return Err(
                InputError::new("address", "the cluster is on real hosts; pass --address").into()
            );
        }
        let location = SuccessorOptions { address, peer_address, zone, learner: None };
        let placement = self.compute_successor_placement(manifest, template.id, &location)?;
        self.require_unused_addresses(manifest, &placement, &[])?;
        if matches!(role, HostRole::Spare(_)) {
            let (address, peer_address) =
                (placement.address.to_string(), placement.peer_address.to_string());
            let id = self.compute_unused_host_id(manifest)?;
            for cell in &mut cells {
                let spares = peers.iter().filter(|host| find_seat(manifest, host.host).is_none());
                let spares =
                    spares.map(|it| (it.host, it.address.clone(), it.peer_address.clone()));
                let spares = spares.chain([(id, address.clone(), peer_address.clone())]);
                cell.members.extend(spares.map(|(id, address, peer_address)| Member {
                    id,
                    address,
                    peer_address,
                    ..template.clone()
                }));
            }
            validate_hosts(&cells, |member| member == id)?;
        }
        Ok((template.id, placement))
    }

    /// Fails if a host that is not among `leaving_hosts` has an address of `placement`.
    pub(crate) fn require_unused_addresses(
        &self,
        manifest: &Manifest,
        placement: &Placement,
        leaving_hosts: &[NodeId],
    ) -> Result<(), ClusterError> {
        let hosts = self.list_nodes(manifest)?;
        let others = hosts.iter().filter(|host| !leaving_hosts.contains(&host.id));
        let mut used =
            Vec::from_iter(others.flat_map(|it| [it.address.clone(), it.peer_address.clone()]));
        for address in [&placement.address, &placement.peer_address].map(Address::to_string) {
            if used.contains(&address) {
                return Err(InputError::new("address", format!("{address:?} is used twice")).into());
            }
            used.push(address);
        }
        Ok(())
    }

    /// Starts those of `hosts`, which are on loopback, that do not run, and waits until all serve.
    pub fn start_hosts(
        &self,
        hosts: &[NodeId],
        launcher: &Launcher,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let mut stopped = Vec::new();
        for host in hosts {
            stopped.extend(self.find_pid(*host)?.is_none().then_some(*host));
        }
        self.start_nodes(&stopped, launcher, |_| {})?;
        self.wait_until_nodes_active(hosts, timeout)
    }

    /// Removes the host `node`, which must have `role`, for good. It stops the host if that runs from
    /// this directory, and deletes its keys here. Its data stays. Repeating the call resumes it.
    ///
    /// It first waits until the voters need none of the host's log segments.
    pub fn remove_host(
        &self,
        node: NodeId,
        role: CurrentRole,
        timeout: Duration,
    ) -> Result<HostChange, ClusterError> {
        self.run_removal(node, role, role != CurrentRole::Gateway, timeout)
    }

    /// Like [`Self::remove_host`], even if the host may hold the last copy of a log segment.
    pub fn remove_host_with_segment_loss(
        &self,
        node: NodeId,
        role: CurrentRole,
        timeout: Duration,
    ) -> Result<HostChange, ClusterError> {
        self.run_removal(node, role, false, timeout)
    }

    fn run_removal(
        &self,
        node: NodeId,
        role: CurrentRole,
        awaits_segments: bool,
        timeout: Duration,
    ) -> Result<HostChange, ClusterError> {
        let (_lock, id) = (self.lock_subdirectory(NODES_DIRECTORY)?, node.to_host());
        let survey = self.survey_cluster()?;
        let manifest = survey.manifest.clone();
        let reported_cell = survey.reports.iter().find(|it| it.id == id).and_then(|it| it.cell);
        let count_lost_segments = |mut survey: Survey, cell_index: Option<usize>| {
            // A removed host has no report, and no voter copies from it any more.
            if awaits_segments && survey.reports.iter().any(|it| it.id == id && it.role == role) {
                survey = self.wait_until_segments_copied(survey, id, cell_index, timeout)?;
            }
            let has_data = role != CurrentRole::Gateway;
            let count = if has_data { survey.count_lost_segments(id, cell_index) } else { 0 };
            Ok::<_, ClusterError>((survey, count))
        };
        if !manifest.is_chained && role == CurrentRole::Learner {
            let (_, lost_segment_count) = count_lost_segments(survey, reported_cell)?;
            self.remove_listed_learner(&manifest, id, timeout)?;
            self.decommission_node(id)?;
            return Ok(HostChange { id, skipped_cells: Vec::new(), lost_segment_count });
        }
        require_chained(&manifest)?;
        let enrollment = survey.hosts.enrollments.get(&id).map(Signed::get_unverified);
        let host = enrollment.map(|enrollment| Host::from_enrollment(enrollment, &manifest));
        require_no_seat(&manifest, id, role)?;
        let Some(host) = host.filter(|host| host.role == role) else {
            return Err(InputError::new("node", format!("{node} is not a {role}")).into());
        };
        let (survey, cell_index) = self.wait_for_quorum(survey, host.cell.or(reported_cell))?;
        let (survey, lost_segment_count) =
            count_lost_segments(survey, host.cell.or(reported_cell))?;
        // A cell may have promoted it during the wait.
        require_no_seat(&survey.manifest, id, role)?;
        self.submit_removal(&survey.manifest, cell_index, id, timeout)?;
        self.synchronize_cells(timeout)?;
        let skipped_cells = self.confirm_removal(id, timeout)?;
        self.decommission_node(id)?;
        Ok(HostChange { id, skipped_cells, lost_segment_count })
    }

    /// Like [`Self::record_removals`], for `enrollments`.
    pub(crate) fn record_enrollments(
        &self,
        enrollments: impl IntoIterator<Item = Signed<Enrollment>>,
    ) -> Result<(), ClusterError> {
        let mut list = HostList::default();
        enrollments.into_iter().for_each(|enrollment| list.insert_enrollment(&enrollment));
        self.store_hosts(&list)
    }
}

fn require_no_seat(manifest: &Manifest, host: NodeId, role: CurrentRole) -> Result<(), InputError> {
    let Some((cell_index, _)) = find_seat(manifest, host) else { return Ok(()) };
    let reason =
        format!("{host} is not a {role} but a voter of cell {cell_index}; use `cluster replace`");
    Err(InputError::new("node", reason))
}
