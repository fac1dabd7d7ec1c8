//! The calls through an agent process, over keep-alive connections to its Unix socket.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::{Context, Result, ensure};
use freshledger_cluster::Watchdog;
use freshledger_protocol::{Identifier, Principal};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http1::SendRequest;

use super::Caller;
use super::output::count_results;
use super::workload::{Call, TIMEOUT};
use crate::agent_process::{
    build_agent_command, connect_agent, format_batch, format_check, post_json,
};

pub(super) struct AgentProcess {
    process: Child,
    socket_path: PathBuf,
    _watchdog: Watchdog,
}

impl AgentProcess {
    pub(super) fn start(program: &Path, config_path: &Path) -> Result<Self> {
        let socket_path = config_path.with_file_name("agent.sock");
        let watchdog = Watchdog::spawn(&socket_path, &socket_path)?;
        let mut command = build_agent_command(program, config_path, &socket_path, TIMEOUT);
        watchdog.attach_command(&mut command)?;
        let mut agent = Self { process: command.spawn()?, socket_path, _watchdog: watchdog };
        let output = agent.process.stdout.take().expect("standard output is piped");
        BufReader::new(output).lines().next().context("the agent exited before it listened")??;
        Ok(agent)
    }

    pub(super) async fn connect(&self) -> Result<SendRequest<String>> {
        connect_agent(&self.socket_path).await
    }
}

impl Drop for AgentProcess {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Caller for SendRequest<String> {
    async fn send_call(&mut self, call: &Call) -> Result<usize> {
        let (path, body) = format_request(call);
        let (head, body) = post_json(self, path, body).await?.into_parts();
        if head.status.is_success() && matches!(call, Call::Changes(_)) {
            return count_streamed_results(call, body).await;
        }
        let bytes = body.collect().await?.to_bytes();
        ensure!(head.status.is_success(), "{path} returned {}: {bytes:?}", head.status);
        count_results(call, &bytes)
    }
}

/// Parses each complete line as it arrives.
async fn count_streamed_results(call: &Call, mut body: Incoming) -> Result<usize> {
    let (mut count, mut buffer) = (0, Vec::new());
    while let Some(frame) = body.frame().await {
        buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
        if let Some(end) = buffer.iter().rposition(|byte| *byte == b'\n') {
            count += count_results(call, buffer.drain(..=end).as_slice())?;
        }
    }
    Ok(count)
}

/// Returns the path and the body. The workload's ids need no escaping.
fn format_request(call: &Call) -> (&'static str, String) {
    match call {
        Call::Check(items) if items.len() == 1 => ("/v1/check", format_check(&items[0])),
        Call::Check(items) => ("/v1/checks", format_batch("checks", items, format_check)),
        Call::Authzen(items) if items.len() == 1 => {
            ("/access/v1/evaluation", format_evaluation(&items[0]))
        }
        Call::Authzen(items) => {
            ("/access/v1/evaluations", format_batch("evaluations", items, format_evaluation))
        }
        Call::Write(items) if items.len() == 1 => ("/v1/write", format_write(&items[0])),
        Call::Write(items) => ("/v1/writes", format_batch("writes", items, format_write)),
        Call::Acl(document) => ("/v1/acl", format!(r#"{{"document":"{document}"}}"#)),
        Call::History(document) => ("/v1/history", format!(r#"{{"document":"{document}"}}"#)),
        Call::Heads => ("/v1/heads", "{}".to_owned()),
        Call::Reconcile(documents, cursor) => {
            let documents = serde_json::to_string(documents).expect("ids are strings");
            ("/v1/reconcile", format!(r#"{{"documents":{documents},"since":{}}}"#, cursor.json))
        }
        Call::Changes(cursor) => ("/v1/changes", format!(r#"{{"since":{}}}"#, cursor.json)),
    }
}

fn format_evaluation((document, principal): &(Identifier, Principal)) -> String {
    let Principal::User(user) = principal else { panic!("the workload has only users") };
    let subject = format_args!(r#"{{"type":"user","id":"{user}"}}"#);
    let resource = format_args!(r#"{{"type":"document","id":"{document}"}}"#);
    format!(r#"{{"subject":{subject},"action":{{"name":"read"}},"resource":{resource}}}"#)
}

fn format_write((document, principal): &(Identifier, Principal)) -> String {
    let grant = format_args!(r#"{{"action":"grant","principal":"{principal}","role":"viewer"}}"#);
    format!(r#"{{"kind":"document","document":"{document}","changes":[{grant}]}}"#)
}
