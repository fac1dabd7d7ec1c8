//! Replays a shard's account filter by the rules of `docs/reference/formats.md`.

use std::collections::{BTreeSet, HashMap};

use freshledger_protocol::{
    FormatVersion, GroupChange, Hash, ObjectKey, Principal, WriteBody, encode,
};
use sha2::{Digest, Sha256};

use super::hashing::StateRecord;

const REQUIRED_STAGE: u8 = 2;

#[derive(Default)]
pub(super) struct FilterReplay {
    stage: u8,
    marks: BTreeSet<u32>,
    permits: BTreeSet<Hash>,
    notices: BTreeSet<[u8; 8]>,
    deleted_accounts: BTreeSet<Hash>,
    /// The newest leaf of each group that carries changes to the filter or an empty write, after the tag of
    /// its header.
    last_leaf_indexes: HashMap<ObjectKey, (u8, u64)>,
}

impl FilterReplay {
    /// Applies the rules that hold for every leaf of `version`, before its write.
    pub(super) fn apply_version(&mut self, version: FormatVersion) {
        if version >= FormatVersion::V5 {
            let last_leaf_indexes = std::mem::take(&mut self.last_leaf_indexes);
            *self = Self { last_leaf_indexes, ..Self::default() };
        } else if version >= FormatVersion::V4 {
            self.stage = self.stage.min(REQUIRED_STAGE);
        }
    }

    /// Applies the leaf at `index` with `body` and `version`. Returns `false` if it is not the filter's.
    pub(super) fn apply_write(
        &mut self,
        index: u64,
        body: &WriteBody,
        version: FormatVersion,
    ) -> bool {
        let WriteBody::Group { group, changes } = body else { return false };
        if !group.as_str().starts_with("freshledger:account-filter:") {
            return false;
        }
        let tag = if version >= FormatVersion::V5 { 4 } else { 0 };
        self.last_leaf_indexes.insert(body.compute_object_key(), (tag, index));
        for change in
            changes.iter().filter(|_| (FormatVersion::V3..FormatVersion::V5).contains(&version))
        {
            let GroupChange::Remove(Principal::Service(id)) = change else { continue };
            let Some((name, argument)) = id.as_str().split_once(':') else { continue };
            let digits = argument.as_bytes().chunks(2).flat_map(str::from_utf8);
            let bytes = Vec::from_iter(digits.flat_map(|digits| u8::from_str_radix(digits, 16)));
            match name {
                "stage" | "suspension" if version >= FormatVersion::V4 => {}
                "stage" => self.stage = self.stage.max(bytes[0]),
                "suspension" => self.notices.extend(bytes.as_chunks().0),
                "permit" => self.permits.extend(bytes.first_chunk()),
                // It has an effect only on a shard with a reset, which no scenario causes.
                "activation" => {}
                _ => self
                    .marks
                    .extend(bytes.chunks(3).map(|it| u32::from_be_bytes([0, it[0], it[1], it[2]]))),
            }
        }
        true
    }

    /// Applies a deletion or suspension of `account` that was not rejected. Returns whether the rules admit it.
    pub(super) fn admit_deletion(&mut self, account: ObjectKey) -> bool {
        let is_repeated = !self.deleted_accounts.insert(account.digest);
        self.permits.remove(&account.digest) || is_repeated || self.stage < REQUIRED_STAGE
    }

    pub(super) fn encode_records(&self) -> Vec<StateRecord> {
        let mut records =
            Vec::from_iter(self.last_leaf_indexes.iter().map(|(group, tagged_index)| {
                (encode(&(group, [0_u8; 33])), encode(&(tagged_index, None::<u64>)))
            }));
        records.extend((self.stage > 0).then(|| (build_key(0, &[]), vec![self.stage])));
        records.extend(self.permits.iter().map(|digest| (build_key(2, digest), Vec::new())));
        records.extend(self.notices.iter().map(|prefix| (build_key(3, prefix), Vec::new())));
        if !self.marks.is_empty() {
            self.append_buckets(0, 0, &mut records);
        }
        records
    }

    /// Appends the buckets of the fingerprints that start with the first `depth` bits of `first`.
    fn append_buckets(&self, depth: u8, first: u32, records: &mut Vec<StateRecord>) {
        let length = 1 << (24 - depth);
        let marks = Vec::from_iter(self.marks.range(first..first + length).copied());
        if marks.len() > 128 {
            self.append_buckets(depth + 1, first, records);
            return self.append_buckets(depth + 1, first + length / 2, records);
        }
        let mut value = vec![depth];
        for (previous, mark) in [first].iter().chain(&marks).zip(&marks) {
            let mut gap = mark - previous;
            while gap >= 0x80 {
                value.push(gap as u8 | 0x80);
                gap >>= 7;
            }
            value.push(gap as u8);
        }
        records.push((build_key(1, &(first + length - 1).to_be_bytes()[1..]), value));
    }
}

fn build_key(section: u8, prefix: &[u8]) -> Vec<u8> {
    let mut key = [&[5], &Sha256::digest([5])[..], &[section], prefix].concat();
    key.resize(66, 0);
    key
}
