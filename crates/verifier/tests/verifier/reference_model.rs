//! A naive model of the access rules over whole states, and random writes for it.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::{ANCESTORS_MAX, GROUP_LEVELS_MAX};
use freshledger_protocol::{ObjectStatus, Role};
use freshledger_verifier::{DecidingGrant, Decision};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub(crate) const DOCUMENTS: [&str; 5] = ["d0", "d1", "d2", "d3", "d4"];
pub(crate) const USERS: [&str; 2] = ["user:u", "user:v"];
pub(crate) const GROUPS: [&str; 5] = ["g0", "g1", "g2", "g3", "g4"];
/// The time of every clock. Entries expire shortly before it, shortly after it, or never.
pub(crate) const NOW_MS: u64 = 100;

#[derive(Debug, Clone, Default)]
pub(crate) struct Model {
    parents: BTreeMap<String, String>,
    /// Of documents and accounts.
    statuses: BTreeMap<String, ObjectStatus>,
    /// The unexpired grants, by document and grantee.
    grants: BTreeMap<(String, String), Role>,
    /// The unexpired memberships, as pairs of `group:ID` and a member.
    memberships: BTreeSet<(String, String)>,
    /// Pairs of a document and an account.
    blocks: BTreeSet<(String, String)>,
    restricted_documents: BTreeSet<String>,
}

impl Model {
    /// Applies one write of a [script](crate::ledger::TestLedger::apply_script).
    pub(crate) fn apply_write(&mut self, write: &str) {
        let words = Vec::from_iter(write.split_whitespace());
        let (object, target) = (words[1].to_owned(), words.get(2).unwrap_or(&"").to_string());
        let is_expired = words.last().unwrap().parse().is_ok_and(|ms: u64| ms <= NOW_MS);
        if self.get_status(&object) == ObjectStatus::Deleted {
            return;
        }
        if matches!(words[0], "set-parent" | "clear-parent" | "delete") {
            self.restricted_documents.remove(&object);
        }
        match words[0] {
            "grant" if !is_expired => {
                self.grants.insert((object, target), words[3].parse().unwrap());
            }
            "grant" | "revoke" => _ = self.grants.remove(&(object, target)),
            "add" | "join" if !is_expired => {
                _ = self.memberships.insert((format!("group:{object}"), target))
            }
            "add" | "join" | "remove" => {
                _ = self.memberships.remove(&(format!("group:{object}"), target))
            }
            "set-parent" => _ = self.parents.insert(object, target),
            "restrict" => {
                self.restricted_documents.insert(object.clone());
                self.parents.insert(object, target);
            }
            "block" => _ = self.blocks.insert((object, target)),
            "unblock" => _ = self.blocks.remove(&(object, target)),
            "clear-parent" => _ = self.parents.remove(&object),
            "trash" => _ = self.statuses.insert(object, ObjectStatus::Trashed),
            "suspend" => _ = self.statuses.insert(object, ObjectStatus::Suspended),
            "untrash" | "resume" => _ = self.statuses.remove(&object),
            "delete" | "delete-account" => {
                self.parents.remove(&object);
                self.statuses.insert(object, ObjectStatus::Deleted);
            }
            verb => panic!("unknown write {verb:?}"),
        }
    }

    fn get_status(&self, object: &str) -> ObjectStatus {
        self.statuses.get(object).copied().unwrap_or_default()
    }

    /// Lists `document` and its ancestors, up to the first that is too many.
    fn list_chain<'a>(&'a self, document: &'a str) -> Vec<&'a str> {
        let find_parent = |child: &&str| self.parents.get(*child).map(String::as_str);
        std::iter::successors(Some(document), find_parent).take(ANCESTORS_MAX + 2).collect()
    }

    pub(crate) fn has_valid_chain(&self, document: &str) -> bool {
        self.list_chain(document).len() <= ANCESTORS_MAX + 1
    }

    /// Returns whether `document` or an ancestor has `status`.
    pub(crate) fn inherits_status(&self, document: &str, status: ObjectStatus) -> bool {
        self.list_chain(document).iter().any(|id| self.get_status(id) == status)
    }

    pub(crate) fn is_member(&self, group: &str, user: &str) -> bool {
        self.get_status(user) == ObjectStatus::Active
            && self.has_path(group, user, GROUP_LEVELS_MAX)
    }

    fn has_path(&self, group: &str, user: &str, edge_count_max: usize) -> bool {
        let mut level = BTreeSet::from([group]);
        (0..edge_count_max).any(|_| {
            let edges = self.memberships.iter().filter(|(group, _)| level.contains(group.as_str()));
            level = edges.map(|(_, member)| member.as_str()).collect();
            level.contains(user)
        })
    }

    pub(crate) fn is_blocked(&self, document: &str, user: &str) -> bool {
        self.list_chain(document)
            .iter()
            .any(|id| self.blocks.contains(&(id.to_string(), user.into())))
    }

    /// Lists the role of each grant that applies to `user`, or would outside the trash.
    pub(crate) fn list_roles(&self, document: &str, user: &str) -> BTreeSet<Role> {
        self.list_grants(document, user).into_iter().map(|(.., role)| role).collect()
    }

    /// Lists those grants, each with its document and its grantee.
    pub(crate) fn list_grants(&self, document: &str, user: &str) -> BTreeSet<(&str, &str, Role)> {
        let mut chain = self.list_chain(document);
        let restriction = chain.iter().position(|id| self.restricted_documents.contains(*id));
        chain.truncate(restriction.map_or(usize::MAX, |depth| depth + 1));
        let has_access = self.has_valid_chain(document)
            && self.get_status(user) == ObjectStatus::Active
            && !self.is_blocked(document, user);
        let grants = self.grants.iter().filter(|((holder, grantee), _)| {
            has_access
                && chain.contains(&holder.as_str())
                && (grantee == user || grantee == "anyone" || self.is_member(grantee, user))
        });
        grants.map(|((holder, grantee), role)| (holder.as_str(), grantee.as_str(), *role)).collect()
    }

    /// Returns whether every record that `grant` names exists.
    pub(crate) fn has_explained_path(
        &self,
        document: &str,
        user: &str,
        grant: &DecidingGrant,
    ) -> bool {
        let folders = grant.via_folders.iter().chain(&grant.inherited_from);
        let folders = Vec::from_iter([document].into_iter().chain(folders.map(|id| id.as_str())));
        let groups =
            [&grant.principal].into_iter().chain(&grant.via_groups).map(|it| it.to_string());
        let principals = Vec::from_iter(groups.chain([user.to_owned()]));
        let has_edge =
            |pair: &[String]| self.memberships.contains(&(pair[0].clone(), pair[1].clone()));
        self.list_chain(document).starts_with(&folders)
            && self.list_grants(document, user).contains(&(
                folders[folders.len() - 1],
                &principals[0],
                grant.role,
            ))
            && (!principals[0].starts_with("group:")
                || principals[0] == user
                || principals.windows(2).all(has_edge))
    }

    pub(crate) fn compute_decision(&self, document: &str, user: &str) -> Decision {
        if !self.has_valid_chain(document) {
            Decision::Denied
        } else if self.inherits_status(document, ObjectStatus::Deleted) {
            Decision::Deleted
        } else if self.inherits_status(document, ObjectStatus::Trashed) {
            Decision::Trashed
        } else {
            self.list_roles(document, user).pop_last().map_or(Decision::Denied, Decision::Allowed)
        }
    }
}

pub(crate) fn generate_write(rng: &mut StdRng) -> String {
    let [document, user, group] =
        [&DOCUMENTS[..], &USERS, &GROUPS].map(|ids| *ids.choose(rng).unwrap());
    let parent = DOCUMENTS.into_iter().filter(|parent| *parent != document).collect::<Vec<_>>();
    let group_principal = format!("group:{group}");
    let grantee = *[user, "anyone", &group_principal, &group_principal].choose(rng).unwrap();
    let expiry = match rng.random_range(0..8) {
        offset @ ..2 => (NOW_MS + offset).to_string(),
        _ => String::new(),
    };
    let subgroup = GROUPS.into_iter().filter(|subgroup| *subgroup != group).collect::<Vec<_>>();
    let subgroup = subgroup.choose(rng).unwrap();
    match rng.random_range(0..136) {
        ..25 => format!("grant {document} {grantee} {} {expiry}", Role::ALL.choose(rng).unwrap()),
        25..35 => format!("revoke {document} {grantee}"),
        35..50 => format!("join {group} {user} {expiry}"),
        50..56 => format!("remove {group} {user}"),
        56..72 => format!("set-parent {document} {}", parent.choose(rng).unwrap()),
        72..80 => format!("clear-parent {document}"),
        80..83 => format!("trash {document}"),
        83..90 => format!("untrash {document}"),
        90..93 => format!("suspend {user}"),
        93..98 => format!("resume {user}"),
        98 => format!("delete {document}"),
        99 => format!("delete-account {user}"),
        100..118 => format!("join {group} group:{subgroup} {expiry}"),
        118..123 => format!("remove {group} group:{subgroup}"),
        123..128 => format!("restrict {document} {}", parent.choose(rng).unwrap()),
        128..131 => format!("block {document} {user}"),
        _ => format!("unblock {document} {user}"),
    }
}
