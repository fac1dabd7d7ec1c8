//! A true history of writes, with a model of its states and real proven reads at each of its times.
//!
//! A time is the number of writes applied since the check began.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{Nonce, ObjectKey, Principal, Read, Role, ShardId, Version};
use freshledger_verifier::{CertifiedAnswer, Decision, HeadTracker, ProvenRead, SignatureCache};

use crate::ledger::*;

const SHARD_COUNT: usize = 4;
/// One nonce serves all reads, so that each head is signed and verified only once.
const NONCE: Nonce = Nonce([1; 32]);

/// For each shard, the time of the newest head that the client holds.
pub(crate) type HeadTimes = [Option<usize>; SHARD_COUNT];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grantee {
    User,
    Anyone,
    Group(usize),
}

/// A write that inverts one part of the state, except that an account's deletion is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    Grant(Grantee, Role),
    Membership(usize),
    Trash,
    DeleteAccount,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct State {
    pub(crate) grants: BTreeMap<Grantee, Role>,
    pub(crate) is_trashed: bool,
    pub(crate) is_account_deleted: bool,
    pub(crate) is_member: [bool; 2],
}

impl State {
    /// Returns the roles of all grants that give the user access.
    pub(crate) fn list_roles(&self) -> BTreeSet<Role> {
        let is_active = !self.is_trashed && !self.is_account_deleted;
        let grants = self.grants.iter().filter(|(grantee, _)| match grantee {
            Grantee::Group(index) => is_active && self.is_member[*index],
            _ => is_active,
        });
        grants.map(|(_, role)| *role).collect()
    }

    pub(crate) fn compute_decision(&self) -> Decision {
        let refusal = if self.is_trashed { Decision::Trashed } else { Decision::Denied };
        self.list_roles().pop_last().map_or(refusal, Decision::Allowed)
    }

    /// Applies `change`, and returns its script.
    fn apply_change(&mut self, change: Change, ids: &Ids) -> String {
        let Ids { document, user, groups } = ids;
        match change {
            Change::Grant(grantee, role) => {
                let principal = match grantee {
                    Grantee::User => user.to_string(),
                    Grantee::Anyone => "anyone".to_owned(),
                    Grantee::Group(index) => format!("group:{}", groups[index]),
                };
                if self.grants.insert(grantee, role) != Some(role) {
                    return format!("grant {document} {principal} {role}");
                }
                self.grants.remove(&grantee);
                format!("revoke {document} {principal}")
            }
            Change::Membership(index) => {
                self.is_member[index] ^= true;
                let verb = if self.is_member[index] { "add" } else { "remove" };
                format!("{verb} {} {user}", groups[index])
            }
            Change::Trash => {
                self.is_trashed ^= true;
                format!("{} {document}", if self.is_trashed { "trash" } else { "untrash" })
            }
            Change::DeleteAccount => {
                self.is_account_deleted = true;
                format!("delete-account {user}")
            }
        }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Ids {
    pub(crate) document: String,
    pub(crate) user: Principal,
    pub(crate) groups: [String; 2],
}

impl Ids {
    /// Finds ids that put the document, the account and the two groups on `shards`, in that order.
    pub(crate) fn for_shards(shards: [u8; 4]) -> Self {
        let find_id = |index: usize, compute_key: fn(&_) -> ObjectKey| {
            let is_on_shard =
                |id: &String| compute_shard(&compute_key(&build_id(id))) == ShardId(shards[index]);
            (0..1_000).map(|suffix| format!("{index}-{suffix}")).find(is_on_shard).unwrap()
        };
        let user = find_id(1, |id| ObjectKey::for_account(&Principal::User(id.clone())));
        Self {
            document: find_id(0, ObjectKey::for_document),
            user: Principal::User(build_id(&user)),
            groups: [2, 3].map(|index| find_id(index, ObjectKey::for_group)),
        }
    }
}

fn compute_shard(object: &ObjectKey) -> ShardId {
    object.compute_shard(SHARD_COUNT as u8)
}

pub(crate) struct History {
    pub(crate) ids: Ids,
    /// The state at each time.
    pub(crate) states: Vec<State>,
    ledgers: Vec<TestLedger>,
    head_responses: HashMap<(ShardId, u64), CertifiedResponse>,
    /// A tracker without heads. It holds the greetings of [`Self::record_greetings`].
    initial_tracker: HeadTracker,
    signatures: SignatureCache,
    proven_reads: HashMap<(Read, usize, HeadTimes, bool), ProvenRead>,
}

impl History {
    /// Applies `initial` before time 0, and then one of `changes` for each later time. The first
    /// `old_write_count` of all these writes have format version 1.
    pub(crate) fn new(
        ids: Ids,
        initial: &[Change],
        changes: &[Change],
        old_write_count: usize,
    ) -> Self {
        let manifest = sign_manifest(build_manifest(SHARD_COUNT as u8, 1, 1));
        let mut state = State::default();
        let (mut states, mut ledgers, mut scripts) = (Vec::new(), Vec::new(), Vec::new());
        for batch in [initial].into_iter().chain(changes.chunks(1)) {
            scripts.extend(batch.iter().map(|change| state.apply_change(*change, &ids)));
            let mut ledger = TestLedger::from_manifest(manifest.clone());
            let (old_scripts, new_scripts) = scripts.split_at(old_write_count.min(scripts.len()));
            ledger.apply_version_1_script(&old_scripts.join(";"));
            ledger.apply_script(&new_scripts.join(";"));
            ledgers.push(ledger);
            states.push(state.clone());
        }
        Self::from_ledgers(ids, states, ledgers)
    }

    /// Applies one of `scripts` for each time. The caller keeps the model of the states.
    pub(crate) fn from_scripts(ids: Ids, scripts: &[String]) -> Self {
        let build_ledger = |time| TestLedger::new(SHARD_COUNT as u8, &scripts[..=time].join(";"));
        let ledgers = (0..scripts.len()).map(build_ledger).collect();
        Self::from_ledgers(ids, vec![State::default(); scripts.len()], ledgers)
    }

    fn from_ledgers(ids: Ids, states: Vec<State>, ledgers: Vec<TestLedger>) -> Self {
        let (head_responses, signatures, proven_reads) = Default::default();
        let initial_tracker = ledgers[0].create_tracker();
        Self { ids, states, ledgers, initial_tracker, head_responses, signatures, proven_reads }
    }

    /// Gives the client of all later reads a greeting from each cell, with the sizes at time 0.
    pub(crate) fn record_greetings(&mut self) {
        let ledger = &self.ledgers[0];
        for cell in &ledger.manifest.cells {
            let sizes = cell.shards.iter().map(|shard| ledger.shards[shard.index()].1.size());
            let greeting = build_greeting(cell, cell.members[1].id, sizes.collect());
            self.initial_tracker.record_greeting(cell.members[0].id, greeting);
        }
        self.proven_reads.clear();
    }

    pub(crate) fn read_document_version(&mut self, time: usize) -> Version {
        let read = build_access(&self.ids.document, &self.ids.user.to_string());
        self.run_read(read, time, HeadTimes::default(), false).version()
    }

    /// Returns the result of `read` at `time`, for a client that sent it with `head_times`. If
    /// `is_running`, it got those heads in answers, and otherwise at its start.
    pub(crate) fn run_read(
        &mut self,
        read: Read,
        time: usize,
        head_times: HeadTimes,
        is_running: bool,
    ) -> ProvenRead {
        let key = (read, time, head_times, is_running);
        if !self.proven_reads.contains_key(&key) {
            let mut tracker = self.create_tracker(head_times, is_running);
            let request = build_read_request(compute_shard(read.object()), read);
            let answer = self.run_request(&mut tracker, request, time);
            self.proven_reads.insert(key, answer.into_results().reads.remove(0));
        }
        self.proven_reads[&key].clone()
    }

    fn create_tracker(&mut self, head_times: HeadTimes, is_running: bool) -> HeadTracker {
        let mut tracker = self.initial_tracker.clone();
        for (shard, time) in tracker.manifest().shards().iter().zip(head_times) {
            let Some(time) = time else { continue };
            let request = ShardRequest::new(shard, 0);
            if is_running {
                self.run_request(&mut tracker, request, time);
            } else {
                tracker.pin_head(self.ledgers[time].prove_request(&request, 0).head).unwrap();
            }
        }
        tracker
    }

    fn run_request(
        &mut self,
        tracker: &mut HeadTracker,
        request: ShardRequest,
        time: usize,
    ) -> CertifiedAnswer {
        let (shard, ledger) = (request.shard, &mut self.ledgers[time]);
        let pending = tracker.begin_request(NONCE, false, vec![request]);
        let request = &pending.request().shards[0];
        let answers = vec![ledger.prove_request(request, request.known_size)];
        let certified = self.head_responses.entry((shard, answers[0].head.size));
        let certified = certified.or_insert_with(|| ledger.certify_answers(NONCE, answers.clone()));
        let response = CertifiedResponse { answers, ..certified.clone() };
        let answer = pending.verify_response(response, &self.signatures).unwrap().remove(0);
        expect_delivery(tracker.accept_answer(answer).unwrap())
    }
}
