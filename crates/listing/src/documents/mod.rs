//! The documents of a principal: a scan of each shard's grant index, and a descent from what it finds.
//!
//! A *root* is a document with a sufficient grant to the principal, to `anyone`, or to one of its groups.
//! Old, unrestricted parent links form a forest, and can only disappear. For each root that the scan
//! reaches, the listing follows those links upward. Unless it meets an expanded root, it *expands* the
//! highest root on the way: it lists that root's subtree, without the subtrees of expanded roots.
//!
//! - **Complete.** A document that stays a root is reached by the scan, however its grants and the
//!   memberships are rewritten. It is then in an expanded subtree, or in the one that is expanded next.
//! - **No duplicate.** The cursor remembers each expanded folder, the first listed documents, and the
//!   first old roots that descents have listed. Once it lacks some documents, an expansion can meet a listed one only below a new root or a new link. The listing then
//!   fails, unless the document's own records show whether it was listed.
//! - **A document that changes its root** may go from a subtree ahead of the cursor to one behind it, and
//!   leaves no record there. If the cursor has all listed documents, a final pass over a newer forest
//!   finds it.

mod access;

use std::ops::ControlFlow;

use freshledger_proof::{Hash, hash_concatenation};
use freshledger_protocol::{
    EntryPosition, Identifier, ObjectKey, ObjectStatus, Read, ShardId, UnixTime,
};
use freshledger_verifier::BrokenVariant;

use self::access::{Access, Node};
use crate::children::build_children_read;
use crate::merge::{Merge, compute_remaining_share};
use crate::page::{Flow, MeanYield, PageBuilder};
use crate::position::{UNRECORDED_DOCUMENTS, increment_digest};
use crate::records::Records;
use crate::{Candidate, DocumentQuery, ListingError, TOKEN_NESTED_ROOT_COUNT_MAX};

/// A smaller rest of a folder tells too little about its size.
const RESUMED_SHARE_MIN: f64 = 0.1;
/// The shards that the first step of a scan reads.
const FIRST_SHARD_COUNT: f64 = 8.0;
/// The shards that a page can scan, however many groups the principal has.
const SCANNED_SHARD_COUNT_MIN: usize = 2;

struct Walk<'a, 'b, Proof> {
    records: &'b Records<'a, 'b, Proof>,
    query: &'b DocumentQuery,
    access: Access<'a, 'b, Proof>,
    page: &'b mut PageBuilder,
    /// The mean size of the subtrees at each depth of a descent, from the roots down.
    subtree_yields: Vec<MeanYield>,
}

pub(crate) fn list_documents<Proof>(
    records: &Records<'_, '_, Proof>,
    query: &DocumentQuery,
    now: UnixTime,
    page: &mut PageBuilder,
) -> Result<Flow, ListingError> {
    let account = query.principal.is_account().then(|| ObjectKey::for_account(&query.principal));
    let account = account.and_then(|object| records.find_result(Read::Header { object }));
    if account.is_some_and(|account| account.status() != ObjectStatus::Active) {
        return Ok(Flow::Continue(()));
    }
    let access = Access::new(records, query, now)?;
    let folder = access.under.and_then(|folder| access.find_node(folder));
    if records.has_missing_read() {
        return Ok(Flow::Break(()));
    }
    if let Some(folder) = folder {
        if folder.is_denied {
            return Ok(Flow::Continue(()));
        }
        // Without access to the folder, few descendants have any.
        if page.cursor.is_at_start()
            && !query.is_shared
            && access.list_granting_nodes(folder).any(|node| node.is_root)
        {
            page.cursor.is_single_descent = true;
            page.cursor.stack.push((folder.get_key(), Hash::default()));
        }
    }
    page.raise_record_limit(SCANNED_SHARD_COUNT_MIN * access.root_grantees.len());
    Ok(Walk { records, query, access, page, subtree_yields: Vec::new() }.scan_shards())
}

impl<'a, Proof> Walk<'a, '_, Proof> {
    fn scan_shards(&mut self) -> Flow {
        self.resume_descent(0)?;
        let mut shard_yield = MeanYield::new(f64::from(self.page.limit + 1) / FIRST_SHARD_COUNT);
        while !self.page.cursor.is_single_descent
            && usize::from(self.page.cursor.phase) < self.records.start.sizes.len()
        {
            let (shard, digest) = (ShardId(self.page.cursor.phase), self.page.cursor.next_digest);
            let start = EntryPosition { digest, ..EntryPosition::FIRST };
            let grantees = self.access.root_grantees.iter();
            let ranges = Vec::from_iter(grantees.map(|it| Read::for_grants(it, shard, start, 1)));
            match Merge::open(self.records, &ranges, self.page.limit) {
                Some(merge) => {
                    let previous_count = self.page.estimate_count();
                    self.scan_shard(merge)?;
                    shard_yield.add_sample(self.page.estimate_count() - previous_count);
                }
                None => self.page.add_prediction(shard_yield.get_mean())?,
            }
            (self.page.cursor.phase, self.page.cursor.next_digest) = (shard.0 + 1, Hash::default());
            self.page.count_records(ranges.len())?;
        }
        Flow::Continue(())
    }

    fn scan_shard(&mut self, mut merge: Merge<'a, '_, Proof>) -> Flow {
        while let Some((digest, found)) = merge.take_records() {
            let mut grants = found.iter().map(|(_, (page, index))| &page.indexed_grants()[*index]);
            let grant = grants.find(|grant| grant.role >= self.query.role);
            let (previous_count, mut record_count) = (self.page.estimate_count(), found.len());
            // A page that ends in the descent repeats this record, and finds it in an expanded subtree.
            self.page.cursor.next_digest = digest;
            match grant.map(|grant| (grant, self.find_node(&grant.document))) {
                Some((_, None)) => self.predict_subtrees(0, 1.0)?,
                Some((grant, Some(node))) => {
                    self.visit_root(&grant.document, node)?;
                    record_count += 1 + node.ancestor_count;
                    self.record_subtree(0, self.page.estimate_count() - previous_count);
                }
                None => self.record_subtree(0, 0.0),
            }
            self.page.cursor.next_digest = increment_digest(digest);
            self.predict_subtrees(0, merge.take_unread_count())?;
            self.page.count_records(record_count)?;
        }
        Flow::Continue(())
    }

    /// If a read is missing, the children of `document` are read in the same step.
    fn find_node(&self, document: &Identifier) -> Option<Node<'a, Proof>> {
        let document = ObjectKey::for_document(document);
        let node = self.access.find_node(document);
        if node.is_none() && !self.query.is_shared {
            self.may_have_children(document);
        }
        node
    }

    fn may_have_children(&self, document: ObjectKey) -> bool {
        let children = self.records.find_result(build_children_read(
            document,
            Hash::default(),
            self.page.limit,
        ));
        children.is_some_and(|page| !page.reverse_records().is_empty())
    }

    /// Handles `node`, whose id `document` is in the grant index.
    fn visit_root(&mut self, document: &Identifier, node: Node<'a, Proof>) -> Flow {
        if node.is_denied || !node.is_in_scope || !node.is_root {
            return Flow::Continue(());
        }
        if self.query.is_shared {
            return self.add_document(document, node);
        }
        let Some((root_id, root)) = self.find_unexpanded_root(document, node)? else {
            return Flow::Continue(());
        };
        self.add_document(root_id, root)?;
        // The scan may reach a higher root later, after its only child has left it.
        let is_ancestor = root.get_key() != node.get_key();
        if self.may_have_children(root.get_key()) || is_ancestor {
            if !BrokenVariant::ForgottenExpansion.is_enabled() || is_ancestor {
                self.page.cursor.expanded_roots.insert(self.compute_fingerprint(root));
            }
            self.page.cursor.stack.push((root.get_key(), Hash::default()));
            self.visit_children(0)?;
        }
        Flow::Continue(())
    }

    /// Returns the highest root that old links lead to from `start`, unless its subtree is listed.
    fn find_unexpanded_root<'c>(
        &mut self,
        mut id: &'c Identifier,
        start: Node<'a, Proof>,
    ) -> ControlFlow<(), Option<(&'c Identifier, Node<'a, Proof>)>>
    where
        'a: 'c,
    {
        let (mut highest, mut old_root, mut has_new_link) = ((id, start), None, false);
        for node in self.access.list_granting_nodes(start) {
            if self.is_expanded(node) {
                return ControlFlow::Continue(None);
            }
            if node.is_root {
                highest = (id, node);
            }
            old_root = Some(node).filter(|it| it.is_old_root).or(old_root);
            has_new_link = !self.records.has_old_link(node.record);
            if has_new_link {
                break;
            }
            id = node.record.parent().map_or(id, |parent| &parent.document);
        }
        // A new link hides whether its subtree was part of an earlier expansion.
        let cursor = &self.page.cursor;
        let may_be_listed = has_new_link
            && !(cursor.has_all_documents() || cursor.expanded_roots.is_empty())
            && !BrokenVariant::RelistedMovedRoot.is_enabled();
        let is_nested = |root| self.page.nested_roots.contains(&self.compute_fingerprint(root));
        match old_root {
            _ if !may_be_listed => ControlFlow::Continue(Some(highest)),
            // Each new document in a folder has a new link, and must not fail the listing.
            None => ControlFlow::Continue(None),
            Some(root) if is_nested(root) || self.is_listed(highest.1) => {
                ControlFlow::Continue(None)
            }
            // A descent may have listed a new root above it, and have skipped it as denied.
            Some(_) if highest.1.is_old_root && self.has_all_nested_roots() => {
                ControlFlow::Continue(Some(highest))
            }
            Some(_) => self.page.fail_listing(),
        }
    }

    fn has_all_nested_roots(&self) -> bool {
        let roots = &self.page.nested_roots;
        roots.len() < TOKEN_NESTED_ROOT_COUNT_MAX && !roots.contains(&UNRECORDED_DOCUMENTS)
    }

    fn is_expanded(&self, node: Node<'a, Proof>) -> bool {
        let roots = &self.page.cursor.expanded_roots;
        !roots.is_empty() && roots.contains(&self.compute_fingerprint(node))
    }

    /// Returns whether the cursor or the page records `node` as listed.
    fn is_listed(&self, node: Node<'a, Proof>) -> bool {
        let sets = [&self.page.cursor.listed_documents, &self.page.listed_documents];
        let fingerprint = self.compute_fingerprint(node);
        sets.iter().any(|it| it.contains(&fingerprint))
            && !BrokenVariant::ForgottenDocument.is_enabled()
    }

    /// Finishes the subtree in which the previous page has ended, if the stack has a folder at `level`.
    fn resume_descent(&mut self, level: usize) -> Flow {
        let Some((_, digest)) = self.page.cursor.stack.get(level) else {
            return Flow::Continue(());
        };
        let remaining_share = compute_remaining_share(digest).max(RESUMED_SHARE_MIN);
        self.visit_children(level)?;
        self.record_subtree(level, self.page.estimate_count() / remaining_share);
        Flow::Continue(())
    }

    fn record_subtree(&mut self, level: usize, candidate_count: f64) {
        let level_count = self.subtree_yields.len().max(level + 1);
        self.subtree_yields.resize_with(level_count, || MeanYield::new(1.0));
        self.subtree_yields[level].add_sample(candidate_count);
    }

    fn predict_subtrees(&mut self, level: usize, subtree_count: f64) -> Flow {
        let mean = self.subtree_yields.get(level).map_or(1.0, MeanYield::get_mean);
        self.page.add_prediction(subtree_count * mean)
    }

    /// Lists the rest of the subtree of the folder at `level` of the stack, and then removes that folder.
    fn visit_children(&mut self, level: usize) -> Flow {
        self.resume_descent(level + 1)?;
        let (folder, digest) = self.page.cursor.stack[level];
        let range = build_children_read(folder, digest, self.page.limit);
        let mut merge = Merge::open(self.records, &[range], self.page.limit);
        while let Some(merge) = &mut merge
            && let Some((digest, found)) = merge.take_records()
        {
            let (_, (record, index)) = found[0];
            let (child, previous_count) =
                (&record.reverse_records()[index].target, self.page.estimate_count());
            let node = self.find_node(child);
            let descendant = node.filter(|node| self.is_descendant(*node, &folder));
            descendant
                .map_or(Flow::Continue(()), |node| self.add_descendant((child, digest), node))?;
            self.page.cursor.stack[level].1 = increment_digest(digest);
            if let Some(node) = descendant.filter(|node| self.may_have_children(node.get_key())) {
                self.page.cursor.stack.push((node.get_key(), Hash::default()));
                self.visit_children(level + 1)?;
            }
            match node {
                Some(_) => {
                    self.record_subtree(level + 1, self.page.estimate_count() - previous_count)
                }
                None => self.predict_subtrees(level + 1, 1.0)?,
            }
            self.predict_subtrees(level + 1, merge.take_unread_count())?;
            self.page.count_records(1)?;
        }
        self.page.cursor.stack.pop();
        Flow::Continue(())
    }

    /// Returns whether a descent continues from `folder` to `child`. It does so even without a role,
    /// because the scan skips the roots in an expanded subtree.
    fn is_descendant(&self, child: Node<'a, Proof>, folder: &ObjectKey) -> bool {
        child.record.parent_key() == Some(folder)
            && self.records.has_old_link(child.record)
            && (self.page.cursor.is_single_descent || !child.is_restricted())
            && !child.is_denied
            && !self.is_expanded(child)
    }

    /// Adds `node`, unless the scan has listed it before any of its ancestors became a root.
    fn add_descendant(
        &mut self,
        (document, digest): (&Identifier, Hash),
        node: Node<'a, Proof>,
    ) -> Flow {
        let cursor = &self.page.cursor;
        let shard = node.get_key().compute_shard(self.records.start.sizes.len() as u8);
        let may_be_listed = !(cursor.has_all_documents() || node.has_old_root_above)
            && (shard.0, digest) < (cursor.phase, cursor.next_digest);
        if !may_be_listed || self.access.was_never_root(node) {
            self.add_document(document, node)?;
        } else if !(node.is_old_root || self.is_listed(node)) {
            return self.page.fail_listing();
        }
        if node.is_old_root && !self.page.cursor.is_single_descent && self.has_all_nested_roots() {
            self.page.nested_roots.insert(self.compute_fingerprint(node));
        }
        Flow::Continue(())
    }

    /// Adds `document`, whose node is `node`, if it is in scope, has a sufficient role and is unlisted.
    fn add_document(&mut self, document: &Identifier, node: Node<'a, Proof>) -> Flow {
        let role = node.role.filter(|role| *role >= self.query.role && node.is_in_scope);
        let Some(role) = role.filter(|_| self.query.is_shared || !self.is_listed(node)) else {
            return Flow::Continue(());
        };
        let is_old = node.is_old_root || node.has_old_root_above;
        self.page.add_candidate(Candidate::Document(document.clone(), role), is_old)?;
        if !self.query.is_shared && self.page.cursor.has_all_documents() {
            self.page.listed_documents.insert(self.compute_fingerprint(node));
        }
        Flow::Continue(())
    }

    /// The listing's start is a salt, so that nobody can choose an id with another folder's fingerprint.
    fn compute_fingerprint(&self, node: Node<'a, Proof>) -> u64 {
        let hash =
            hash_concatenation([&self.records.start.time.0.to_le_bytes(), &node.get_key().digest]);
        u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}
