//! An object store in memory, on loopback. It answers no listing.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

#[derive(Default)]
pub(crate) struct MockS3 {
    pub(crate) ignores_conditions: AtomicBool,
    objects: Mutex<HashMap<String, Vec<u8>>>,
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
        let is_conditional =
            find_header("if-none-match: ").is_some() && !self.ignores_conditions.load(Relaxed);
        let mut objects = self.objects.lock().unwrap();
        let (status, body) = match (method, objects.get(path), find_header("range: bytes=")) {
            _ if path.contains("list-type") => ("403 Forbidden".to_owned(), &[][..]),
            ("PUT", Some(_), _) if is_conditional => {
                ("412 Precondition Failed".to_owned(), &[][..])
            }
            ("PUT", ..) => {
                objects.insert(path.to_owned(), upload);
                ("200 OK".to_owned(), &[][..])
            }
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
            "HTTP/1.1 {status}\r\netag: 1\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n"
        )?;
        stream.write_all(if method == "HEAD" { &[] } else { body })
    }
}
