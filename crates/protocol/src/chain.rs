//! A root-signed manifest, and the links by which its cells have replaced members since.
//!
//! Members sign only the one transition that their cell's ordering shard has committed for an epoch.
//! So three signatures of the outgoing members take the place of the root key's.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::hash_concatenation;
use serde::{Deserialize, Serialize};

use crate::limits::QUORUM;
use crate::signature_batch::SignatureBatch;
use crate::{
    Cell, ClusterId, Epoch, Hash, Identity, InputError, Manifest, ManifestError, Member, NodeId,
    PublicKey, Signable, Signature, Signed, SigningKey, encode,
};

/// Bounds the work that links with invalid signatures can cause.
const BATCH_LINK_COUNT_MAX: usize = 128;

/// Why a member was replaced.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum TransitionReason {
    /// It sent no frames, or did not complete log recovery.
    Silent,
    /// A sync of its WAL did not return.
    HungDisk,
    /// It kept restarting without a shutdown.
    CrashLoop,
    /// It stayed slow.
    Slow,
    /// Its zone held a majority of the cell.
    Spread,
    /// An admin requested it.
    Operator,
}

impl std::fmt::Display for TransitionReason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The replacement of one member, as the outgoing members sign it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transition {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The index of the cell.
    pub cell: u32,
    /// The epoch that it starts.
    pub epoch: Epoch,
    /// The [digest](MemberKeys::compute_digest) of the outgoing members.
    pub previous: Hash,
    /// The member that leaves.
    pub retired: NodeId,
    /// The member that joins.
    pub successor: Signed<Identity>,
    /// The cause.
    pub reason: TransitionReason,
}

impl Signable for Transition {
    const DOMAIN: &[u8] = b"freshledger/v5/transition\0";
}

impl Transition {
    /// Returns the member that joins, without checking the root key's signature.
    pub fn get_successor(&self) -> &Member {
        &self.successor.get_unverified().member
    }

    /// Checks that this replaces one of `members` by an identity that `root_key` signed.
    pub fn verify(&self, root_key: &PublicKey, members: &MemberKeys) -> Result<(), InputError> {
        self.check_fields(root_key, members)?;
        let build_error = |_| self.build_error("has a successor that the root key did not sign");
        self.successor.verify(root_key).map(drop).map_err(build_error)
    }

    fn check_fields(&self, root_key: &PublicKey, members: &MemberKeys) -> Result<(), InputError> {
        if [self.cluster_id, self.successor.value.cluster_id] != [root_key.to_cluster_id(); 2] {
            return Err(self.build_error("belongs to another cluster"));
        }
        let Member { id, public_key, .. } = self.get_successor();
        if self.previous != members.compute_digest()
            || !members.0.contains_key(&self.retired)
            || members.0.iter().any(|member| member.0 == id || member.1 == public_key)
        {
            return Err(self.build_error("does not replace one member of the previous epoch"));
        }
        Ok(())
    }

    fn build_error(&self, reason: &str) -> InputError {
        let Self { cell, epoch, .. } = self;
        InputError::new("links", format!("the transition of cell {cell} to epoch {epoch} {reason}"))
    }
}

/// The signing keys of one epoch's members.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberKeys(pub std::collections::BTreeMap<NodeId, PublicKey>);

impl<'a> FromIterator<&'a Member> for MemberKeys {
    fn from_iter<I: IntoIterator<Item = &'a Member>>(members: I) -> Self {
        Self(members.into_iter().map(|member| (member.id, member.public_key)).collect())
    }
}

impl MemberKeys {
    /// Returns the hash by which a transition names these members.
    pub fn compute_digest(&self) -> Hash {
        hash_concatenation([b"freshledger/v5/members\0", &encode(self)])
    }

    /// Returns whether `signatures` are those of a quorum over `value`, in ascending order of node.
    pub fn has_quorum(&self, value: &impl Signable, signatures: &[(NodeId, Signature)]) -> bool {
        signatures.len() >= QUORUM
            && signatures.is_sorted_by(|first, second| first.0 < second.0)
            && signatures.iter().all(|(node, signature)| {
                self.0.get(node).is_some_and(|key| key.verify(value, signature).is_ok())
            })
    }
}

/// Proves one epoch of a cell to a holder of the previous one.
#[derive(Debug, Clone, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChainLink {
    /// A transition with the signatures of outgoing members, in ascending order of node.
    Replacement(Transition, [(NodeId, Signature); QUORUM]),
}

/// Nodes collect different signatures of one transition.
impl PartialEq for ChainLink {
    fn eq(&self, other: &Self) -> bool {
        self.get_transition() == other.get_transition()
    }
}

impl ChainLink {
    /// Returns the transition, without checking any signature.
    pub fn get_transition(&self) -> &Transition {
        let Self::Replacement(transition, _) = self;
        transition
    }

    /// Checks that a quorum of the outgoing `members` signed a valid transition.
    pub fn verify(&self, root_key: &PublicKey, members: &MemberKeys) -> Result<(), InputError> {
        let mut batch = SignatureBatch::default();
        self.add_signatures(root_key, members, &mut batch)?;
        verify_link_signatures(batch)
    }

    /// Does all of [`Self::verify`] that does not remain for `batch`.
    fn add_signatures(
        &self,
        root_key: &PublicKey,
        members: &MemberKeys,
        batch: &mut SignatureBatch,
    ) -> Result<(), InputError> {
        let Self::Replacement(transition, signatures) = self;
        transition.check_fields(root_key, members)?;
        if !signatures.is_sorted_by(|first, second| first.0 < second.0)
            || signatures.iter().any(|(node, _)| !members.0.contains_key(node))
        {
            return Err(transition.build_error("lacks three signatures of outgoing members"));
        }
        let (successor, message) = (&transition.successor, transition.to_message());
        batch.add_signature(*root_key, &successor.value.to_message(), successor.signature);
        signatures.iter().for_each(|it| batch.add_signature(members.0[&it.0], &message, it.1));
        Ok(())
    }
}

fn verify_link_signatures(batch: SignatureBatch) -> Result<(), InputError> {
    let reason = "a signature of an outgoing member or of the root key is invalid";
    batch.verify_signatures().map_err(|_| InputError::new("links", reason))
}

/// How much of a chain its holder has.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainPosition {
    /// The version of the manifest.
    pub version: u64,
    /// The epoch of each cell.
    pub epochs: Vec<Epoch>,
}

/// A signed manifest and its links. Only a [chained](Manifest::is_chained) manifest is followed by
/// links in the encoding, so that of any other is the one of release 0.3.0.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Chain {
    manifest: Signed<Manifest>,
    /// In ascending order of cell and epoch.
    links: Vec<ChainLink>,
    /// `manifest` after `links`, unless there are none.
    folded: Option<Box<Manifest>>,
}

impl BorshSerialize for Chain {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.manifest.serialize(writer)?;
        if self.manifest.value.is_chained { self.links.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Chain {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut chain = Self::from(Signed::<Manifest>::deserialize_reader(reader)?);
        if chain.manifest.value.is_chained {
            chain.links = BorshDeserialize::deserialize_reader(reader)?;
            if !chain.links.is_sorted_by_key(get_sort_key) {
                return Err(io::Error::other("the links are not in order of cell and epoch"));
            }
        }
        for link in &chain.links {
            let folded = chain.folded.get_or_insert_with(|| chain.manifest.value.clone().into());
            fold_transition(folded, link.get_transition()).map_err(io::Error::other)?;
        }
        Ok(chain)
    }
}

impl From<Signed<Manifest>> for Chain {
    fn from(manifest: Signed<Manifest>) -> Self {
        Self { manifest, links: Vec::new(), folded: None }
    }
}

impl Chain {
    /// Signs `manifest` with the root key, and starts a chain without links.
    pub fn new(manifest: Manifest, root_key: &SigningKey) -> Self {
        Signed::new(manifest, root_key).into()
    }

    /// Returns the manifest after all links, if every signature and rule holds.
    pub fn open(&self, root_key: &PublicKey) -> Result<&Manifest, ManifestError> {
        let manifest = self.manifest.verify(root_key).map_err(|_| ManifestError::WrongRootKey)?;
        if manifest.cluster_id != root_key.to_cluster_id() {
            return Err(ManifestError::WrongRootKey);
        }
        manifest.validate()?;
        if !self.links.is_empty() {
            self.without_links().append_links(root_key, &self.links)?;
        }
        Ok(self.get_unverified())
    }

    /// Returns the manifest after all links. It is trustworthy only if [`Self::open`] has succeeded.
    pub fn get_unverified(&self) -> &Manifest {
        self.folded.as_deref().unwrap_or(&self.manifest.value)
    }

    /// Returns the chain that ends at the root-signed manifest.
    #[must_use]
    pub fn without_links(&self) -> Self {
        self.manifest.clone().into()
    }

    /// Returns the links, in ascending order of cell and epoch.
    pub fn get_links(&self) -> &[ChainLink] {
        &self.links
    }

    /// Returns the link that starts `epoch` of `cell`, unless the root-signed manifest covers it.
    pub fn find_link(&self, cell: u32, epoch: Epoch) -> Option<&ChainLink> {
        Some(&self.links[self.links.binary_search_by_key(&(cell, epoch), get_sort_key).ok()?])
    }

    /// Returns the version and the epochs.
    pub fn get_position(&self) -> ChainPosition {
        let Manifest { version, cells, .. } = self.get_unverified();
        ChainPosition { version: *version, epochs: cells.iter().map(|cell| cell.epoch).collect() }
    }

    /// Iterates over the links that the holder of `position` lacks.
    pub fn list_links_after(&self, position: &ChainPosition) -> impl Iterator<Item = &ChainLink> {
        self.links.iter().filter(|link| {
            let (cell, epoch) = get_sort_key(link);
            position.epochs.get(cell as usize).is_some_and(|known_epoch| *known_epoch < epoch)
        })
    }

    /// Verifies and appends those of `links` that this opened chain lacks, and returns whether there
    /// were any. After an error it is unchanged.
    pub fn append_links(
        &mut self,
        root_key: &PublicKey,
        links: &[ChainLink],
    ) -> Result<bool, ManifestError> {
        let mut extended = self.clone();
        for links in links.chunks(BATCH_LINK_COUNT_MAX) {
            let mut batch = SignatureBatch::default();
            let result =
                links.iter().try_for_each(|it| extended.append_link(root_key, it, &mut batch));
            // Only valid signatures make a contradiction a fork.
            verify_link_signatures(batch)?;
            result?;
        }
        let previous = std::mem::replace(self, extended);
        Ok(self.links.len() > previous.links.len())
    }

    fn append_link(
        &mut self,
        root_key: &PublicKey,
        link: &ChainLink,
        batch: &mut SignatureBatch,
    ) -> Result<(), ManifestError> {
        let (transition, manifest) = (link.get_transition(), self.get_unverified());
        let cell = manifest.cells.get(transition.cell as usize).filter(|_| manifest.is_chained);
        let cell = cell.ok_or_else(|| transition.build_error("does not belong to the manifest"))?;
        let known_link = self.find_link(transition.cell, transition.epoch);
        if known_link.map_or_else(|| cell.has_transition(transition), |known| known == link) {
            return Ok(());
        }
        let outgoing = cell.list_epoch_members(Epoch(transition.epoch.0.saturating_sub(1)));
        let outgoing = outgoing.ok_or_else(|| transition.build_error("follows a missing link"))?;
        link.add_signatures(root_key, &outgoing.into_iter().collect(), batch)?;
        if transition.epoch <= cell.epoch {
            return Err(ManifestError::Fork { cell: transition.cell, epoch: transition.epoch });
        }
        if cell.find_member_of_any_epoch(transition.get_successor().id).is_some() {
            return Err(transition.build_error("admits an id for the second time").into());
        }
        let folded = self.folded.get_or_insert_with(|| self.manifest.value.clone().into());
        fold_transition(folded, transition)?;
        let index = self.links.partition_point(|it| get_sort_key(it) < get_sort_key(link));
        self.links.insert(index, link.clone());
        Ok(())
    }

    /// Returns the later manifest of this opened chain and `other` with the links of both, or `None`
    /// if `other` adds nothing. The caller must check that a later manifest continues its history.
    pub fn merge(&self, root_key: &PublicKey, other: &Self) -> Result<Option<Self>, ManifestError> {
        if self.manifest == other.manifest {
            let mut merged = self.clone();
            return Ok(merged.append_links(root_key, &other.links)?.then_some(merged));
        }
        let (own_rank, other_rank) =
            (self.get_unverified().get_rank(), other.open(root_key)?.get_rank());
        if own_rank == other_rank {
            return Err(ManifestError::RepeatedVersion(own_rank.1));
        }
        let (older, newer) = if own_rank < other_rank { (self, other) } else { (other, self) };
        let mut merged = newer.clone();
        let has_further_links = merged.append_links(root_key, &older.links)?;
        Ok((has_further_links || own_rank < other_rank).then_some(merged))
    }
}

impl Cell {
    /// Returns whether the history has the replacement of `transition`.
    fn has_transition(&self, transition: &Transition) -> bool {
        let members = self.list_epoch_members(transition.epoch).unwrap_or_default();
        members.contains(&transition.get_successor())
            && members.iter().all(|member| member.id != transition.retired)
    }
}

fn get_sort_key(link: &ChainLink) -> (u32, Epoch) {
    (link.get_transition().cell, link.get_transition().epoch)
}

fn fold_transition(manifest: &mut Manifest, transition: &Transition) -> Result<(), InputError> {
    let cell = manifest.cells.get_mut(transition.cell as usize);
    let cell = cell.filter(|cell| cell.epoch.0.checked_add(1) == Some(transition.epoch.0));
    let cell = cell.ok_or_else(|| transition.build_error("follows a missing link"))?;
    cell.replace_member(transition.retired, transition.get_successor().clone())
}

/// A manifest with the signatures that lead to it from the root key.
pub type SignedManifest = Chain;
