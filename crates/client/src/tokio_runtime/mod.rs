//! Runs a client on Tokio: sockets, TLS, timers and the operating system's randomness.

mod connection;
mod discovery;
mod driver;
mod fork_reports;
mod lookup;

use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime};

use freshledger_transport::ClientTls;
use futures_util::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_util::task::AbortOnDropHandle;

use self::discovery::resolve_manifest_disputes;
pub(crate) use self::discovery::{discover_manifest, send_request};
use self::driver::run_driver;
use self::fork_reports::report_forks_persistently;
pub(crate) use self::fork_reports::{report_fork, report_recorded_forks};
pub(crate) use self::lookup::resolve_names;
use crate::engine::{Engine, Runtime, Step};
use crate::state::ClientState;

/// Dropping it closes the connections.
pub(crate) struct TokioRuntime {
    state: Arc<ClientState>,
    /// Runs the tasks, instead of the runtime of the first call.
    executor: Option<Handle>,
    /// The tasks start with the first call, so a client can be created outside a runtime. The queue
    /// holds at most one step for each waiting call.
    driver: OnceLock<(UnboundedSender<Step>, [AbortOnDropHandle<()>; 3])>,
}

impl TokioRuntime {
    pub(crate) fn new(state: Arc<ClientState>, executor: Option<Handle>) -> Self {
        Self { state, executor, driver: OnceLock::new() }
    }
}

/// Returns 32 bytes from the operating system, whose generator no backup or `fork` duplicates.
fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system provides randomness");
    seed
}

impl Runtime for TokioRuntime {
    fn get_time(&self) -> Instant {
        tokio::time::Instant::now().into()
    }

    fn get_wall_time(&self) -> Option<SystemTime> {
        Some(SystemTime::now())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(deadline.into()))
    }

    fn generate_seed(&self) -> [u8; 32] {
        generate_seed()
    }

    fn submit_step(&self, step: Step) {
        let (steps, _) = self.driver.get_or_init(|| {
            let _guard = self.executor.as_ref().map(Handle::enter);
            let (sender, receiver) = unbounded_channel();
            let engine = Engine::new(
                Arc::clone(&self.state),
                self.get_time(),
                Box::new(generate_seed),
                Box::new(|| SystemTime::now().into()),
            );
            let tls = self
                .state
                .node_tls
                .clone()
                .unwrap_or_else(|| ClientTls::new(&self.state.root_key).with_greeting());
            let driver = tokio::spawn(run_driver(Arc::clone(&self.state), tls, engine, receiver));
            let reporter = tokio::spawn(report_forks_persistently(Arc::clone(&self.state)));
            let resolver = tokio::spawn(resolve_manifest_disputes(Arc::clone(&self.state)));
            (sender, [driver, reporter, resolver].map(AbortOnDropHandle::new))
        });
        // The task ends only with its runtime. The step's jobs then time out.
        drop(steps.send(step));
    }
}
