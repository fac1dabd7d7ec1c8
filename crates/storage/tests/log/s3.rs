//! The archive on a faulty mock of S3, and on a real S3-compatible server: the SeaweedFS program that
//! `FRESHLEDGER_SEAWEEDFS` names, started on loopback.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use freshledger_merkle::log::prove_consistency;
use freshledger_storage::archive::Archive;
use freshledger_storage::log::{Retention, SEGMENT_LEAF_COUNT};

use crate::archive::assert_round_trip;
use crate::archive_conflicts::assert_one_of_concurrent_histories_is_archived;
use crate::fixture::*;

const PROGRAM_VARIABLE: &str = "FRESHLEDGER_SEAWEEDFS";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const S3_CONFIG: &str = r#"{"identities": [{"name": "test", "actions": ["Admin"],
    "credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]}"#;

struct Server {
    process: Child,
    s3_port: u16,
    /// The Unix sockets that the server creates outside its directory.
    socket_paths: Vec<String>,
}

impl Server {
    fn start(program: &OsStr, directory: &Path) -> Self {
        // Concurrent tests reserve the ports from 12,128 on, and bind them at any time.
        let mut ports = (rand::random_range(10_000..12_000u16)..)
            .filter(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        let http_ports @ [_, _, filer_port, s3_port] = [(); 4].map(|()| ports.next().unwrap());
        std::fs::write(directory.join("s3.json"), S3_CONFIG).unwrap();
        let mut command = Command::new(program);
        command.args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
        command.args(["-master.peers=none", "-master.telemetry=false", "-volume.minFreeSpace=0"]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        let mut socket_paths = Vec::new();
        for (service, port) in ["master", "volume", "filer", "s3"].into_iter().zip(http_ports) {
            let grpc_port = ports.next().unwrap();
            command.arg(format!("-{service}.port={port}"));
            command.arg(format!("-{service}.port.grpc={grpc_port}"));
            socket_paths.push(format!("/tmp/seaweedfs-{service}-grpc-{grpc_port}.sock"));
        }
        command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null());
        let mut server = Self { process: command.spawn().unwrap(), s3_port, socket_paths };
        let deadline = Instant::now() + START_TIMEOUT;
        while TcpStream::connect(("127.0.0.1", s3_port)).is_err() || !create_bucket(filer_port) {
            assert_eq!(server.process.try_wait().unwrap(), None, "SeaweedFS exited");
            assert!(Instant::now() < deadline, "SeaweedFS did not start within {START_TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
        server
    }
}

/// Creates the bucket by storing a file in its directory, and returns whether that succeeded. The
/// server accepts connections about 15 seconds before it accepts data.
fn create_bucket(filer_port: u16) -> bool {
    let mut stream = TcpStream::connect(("127.0.0.1", filer_port)).unwrap();
    stream.write_all(b"PUT /buckets/ledger/ready HTTP/1.0\r\nContent-Length: 1\r\n\r\n1").unwrap();
    std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 201")
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        for path in &self.socket_paths {
            let _ = std::fs::remove_file(path);
        }
    }
}

fn create_s3_fixture(port: u16) -> Fixture {
    let endpoint = format!("http://127.0.0.1:{port}");
    let options = [
        ("endpoint", &*endpoint),
        ("allow_http", "true"),
        ("access_key_id", "test"),
        ("secret_access_key", "test-secret"),
    ];
    let options = options.map(|(key, value)| (key.to_owned(), value.to_owned())).into();
    let archive =
        Archive::open_s3("s3://ledger/prefix", &options, RUNTIME.handle().clone()).unwrap();
    Fixture { archive: archive.join("shard"), ..Fixture::new() }
}

/// Answers one request as an object store that acknowledges every upload and stores nothing.
fn discard_upload(mut stream: &TcpStream) {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map(Result::unwrap);
    let lines: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
    let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    std::io::copy(&mut reader.take(length.unwrap_or(0)), &mut std::io::sink()).unwrap();
    let status = if lines[0].starts_with("PUT") { "200 OK" } else { "404 Not Found" };
    write!(
        stream,
        "HTTP/1.1 {status}\r\netag: 1\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
    )
    .unwrap();
}

#[test]
fn segment_stays_local_if_its_acknowledged_upload_cannot_be_read_back() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let fixture = create_s3_fixture(listener.local_addr().unwrap().port());
    std::thread::spawn(move || listener.incoming().for_each(|it| discard_upload(&it.unwrap())));
    let log = fixture.create_log(SIZE);
    let retention = Retention { first_required_index: SEGMENT_LEAF_COUNT, ..MINIMAL_RETENTION };
    assert_eq!(log.apply_retention(&retention).unwrap(), 0);
    assert!(fixture.get_path(0, "leaves").exists());
}

/// Repeats the test above in a process whose environment names a store that closes each connection.
#[test]
fn configured_endpoint_overrides_the_environment() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let output = Command::new(std::env::current_exe().unwrap())
        .arg("segment_stays_local_if_its_acknowledged_upload_cannot_be_read_back")
        .envs([("AWS_ENDPOINT_URL_S3", &endpoint), ("AWS_ENDPOINT_URL", &endpoint)])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
}

#[test]
#[ignore = "needs the weed program that FRESHLEDGER_SEAWEEDFS names"]
fn segments_survive_a_round_trip_through_s3() {
    let program = std::env::var_os(PROGRAM_VARIABLE).expect(PROGRAM_VARIABLE);
    let server_directory = tempfile::tempdir().unwrap();
    let server = Server::start(&program, server_directory.path());
    let fixture = create_s3_fixture(server.s3_port);
    assert_round_trip(&fixture);
    let archive = fixture.archive.join("conflicts");
    assert_one_of_concurrent_histories_is_archived(&Fixture { archive, ..Fixture::new() });
    let backup = fixture.archive.join("backup");
    assert!(backup.probe_swaps().unwrap());
    for (expected, contents, is_stored) in [
        (None, b"a", true),
        (None, b"b", false),
        (Some(b"a"), b"b", true),
        (Some(b"a"), b"c", false),
    ] {
        let expected = expected.map(|bytes| &bytes[..]);
        assert_eq!(backup.swap_object("heads", expected, contents).unwrap(), is_stored);
    }

    // A new client has an empty cache.
    let fixture = Fixture { archive: create_s3_fixture(server.s3_port).archive, ..fixture };
    drop(server);
    assert!(is_unavailable(prove_consistency(
        &fixture.open_log(SIZE).unwrap().blocking_reader(),
        3,
        SIZE
    )));
}
