//! `import --since` of random files into random hierarchies, compared with a model after every write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshledger_client::{Client, Decision, Error, Receipt};
use freshledger_import::{
    ConflictPolicy, ImportError, ImportOptions, InputRules, ShardClient, Summary, prepare_import,
};
use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{
    Assignment, DocumentChange, Identifier, ObjectStatus, Principal, Role, Write, WriteBody,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use crate::support::TestCluster;

const SEED_COUNT: u64 = 64;
/// The cases of this many further seeds also have blocks, restrictions and a subgroup.
const EXCLUSION_SEED_COUNT: u64 = 128;
/// In the cases of this many further seeds, another writer also makes the import skip some rows.
const SKIP_SEED_COUNT: u64 = 96;
/// Cases mostly wait, as for the 650 ms of each import of a block.
const CONCURRENT_CASE_COUNT: u64 = 16;
const USER_COUNT: usize = 4;
const PAST_EXPIRY: &str = "2001-01-01T00:00:00Z";

/// Ids and principals are their text. An expired entry is absent, and a member has no role.
#[derive(Debug, Clone, Default)]
struct Model {
    parents: BTreeMap<String, String>,
    statuses: BTreeMap<String, ObjectStatus>,
    entries: BTreeMap<(String, String), Option<Role>>,
    restricted_documents: BTreeSet<String>,
    /// Each document with an account that it blocks.
    blocks: BTreeSet<(String, String)>,
}

impl Model {
    /// Lists `document` and its ancestors, each once.
    fn list_chain<'a>(&'a self, document: &'a String) -> Vec<&'a String> {
        let mut visited = BTreeSet::new();
        let chain = std::iter::successors(Some(document), |id| self.parents.get(*id));
        chain.take_while(|id| visited.insert(*id)).collect()
    }

    fn get_status(&self, document: &String) -> ObjectStatus {
        let chain = self.list_chain(document);
        let has_status = |status: &_| chain.iter().any(|id| self.statuses.get(*id) == Some(status));
        [ObjectStatus::Deleted, ObjectStatus::Trashed]
            .into_iter()
            .find(has_status)
            .unwrap_or_default()
    }

    fn get_role(&self, document: &String, user: &String) -> Option<Role> {
        let chain = self.list_chain(document);
        let granting =
            chain.split_inclusive(|id| self.restricted_documents.contains(*id)).next()?;
        let grants = self.entries.iter().filter(|((object, principal), _)| {
            granting.contains(&object) && self.includes_user(principal, user)
        });
        let role = grants.filter_map(|(_, role)| *role).max();
        role.filter(|_| {
            self.get_status(document) == ObjectStatus::Active && !self.is_blocked(document, user)
        })
    }

    fn includes_user(&self, principal: &String, user: &String) -> bool {
        let mut members = self.entries.keys().filter(|(object, _)| object == principal);
        principal == user || members.any(|(_, member)| self.includes_user(member, user))
    }

    fn is_blocked(&self, document: &String, user: &str) -> bool {
        let chain = self.list_chain(document);
        self.blocks.iter().any(|(id, account)| account == user && chain.contains(&id))
    }

    fn set_restriction(&mut self, document: &str, is_restricted: bool) {
        self.restricted_documents.remove(document);
        self.restricted_documents.extend(is_restricted.then(|| document.to_owned()));
    }

    fn set_parent(&mut self, document: &str, parent: Option<String>) {
        self.parents.remove(document);
        self.parents.extend(parent.map(|parent| (document.to_owned(), parent)));
    }

    fn set_status(&mut self, document: &str, status: ObjectStatus) {
        self.statuses.insert(document.to_owned(), status);
        if status == ObjectStatus::Deleted {
            self.parents.remove(document);
        }
    }

    fn apply_write(&mut self, body: &WriteBody) {
        let object = match body {
            WriteBody::Document { document, .. } => document.to_string(),
            _ => body.to_principal().unwrap().to_string(),
        };
        for assignment in body.list_assignments() {
            match assignment {
                Assignment::Status(status) => self.set_status(&object, status),
                Assignment::Block(account, is_blocked) => {
                    assert!(is_blocked, "an import never unblocks");
                    self.blocks.insert((object.clone(), account.to_string()));
                }
                Assignment::Parent(it, is_restricted) => {
                    self.set_restriction(&object, is_restricted);
                    self.set_parent(&object, it.map(|it| it.document.to_string()))
                }
                Assignment::Entry(principal, access) => {
                    let key = (object.clone(), principal.to_string());
                    match access.filter(|it| it.expires_at.is_none()) {
                        Some(access) => self.entries.insert(key, access.role),
                        None => self.entries.remove(&key),
                    };
                }
            }
        }
    }
}

#[derive(Debug, Default)]
struct Case {
    seed: u64,
    documents: Vec<String>,
    users: Vec<String>,
    earlier: Model,
    rows: Vec<Value>,
    /// The earlier state with every row applied, whether or not that is valid.
    intended: Model,
    kept_documents: Vec<String>,
    /// The rows whose earlier value another writer repeats after the cursor.
    skipped_rows: Vec<Value>,
}

impl Case {
    fn generate(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        // In some cases, the first documents form a chain that is almost as long as the limit.
        let chain_length = if seed % 4 == 3 && seed < SEED_COUNT { ANCESTORS_MAX - 2 } else { 0 };
        let documents = (0..chain_length + 8).map(|index| format!("s{seed}-d{index}")).collect();
        let users = (0..USER_COUNT).map(|index| format!("user:s{seed}-u{index}")).collect();
        let mut case = Self { seed, documents, users, ..Self::default() };
        for (index, document) in case.documents.iter().enumerate() {
            let parent = match index < chain_length {
                true => case.documents[..index].last(),
                false => choose_parent(random, &case.documents[..index]),
            };
            let parent = parent.filter(|it| case.earlier.list_chain(it).len() <= ANCESTORS_MAX);
            case.earlier.set_parent(document, parent.cloned());
            match random.random_range(0..40) {
                _ if index < chain_length => {}
                0 => case.earlier.set_status(document, ObjectStatus::Deleted),
                1..6 => case.earlier.set_status(document, ObjectStatus::Trashed),
                _ => {}
            }
        }
        case.earlier.entries = (0..10).map(|_| case.choose_entry(random)).collect();
        let is_deleted =
            |id: &String| case.earlier.statuses.get(id) == Some(&ObjectStatus::Deleted);
        case.earlier.entries.retain(|(object, _), _| !is_deleted(object));
        case.intended = case.earlier.clone();
        case.generate_document_rows(random, chain_length.saturating_sub(2));
        let entries = BTreeMap::from_iter((0..4).map(|_| case.choose_entry(random)));
        let mut entries: BTreeMap<_, _> =
            entries.into_iter().map(|(key, it)| (key, (it, false))).collect();
        let expired = case.earlier.entries.iter().filter(|_| random.random_bool(0.2));
        entries.extend(expired.map(|(key, role)| (key.clone(), (*role, true))));
        for (key, (role, is_expired)) in entries {
            let mut row = match role {
                Some(role) => json!({ "document": key.0, "principal": key.1, "role": role }),
                None => json!({ "group": key.0, "principal": key.1 }),
            };
            case.intended.entries.insert(key.clone(), role);
            if is_expired {
                row["expires_at"] = PAST_EXPIRY.into();
                case.intended.entries.remove(&key);
            }
            case.rows.push(row);
        }
        if seed >= SEED_COUNT {
            case.add_exclusions(random);
        }
        case.rows.shuffle(random);
        if seed >= SEED_COUNT + EXCLUSION_SEED_COUNT {
            case.skipped_rows = case.rows.sample(random, 1 + seed as usize % 2).cloned().collect();
            case.omit_repeated_restrictions();
        }
        case
    }

    /// Adds blocks and restrictions to the earlier state and to the file.
    fn add_exclusions(&mut self, random: &mut StdRng) {
        for document in &self.documents {
            if self.earlier.statuses.get(document) == Some(&ObjectStatus::Deleted) {
                continue;
            }
            let mut is_restricted =
                self.earlier.parents.contains_key(document) && random.random_bool(0.2);
            self.earlier.set_restriction(document, is_restricted);
            let is_move =
                |row: &&mut Value| row["document"] == **document && row.get("parent").is_some();
            if let Some(row) = self.rows.iter_mut().find(is_move) {
                is_restricted = random.random_bool(0.3);
                row["no_inherit"] = is_restricted.into();
            }
            self.intended.set_restriction(document, is_restricted);
            let block = (document.clone(), self.users.choose(random).unwrap().clone());
            match random.random_range(0..12) {
                0 | 1 => _ = self.earlier.blocks.insert(block.clone()),
                2 => self.rows.push(json!({ "document": block.0, "blocked": block.1 })),
                _ => continue,
            }
            self.intended.blocks.insert(block);
        }
    }

    /// Removes each `no_inherit` that repeats the earlier state, and so changes nothing.
    fn omit_repeated_restrictions(&mut self) {
        for row in self.rows.iter_mut().filter(|row| row.get("no_inherit").is_some()) {
            let document = row["document"].as_str().unwrap();
            if row["no_inherit"] == self.earlier.restricted_documents.contains(document) {
                row.as_object_mut().unwrap().remove("no_inherit");
            }
        }
    }

    /// Writes the value that the earlier state has for the record of `row`.
    async fn repeat_earlier_value(&self, client: &Client, row: &Value) {
        let get_text = |name: &str| row[name].as_str().map(str::to_owned);
        let object = get_text("document").or(get_text("group")).unwrap();
        let id = parse_id(object.trim_start_matches("group:"));
        let change = if let Some(principal) = get_text("principal") {
            let entry = self.earlier.entries.get(&(object.clone(), principal.clone()));
            let principal = principal.parse().unwrap();
            match (entry, row.get("group")) {
                (Some(_), Some(_)) => {
                    return client.add_member(&id, &principal).await.map(drop).unwrap();
                }
                (None, Some(_)) => {
                    return client.remove_member(&id, &principal).await.map(drop).unwrap();
                }
                (Some(role), None) => DocumentChange::for_grant(principal, role.unwrap(), None),
                (None, None) => DocumentChange::Revoke(principal),
            }
        } else if let Some(account) = get_text("blocked") {
            DocumentChange::Unblock(account.parse().unwrap())
        } else if row.get("parent").is_some() {
            let parent = self.earlier.parents.get(&object).map(|it| parse_id(it));
            DocumentChange::for_move(parent, self.earlier.restricted_documents.contains(&object))
        } else if self.earlier.statuses.contains_key(&object) {
            DocumentChange::Trash
        } else {
            DocumentChange::Untrash
        };
        if self.earlier.get_status(&object) != ObjectStatus::Deleted {
            client
                .write(WriteBody::Document { document: id, changes: vec![change] })
                .await
                .unwrap();
        }
    }

    fn choose_entry(&self, random: &mut StdRng) -> ((String, String), Option<Role>) {
        let group = format!("group:s{}", self.seed);
        let user = self.users.choose(random).unwrap().clone();
        let document = self.documents.choose(random).unwrap().clone();
        let role = [Role::Viewer, Role::Editor].choose(random).copied();
        let subgroup = format!("{group}-subgroup");
        match random.random_range(0..if self.seed < SEED_COUNT { 5 } else { 7 }) {
            5 => ((group, subgroup), None),
            6 => ((subgroup, user), None),
            0 => ((group, user), None),
            1 => ((document, group), role),
            _ => ((document, user), role),
        }
    }

    /// Adds rows for the documents from `start_index` on. Their parents form no cycle within the file.
    fn generate_document_rows(&mut self, random: &mut StdRng, start_index: usize) {
        let (mut documents, mut file) = (self.documents[start_index..].to_vec(), Model::default());
        documents.shuffle(random);
        let mut listed_documents = Vec::new();
        for (index, document) in documents.iter().enumerate() {
            let row_count = self.rows.len();
            let status = match random.random_range(0..12) {
                0 | 1 => Some(ObjectStatus::Deleted),
                2 => Some(ObjectStatus::Trashed),
                3..6 => Some(ObjectStatus::Active),
                _ => None,
            };
            let is_writable = self.earlier.statuses.get(document) != Some(&ObjectStatus::Deleted);
            if random.random_bool(0.6) {
                let parent = choose_parent(random, &documents[..index]).cloned();
                self.rows.push(json!({ "document": document, "parent": parent }));
                file.set_parent(document, parent.clone());
                self.intended.set_parent(document, parent.filter(|_| is_writable));
            }
            if let Some(status) = status {
                self.rows.push(json!({ "document": document, "status": status }));
                file.set_status(document, status);
                if is_writable {
                    self.intended.set_status(document, status);
                }
            }
            listed_documents.extend((self.rows.len() > row_count).then_some(document.clone()));
        }
        listed_documents.retain(|it| file.get_status(it) != ObjectStatus::Deleted);
        for document in &listed_documents {
            if self.earlier.get_status(document) == ObjectStatus::Deleted {
                self.intended.set_parent(document, self.earlier.parents.get(document).cloned());
            }
        }
        self.kept_documents = listed_documents;
    }

    async fn write_earlier_state(&self, client: &Client) {
        for document in &self.documents {
            if let Some(parent) = self.earlier.parents.get(document) {
                let is_restricted = self.earlier.restricted_documents.contains(document);
                let changes = vec![DocumentChange::for_move(Some(parse_id(parent)), is_restricted)];
                client
                    .write(WriteBody::Document { document: parse_id(document), changes })
                    .await
                    .unwrap();
            }
        }
        for (document, account) in &self.earlier.blocks {
            client.block(&parse_id(document), &account.parse().unwrap()).await.unwrap();
        }
        for document in &self.documents {
            match self.earlier.statuses.get(document) {
                Some(ObjectStatus::Deleted) => {
                    _ = client.delete(&parse_id(document)).await.unwrap()
                }
                Some(_) => _ = client.trash(&parse_id(document)).await.unwrap(),
                None => {}
            }
        }
        for ((object, principal), role) in &self.earlier.entries {
            let principal = principal.parse().unwrap();
            let result = match role {
                Some(role) => client.grant(&parse_id(object), &principal, *role).await,
                None => client.add_member(&parse_id(&object["group:".len()..]), &principal).await,
            };
            result.unwrap();
        }
    }

    /// Asserts the invariants of `state`, which directly follows `previous`.
    fn assert_safe_state(&self, previous: &Model, state: &Model) {
        let (bounds, seed) = ([&self.earlier, &self.intended], self.seed);
        for document in &self.documents {
            let context = || format!("seed {seed}, {document} in {state:?} of {self:?}");
            for user in &self.users {
                let role_max =
                    bounds.map(|it| it.get_role(document, user)).into_iter().max().flatten();
                assert!(state.get_role(document, user) <= role_max, "{user}: {}", context());
                // An unlisted child may have a grant to any account.
                let is_excluded = |it: &Model| {
                    it.is_blocked(document, user) || it.get_status(document) != ObjectStatus::Active
                };
                let stays_excluded = is_excluded(state) || !bounds.into_iter().all(is_excluded);
                assert!(stays_excluded, "unblocked {user}: {}", context());
            }
            let statuses = bounds.map(|it| it.get_status(document));
            let status = state.get_status(document);
            if status == ObjectStatus::Active {
                // An unlisted child may have any grant of its own.
                assert!(statuses.contains(&status), "active: {}", context());
                let chain = state.list_chain(document);
                let has_root = !state.parents.contains_key(chain[chain.len() - 1]);
                assert!(has_root && chain.len() <= 1 + ANCESTORS_MAX, "chain: {}", context());
            }
            if status != ObjectStatus::Deleted {
                // Another writer may delete or block any of these ancestors now.
                let [earlier, intended, chain] = [&self.earlier, &self.intended, state]
                    .map(|it| BTreeSet::from_iter(it.list_chain(document)));
                assert!((&earlier & &intended).is_subset(&chain), "ancestors: {}", context());
            }
            let [was_deleted, is_deleted] =
                [previous.get_status(document), status].map(|it| it == ObjectStatus::Deleted);
            assert!(!was_deleted || is_deleted, "undeleted: {}", context());
            if statuses[0] != ObjectStatus::Deleted {
                assert!(
                    !is_deleted || !self.kept_documents.contains(document),
                    "kept: {}",
                    context()
                );
            }
        }
    }

    async fn assert_final_state(&self, client: &Client, state: &Model, summary: &Summary) {
        let mut checks = Vec::new();
        for document in &self.documents {
            let [parent, earlier, intended] =
                [state, &self.earlier, &self.intended].map(|it| it.parents.get(document));
            let is_complete = summary.rejected_count == 0 && self.skipped_rows.is_empty();
            let context = || format!("seed {}, {document} in {state:?} of {self:?}", self.seed);
            let is_deleted = self.intended.statuses.get(document) == Some(&ObjectStatus::Deleted);
            let is_applied = parent == intended
                && (!is_deleted || state.get_status(document) == ObjectStatus::Deleted);
            assert!(is_applied || !is_complete && parent == earlier, "parent: {}", context());
            for user in &self.users {
                let role = state.get_role(document, user);
                let is_intended = role == self.intended.get_role(document, user);
                assert!(is_intended || !is_complete, "incomplete: {}", context());
                checks.push(((parse_id(document), user.parse::<Principal>().unwrap()), role));
            }
        }
        let (checks, roles): (Vec<_>, Vec<_>) = checks.into_iter().unzip();
        for (result, role) in client.check_many(&checks).await.into_iter().zip(roles) {
            let actual = match result.unwrap().decision {
                Decision::Allowed(role) => Some(role),
                _ => None,
            };
            assert_eq!(actual, role, "seed {}", self.seed);
        }
    }
}

/// Prefers the last of `candidates`, which makes deep chains.
fn choose_parent<'a>(random: &mut StdRng, candidates: &'a [String]) -> Option<&'a String> {
    let parent = candidates[candidates.len().saturating_sub(3)..].choose(random);
    parent.filter(|_| random.random_bool(0.85))
}

fn parse_id(text: &str) -> Identifier {
    Identifier::parse("document", text).unwrap()
}

/// Applies one write at a time, to the ledger and to the model. It fails each write after the remaining count.
#[derive(Clone)]
struct ModelClient {
    client: Client,
    case: Arc<Case>,
    state: Arc<Mutex<(Model, usize)>>,
}

impl ShardClient for ModelClient {
    fn get_reader(&self) -> Client {
        self.client.clone()
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, Error>> {
        let ((model, remaining_count), mut results) = (&mut *self.state.lock().await, Vec::new());
        for write in writes {
            let result = match remaining_count {
                0 => Err(Error::Unauthorized("killed".into())),
                _ => self.client.submit_writes(vec![write.clone()]).await.remove(0),
            };
            if result.is_ok() {
                let previous = model.clone();
                model.apply_write(&write.body);
                self.case.assert_safe_state(&previous, model);
                *remaining_count -= 1;
            }
            results.push(result);
        }
        results
    }
}

async fn run_case(client: &Client, case: Arc<Case>) {
    case.write_earlier_state(client).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, String::from_iter(case.rows.iter().map(|row| format!("{row}\n"))))
        .unwrap();
    let options = ImportOptions {
        path: file.path().to_owned(),
        rules: InputRules::default(),
        conflict_policy: ConflictPolicy::Reject,
        since: Some(client.fetch_heads().await.unwrap()),
    };
    for row in &case.skipped_rows {
        case.repeat_earlier_value(client, row).await;
    }
    let prepare = async || prepare_import(client, &options, &Arc::default()).await.unwrap();
    let preview = prepare().await.preview_rows(client).await.unwrap();
    let state = Arc::new(Mutex::new((case.earlier.clone(), 0)));
    let writer = ModelClient { client: client.clone(), case: Arc::clone(&case), state };
    let (seed, is_killed) = (case.seed, case.seed.is_multiple_of(3));
    let mut results = Vec::new();
    while results.last().is_none_or(Result::is_err) {
        assert!(results.len() <= 2 * case.rows.len(), "seed {seed} does not complete");
        writer.state.lock().await.1 = if is_killed { 1 } else { usize::MAX };
        match prepare().await.write_rows(&writer).await {
            Err(ImportError::Client(Error::Unauthorized(_))) => results.push(Err(())),
            result => results.push(Ok(result.unwrap())),
        }
    }
    let summary = results.pop().unwrap().unwrap();
    assert_eq!(summary.rejected_lines, preview.rejected_lines, "seed {seed}: {case:?}");
    assert!(is_killed || summary == preview, "seed {seed}: {summary:?}, {preview:?}, {case:?}");
    let repetition = prepare().await.write_rows(client).await.unwrap();
    assert_eq!(repetition.imported_count, 0, "seed {seed}: {case:?}");
    case.assert_final_state(client, &writer.state.lock().await.0, &summary).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_state_of_an_import_allows_more_than_the_earlier_state_and_the_file() {
    let cluster = TestCluster::start();
    let (client, mut tasks) = (cluster.open_client().await, JoinSet::new());
    for first_seed in 0..CONCURRENT_CASE_COUNT {
        let client = client.clone();
        tasks.spawn(async move {
            for seed in (first_seed..SEED_COUNT + EXCLUSION_SEED_COUNT + SKIP_SEED_COUNT)
                .step_by(CONCURRENT_CASE_COUNT as usize)
            {
                run_case(&client, Arc::new(Case::generate(seed))).await;
            }
        });
    }
    tasks.join_all().await;
}
