//! Controls `clock_shim.c` in one node's process. The disk shim's library contains it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

#[derive(Debug)]
pub(crate) struct ClockShim {
    path: PathBuf,
    control: File,
}

impl ClockShim {
    /// Creates the control file at `path`, with offsets of zero.
    pub(crate) fn create(path: PathBuf) -> io::Result<Self> {
        let control =
            File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        control.write_all_at(&[0; 2 * size_of::<i64>()], 0)?;
        Ok(Self { control, path })
    }

    pub(crate) fn configure_command(&self, command: &mut Command) {
        command.env("FAULT_TEST_CLOCK_FILE", &self.path);
    }

    /// Steps the wall clock to `offset_ms` after the true time.
    pub(crate) fn set_offset(&self, offset_ms: i64) -> io::Result<()> {
        self.control.write_all_at(&offset_ms.to_ne_bytes(), 0)
    }

    /// Sets both clocks back by `duration`, for which the process must have been paused.
    pub(crate) fn subtract_pause(&self, duration: Duration) -> io::Result<()> {
        for position in [0, size_of::<i64>() as u64] {
            let mut bytes = [0; _];
            self.control.read_exact_at(&mut bytes, position)?;
            let offset_ms = i64::from_ne_bytes(bytes) - duration.as_millis() as i64;
            self.control.write_all_at(&offset_ms.to_ne_bytes(), position)?;
        }
        Ok(())
    }
}
