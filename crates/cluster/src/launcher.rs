//! How node processes are started, and whether they outlive their parent.

use std::io::{self, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// Starts nodes as `PROGRAM node --config FILE`.
#[derive(Debug)]
pub struct Launcher {
    program: PathBuf,
    watchdog: Option<Watchdog>,
}

impl Launcher {
    /// Creates a launcher whose nodes outlive this process.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), watchdog: None }
    }

    /// Creates a launcher whose nodes are killed when it is dropped or this process dies.
    /// Then `directory` and every path that starts with `runtime_prefix` are removed.
    pub(crate) fn with_watchdog(
        program: PathBuf,
        directory: &Path,
        runtime_prefix: &Path,
    ) -> io::Result<Self> {
        Ok(Self { program, watchdog: Some(Watchdog::spawn(directory, runtime_prefix)?) })
    }

    pub(crate) fn program(&self) -> &Path {
        &self.program
    }

    pub(crate) fn build_command(&self, config_path: &Path) -> io::Result<Command> {
        let mut command = Command::new(&self.program);
        command.args(["node", "--config"]).arg(config_path);
        // Outside the caller's process group, a node does not get the terminal's Ctrl-C.
        command.process_group(0).stdin(Stdio::null());
        if let Some(watchdog) = &self.watchdog {
            watchdog.attach_command(&mut command)?;
        }
        Ok(command)
    }
}

/// Kills processes and then removes their files, when it is dropped or this process dies.
///
/// Two shells act when their input pipe closes, which the kernel does even after SIGKILL.
/// The fields are dropped in the order of their declaration.
#[derive(Debug)]
pub struct Watchdog {
    /// Leads the nodes' process group and kills it. Only this process holds its pipe.
    killer: AwaitedChild,
    /// This process and every node hold this pipe, so no node can still write when it closes.
    remover_input: PipeWriter,
    _remover: AwaitedChild,
}

impl Watchdog {
    /// Starts a watchdog that removes `directory` and every path that starts with `runtime_prefix`.
    pub fn spawn(directory: &Path, runtime_prefix: &Path) -> io::Result<Self> {
        // A prefix that is empty or ends with a separator would match a whole directory.
        let prefix = runtime_prefix.to_string_lossy();
        assert!(!prefix.is_empty() && !prefix.ends_with('/'), "runtime_prefix is {prefix:?}");
        let (reader, remover_input) = io::pipe()?;
        let killer = AwaitedChild(build_shell("kill -s KILL 0").stdin(Stdio::piped()).spawn()?);
        let remover = build_shell(r#"rm -rf -- "$1" "$2"*"#)
            .args([directory, runtime_prefix])
            .stdin(reader)
            .spawn()?;
        Ok(Self { killer, remover_input, _remover: AwaitedChild(remover) })
    }

    /// Makes the process of `command` end with the watchdog. Its standard input must not be changed.
    pub fn attach_command(&self, command: &mut Command) -> io::Result<()> {
        command
            .process_group(self.killer.0.id().cast_signed())
            .stdin(self.remover_input.try_clone()?);
        Ok(())
    }
}

/// Builds a shell in a new process group that runs `script` at the end of its input.
fn build_shell(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    // The kernel sends SIGHUP to a group that is orphaned while one of its members is paused.
    command.args(["-c", &format!("trap '' HUP INT TERM; read -r _; {script}"), "watchdog"]);
    command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

/// A child whose piped input is closed, and whose exit is awaited, on drop.
#[derive(Debug)]
struct AwaitedChild(Child);

impl Drop for AwaitedChild {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}
