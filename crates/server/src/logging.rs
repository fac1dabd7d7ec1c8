//! JSON log lines on standard error. One thread writes them, so a full pipe or a stalled disk
//! blocks no other thread.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;

/// Lines beyond this many unwritten ones are dropped and counted.
const QUEUE_LINE_COUNT_MAX: usize = 4_096;
/// How long an exiting process waits for the log output.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum LogCommand {
    Write(Vec<u8>),
    Flush(SyncSender<()>),
}

pub(crate) struct LogQueue {
    commands: SyncSender<LogCommand>,
    dropped_lines: Counter,
}

impl LogQueue {
    fn spawn(output: impl Write + Send + 'static, dropped_lines: Counter) -> io::Result<Self> {
        let (commands, queue) = sync_channel(QUEUE_LINE_COUNT_MAX);
        thread::Builder::new().name("log".into()).spawn(move || write_lines(queue, output))?;
        Ok(Self { commands, dropped_lines })
    }

    /// Waits at most [`FLUSH_TIMEOUT`] until the queued lines are written.
    pub(crate) fn flush_lines(&self) {
        let (sender, flushed) = sync_channel(1);
        if self.commands.try_send(LogCommand::Flush(sender)).is_ok() {
            _ = flushed.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// `tracing_subscriber` passes each line in one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.commands.try_send(LogCommand::Write(line.to_vec())).is_err() {
            self.dropped_lines.inc();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines(queue: Receiver<LogCommand>, mut output: impl Write) {
    for command in queue {
        match command {
            // A closed or failing log output is no reason to stop a replica.
            LogCommand::Write(line) => _ = output.write_all(&line),
            LogCommand::Flush(flushed) => _ = flushed.send(()),
        }
    }
}

/// Installs the process's subscriber, and a panic hook that aborts.
pub(crate) fn install_logging(dropped_lines: Counter) -> io::Result<Arc<LogQueue>> {
    let queue = Arc::new(LogQueue::spawn(io::stderr(), dropped_lines)?);
    let filter = tracing_subscriber::EnvFilter::builder()
        .with_env_var("FRESHLEDGER_LOG")
        .with_default_directive(tracing::Level::INFO.into())
        .from_env_lossy();
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_env_filter(filter)
        .with_writer(Arc::clone(&queue))
        .log_internal_errors(false)
        .init();
    // A panic is a broken invariant, and the other threads must not continue to sign.
    let (report_panic, panic_queue) = (std::panic::take_hook(), Arc::clone(&queue));
    std::panic::set_hook(Box::new(move |panic| {
        // The report blocks if standard error does.
        _ = thread::Builder::new().spawn(|| {
            thread::sleep(2 * FLUSH_TIMEOUT);
            std::process::abort();
        });
        panic_queue.flush_lines();
        report_panic(panic);
        std::process::abort();
    }));
    Ok(queue)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn full_output_drops_whole_lines_and_counts_them() {
        const LINE: [u8; 1_000] = [b'x'; _];
        let (mut reader, writer) = io::pipe().unwrap();
        let dropped_lines = Counter::default();
        let queue = LogQueue::spawn(writer, dropped_lines.clone()).unwrap();
        let line_count = 2 * QUEUE_LINE_COUNT_MAX;
        (0..line_count).for_each(|_| (&queue).write_all(&LINE).unwrap());
        queue.flush_lines();
        drop(queue);
        let written_bytes = reader.read_to_end(&mut Vec::new()).unwrap();
        assert!(dropped_lines.get() > 0);
        assert_eq!(written_bytes, (line_count - dropped_lines.get() as usize) * LINE.len());
    }
}
