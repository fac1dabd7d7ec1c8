//! `agent`: serves the verifying client over local HTTP until a stop signal.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use freshledger_agent::{Agent, AgentOptions};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::client_arguments::{ClientArguments, save_fork_evidence};
use crate::output::{Report, print_report};
use crate::values::parse_duration;

/// With 32 threads, concurrent single checks were over a quarter slower: see journal/agent.md.
const WORKER_THREADS_MAX: usize = 4;

#[derive(Debug, Args)]
pub(crate) struct AgentArguments {
    /// The Unix socket, which only this user can call [default: agent.sock beside the head file]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    // Off by default, because the agent cannot detect a proxy. It saves direct callers a field, and lets
    // them write from a host whose clock is behind. See journal/required-deadlines.md.
    /// No proxy or queue is in front of the socket, so accept widening writes without deadline_ms there
    #[arg(long, env = "FRESHLEDGER_DIRECT_CALLERS", value_parser = parse_switch)]
    direct_callers: bool,
    // Off by default, because any local user can bind the port while the agent is down. Turn it on
    // for a caller that cannot use a Unix socket. See journal/agent.md.
    /// Also listen on this loopback address, for callers that send the token
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    // Off by default, because the agent cannot detect a proxy. It saves direct callers a field. See
    // journal/agent-late-writes.md.
    /// No proxy or queue is in front of --listen, so accept widening writes without deadline_ms there
    #[arg(long, requires = "listen")]
    direct_tcp_callers: bool,
    /// The bearer token, created if it is missing [default: agent.token beside the head file]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The URL of a TLS proxy in front of the agent, for AuthZEN discovery
    #[arg(long, value_name = "URL", value_parser = parse_public_url)]
    public_url: Option<String>,
    /// How long a stop waits for requests in progress
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    drain_timeout: Duration,
    #[command(flatten)]
    client: ClientArguments,
}

fn parse_public_url(text: &str) -> Result<String, &'static str> {
    let url = text.trim_end_matches('/');
    let is_valid = url.starts_with("https://") && !url.contains(['?', '#']);
    is_valid.then(|| url.to_owned()).ok_or("expected an https URL without a query or fragment")
}

pub(crate) fn run_agent(arguments: AgentArguments, is_json: bool) -> anyhow::Result<Report> {
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_writer(io::stderr)
        .log_internal_errors(false)
        .init();
    // With a second thread, growing the descriptor table would wait for an RCU grace period.
    if let Err(error) = freshledger_transport::raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let config = arguments.client.load_config()?;
    let head_file = config.head_file;
    let socket_path = arguments.socket.unwrap_or_else(|| head_file.with_file_name("agent.sock"));
    let token_path =
        arguments.token_file.unwrap_or_else(|| head_file.with_file_name("agent.token"));
    let options = AgentOptions {
        root_key: config.root_key,
        socket_path: socket_path.clone(),
        tcp_address: arguments.listen,
        has_direct_socket_callers: arguments.direct_callers,
        has_direct_tcp_callers: arguments.direct_tcp_callers,
        token_path: token_path.clone(),
        public_url: arguments.public_url,
        drain_timeout: arguments.drain_timeout,
        fork_handler: Box::new(move |evidence| save_fork_evidence(&head_file, evidence)),
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(std::thread::available_parallelism()?.get().min(WORKER_THREADS_MAX));
    arguments.client.run_on_runtime(runtime, async |client| {
        let stop_signal = register_stop_signals()?;
        let agent = Agent::bind(client.clone(), options)?;
        let url = agent.tcp_address().map(|address| format!("http://{address}"));
        let mut text = format!("Listening on {socket_path:?}");
        text.extend(
            url.iter().map(|url| format!(", and on {url} with the token in {token_path:?}")),
        );
        let (socket, token_file) = (socket_path.to_string_lossy(), token_path.to_string_lossy());
        let json = json!({ "socket": socket, "url": url, "token_file": token_file });
        print_report(&Report::new(text, json), is_json)?;
        agent.serve(stop_signal).await;
        tracing::info!(statistics = %json!(client.statistics()), "the agent has stopped");
        Ok(Report::empty())
    })
}

/// Returns a future that completes at the first SIGTERM or SIGINT after this call.
fn register_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// An empty variable counts as unset. Unknown text is refused, because it must not turn a switch on.
fn parse_switch(text: &str) -> Result<bool, String> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "1" | "yes" | "on" => Ok(true),
        "false" | "0" | "no" | "off" | "" => Ok(false),
        _ => Err("expected true, false, 1 or 0".to_owned()),
    }
}
