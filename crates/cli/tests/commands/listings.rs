//! Listings of several batches.

use std::sync::atomic::{AtomicBool, Ordering};

use freshledger_protocol::{GroupChange, Identifier, Principal, WriteBody};

use crate::support::{TestCluster, list_field};

const INITIAL_COUNT: usize = 40_000;

fn build_addition(members: std::ops::Range<usize>) -> WriteBody {
    let build_user = |index| format!("user:{index:06}").parse::<Principal>().unwrap();
    let changes = members.map(build_user).map(GroupChange::Add).collect();
    WriteBody::Group { group: Identifier::parse("group", "all").unwrap(), changes }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_listing_has_one_version_while_members_are_added() {
    let cluster = TestCluster::start_one_shard();
    let client = cluster.open_client().await;
    cluster.run_successfully("delete-account user:039999");
    let mut last_index = 0;
    for start in (0..INITIAL_COUNT).step_by(1_000) {
        last_index = client.write(build_addition(start..start + 1_000)).await.unwrap().leaf_index;
    }
    let (runtime, is_stopped) = (tokio::runtime::Handle::current(), AtomicBool::new(false));
    let (receipts, output) = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let members = (INITIAL_COUNT..).take_while(|_| !is_stopped.load(Ordering::SeqCst));
            let add_member = |it| runtime.block_on(client.write(build_addition(it..it + 1)));
            Vec::from_iter(members.map(|member| add_member(member).unwrap()))
        });
        let output = cluster.run_json("group list group:all");
        is_stopped.store(true, Ordering::SeqCst);
        (writer.join().unwrap(), output)
    });
    let listing = output.expect_json(0);
    let version = listing["version"].as_u64().filter(|version| *version >= last_index).unwrap();
    let count = INITIAL_COUNT + receipts.iter().filter(|it| it.leaf_index <= version).count();
    let principals = list_field(&listing["entries"], "principal").into_iter();
    assert!(
        principals.map(|it| it.as_str().unwrap()).eq((0..count).map(|it| format!("user:{it:06}")))
    );
    let is_deleted = list_field(&listing["entries"], "is_deleted").into_iter().map(|it| it == true);
    assert!(is_deleted.eq((0..count).map(|index| index == 39_999)));
    assert_eq!([&listing["status"], &listing["target"]], ["active", "known"]);

    let text = cluster.run_command("group list group:all --timeout 2m").expect_code(0).stdout;
    let (lines, count) = (Vec::from_iter(text.lines()), INITIAL_COUNT + receipts.len());
    assert!(lines[0].ends_with(&format!("entries: {count}")), "{}", lines[0]);
    assert_eq!(lines.len(), count + 1);
    assert_eq!(
        [lines[1], lines[40_000]],
        ["user:000000  member", "user:039999  member  account deleted"]
    );
}
