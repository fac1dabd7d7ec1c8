//! A naive model of the four listings, and random writes for it and for a [`TestLedger`].
//!
//! [`TestLedger`]: crate::ledger::TestLedger

use std::collections::{BTreeMap, BTreeSet};

use freshledger_listing::{DocumentQuery, ListingQuery};
use freshledger_protocol::Role;
use rand::RngExt;
use rand::rngs::SmallRng;

/// The time of every listing. An entry has expired at 500, or expires at 2,000 or never.
pub(crate) const NOW_MS: u64 = 1_000;
pub(crate) const DOCUMENT_COUNT: usize = 24;
const GROUP_COUNT: usize = 5;

/// The numbers of the writes that began each record of an access path.
pub(crate) type Path = Vec<usize>;
/// Each item of a listing, with its highest role and all of its paths.
pub(crate) type Items = BTreeMap<String, (Option<Role>, BTreeSet<Path>)>;

#[derive(Clone, Default)]
struct Document {
    parent: Option<String>,
    is_restricted: bool,
    is_trashed: bool,
    is_deleted: bool,
    link_number: usize,
    grants: BTreeMap<String, (Role, usize)>,
    /// Also the expired ones.
    stored_grants: BTreeMap<String, Role>,
    blocked: BTreeSet<String>,
}

#[derive(Clone, Default)]
pub(crate) struct Model {
    documents: BTreeMap<String, Document>,
    /// By member and group.
    edges: BTreeMap<(String, String), usize>,
    suspended: BTreeSet<String>,
    write_count: usize,
    /// Whether a path ends at its grant, so that a move of the granting document does not change it.
    pub(crate) has_short_paths: bool,
    /// Whether a granting document counts as a further path, whichever of its grants applies.
    pub(crate) has_root_paths: bool,
}

/// Returns a script for [`Model::apply_write`] and the ledger. `is_setup` favors additions.
pub(crate) fn generate_write(rng: &mut SmallRng, is_setup: bool) -> String {
    let index = rng.random_range(1..DOCUMENT_COUNT);
    // Most parents have a lower index, so that cycles are rare.
    let parent = match rng.random_bool(0.97) {
        true => rng.random_range(0..index.min(8)),
        false => (index + rng.random_range(1..DOCUMENT_COUNT)) % DOCUMENT_COUNT,
    };
    let document = format!("d{}", if rng.random_bool(0.4) { parent } else { index });
    let group = rng.random_range(0..GROUP_COUNT);
    let user = ["user:u", "user:u", "user:v"][rng.random_range(0..3)];
    let member = match rng.random_bool(0.5) {
        true => user.to_owned(),
        false => format!("group:g{}", (group + rng.random_range(1..GROUP_COUNT)) % GROUP_COUNT),
    };
    let grantee = if rng.random_bool(0.06) { "anyone" } else { &member };
    let role = Role::ALL[rng.random_range(0..4)];
    let expiry = ["", "", "", "", "500", "2000"][rng.random_range(0..6)];
    match rng.random_range(0..if is_setup { 66 } else { 120 }) {
        0..20 => format!("grant {document} {grantee} {role} {expiry}"),
        20..30 => format!("join g{group} {member} {expiry}"),
        30..58 => format!("add-child d{index} d{parent}; set-parent d{index} d{parent}"),
        58..62 => format!("add-child d{index} d{parent}; restrict d{index} d{parent}"),
        62 => format!("add-child d{index} d{parent}"),
        63 => format!("add-reverse g{group} {member}"),
        64 => format!("trash d{index}"),
        65 => format!("block d{index} {user}"),
        66..96 => {
            format!("revoke {document} {}", if rng.random_bool(0.5) { user } else { grantee })
        }
        96..104 => format!("remove g{group} {member}"),
        104..110 => format!("clear-parent {document}"),
        110..113 => format!("untrash {document}"),
        113..116 => format!("unblock {document} {user}"),
        116 => format!("delete d{index}"),
        117 => "suspend user:v".to_owned(),
        _ => "resume user:v".to_owned(),
    }
}

impl Model {
    pub(crate) fn apply_write(&mut self, script: &str) {
        let words = Vec::from_iter(script.rsplit(';').next().unwrap().split_whitespace());
        self.write_count += 1;
        let (number, is_expired) = (self.write_count, words.last() == Some(&"500"));
        let build_edge = || (words[2].to_owned(), format!("group:{}", words[1]));
        match words[0] {
            "join" if !is_expired => _ = self.edges.insert(build_edge(), number),
            "join" | "remove" => _ = self.edges.remove(&build_edge()),
            "suspend" => _ = self.suspended.insert(words[1].to_owned()),
            "resume" => _ = self.suspended.remove(words[1]),
            "add-child" | "add-reverse" => {}
            _ => self.documents.entry(words[1].to_owned()).or_default().apply_write(&words, number),
        }
    }

    /// Returns `document` and its ancestors, unless they deny `principal` all access.
    fn find_chain(&self, document: &str, principal: &str) -> Option<Vec<(String, Document)>> {
        let (mut chain, mut next) = (Vec::new(), Some(document.to_owned()));
        while let Some(id) = next {
            let document = self.documents.get(&id).cloned().unwrap_or_default();
            let is_denied = document.is_trashed
                || document.is_deleted
                || document.blocked.contains(principal)
                || self.suspended.contains(principal)
                || chain.len() > DOCUMENT_COUNT;
            next = document.parent.clone();
            chain.push((!is_denied).then_some((id, document))?);
        }
        Some(chain)
    }

    /// Lists `member` and each group above it, once for each path without a cycle.
    fn list_memberships(&self, member: &str, path: &Path) -> Vec<(String, Path)> {
        let mut found = vec![(member.to_owned(), path.clone())];
        for ((_, group), number) in self.edges.iter().filter(|((it, _), _)| it == member) {
            if !path.contains(number) && path.len() < GROUP_COUNT {
                found.extend(self.list_memberships(group, &[&path[..], &[*number]].concat()));
            }
        }
        found
    }

    fn add_access(&self, items: &mut Items, item: &str, document: &str, query: &DocumentQuery) {
        let principal = query.principal.to_string();
        let Some(chain) = self.find_chain(document, &principal) else { return };
        let is_under = |folder: &str| chain[1..].iter().any(|(id, _)| id == folder);
        if !query.under.as_ref().is_none_or(|folder| is_under(folder.as_str())) {
            return;
        }
        let mut grantees = self.list_memberships(&principal, &Path::new());
        grantees.push(("anyone".to_owned(), Path::new()));
        let (mut highest_role, mut paths) = (None, BTreeSet::new());
        for (depth, (_, ancestor)) in chain.iter().enumerate() {
            let link_count = if self.has_short_paths { depth } else { chain.len() };
            let links = Path::from_iter(chain[..link_count].iter().map(|(_, it)| it.link_number));
            for (grantee, edges) in &grantees {
                let Some(&(role, number)) = ancestor.grants.get(grantee) else { continue };
                highest_role = highest_role.max(Some(role));
                let is_shared = depth == 0 && (grantee != "anyone" || principal == "anyone");
                if role >= query.role && (is_shared || !query.is_shared) {
                    paths.insert([&links[..], edges, &[number]].concat());
                    let rootward_links = chain.iter().map(|(_, it)| it.link_number);
                    let root =
                        Path::from_iter([usize::MAX, depth].into_iter().chain(rootward_links));
                    paths.extend(self.has_root_paths.then_some(root));
                }
            }
            if ancestor.is_restricted {
                break;
            }
        }
        if !paths.is_empty() {
            items.insert(item.to_owned(), (highest_role, paths));
        }
    }

    pub(crate) fn list_items(&self, query: &ListingQuery) -> Items {
        let mut items = Items::new();
        match query {
            ListingQuery::Documents(query) => {
                self.documents.keys().for_each(|id| self.add_access(&mut items, id, id, query))
            }
            ListingQuery::Principals(query) => {
                // An account needs a path of its own, and then has the role of `anyone` too.
                let mut private = self.clone();
                private.documents.values_mut().for_each(|it| _ = it.grants.remove("anyone"));
                for principal in ["anyone", "user:u", "user:v"] {
                    let mut access = DocumentQuery::new(principal.parse().unwrap());
                    access.role = query.role;
                    let (id, mut all) = (query.document.as_str(), Items::new());
                    self.add_access(&mut all, principal, id, &access);
                    let model = if principal == "anyone" { self } else { &private };
                    model.add_access(&mut items, principal, id, &access);
                    items.entry(principal.to_owned()).and_modify(|it| it.0 = all[principal].0);
                }
            }
            ListingQuery::Children(parent) => {
                let documents = self.documents.iter();
                let children =
                    documents.filter(|it| it.1.parent.as_deref() == Some(parent.as_str()));
                items.extend(
                    children.map(|(id, it)| (id.clone(), (None, [vec![it.link_number]].into()))),
                );
            }
            ListingQuery::Grants(principal) => {
                for (id, document) in &self.documents {
                    let grant = document.stored_grants.get(&principal.to_string());
                    items.extend(grant.map(|role| (id.clone(), (Some(*role), BTreeSet::new()))));
                }
            }
            ListingQuery::Groups(member) => {
                for (group, path) in
                    self.list_memberships(&member.to_string(), &Path::new()).split_off(1)
                {
                    items.entry(group).or_default().1.insert(path);
                }
            }
        }
        items
    }
}

impl Document {
    fn apply_write(&mut self, words: &[&str], number: usize) {
        match words[0] {
            "grant" if !self.is_deleted => {
                self.stored_grants.insert(words[2].to_owned(), words[3].parse().unwrap());
            }
            "revoke" => _ = self.stored_grants.remove(words[2]),
            _ => {}
        }
        match words[0] {
            _ if self.is_deleted => {}
            "grant" if words.last() != Some(&"500") => {
                _ = self.grants.insert(words[2].to_owned(), (words[3].parse().unwrap(), number))
            }
            "grant" | "revoke" => _ = self.grants.remove(words[2]),
            "set-parent" | "restrict" | "clear-parent" => {
                self.parent = words.get(2).map(|parent| (*parent).to_owned());
                (self.is_restricted, self.link_number) = (words[0] == "restrict", number);
            }
            "trash" => self.is_trashed = true,
            "untrash" => (self.is_trashed, self.link_number) = (false, number),
            "block" => _ = self.blocked.insert(words[2].to_owned()),
            "unblock" => _ = self.blocked.remove(words[2]),
            "delete" => *self = Self { is_deleted: true, ..Self::default() },
            verb => panic!("unknown write {verb:?}"),
        }
    }
}
