//! Controls `clock_shim.c` in one node's process. The disk shim's library contains it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

#[derive(Debug)]
pub(crate) struct ClockShim {
    path: PathBuf,
    control: File,
}

impl ClockShim {
    /// Creates the control file at `path`, with an offset of zero.
    pub(crate) fn create(path: PathBuf) -> io::Result<Self> {
        let shim = Self { control: File::create(&path)?, path };
        shim.set_offset(0)?;
        Ok(shim)
    }

    pub(crate) fn configure_command(&self, command: &mut Command) {
        command.env("FAULT_TEST_CLOCK_FILE", &self.path);
    }

    /// Steps the wall clock to `offset_ms` after the true time.
    pub(crate) fn set_offset(&self, offset_ms: i64) -> io::Result<()> {
        self.control.write_all_at(&offset_ms.to_ne_bytes(), 0)
    }
}
