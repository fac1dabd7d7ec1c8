//! Unknown targets, printed ids and link tokens.

use std::process::Command;

use crate::support::{PROGRAM, TestCluster, build_command, collect_output, list_field};

fn run_for_text(cluster: &TestCluster, arguments: &str) -> String {
    cluster.run_command(&format!("{arguments} --timeout 2m")).expect_code(0).stdout
}

#[test]
fn unknown_target_is_reported_in_text_and_json() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:1 owner; grant plan user:2 owner");
    cluster.run_script("group add group:staff user:1; group add group:staff user:2");
    for (template, expected_text, expected_target) in [
        ("delete user:#", "no record of user:1; no account was deleted", "unknown_document"),
        ("trash a#", "unknown document", "unknown_document"),
        ("untrash b#", "unknown document", "unknown_document"),
        ("revoke c# user:1", "unknown document", "unknown_document"),
        ("grant e# anyone viewer", "new document: e1", "unknown_document"),
        ("group add group:e# user:1", "new group: group:e1", "unknown_group"),
        ("acl d#", "unknown document", "unknown_document"),
        ("document-status d#", "unknown document", "unknown_document"),
        ("revoke plan user:x#", "user:x1 had no grant on plan", "unknown_grant"),
        ("group remove group:g# user:1", "unknown group", "unknown_group"),
        ("group list group:h#", "unknown group", "unknown_group"),
        ("group remove group:staff user:x#", "unknown member", "unknown_member"),
        ("delete-account user:x#", "unknown whether user:x1 was in use", "untracked"),
        ("credential revoke 99# --dir .", "unknown credential", "unknown_credential"),
    ] {
        let text = run_for_text(&cluster, &template.replace('#', "1"));
        assert!(text.contains(expected_text), "{template}: {text}");
        assert_eq!(
            cluster.run_successfully(&template.replace('#', "2"))["target"],
            expected_target
        );
    }
    for template in [
        "revoke plan user:#",
        "group remove group:staff user:#",
        "delete a#",
        "acl plan",
        "credential revoke reader --dir .",
    ] {
        let text = run_for_text(&cluster, &template.replace('#', "1"));
        assert!(!text.contains("unknown"), "{template}: {text}");
        assert_eq!(cluster.run_successfully(&template.replace('#', "2"))["target"], "known");
    }
}

#[test]
fn printed_id_shows_every_character_and_can_be_pasted_into_a_shell() {
    let cluster = TestCluster::start_one_shard();
    for id in
        ["b ", "a  b", "b\u{200b}1", "b\u{a0}'\\\"", "b\u{e0041}", "zoe\u{308}", "o'b", "$HOME;*"]
    {
        let principal = format!("user:{id}");
        let mut grant = build_command(cluster.path(), "grant --timeout 2m plan");
        collect_output(grant.args([&principal, "owner"])).expect_code(0);
        let json = cluster.run_json("acl plan");
        assert!(!json.stdout.contains(['\u{200b}', '\u{a0}', '\u{e0041}']), "{json:?}");
        assert_eq!(list_field(&json.expect_json(0)["entries"], "principal"), [&*principal]);

        let acl = run_for_text(&cluster, "acl plan");
        let printed = acl.lines().nth(1).unwrap().strip_suffix("owner").unwrap().trim();
        assert!(printed.is_ascii(), "{printed:?}");
        for command in ["history plan", "changes"] {
            assert!(run_for_text(&cluster, command).contains(&format!("grant {printed} owner")));
        }
        let script =
            format!("\"$0\" revoke plan {printed} --config client.toml --timeout 2m --json");
        let mut shell = Command::new("bash");
        shell.args(["-c", &script, PROGRAM]).current_dir(cluster.path()).env("LC_ALL", "C");
        assert_eq!(collect_output(&mut shell).expect_json(0)["changed"], true, "{printed}");
    }
}

#[test]
fn reconcile_quotes_only_an_ambiguous_id() {
    let cluster = TestCluster::start_one_shard();
    for document in ["Q3 plan", "plan "] {
        collect_output(
            build_command(cluster.path(), "delete --exact-ids --timeout 2m").arg(document),
        )
        .expect_code(0);
    }
    cluster.write_file("documents", "Q3 plan\n\"plan \"\n");
    assert_eq!(
        run_for_text(&cluster, "reconcile documents"),
        "deleted\tQ3 plan\ndeleted\t'plan '\n"
    );
}

#[test]
fn short_link_token_is_neither_granted_nor_imported() {
    let cluster = TestCluster::start_one_shard();
    let short: freshledger_protocol::Principal = "link:1".parse().unwrap();
    for (link, expected_code) in
        [("link:1", 2), (&short.to_string(), 2), ("link:0123456789abcdef", 0)]
    {
        cluster.run_json(&format!("grant granted {link} viewer")).expect_code(expected_code);
        cluster.write_file("links.csv", format!("document,principal,role\nimported,{link},viewer"));
        cluster.run_json("import links.csv").expect_code(expected_code);
    }
    for document in ["granted", "imported"] {
        assert_eq!(cluster.check_access(&format!("{document} link:1")), "denied");
        assert_eq!(cluster.check_access(&format!("{document} link:0123456789abcdef")), "viewer");
    }
}

#[tokio::test]
async fn role_of_an_old_short_link_can_be_lowered_until_it_is_revoked() {
    use freshledger_protocol::{Identifier, LinkHash, Principal, Role};

    let cluster = TestCluster::start_one_shard();
    let [document, token] = ["plan", "1"].map(|id| Identifier::parse("id", id).unwrap());
    let link = Principal::Link(LinkHash::from_token(&token).assume_validated());
    cluster.open_client().await.grant(&document, &link, Role::Editor).await.unwrap();
    cluster.run_successfully("grant plan link:1 viewer");
    assert_eq!(cluster.check_access("plan link:1"), "viewer");
    cluster.run_successfully("revoke plan link:1");
    cluster.run_json("grant plan link:1 viewer").expect_error(2, "at least 16 bytes");
}

#[test]
fn revoke_all_refuses_a_timeout_that_cannot_cover_both_passes() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:3 owner");
    for command in ["revoke-all plan", "group remove-all group:staff"] {
        let mut command = build_command(cluster.path(), &format!("{command} --timeout 650ms"));
        collect_output(&mut command).expect_error(2, "expected more than 650ms");
    }
    assert_eq!(cluster.check_access("plan user:3"), "owner");
}

/// Runs the words of `template`, with `stray` in place of each `#`.
pub(crate) fn run_with_stray(
    cluster: &TestCluster,
    template: &str,
    stray: &str,
) -> crate::support::Output {
    let words = template.split(' ').map(|word| word.replace('#', stray));
    collect_output(build_command(cluster.path(), "--json").args(words).args(["--timeout", "2m"]))
}

#[test]
fn narrowing_is_refused_if_stray_characters_would_make_it_miss() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:3 owner; group add group:staff user:3");
    cluster.run_script("grant plan link:0123456789abcdef viewer; grant plan user:zo\u{eb} viewer");
    let narrowings = [
        "revoke plan user:3#",
        "revoke plan link:0123456789abcdef#",
        "revoke plan# user:3",
        "group remove group:staff user:3#",
        "group remove group:staff# user:3",
        "revoke-all plan#",
        "group remove-all group:staff#",
        "revoke-all plan --except user:3#",
        "group remove-all group:staff --except user:3#",
        "trash #plan",
        "delete plan#",
        "delete-account user:3#",
    ];
    for stray in [" ", "\u{a0}", "\u{200b}", "\u{feff} "] {
        for template in narrowings {
            let output =
                run_with_stray(&cluster, template, stray).expect_error(2, "nothing was written");
            assert!(!output.stderr.contains("0123456789abcdef"), "{output:?}");
            let names_option = output.stderr.contains("--exact-ids");
            assert_eq!(names_option, template.starts_with("delete-account"), "{output:?}");
        }
    }
    cluster.run_json("revoke plan user:zoe\u{308}").expect_error(2, "nothing was written");
    // The 4 setup writes and the `AddReverse` of `group add`.
    assert_eq!(cluster.run_successfully("heads")["heads"][0]["size"], 5);
}

#[test]
fn id_with_stray_characters_remains_revocable() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:3 owner; group add group:staff user:3");
    for template in [
        "grant plan user:3# viewer --exact-ids",
        "revoke plan user:3#",
        "grant plan link:0123456789abcdef# viewer --exact-ids",
        "revoke plan link:0123456789abcdef#",
        "group add group:staff user:3#",
        "group remove group:staff user:3#",
        "grant plan# user:3 viewer --exact-ids",
        "delete plan#",
        "delete-account user:3# --exact-ids",
    ] {
        assert_eq!(run_with_stray(&cluster, template, " ").expect_json(0)["changed"], true);
    }
    assert_eq!(cluster.check_access("plan user:3"), "owner");
}
