//! The links that one connection's client lacks.

use freshledger_protocol::{Chain, ChainLink, ChainPosition, Epoch};

/// What a client holds of the chain. Until it states a position, it is taken to hold no link.
#[derive(Debug, Default)]
pub struct ChainFollower {
    position: ChainPosition,
    /// The version and the number of links of the last chain that was compared with `position`.
    compared: (u64, usize),
}

impl ChainFollower {
    /// Creates the state of a client that holds `position`.
    pub fn new(position: ChainPosition) -> Self {
        Self { position, compared: (0, 0) }
    }

    /// Returns the links of `chain` that the client lacks, and notes them as sent.
    pub fn take_missing_links(&mut self, chain: &Chain) -> Vec<ChainLink> {
        let manifest = chain.get_unverified();
        let current = (manifest.version, chain.get_links().len());
        if std::mem::replace(&mut self.compared, current) == current || current.1 == 0 {
            return Vec::new();
        }
        self.position.epochs.resize(manifest.cells.len(), Epoch(0));
        let links = chain.list_links_after(&self.position).cloned().collect();
        for (known, cell) in self.position.epochs.iter_mut().zip(&manifest.cells) {
            *known = cell.epoch.max(*known);
        }
        links
    }
}
