//! Starts `freshledger agent`, and sends it requests over its Unix socket.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use freshledger_protocol::{Identifier, Principal};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use tokio::net::UnixStream;

/// Returns `program`, or by default the `freshledger` beside this program.
pub(crate) fn find_program(program: Option<&Path>) -> Result<PathBuf> {
    let default = std::env::current_exe()?.with_file_name("freshledger");
    let program = std::path::absolute(program.unwrap_or(&default))?;
    ensure!(program.is_file(), "{program:?} does not exist; build it or pass --program");
    Ok(program)
}

/// Returns the command of an agent, which prints one line when it listens at `socket_path`.
pub(crate) fn build_agent_command(
    program: &Path,
    config_path: &Path,
    socket_path: &Path,
    timeout: Duration,
) -> Command {
    let mut command = Command::new(program);
    let timeout = humantime::format_duration(timeout).to_string();
    command.args(["agent", "--timeout", &timeout, "--config"]).arg(config_path);
    // Unlike the option, the variable does not stop a program of an earlier release.
    command.env("FRESHLEDGER_DIRECT_CALLERS", "true");
    command.arg("--socket").arg(socket_path).stdout(Stdio::piped());
    command
}

pub(crate) async fn connect_agent(socket_path: &Path) -> Result<SendRequest<String>> {
    let (sender, connection) =
        handshake(TokioIo::new(UnixStream::connect(socket_path).await?)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

pub(crate) async fn post_json(
    sender: &mut SendRequest<String>,
    path: &str,
    body: String,
) -> Result<Response<Incoming>> {
    let request = Request::post(path)
        .header("host", "localhost")
        .header("content-type", "application/json")
        .body(body)?;
    sender.ready().await?;
    Ok(sender.send_request(request).await?)
}

/// Returns the body of a request whose `field` lists `items`.
pub(crate) fn format_batch<T>(field: &str, items: &[T], format_item: fn(&T) -> String) -> String {
    format!(r#"{{"{field}":[{}]}}"#, Vec::from_iter(items.iter().map(format_item)).join(","))
}

/// The workloads' ids need no escaping.
pub(crate) fn format_check((document, principal): &(Identifier, Principal)) -> String {
    format!(r#"{{"document":"{document}","principal":"{principal}"}}"#)
}
