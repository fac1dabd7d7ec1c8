//! The newest list of learners that a node holds, and its exchange with other nodes.

use std::sync::Arc;

use freshledger_protocol::{
    AvoidedShares, Endpoint, LearnerList, NodeId, PublicKey, SignedLearnerList,
};

use super::message::{LearnerMessage, LearnerOutbox};
use crate::Output;
use crate::consensus::MembershipError;

pub(super) struct Roster {
    root_key: PublicKey,
    cell_index: usize,
    signed: Option<SignedLearnerList>,
    version: u64,
    /// The learners of this node's cell, in ascending order of id.
    learners: Vec<Endpoint>,
    /// Those of them that serve clients. Every greeting shares it.
    serving: Arc<[Endpoint]>,
    /// A list that the runtime has yet to be told of.
    unstored_list: Option<LearnerList>,
}

impl Roster {
    pub(super) fn new(root_key: PublicKey, cell_index: usize) -> Self {
        let (signed, learners, serving, unstored_list) = Default::default();
        Self { root_key, cell_index, signed, version: 0, learners, serving, unstored_list }
    }

    pub(super) fn get_version(&self) -> u64 {
        self.version
    }

    pub(super) fn list_learners(&self) -> &[Endpoint] {
        &self.learners
    }

    pub(super) fn find_learner(&self, node: NodeId) -> Option<&Endpoint> {
        self.learners.iter().find(|learner| learner.id == node)
    }

    pub(super) fn list_serving(&self) -> &Arc<[Endpoint]> {
        &self.serving
    }

    pub(super) fn update_serving(&mut self, is_serving: impl Fn(NodeId) -> bool) {
        let serving = self.learners.iter().filter(|learner| is_serving(learner.id));
        if !serving.clone().eq(self.serving.iter()) {
            self.serving = serving.cloned().collect();
        }
    }

    /// Returns the value of a greeting's `learners`.
    pub(super) fn find_advertised(&self) -> Option<Arc<[Endpoint]>> {
        (!self.serving.is_empty()).then(|| Arc::clone(&self.serving))
    }

    /// Extends `shares` so that all clients leave the learners that do not serve.
    pub(super) fn add_avoided_learners(&self, mut shares: AvoidedShares) -> AvoidedShares {
        let is_serving = |node| self.serving.iter().any(|learner| learner.id == node);
        let avoided = self.learners.iter().filter(|learner| !is_serving(learner.id));
        shares.0.extend(avoided.map(|learner| (learner.id, AvoidedShares::PERCENT_MAX)));
        shares
    }

    /// Adopts `signed` if it is newer, and returns the version that the node then holds.
    pub(super) fn adopt_list(&mut self, signed: SignedLearnerList) -> Result<u64, MembershipError> {
        if self.signed.as_ref() == Some(&signed) {
            return Ok(self.version);
        }
        let list = signed.open(&self.root_key)?;
        if list.version == self.version {
            return Err(MembershipError::LearnerConflict(self.version));
        }
        if list.version > self.version {
            tracing::info!(version = list.version, "adopted a newer list of learners");
            self.learners = list.list_cell_learners(self.cell_index).map(Endpoint::from).collect();
            (self.version, self.unstored_list) = (list.version, Some(list.clone()));
            self.signed = Some(signed);
        }
        Ok(self.version)
    }

    /// Sends the list to a node that holds an older `version`, or prompts it to send a newer one.
    pub(super) fn handle_version(&self, outbox: &mut LearnerOutbox, from: NodeId, version: u64) {
        if version < self.version {
            self.send_list(outbox, from);
        } else if version > self.version {
            outbox.send(from, LearnerMessage::ListVersion(self.version));
        }
    }

    pub(super) fn send_list(&self, outbox: &mut LearnerOutbox, to: NodeId) {
        if let Some(signed) = &self.signed {
            outbox.send(to, LearnerMessage::List(Box::new(signed.clone())));
        }
    }

    pub(super) fn poll_output(&mut self) -> Option<Output> {
        let list = self.unstored_list.take()?;
        Some(Output::StoreLearners(Box::new((self.signed.clone()?, list))))
    }
}
