//! What a learner accepts from one voter.

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardMask, decode, encode};

use super::cluster::{Cluster, build_member};
use crate::Output;
use crate::consensus::Startup;
use crate::consensus::learners::Follower;

const LEARNER: NodeId = NodeId(6);

fn start_learner(cluster: &Cluster) -> Follower {
    let voter = cluster.build_startup(1);
    let startup = Startup {
        node: LEARNER,
        signing_key: (),
        root_key: voter.root_key,
        manifest: voter.manifest,
        cell_index: Some(0),
        tuning: voter.tuning,
        seed: voter.seed,
        now: voter.now,
        wal: Default::default(),
        next_wal_sequence: 1,
        checkpoints: voter.checkpoints,
        mark: None,
        is_vouched: false,
    };
    Follower::new(startup, build_member(LEARNER.0).zone).unwrap()
}

#[test]
fn greeting_of_a_learner_omits_a_statement_that_its_signer_sent() {
    let mut cluster = Cluster::start();
    cluster.wait_until(|cluster| cluster.driver(1).build_greeting().statement.is_some());
    let (mut learner, mut outputs) = (start_learner(&cluster), Vec::new());
    let voter = cluster.driver_mut(1);
    let statement = voter.build_greeting().statement.unwrap();
    // Any reply to a round carries the sizes. Its fields are private to certification.
    let reply = encode(&([0_u8; 32], Err::<(), _>((ShardMask::EMPTY, Refusal::Lagging))));
    voter.send_delegation_reply(LEARNER, decode(&reply).unwrap());
    voter.flush_learners(&mut outputs);
    let [Output::Send { frame, .. }] = &outputs[..] else { panic!("expected one frame") };

    for (sender, expected) in [(NodeId(1), Some(&statement)), (statement.signer, None)] {
        learner.handle_frame(sender, frame).unwrap();
        assert_eq!(learner.build_greeting().statement.as_ref(), expected, "sender is {sender}");
    }
}
