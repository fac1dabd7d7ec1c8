//! Runs the command, and owns the clusters of tests.

use std::fs;
use std::ops::Deref;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientConfig, ClientOptions, Decision};
use freshledger_cluster::{InitOptions, PortReservation, TemporaryCluster};
use freshledger_protocol::{Identifier, Principal, Role};
use futures_util::future::join_all;
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_freshledger");
/// For everything that must succeed. Only a defect reaches it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub(crate) struct Output {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

impl Output {
    #[track_caller]
    pub(crate) fn expect_code(self, expected: i32) -> Self {
        assert_eq!(self.code, Some(expected), "{self:#?}");
        self
    }

    #[track_caller]
    pub(crate) fn expect_json(self, expected_code: i32) -> Value {
        serde_json::from_str(&self.expect_code(expected_code).stdout).unwrap()
    }

    #[track_caller]
    pub(crate) fn expect_error(self, expected_code: i32, expected_text: &str) -> Self {
        assert!(self.stderr.contains(expected_text), "expected {expected_text:?} in {self:#?}");
        self.expect_code(expected_code)
    }
}

/// Builds the command with the space-separated `arguments`, to run in `directory`.
pub(crate) fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).current_dir(directory).stdin(Stdio::null());
    command.env("FRESHLEDGER_CONFIG", "client.toml");
    command
}

pub(crate) fn collect_output(command: &mut Command) -> Output {
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    Output { code: output.status.code(), stdout, stderr }
}

pub(crate) fn run_command(directory: &Path, arguments: &str) -> Output {
    collect_output(&mut build_command(directory, arguments))
}

#[track_caller]
pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Replaces `destination` with a copy of `source`.
pub(crate) fn copy_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

/// Compiles `NAME.c` of this directory for `LD_PRELOAD`, and returns the library's path.
pub(crate) fn compile_library(cluster: &TestCluster, name: &str) -> std::path::PathBuf {
    let source_path = format!("{}/tests/commands/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library_path = cluster.path().join(format!("{name}.so"));
    let arguments = ["-shared", "-fPIC", &source_path, "-ldl", "-o"];
    collect_output(Command::new("cc").args(arguments).arg(&library_path)).expect_code(0);
    library_path
}

pub(crate) fn list_field<'a>(items: &'a Value, field: &str) -> Vec<&'a Value> {
    items.as_array().unwrap().iter().map(|item| &item[field]).collect()
}

/// Opens a client that stores its heads on another runtime. A test blocks its own while a command runs,
/// and a flush there could hold the lock of the head file that the command waits for.
pub(crate) async fn open_client(config: ClientConfig, options: ClientOptions) -> Client {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
    });
    RUNTIME.spawn(async move { Client::open(&config, options).await }).await.unwrap().unwrap()
}

/// Changes a grant and reads it back until `is_finished`.
async fn run_load(client: &Client, worker: usize, is_finished: impl Fn() -> bool) {
    let document = Identifier::parse("document", format!("document-{worker}")).unwrap();
    for role in Role::ALL.into_iter().cycle().take_while(|_| !is_finished()) {
        client.grant(&document, &Principal::Anyone, role).await.unwrap();
        let result = client.check(&document, &Principal::Anyone).await.unwrap();
        assert_eq!(result.decision, Decision::Allowed(role));
    }
}

pub(crate) struct TestCluster(TemporaryCluster);

impl TestCluster {
    pub(crate) fn create(options: InitOptions) -> Self {
        Self(TemporaryCluster::create(PROGRAM, options).unwrap())
    }

    pub(crate) fn adopt(directory: tempfile::TempDir, ports: PortReservation) -> Self {
        Self(TemporaryCluster::adopt(PROGRAM, directory, ports).unwrap())
    }

    pub(crate) fn start_with_options(options: InitOptions) -> Self {
        let archive = options.settings.get("storage").and_then(|it| it.get("archive"));
        let has_archive_directory = archive.is_some_and(|it| it.get("directory").is_some());
        let cluster = Self(TemporaryCluster::start(PROGRAM, options).unwrap());
        if has_archive_directory {
            cluster.run_command("init-archive --config nodes/1/node.toml").expect_code(0);
            for node in cluster.list_node_ids().unwrap() {
                let data_directory = cluster.load_node_config(node).unwrap().data_directory;
                wait_until(|| data_directory.join("archive-identity").exists());
            }
        }
        cluster
    }

    pub(crate) fn start() -> Self {
        Self::start_with_options(InitOptions { shard_count: 4, ..InitOptions::default() })
    }

    pub(crate) fn start_one_shard() -> Self {
        Self::start_with_options(InitOptions { shard_count: 1, ..InitOptions::default() })
    }

    /// Runs commands that are separated by `; `. Each must succeed.
    #[track_caller]
    pub(crate) fn run_script(&self, script: &str) {
        for arguments in script.split("; ") {
            self.run_successfully(arguments);
        }
    }

    /// Runs the command in the cluster's directory.
    pub(crate) fn run_command(&self, arguments: &str) -> Output {
        run_command(self.path(), arguments)
    }

    /// Runs a command that takes `--timeout`, with JSON output and [`TIMEOUT`].
    pub(crate) fn run_json(&self, arguments: &str) -> Output {
        collect_output(&mut self.build_json_command(arguments))
    }

    #[track_caller]
    pub(crate) fn run_successfully(&self, arguments: &str) -> Value {
        self.run_json(arguments).expect_json(0)
    }

    /// Like [`Self::run_successfully`], beside 64 workers none of whose requests may fail.
    pub(crate) async fn run_under_load(&self, arguments: &str) -> Value {
        let client = self.open_client().await;
        let mut command = self.build_json_command(arguments);
        let task = tokio::task::spawn_blocking(move || collect_output(&mut command));
        join_all((0..64).map(|worker| run_load(&client, worker, || task.is_finished()))).await;
        task.await.unwrap().expect_json(0)
    }

    fn build_json_command(&self, arguments: &str) -> Command {
        build_command(self.path(), &format!("{arguments} --json --timeout {}s", TIMEOUT.as_secs()))
    }

    /// Runs `check`, and returns the role if access is allowed and else the decision.
    #[track_caller]
    pub(crate) fn check_access(&self, arguments: &str) -> String {
        let output = self.run_json(&format!("check {arguments}"));
        let (code, field) =
            if output.stdout.contains("\"allowed\"") { (0, "role") } else { (1, "decision") };
        output.expect_json(code)[field].as_str().unwrap().to_owned()
    }

    /// A node refuses the reads of a revoked credential once it has applied the revocation.
    #[track_caller]
    pub(crate) fn wait_until_unauthorized(&self, arguments: &str) {
        wait_until(|| {
            let output = self.run_json(arguments);
            output.code != Some(0) && output.expect_json(2)["error"] == "unauthorized"
        });
    }

    /// Kills all nodes and removes their runtime directories.
    pub(crate) fn simulate_power_loss(&self) {
        let nodes = self.list_node_ids().unwrap();
        self.kill_nodes(&nodes).unwrap();
        for node in nodes {
            fs::remove_dir_all(self.load_node_config(node).unwrap().runtime_directory).unwrap();
        }
    }

    /// Also checks that the exit code is 0 if every cell is available, and 3 otherwise.
    pub(crate) fn read_status(&self) -> Value {
        let output = self.run_command("cluster status --dir . --json");
        let status: Value = serde_json::from_str(&output.stdout).unwrap();
        let is_available = list_field(&status["cells"], "available").iter().all(|it| **it == true);
        output.expect_json(if is_available { 0 } else { 3 })
    }

    pub(crate) fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path().join(name), contents).unwrap();
    }

    pub(crate) fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.path().join(name)).unwrap()
    }

    pub(crate) fn load_client_config(&self) -> ClientConfig {
        ClientConfig::load(self.client_config_path()).unwrap()
    }

    pub(crate) async fn open_client(&self) -> Client {
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        open_client(self.load_client_config(), options).await
    }
}

impl Deref for TestCluster {
    type Target = TemporaryCluster;

    fn deref(&self) -> &TemporaryCluster {
        &self.0
    }
}

impl Drop for TestCluster {
    /// Nodes that a command started are detached, so the temporary cluster would not end them.
    fn drop(&mut self) {
        let _ = self.stop_all_nodes();
    }
}
