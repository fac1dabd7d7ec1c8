//! Packs and unpacks the cluster directories that released versions wrote.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use freshledger_cluster::{ClusterDirectory, InitOptions, PortReservation};

use crate::support::{TestCluster, wait_until};

/// Serializes this program's tests, which could otherwise time out in `reserve_ports`.
/// A poisoned lock still excludes them.
static PORT_LOCK: Mutex<()> = Mutex::new(());

/// Issues certificates that outlast the tests, and the identities that a host lacks.
pub(crate) const RENEW_CERTIFICATES: &str = "cluster renew-certificates --dir . --validity 100y";

/// A directory of fixtures, relative to this crate.
pub(crate) struct Fixtures(pub(crate) &'static str);

impl Fixtures {
    /// Calls `check` with the stopped cluster of each fixture.
    pub(crate) fn check_released(&self, check: fn(TestCluster)) {
        let _guard = PORT_LOCK.lock();
        let paths = fs::read_dir(self.get_directory()).unwrap().map(|entry| entry.unwrap().path());
        let paths: Vec<_> = paths.filter(|path| !path.is_dir()).collect();
        assert!(!paths.is_empty());
        for path in paths {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            liblzma::copy_decode(File::open(path).unwrap(), &mut file).unwrap();
            check(unpack_cluster(file.path()));
        }
    }

    /// Checks the tar file that `write` creates, and saves it if `FRESHLEDGER_NEW_FIXTURE` is set.
    pub(crate) fn check_new(&self, write: fn(&Path), check: fn(TestCluster)) {
        let _guard = PORT_LOCK.lock();
        let file = tempfile::NamedTempFile::new().unwrap();
        write(file.path());
        check(unpack_cluster(file.path()));
        if let Ok(name) = std::env::var("FRESHLEDGER_NEW_FIXTURE") {
            let path = self.get_directory().join(format!("{name}.tar.xz"));
            assert!(!path.exists(), "{path:?} exists, and a fixture is never replaced");
            fs::create_dir_all(self.get_directory()).unwrap();
            // Level 9 has the largest dictionary, which lets the nodes' equal files share their bytes.
            fs::write(path, liblzma::encode_all(File::open(&file).unwrap(), 9).unwrap()).unwrap();
        }
    }

    fn get_directory(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(self.0)
    }
}

/// Creates a cluster on the fixtures' ports, with certificates that outlast the tests.
pub(crate) fn create_cluster(options: InitOptions) -> TestCluster {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports());
    let options = InitOptions { base_port: ports.base_port(), ..options };
    ClusterDirectory::init(directory.path(), options).unwrap();
    let cluster = TestCluster::adopt(directory, ports);
    cluster.run_command(RENEW_CERTIFICATES).expect_code(0);
    cluster
}

pub(crate) fn start_cluster(options: InitOptions) -> TestCluster {
    let cluster = create_cluster(options);
    cluster.start_stopped_nodes().unwrap();
    cluster
}

/// Writes the directory of a stopped cluster to `path`, without logs and `excluded_patterns`.
pub(crate) fn pack_cluster(cluster: &TestCluster, path: &Path, excluded_patterns: &[&str]) {
    // Added hosts and successors begin with certificates of the default validity.
    cluster.run_command(RENEW_CERTIFICATES).expect_code(0);
    let excludes = String::from_iter(excluded_patterns.iter().map(|it| format!("--exclude={it} ")));
    let options = "--create --numeric-owner --owner=0 --group=0 --exclude=node.log";
    run_tar(&format!("{options} {excludes}--file"), path, cluster.path());
}

fn unpack_cluster(path: &Path) -> TestCluster {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports());
    run_tar("--extract --file", path, directory.path());
    TestCluster::adopt(directory, ports)
}

/// A signed manifest fixes the addresses, so all fixtures use the same ports, one at a time.
fn reserve_ports() -> PortReservation {
    let mut ports = None;
    wait_until(|| {
        ports = PortReservation::reserve_fixed_block();
        ports.is_some()
    });
    ports.unwrap()
}

fn run_tar(options: &str, archive_path: &Path, directory: &Path) {
    let mut command = Command::new("tar");
    command.args(options.split(' ')).arg(archive_path).arg("--directory").arg(directory).arg(".");
    assert!(command.status().unwrap().success());
}
