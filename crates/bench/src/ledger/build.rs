//! Builds one node's shards from the data set, before the node's first start.
//!
//! The writes are those of [`super::load`], with the reverse records that its clients add. Each shard
//! gets them in key order, so that its state grows from the bottom up. See `journal/bulk-load.md`.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use freshledger_protocol::{
    Assignment, Edge, IndexWrite, ObjectKey, ShardId, ShardMask, WriteBody,
};
use freshledger_server::{NodeBuilder, NodeConfig};
use rayon::prelude::*;

use super::load::{LoadReport, count_records};
use crate::dataset::Dataset;
use crate::options::BuildOptions;

/// The items of one batch of writes. Their edges fit in one write.
const BATCH_ITEM_COUNT: usize = 512;

/// What a shard stores under one object. A document's is generated again when it is written.
enum Item {
    /// The write of the object at this index.
    Object(u64),
    /// The reverse record of the document at this index, on its parent.
    Child(u64),
    Subgroup(Box<WriteBody>),
    Membership(Box<Edge>),
}

/// An item with its shard and the start of its object's key.
struct KeyedItem {
    /// The shard, the kind and six bytes of the digest.
    sort_key: u64,
    item: Item,
}

/// Lists the items of `shards`.
#[derive(Clone, Copy)]
struct ItemSource {
    dataset: Dataset,
    shard_count: u8,
    shards: ShardMask,
}

impl ItemSource {
    fn select_item(
        &self,
        object: ObjectKey,
        build_item: impl FnOnce() -> Item,
    ) -> Option<KeyedItem> {
        let (shard, [a, b, c, d, e, f, ..]) =
            (object.compute_shard(self.shard_count), object.digest);
        let sort_key = u64::from_be_bytes([shard.0, object.kind as u8, a, b, c, d, e, f]);
        self.shards.contains(shard).then(|| KeyedItem { sort_key, item: build_item() })
    }

    /// Lists the items that the write of a group or an account needs. `build_item` gives its own.
    fn list_principal_items(
        &self,
        body: WriteBody,
        build_item: impl FnOnce(WriteBody) -> Item,
    ) -> Vec<KeyedItem> {
        let mut items = Vec::from_iter(body.list_assignments().filter_map(|assignment| {
            let (Assignment::Entry(member, _), WriteBody::Group { group, .. }) =
                (assignment, &body)
            else {
                return None;
            };
            let build_edge = || Edge::Member { group: group.clone(), member: member.clone() };
            self.select_item(ObjectKey::for_memberships(member), || {
                Item::Membership(build_edge().into())
            })
        }));
        items.extend(self.select_item(body.compute_object_key(), || build_item(body)));
        items
    }

    fn list_document_items(&self, index: u64) -> impl Iterator<Item = KeyedItem> + use<> {
        let compute_key = |index| ObjectKey::for_document(&self.dataset.format_document(index));
        let object = Item::Object(self.dataset.count_principal_objects() + index);
        let parent = self.dataset.get_document(index).parent;
        let child =
            parent.and_then(|parent| self.select_item(compute_key(parent), || Item::Child(index)));
        self.select_item(compute_key(index), || object).into_iter().chain(child)
    }

    /// Returns all items by shard and key. Their order does not depend on the threads.
    fn collect_items(&self) -> Vec<KeyedItem> {
        let (dataset, principal_count) = (self.dataset, self.dataset.count_principal_objects());
        let principals = (0..principal_count).into_par_iter().flat_map_iter(|index| {
            self.list_principal_items(dataset.build_object_write(index), |_| Item::Object(index))
        });
        let documents = (0..dataset.count_objects() - principal_count).into_par_iter();
        let mut items: Vec<_> = principals
            .chain(documents.flat_map_iter(|index| self.list_document_items(index)))
            .collect();
        let list_subgroup_items =
            |body| self.list_principal_items(body, |it| Item::Subgroup(it.into()));
        items.extend(dataset.list_subgroup_writes().flat_map(list_subgroup_items));
        items.par_sort_by_key(|item| item.sort_key);
        items
    }

    /// Returns the writes of `items`, which are those of `shard`. The reverse records come first.
    fn build_writes(&self, shard: ShardId, items: &[KeyedItem]) -> Vec<WriteBody> {
        let (mut edges, mut bodies) = (Vec::new(), Vec::with_capacity(items.len() + 1));
        for KeyedItem { item, .. } in items {
            match item {
                Item::Object(index) => bodies.push(self.dataset.build_object_write(*index)),
                Item::Subgroup(body) => bodies.push(WriteBody::clone(body)),
                Item::Membership(edge) => edges.push(Edge::clone(edge)),
                Item::Child(index) => {
                    edges.extend(self.dataset.get_document(*index).parent.map(|parent| {
                        let [child, parent] =
                            [*index, parent].map(|it| self.dataset.format_document(it));
                        Edge::Child { child, parent }
                    }))
                }
            }
        }
        if !edges.is_empty() {
            bodies.insert(0, IndexWrite::AddReverse { shard, edges, is_permanent: false }.into());
        }
        bodies
    }
}

fn link_log_directories(builder: &NodeBuilder, directory: &Path) -> std::io::Result<()> {
    for shard in builder.shards().iter() {
        let (target, link) =
            (directory.join(shard.0.to_string()), builder.get_log_directory(shard));
        [Some(&*target), link.parent()]
            .into_iter()
            .flatten()
            .try_for_each(std::fs::create_dir_all)?;
        std::os::unix::fs::symlink(target.canonicalize()?, link)?;
    }
    Ok(())
}

pub(crate) fn build_node(options: &BuildOptions) -> Result<LoadReport> {
    let (start, config) = (Instant::now(), NodeConfig::load(&options.node_config)?);
    let runtime = tokio::runtime::Runtime::new()?;
    let builder = NodeBuilder::open(&config, runtime.handle().clone())?;
    if let Some(directory) = &options.log_directory {
        link_log_directories(&builder, directory)
            .with_context(|| format!("cannot use --log-directory {directory:?}"))?;
    }
    let (shard_count, shards) = (builder.manifest().shard_count, builder.shards());
    let source = ItemSource { dataset: options.dataset.to_dataset(), shard_count, shards };
    let items = source.collect_items();
    let build_shard = |shard: ShardId| {
        let find_start = |shard: u64| items.partition_point(|item| item.sort_key >> 56 < shard);
        let items = &items[find_start(shard.0.into())..find_start(u64::from(shard.0) + 1)];
        let mut record_count = 0;
        let batches = items.chunks(BATCH_ITEM_COUNT).map(|items| source.build_writes(shard, items));
        let batches =
            batches.inspect(|it| record_count += it.iter().map(count_records).sum::<usize>());
        let write_count = builder.build_shard(shard, batches)?;
        anyhow::Ok((record_count as u64, write_count))
    };
    let shards = Vec::from_iter(shards.iter()).into_par_iter().with_max_len(1);
    let (record_count, write_count) = shards
        .map(build_shard)
        .try_reduce(|| (0, 0), |left, right| Ok((left.0 + right.0, left.1 + right.1)))?;
    Ok(LoadReport::new(record_count, write_count, start.elapsed()))
}
