//! The writes that load the data set, each a function of its index.

use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, NewParent, ObjectKey, Principal, Role, WriteBody,
};
use freshledger_verifier::Decision;

use crate::dataset::Dataset;
use crate::distributions::TAIL_COUNT_MAX;
use crate::nested_groups::LARGEST_GROUP;

/// The most members that one write adds.
const WRITE_MEMBER_COUNT_MAX: u64 = TAIL_COUNT_MAX + 100;

impl Dataset {
    /// Returns the number of writes that load the data set, apart from its subgroups.
    pub(super) fn count_objects(&self) -> u64 {
        self.count_principal_objects() + self.document_count + self.folders.count_folders()
    }

    /// Counts the writes of groups and deleted accounts, whose indexes precede the documents'.
    pub(super) fn count_principal_objects(&self) -> u64 {
        self.group_count + self.count_further_group_writes() + self.count_deleted_accounts()
    }

    /// Counts the writes that the largest group needs after its first.
    fn count_further_group_writes(&self) -> u64 {
        (self.get_members(LARGEST_GROUP).count - 1) / WRITE_MEMBER_COUNT_MAX
    }

    /// Returns the write at `index`, below [`Self::count_objects`].
    pub(super) fn build_object_write(&self, index: u64) -> WriteBody {
        let Some(index) = index.checked_sub(self.group_count) else {
            return self.build_member_write(index, 0);
        };
        let Some(index) = index.checked_sub(self.count_further_group_writes()) else {
            return self.build_member_write(LARGEST_GROUP, (index + 1) * WRITE_MEMBER_COUNT_MAX);
        };
        let Some(index) = index.checked_sub(self.count_deleted_accounts()) else {
            return WriteBody::DeleteAccount(self.format_user(self.get_deleted_user(index)));
        };
        self.build_document_write(index)
    }

    fn build_member_write(&self, group: u64, first_offset: u64) -> WriteBody {
        let members = self.get_members(group);
        let offsets = first_offset..members.count.min(first_offset + WRITE_MEMBER_COUNT_MAX);
        let users = offsets.map(|offset| self.format_user(members.get_user(offset)));
        let changes = users.map(|user| GroupChange::for_member(user, None)).collect();
        WriteBody::Group { group: self.format_group(group), changes }
    }

    /// Lists the write of each edge between two groups.
    pub(super) fn list_subgroup_writes(self) -> impl Iterator<Item = WriteBody> {
        let edges = self.nested_groups.into_iter().flat_map(|groups| {
            let list_edges = move |it| groups.list_parents(it).map(move |parent| (parent, it));
            groups.list_nested().flat_map(list_edges)
        });
        edges.map(move |(parent, subgroup)| {
            let member = Principal::Group(self.format_group(subgroup));
            let changes = vec![GroupChange::for_member(member, None)];
            WriteBody::Group { group: self.format_group(parent), changes }
        })
    }

    /// Returns the write that creates the document or folder at `index`.
    fn build_document_write(&self, index: u64) -> WriteBody {
        let document = self.get_document(index);
        let build_grant = |(user, role)| DocumentChange::Grant(self.format_user(user), role);
        let mut changes: Vec<_> = document.list_grants().map(build_grant).collect();
        changes.extend(document.group.map(|group| {
            let group = Principal::Group(self.format_group(group));
            DocumentChange::Grant(group, Role::Commenter)
        }));
        changes.extend(document.blocked_user.map(|it| DocumentChange::Block(self.format_user(it))));
        changes.extend(document.parent.map(|parent| match document.is_restricted {
            true => DocumentChange::SetRestrictedParent(self.build_new_parent(parent)),
            false => DocumentChange::SetParent(self.build_new_parent(parent)),
        }));
        changes.extend(document.removal.map(|removal| match removal {
            Decision::Trashed => DocumentChange::Trash,
            _ => DocumentChange::Delete,
        }));
        WriteBody::Document { document: self.format_document(index), changes }
    }

    /// Returns the folder at `index` with its hints, so that the load needs no order and no reads.
    fn build_new_parent(&self, index: u64) -> Box<NewParent> {
        let levels = self.list_indexed_chain(index);
        let chain =
            Vec::from_iter(levels.map(|(index, it)| (self.format_document(index), it.group)));
        let find_group = |id: &Identifier| {
            let group = chain.iter().find(|(other, _)| other == id)?.1?;
            Some(ObjectKey::for_group(&self.format_group(group)))
        };
        let ancestor_hints = NewParent::build_hints(chain.iter().map(|(id, _)| id), find_group);
        Box::new(NewParent { document: self.format_document(index), ancestor_hints })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_valid_distinct_and_depend_on_the_seed() {
        let mut keys = std::collections::HashSet::new();
        for dataset in [Dataset::new(1, 20_000), Dataset::new(2, 20_000)] {
            for index in 0..dataset.count_objects() {
                let body = dataset.build_object_write(index);
                body.validate().unwrap();
                assert!(keys.insert(body.compute_object_key()));
            }
        }
    }

    #[test]
    fn writes_add_every_member_of_the_largest_group() {
        let dataset = Dataset::for_hierarchy(1, 450_000);
        let (largest, mut members) = (dataset.format_group(LARGEST_GROUP), Vec::new());
        for body in (0..dataset.count_principal_objects()).map(|it| dataset.build_object_write(it))
        {
            body.validate().unwrap();
            if let WriteBody::Group { group, changes } = body
                && group == largest
            {
                members.extend(changes);
            }
        }
        let users = (0..4_500).map(|offset| dataset.get_members(LARGEST_GROUP).get_user(offset));
        let expected = users.map(|user| GroupChange::for_member(dataset.format_user(user), None));
        assert_eq!(members, Vec::from_iter(expected));
    }
}
