//! The hierarchy that fixtures hold from format 5 on, and its expected answers. Released fixtures
//! depend on these answers, so add a record only with a check that older fixtures skip.

use std::fs;

use serde_json::{Value, json};

use crate::support::{TestCluster, list_field};

const PAGED_LISTING: &str = "list-documents user:tina --under drive";
const PAGE_FILE: &str = "proofs/first-page.json";

/// The name of each saved proof, its command and exit code, and a field that `verify` must print.
const PROOFS: [(&str, &str, i32, &str, &str); 5] = [
    ("nested", "check moved user:tina", 0, "role", "viewer"),
    ("decision", "check moved user:tina --decision-only", 0, "decision", "allowed"),
    ("blocked", "check report user:ben", 1, "reason", "blocked"),
    ("restricted", "check vault user:tina", 1, "reason", "no_grant"),
    ("history", "history moved", 0, "document", "moved"),
];

/// Writes the part that release 0.3.0 can store, so that an upgrade has records to index.
pub(crate) fn write_folders_and_members(cluster: &TestCluster) {
    cluster.run_script(
        "grant drive group:company viewer; grant drive user:owen owner; grant vault user:vera editor; \
         set-parent folder drive; set-parent report folder; set-parent vault folder; \
         set-parent moved bin; set-parent discarded bin; group add group:alumni user:rita; \
         group add group:team user:tina; group add group:team user:ben; group add group:team user:ulf; \
         group add group:team user:sue; group add group:team user:dan; \
         suspend-account user:sue; delete-account user:dan",
    );
}

/// Completes [`write_folders_and_members`], and saves proofs and the first page of a listing.
pub(crate) fn write_hierarchy(cluster: &TestCluster) {
    cluster.run_script(
        "group add group:company group:division; \
         group add group:division group:team --expires 2999-01-01T00:00:00Z; \
         group add group:company group:alumni; group remove group:company group:alumni; \
         group add group:team user:rita; group remove group:team user:rita; \
         set-parent vault folder --no-inherit; set-parent moved folder; delete bin; \
         block folder user:ben; block report user:ulf; unblock report user:ulf; \
         suspend-account user:ulf; resume-account user:ulf; \
         grant report user:tina commenter --actor user:owen --require-role owner",
    );
    fs::create_dir(cluster.path().join("proofs")).unwrap();
    for (name, command, code, ..) in PROOFS {
        let output = cluster.run_json(&format!("{command} --save-proof proofs/{name}.json"));
        let nonce = output.expect_json(code)["nonce"].take();
        cluster.write_file(&format!("proofs/{name}.nonce"), nonce.as_str().unwrap());
    }
    let page = cluster.run_successfully(&format!("{PAGED_LISTING} --limit 1"));
    cluster.write_file(PAGE_FILE, page.to_string());
}

pub(crate) fn has_hierarchy(cluster: &TestCluster) -> bool {
    cluster.path().join(PAGE_FILE).exists()
}

/// Checks the decisions and listings of the client of `config_path`.
pub(crate) fn check_hierarchy(cluster: &TestCluster, config_path: &str) {
    for (arguments, field, expected) in [
        ("moved user:tina", "role", "viewer"),
        ("report user:tina", "role", "commenter"),
        ("report user:ulf", "role", "viewer"),
        ("drive user:ben", "role", "viewer"),
        ("vault user:vera", "role", "editor"),
        ("vault user:owen", "reason", "no_grant"),
        ("drive user:rita", "reason", "no_grant"),
        ("report user:ben", "reason", "blocked"),
        ("drive user:sue", "reason", "account_suspended"),
        ("drive user:dan", "reason", "account_deleted"),
        ("discarded user:owen", "decision", "deleted"),
    ] {
        let output = cluster.run_json(&format!("check {arguments} --config {config_path}"));
        assert_eq!(output.expect_json((field != "role").into())[field], expected, "{arguments}");
    }
    for (command, kind, expected) in [
        (PAGED_LISTING, "document", "folder moved report"),
        ("list-documents user:ben --shared", "document", "drive"),
        ("list-children folder", "document", "moved report vault"),
        ("list-principals report", "principal", "user:owen user:tina user:ulf"),
        ("list-groups user:tina", "group", "group:company group:division group:team"),
        ("list-groups user:rita", "group", "group:alumni"),
    ] {
        let page = cluster.run_successfully(&format!("{command} --config {config_path}"));
        assert_eq!(join_sorted_ids(&[page], kind), expected, "{command}");
    }
    cluster.run_json("set-parent discarded drive").expect_error(2, "deleted");
}

/// Verifies the saved proofs, and continues the listing from its saved page token.
pub(crate) fn check_saved_hierarchy_files(cluster: &TestCluster) {
    for (name, _, _, field, expected) in PROOFS {
        let nonce = cluster.read_file(&format!("proofs/{name}.nonce"));
        let arguments = format!("verify proofs/{name}.json --json --nonce {nonce}");
        assert_eq!(
            cluster.run_command(&arguments).expect_json(0)[field],
            json!(expected),
            "{name}"
        );
    }
    let first_page: Value = serde_json::from_str(&cluster.read_file(PAGE_FILE)).unwrap();
    let token = first_page["next_page_token"].as_str().unwrap();
    let last_page = cluster.run_successfully(&format!("{PAGED_LISTING} --page-token={token}"));
    assert_eq!(join_sorted_ids(&[first_page, last_page], "document"), "folder moved report");
}

fn join_sorted_ids(pages: &[Value], kind: &str) -> String {
    let ids = pages.iter().flat_map(|page| list_field(&page[format!("{kind}s")], kind));
    let mut ids = Vec::from_iter(ids.map(|id| id.as_str().unwrap()));
    ids.sort_unstable();
    ids.join(" ")
}
