//! A naive model of the access rules over whole states, and random writes for it.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{ObjectStatus, Role};
use freshledger_verifier::Decision;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub(crate) const DOCUMENTS: [&str; 5] = ["d0", "d1", "d2", "d3", "d4"];
pub(crate) const USERS: [&str; 2] = ["user:u", "user:v"];
pub(crate) const GROUPS: [&str; 3] = ["g0", "g1", "g2"];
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
        match words[0] {
            "grant" if !is_expired => {
                self.grants.insert((object, target), words[3].parse().unwrap());
            }
            "grant" | "revoke" => _ = self.grants.remove(&(object, target)),
            "add" if !is_expired => {
                _ = self.memberships.insert((format!("group:{object}"), target))
            }
            "add" | "remove" => _ = self.memberships.remove(&(format!("group:{object}"), target)),
            "set-parent" => _ = self.parents.insert(object, target),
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
            && self.memberships.contains(&(group.to_owned(), user.to_owned()))
    }

    /// Lists the role of each grant that applies to `user`, or would outside the trash.
    pub(crate) fn list_roles(&self, document: &str, user: &str) -> BTreeSet<Role> {
        let chain = self.list_chain(document);
        let grants = self.grants.iter().filter(|((holder, grantee), _)| {
            self.has_valid_chain(document)
                && chain.contains(&holder.as_str())
                && self.get_status(user) == ObjectStatus::Active
                && (grantee == user || grantee == "anyone" || self.is_member(grantee, user))
        });
        grants.map(|(_, role)| *role).collect()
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
    match rng.random_range(0..100) {
        ..25 => format!("grant {document} {grantee} {} {expiry}", Role::ALL.choose(rng).unwrap()),
        25..35 => format!("revoke {document} {grantee}"),
        35..50 => format!("add {group} {user} {expiry}"),
        50..56 => format!("remove {group} {user}"),
        56..72 => format!("set-parent {document} {}", parent.choose(rng).unwrap()),
        72..80 => format!("clear-parent {document}"),
        80..83 => format!("trash {document}"),
        83..90 => format!("untrash {document}"),
        90..93 => format!("suspend {user}"),
        93..98 => format!("resume {user}"),
        98 => format!("delete {document}"),
        _ => format!("delete-account {user}"),
    }
}
