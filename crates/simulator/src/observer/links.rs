//! Checks that each epoch has one decision, and that a link is that decision.

use std::collections::BTreeMap;

use freshledger_protocol::{ChainLink, Epoch, Leaf, LeafContent, MembershipCommand, Transition};

use crate::Violation;
use crate::violation::check_property;

/// The committed transitions, by cell and epoch.
#[derive(Default)]
pub(crate) struct Decisions(BTreeMap<(u32, Epoch), Transition>);

impl Decisions {
    pub(super) fn record_leaf(&mut self, leaf: &Leaf) -> Result<(), Violation> {
        if let LeafContent::Membership(command) = &leaf.content
            && let MembershipCommand::Decide(transition) = &**command
        {
            let first = self.0.insert((transition.cell, transition.epoch), transition.clone());
            check_property!(OneSuccessor, first.is_none(), "{transition:?} follows {first:?}");
        }
        Ok(())
    }

    pub(crate) fn check_link(&self, link: &ChainLink) -> Result<(), Violation> {
        let transition = link.get_transition();
        let decided = self.0.get(&(transition.cell, transition.epoch));
        check_property!(OneSuccessor, decided == Some(transition), "{link:?} is not {decided:?}");
        Ok(())
    }

    /// Returns the transition of `cell` to `epoch`, if it is committed.
    pub(crate) fn find_transition(&self, cell: usize, epoch: Epoch) -> Option<&Transition> {
        self.0.get(&(cell as u32, epoch))
    }
}
