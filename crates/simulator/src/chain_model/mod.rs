//! Exhaustive models of membership in the log: who can sign a link, whether an old configuration can
//! still form a quorum, and how holds order root-signed manifests.
//!
//! [`crate::membership_model`] covers what each replica signs during one epoch change.

mod holds;
mod links;
mod quorums;

use freshledger_protocol::limits::CELL_SIZE;

use self::holds::HoldModel;
use self::links::LinkModel;
use self::quorums::QuorumModel;
use crate::model::{ModelReport, search_model};

/// The name of the property that no client can follow a fork.
pub const ONE_LINK: &str = "each epoch has at most one link";
/// The name of the property that stolen members' keys enroll no node.
pub const SIGNED_MEMBERS: &str = "the root key signed each member, which is admitted once";
/// The name of the property that a client at any epoch gets no stale certificate.
pub const NO_STALE_QUORUM: &str = "no configuration has a quorum that lacks a committed entry";
/// The name of the property that root-signed manifests form one chain.
pub const ONE_MANIFEST_CHAIN: &str = "each committed manifest follows the previous one";
/// The name of the property that a root-signed manifest competes with no link.
pub const HELD_EPOCHS: &str = "a manifest has the cells' epochs at its commit, and during a move";

/// A departure from the protocol or from its fault model.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ChainVariant {
    /// A member signs a decision that is only in its log.
    SignUnappliedTransition,
    /// The ordering shard accepts a second decision for one epoch.
    SecondDecision,
    /// Two signatures make a link.
    TwoSignatureLink,
    /// The members of the new epoch sign a link.
    LinkSignedByNewMembers,
    /// A successor needs no signature of the root key.
    UnsignedIdentity,
    /// A retired identity is admitted again.
    ReusedIdentity,
    /// A spare votes as soon as a link admits it, also on its old disk.
    PromotionSkipsLogRecovery,
    /// Two recovered peers end log recovery.
    TwoRecoveredPeers,
    /// Only the newest configuration has at most two bad disks.
    BadDisksInOldConfiguration,
    /// The ordering shard accepts a decision during a hold.
    DecideDuringHold,
    /// A release needs no receipt from cell 0.
    ReleaseWithoutFirstCell,
    /// Cell 0 does not compare a hold's previous manifest with its last one.
    HoldWithoutPrevious,
}

/// The parameters of the models.
#[derive(Debug, Clone, Copy)]
pub struct ChainModel {
    /// The number of successive replacements, from 1 to 3.
    pub decision_count: usize,
    /// The departure, if any.
    pub variant: Option<ChainVariant>,
}

impl ChainModel {
    /// Searches the models in turn, and stops at a counterexample. `state_count` is their total.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        let search_links = |stolen_key_count| {
            search_model(LinkModel { parameters: self, stolen_key_count }, thread_count)
        };
        let search_quorums = |retires_successor| {
            search_model(QuorumModel::new(self, retires_successor), thread_count)
        };
        let searches: [&dyn Fn() -> ModelReport; 5] = [
            &|| search_model(HoldModel(self), thread_count),
            &|| search_links(2),
            &|| search_links(CELL_SIZE),
            &|| search_quorums(false),
            &|| search_quorums(true),
        ];
        let reports = searches.into_iter().map(|search| search());
        let (mut state_count, mut last_report) = (0, None);
        for report in reports {
            state_count += report.state_count;
            let has_failed = report.counterexample.is_some() || !report.is_goal_reachable;
            last_report = Some(report);
            if has_failed {
                break;
            }
        }
        ModelReport { state_count, ..last_report.expect("there is a search") }
    }

    fn has_variant(&self, variant: ChainVariant) -> bool {
        self.variant == Some(variant)
    }
}

/// A set of nodes. The founding members are the lowest bits.
type NodeSet = u16;

const FOUNDERS: NodeSet = (1 << CELL_SIZE) - 1;

fn list_nodes(nodes: NodeSet) -> impl DoubleEndedIterator<Item = usize> {
    (0..NodeSet::BITS as usize).filter(move |node| nodes & 1 << node != 0)
}
