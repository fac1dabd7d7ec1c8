//! Parents, expiries, suspensions and actors on real nodes.

use freshledger_client::{Decision, Error};
use freshledger_protocol::{DocumentChange, Identifier, Principal, Role, WriteBody};
use serde_json::{Value, json};

use crate::support::{
    Output, TestCluster, build_command, collect_output, compile_library, list_field,
};

fn build_id(text: impl ToString) -> Identifier {
    Identifier::parse("id", text.to_string()).unwrap()
}

/// Runs `check` with a saved proof, and returns the output of `verify`.
fn verify_saved_check(cluster: &TestCluster, arguments: &str, expected_code: i32) -> Value {
    let result = cluster
        .run_json(&format!("check {arguments} --save-proof proof"))
        .expect_json(expected_code);
    cluster.run_successfully(&format!("verify proof --nonce {}", result["nonce"].as_str().unwrap()))
}

#[test]
fn decision_only_states_its_role_and_no_highest_one() {
    let cluster = TestCluster::start();
    cluster
        .run_script("set-parent plan team; grant plan user:ann viewer; grant team anyone editor");
    for (role, expected_code, expected) in [
        ("viewer", 0, json!("user:ann")),
        ("editor", 0, json!("anyone")),
        ("owner", 1, Value::Null),
    ] {
        let arguments = format!("plan user:ann --role {role} --decision-only");
        let direct = cluster.run_json(&format!("check {arguments}")).expect_json(expected_code);
        for result in [verify_saved_check(&cluster, &arguments, expected_code), direct] {
            assert_eq!(result["decision"], ["allowed", "denied"][expected_code as usize]);
            assert_eq!(result["grant"]["principal"], expected, "{role}");
            assert_eq!([&result["sufficient_role"], &result["role"]], [&json!(role), &Value::Null]);
        }
    }
}

#[tokio::test]
async fn document_inherits_roles_and_status_from_its_folders() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "set-parent team root; set-parent plan team --actor user:admin; grant root group:staff editor; \
         group add group:staff user:ann; grant plan user:bob viewer",
    );
    let grant = json!({ "principal": "group:staff", "role": "editor", "inherited_from": "root", "via_folders": ["team"], "expires_at": null });
    assert_eq!(cluster.run_successfully("check plan user:ann")["grant"], grant);
    assert_eq!(verify_saved_check(&cluster, "plan user:ann", 0)["grant"], grant);
    for parent in ["root", "plan"] {
        cluster
            .run_command(&format!("set-parent root {parent} --timeout 2m"))
            .expect_error(2, "cycle");
    }
    assert_eq!(cluster.run_json("revoke-all plan").expect_json(1)["error"], "inherited_access");
    assert_eq!(cluster.check_access("plan user:bob"), "denied");
    assert_eq!(cluster.run_successfully("revoke-all plan --keep-inherited")["parent"], "team");
    assert_eq!(cluster.run_successfully("acl plan")["parent"], "team");

    cluster.run_successfully("trash team");
    let result = cluster.run_json("check plan user:ann").expect_json(1);
    assert_eq!(
        ["decision", "ancestor", "role_if_untrashed"].map(|it| &result[it]),
        ["trashed", "team", "editor"]
    );
    cluster.run_successfully("delete root");
    let status = cluster.run_successfully("document-status plan");
    assert_eq!(["status", "ancestor", "parent"].map(|it| &status[it]), ["deleted", "root", "team"]);
    cluster.run_successfully("clear-parent plan --override-deletion --config admin.toml");
    assert_eq!(cluster.check_access("plan user:ann"), "denied");

    let history = cluster.run_successfully("history plan");
    let entry =
        history["entries"].as_array().unwrap().iter().find(|it| it["actor"] == "user:admin");
    assert_eq!(entry.unwrap()["changes"], json!([{ "action": "set_parent", "parent": "team" }]));
    let changes = cluster.run_command("changes --timeout 2m").expect_code(0).stdout;
    assert!(changes.contains("set-parent team (actor user:admin)"), "{changes}");

    // Each move of a batch is validated against the earlier ones.
    let build_move = |(child, parent)| WriteBody::Document {
        document: build_id(child),
        changes: vec![DocumentChange::for_parent(Some(build_id(parent)))],
    };
    let moves =
        (1..=101).map(|index| (index, index - 1)).chain([(0, 3)]).map(|it| build_move(it).into());
    let results = cluster.open_client().await.write_many(moves.collect()).await;
    assert!(results[..100].iter().all(Result::is_ok), "{results:?}");
    for (result, expected) in results[100..].iter().zip(["100 ancestors", "cycle"]) {
        assert!(
            matches!(result, Err(Error::InvalidInput(it)) if it.reason.contains(expected)),
            "{result:?}"
        );
    }
    cluster.run_script("grant 0 anyone viewer; audit");
    let restored = cluster.open_client().await.restore(&[(build_id(100), Principal::Anyone)]).await;
    assert_eq!(restored.checks[0].as_ref().unwrap().decision, Decision::Allowed(Role::Viewer));
}

pub(crate) fn run_with_shifted_clock(
    cluster: &TestCluster,
    shift_seconds: i64,
    arguments: &str,
) -> Output {
    let mut command = build_command(cluster.path(), &format!("{arguments} --timeout 2m"));
    command.env("LD_PRELOAD", cluster.path().join("shifted_clock.so"));
    collect_output(command.env("CLOCK_SHIFT_SECONDS", shift_seconds.to_string()))
}

#[test]
fn expiry_follows_the_later_clock_and_a_wrong_clock_causes_a_warning() {
    let cluster = TestCluster::start();
    compile_library(&cluster, "shifted_clock");
    cluster.run_script(
        "grant plan user:ann editor --expires 0s; grant plan user:bob editor --expires 30d; \
         grant plan group:staff viewer; group add group:staff user:eve --expires 0s; \
         grant plan link:0123456789abcdef viewer --expires 2999-01-01T02:00:00+02:00",
    );
    let year_seconds = 365 * 86_400;
    for arguments in ["check plan user:ann", "check plan user:eve"] {
        let output =
            run_with_shifted_clock(&cluster, -year_seconds, arguments).expect_error(1, "behind");
        assert!(output.stdout.contains("has expired"), "{output:?}");
    }
    run_with_shifted_clock(&cluster, -year_seconds, "group check group:staff user:eve")
        .expect_code(1);
    run_with_shifted_clock(&cluster, -year_seconds, "check plan user:bob").expect_code(0);
    run_with_shifted_clock(&cluster, year_seconds, "check plan user:bob")
        .expect_error(1, "ahead of");
    run_with_shifted_clock(&cluster, year_seconds, "check plan user:bob --save-proof proof")
        .expect_error(3, "clock");
    assert_eq!(cluster.run_json("check plan user:bob").expect_code(0).stderr, "");
    assert_eq!(verify_saved_check(&cluster, "plan user:ann", 1)["reason"], "expired");
    assert_eq!(verify_saved_check(&cluster, "plan user:bob", 0)["format_version"], 4);

    let acl = cluster.run_successfully("acl plan");
    let link = &acl["entries"][2];
    assert_eq!(link["expires_at"], "2999-01-01T00:00:00Z");
    let arguments =
        format!("grant plan {} editor --timeout 2m", link["principal"].as_str().unwrap());
    cluster.run_command(&arguments).expect_error(2, "has an expiry");
    for text in ["30", "2030-01-31", "2030-01-31T12:00:00", "9000y"] {
        cluster
            .run_command(&format!("grant plan anyone viewer --expires {text}"))
            .expect_error(2, "--expires");
    }
    cluster.run_script("grant plan user:ann editor; check plan user:ann; audit");
}

#[tokio::test]
async fn suspension_denies_until_the_resumption_before_and_after_the_filter_is_active() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant plan user:ann owner; grant plan user:bob owner; suspend-account user:ann; \
         heads --save cursor; suspend-account user:bob --actor service:hr",
    );
    let client = cluster.open_client().await;
    client.check(&build_id("plan"), &"user:other".parse().unwrap()).await.unwrap();
    assert_eq!(
        list_field(&cluster.run_successfully("acl plan")["entries"], "is_suspended"),
        [true, true]
    );
    cluster.write_file("documents", "plan\n");
    assert_eq!(
        cluster.run_successfully("reconcile documents --since cursor")["deleted_accounts"],
        json!([])
    );
    for user in ["user:ann", "user:bob"] {
        let run_check = async || {
            client.check(&build_id("plan"), &user.parse().unwrap()).await.unwrap().decision
        };
        assert_eq!(run_check().await, Decision::Denied);
        assert_eq!(
            cluster.run_successfully(&format!("account-status {user}"))["status"],
            "suspended"
        );
        cluster.run_successfully(&format!("resume-account {user}"));
        assert_eq!(run_check().await, Decision::Allowed(Role::Owner));
    }
    cluster.run_script("delete-account user:bob; audit");
    cluster
        .run_command("resume-account user:bob --timeout 2m")
        .expect_error(1, "the account is deleted");
}

#[test]
fn commands_show_the_actors_of_accounts_and_groups_and_warn_of_an_unusable_parent() {
    let cluster = TestCluster::start_one_shard();
    for (write, read) in [
        ("suspend-account user:ann", "account-history user:ann"),
        ("group add group:staff user:ann", "group history group:staff"),
    ] {
        cluster.run_successfully(&format!("{write} --actor user:admin"));
        assert_eq!(list_field(&cluster.run_successfully(read)["entries"], "actor"), ["user:admin"]);
    }
    cluster.run_script("trash bin; delete gone; grant team anyone viewer");
    for (command, expected) in [
        ("set-parent plan taem", Some("the parent taem has no record")),
        (
            "set-parent note gone --override-deletion --config admin.toml",
            Some("the parent gone is deleted"),
        ),
        ("set-parent plan bin", Some("the parent bin is in the trash")),
        ("untrash plan", Some("the parent bin is in the trash")),
        ("set-parent plan team", None),
    ] {
        let stderr = cluster.run_json(command).expect_code(0).stderr;
        assert!(expected.map_or(stderr.is_empty(), |text| stderr.contains(text)), "{stderr}");
    }
    let help = cluster.run_command("import --help").expect_code(0).stdout;
    assert!(help.starts_with("Load grants"), "{help}");
}
