//! An object store in memory, on loopback. It answers no listing.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use crate::support::{Output, TestCluster, build_command, collect_output};

#[derive(Default)]
pub(crate) struct MockS3 {
    pub(crate) ignores_conditions: AtomicBool,
    /// The store answers the next upload with such a path with 403, and keeps it in `delayed_upload`.
    pub(crate) delayed_suffix: Mutex<Option<&'static str>>,
    /// The status of the next uploads, which have no effect, and their number.
    pub(crate) upload_failures: Mutex<(&'static str, usize)>,
    delayed_upload: Mutex<Option<Upload>>,
    objects: Mutex<HashMap<String, Vec<u8>>>,
}

struct Upload {
    path: String,
    contents: Vec<u8>,
    if_match: Option<String>,
    has_if_none_match: bool,
}

fn compute_etag(contents: &[u8]) -> String {
    format!("\"{}\"", BuildHasherDefault::<DefaultHasher>::new().hash_one(contents))
}

impl MockS3 {
    /// Returns the store, and the lines of a `[storage]` table that use it.
    pub(crate) fn start() -> (Arc<Self>, String) {
        let (store, listener) =
            (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").unwrap());
        let settings = format!(
            "[storage.archive.s3]\nurl = 's3://ledger/prefix'\n[storage.archive.s3.options]\n\
             endpoint = 'http://{}'\nallow_http = 'true'\naccess_key_id = 'a'\nsecret_access_key = 'b'",
            listener.local_addr().unwrap()
        );
        let server = store.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let _ = server.answer_request(&stream);
            }
        });
        (store, settings)
    }

    /// Runs a command that reaches only the store with these `settings`.
    pub(crate) fn run_command(cluster: &TestCluster, settings: &str, arguments: &str) -> Output {
        let endpoint = settings.split('\'').find(|value| value.starts_with("http://")).unwrap();
        let mut command = build_command(cluster.path(), arguments);
        command.env_clear().env("AWS_ENDPOINT", endpoint).env("AWS_ALLOW_HTTP", "true");
        collect_output(command.env("AWS_ACCESS_KEY_ID", "a").env("AWS_SECRET_ACCESS_KEY", "b"))
    }

    pub(crate) fn apply_delayed_upload(&self) {
        self.apply_upload(self.delayed_upload.lock().unwrap().take().unwrap());
    }

    fn receive_upload(&self, upload: Upload) -> &'static str {
        if let (status, count @ 1..) = &mut *self.upload_failures.lock().unwrap() {
            *count -= 1;
            return status;
        }
        if self.delayed_suffix.lock().unwrap().take_if(|it| upload.path.ends_with(*it)).is_some() {
            *self.delayed_upload.lock().unwrap() = Some(upload);
            return "403 Forbidden";
        }
        self.apply_upload(upload)
    }

    fn apply_upload(&self, upload: Upload) -> &'static str {
        let mut objects = self.objects.lock().unwrap();
        let etag = objects.get(&upload.path).map(|object| compute_etag(object));
        let is_refused = (upload.has_if_none_match && etag.is_some())
            || (upload.if_match.is_some() && upload.if_match != etag);
        if is_refused && !self.ignores_conditions.load(Relaxed) {
            return "412 Precondition Failed";
        }
        objects.insert(upload.path, upload.contents);
        "200 OK"
    }

    fn answer_request(&self, mut stream: &TcpStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let find_header = |prefix| head.iter().find_map(|line| line.strip_prefix(prefix));
        let mut upload =
            vec![0; find_header("content-length: ").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut upload)?;
        let mut words = head.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ');
        let (method, path) = (words.next().unwrap(), words.next().unwrap());
        let upload_status = (method == "PUT").then(|| {
            self.receive_upload(Upload {
                path: path.to_owned(),
                contents: upload,
                if_match: find_header("if-match: ").map(str::to_owned),
                has_if_none_match: find_header("if-none-match: ").is_some(),
            })
        });
        let objects = self.objects.lock().unwrap();
        let etag = compute_etag(objects.get(path).map_or(&[], Vec::as_slice));
        let (status, body) = match (upload_status, objects.get(path), find_header("range: bytes="))
        {
            _ if path.contains("list-type") => ("403 Forbidden".to_owned(), &[][..]),
            (Some(status), ..) => (status.to_owned(), &[][..]),
            (_, None, _) => ("404 Not Found".to_owned(), &[][..]),
            (_, Some(object), None) => ("200 OK".to_owned(), &object[..]),
            (_, Some(object), Some(range)) => {
                let (first, last) = range.split_once('-').unwrap();
                let [first, last] =
                    [first, last].map(|it| it.parse::<usize>().unwrap().min(object.len() - 1));
                let status =
                    format!("206 Partial\r\ncontent-range: bytes {first}-{last}/{}", object.len());
                (status, &object[first..=last])
            }
        };
        let length = body.len();
        write!(
            stream,
            "HTTP/1.1 {status}\r\netag: {etag}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n"
        )?;
        stream.write_all(if method == "HEAD" { &[] } else { body })
    }
}
