//! The identity that a start selects after a crash at each step of a retirement.

use freshledger_protocol::{Epoch, IDENTITY_ID_STEP, Member, Replacement, ShardMask};
use freshledger_transport::PrivateKey;

use super::*;

const HOST: u32 = 1;
const SECOND_ID: u32 = HOST + IDENTITY_ID_STEP;
const THIRD_ID: u32 = HOST + 2 * IDENTITY_ID_STEP;

fn build_member(id: u32) -> Member {
    let (zone, address, peer_address) = Default::default();
    let public_key = PrivateKey::generate().to_public_key();
    Member { id: NodeId(id), public_key, zone, address, peer_address }
}

/// Returns a cell in which each of `ids` has succeeded the one before it.
fn build_cell(ids: &[u32]) -> Cell {
    let replacements = ids.array_windows().map(|[retired, successor]| Replacement {
        retired: build_member(*retired),
        successor: NodeId(*successor),
    });
    Cell {
        epoch: Epoch(ids.len() as u64),
        shards: ShardMask(1),
        members: vec![build_member(ids[ids.len() - 1])],
        replacements: replacements.collect(),
    }
}

/// Installs a founding voter with two further identities in `directory`.
fn install_host(directory: &Path) -> NodeConfig {
    let root_key = PrivateKey::generate();
    let root_public_key = toml::Value::try_from(root_key.to_public_key()).unwrap();
    let table = toml::toml! {
        id = HOST
        root_public_key = root_public_key
        manifest_file = "manifest"
        signing_key_file = SIGNING_KEY_FILE
        tls_identity_file = TLS_IDENTITY_FILE
        data_directory = "data"
        runtime_directory = "runtime"
        listen_address = "127.0.0.1:1"
        peer_listen_address = "127.0.0.1:2"
        metrics_listen_address = "127.0.0.1:3"
    };
    fs::write(directory.join("node.toml"), table.to_string()).unwrap();
    let config = NodeConfig::load(&directory.join("node.toml")).unwrap();
    let later_configs = [SECOND_ID, THIRD_ID].map(|id| configure_identity(&config, NodeId(id)));
    for NodeConfig { id, signing_key_file, tls_identity_file, .. } in &later_configs {
        fs::create_dir_all(tls_identity_file.parent().unwrap()).unwrap();
        let cluster_id = root_key.to_public_key().to_cluster_id();
        let identity = Identity { cluster_id, member: build_member(id.0) };
        let path = signing_key_file.as_ref().unwrap().with_file_name(IDENTITY_FILE);
        Signed::new(identity, &root_key.to_signing_key()).save(&path).unwrap();
    }
    for config in later_configs.iter().chain([&config]) {
        fs::write(config.signing_key_file.as_ref().unwrap(), "").unwrap();
        fs::write(&config.tls_identity_file, "").unwrap();
    }
    config
}

fn select_id(config: &NodeConfig, history: &[u32]) -> Result<u32, FileError> {
    select_identity(config, Some(&build_cell(history))).map(|(config, _)| config.id.0)
}

#[test]
fn identity_ends_only_when_it_is_retired_and_its_signing_key_is_gone() {
    let directory = tempfile::tempdir().unwrap();
    let config = install_host(directory.path());
    assert_eq!(select_id(&config, &[HOST, 6]), Ok(HOST), "a retired member may still vote");
    fs::remove_file(config.signing_key_file.as_ref().unwrap()).unwrap();
    assert_eq!(select_id(&config, &[HOST]), Ok(HOST), "a member must keep its WAL");
    assert!(config.tls_identity_file.exists());
    assert_eq!(select_id(&config, &[HOST, 6]), Ok(SECOND_ID));
    assert!(!config.tls_identity_file.exists());
}

#[test]
fn restored_keys_of_earlier_identities_are_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let config = install_host(directory.path());
    assert_eq!(select_id(&config, &[HOST, 6, SECOND_ID, 7, THIRD_ID]), Ok(THIRD_ID));
    assert!(!config.signing_key_file.as_ref().unwrap().exists());
    assert_eq!(list_identity_ids(&config), Ok(vec![NodeId(THIRD_ID)]));
}

#[test]
fn host_without_an_unused_identity_does_not_start() {
    let directory = tempfile::tempdir().unwrap();
    let config = install_host(directory.path());
    delete_identity(&configure_identity(&config, NodeId(THIRD_ID))).unwrap();
    let error = select_id(&config, &[HOST, 6, THIRD_ID, 7]).unwrap_err();
    assert!(error.reason.contains("has no unused identity"), "{error}");
}
