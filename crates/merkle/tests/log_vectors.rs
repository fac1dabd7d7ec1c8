//! The log tree verifiers against published RFC 6962 test vectors.
//!
//! `FRESHLEDGER_RFC6962_VECTORS` names a directory with the `inclusion` and `consistency`
//! directories of JSON vectors from `testdata` in transparency-dev/merkle.
//!
//! A vector with a hash that is not 32 bytes long cannot apply, because `Hash` cannot represent
//! it. The tests print the name of each.

use std::path::{Path, PathBuf};

use base64::prelude::*;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{ProofError, verify_consistency, verify_inclusion};
use serde_json::Value;

const DIRECTORY_VARIABLE: &str = "FRESHLEDGER_RFC6962_VECTORS";

fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    path.read_dir().unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

fn decode_hash(value: &Value) -> Option<Hash> {
    BASE64_STANDARD.decode(value.as_str()?).unwrap().try_into().ok()
}

fn decode_proof(value: &Value) -> Option<Vec<Hash>> {
    value.as_array().into_iter().flatten().map(decode_hash).collect()
}

/// `verify` returns `None` for a vector that cannot apply. Such a vector must expect an error, or
/// be listed in `inapplicable_valid_names`.
fn check_vectors(
    kind: &str,
    inapplicable_valid_names: &[&str],
    verify: impl Fn(&Value) -> Option<Result<(), ProofError>>,
) {
    let directory = std::env::var(DIRECTORY_VARIABLE).expect(DIRECTORY_VARIABLE);
    let mut checked_count = 0;
    for path in list_files(&Path::new(&directory).join(kind)) {
        let vector: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        let expects_error = vector["wantErr"].as_bool().unwrap();
        if let Some(result) = verify(&vector) {
            assert_eq!(result.is_err(), expects_error, "{path:?}: {result:?}");
            checked_count += 1;
        } else {
            eprintln!("{path:?} cannot apply: a hash is not 32 bytes long");
            let is_listed = inapplicable_valid_names.iter().any(|name| path.ends_with(name));
            assert!(expects_error || is_listed, "{path:?}");
        }
    }
    eprintln!("{checked_count} {kind} vectors passed");
    assert!(checked_count > 0);
}

#[test]
#[ignore = "needs the vectors that FRESHLEDGER_RFC6962_VECTORS names"]
fn inclusion_vectors_pass() {
    check_vectors("inclusion", &[], |vector| {
        Some(verify_inclusion(
            &decode_hash(&vector["leafHash"])?,
            vector["leafIdx"].as_u64().unwrap(),
            vector["treeSize"].as_u64().unwrap(),
            &decode_proof(&vector["proof"])?,
            &decode_hash(&vector["root"])?,
        ))
    });
}

#[test]
#[ignore = "needs the vectors that FRESHLEDGER_RFC6962_VECTORS names"]
fn consistency_vectors_pass() {
    check_vectors("consistency", &["sizes-are-equal-one-and-proof-is-empty.json"], |vector| {
        Some(verify_consistency(
            vector["size1"].as_u64().unwrap(),
            &decode_hash(&vector["root1"])?,
            vector["size2"].as_u64().unwrap(),
            &decode_hash(&vector["root2"])?,
            &decode_proof(&vector["proof"])?,
        ))
    });
}
