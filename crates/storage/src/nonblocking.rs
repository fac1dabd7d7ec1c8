//! File operations that fail unless the kernel's caches can serve them.

use std::fs::File;
use std::io;
use std::path::Path;

pub(crate) use self::cached::{open_file, read_at};

#[cfg(target_os = "linux")]
mod cached {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    use rustix::io::{ReadWriteFlags, preadv2};

    use super::{File, Path, io};

    pub(crate) fn open_file(path: &Path) -> io::Result<File> {
        Ok(openat2(
            CWD,
            path,
            OFlags::RDONLY | OFlags::CLOEXEC,
            Mode::empty(),
            ResolveFlags::CACHED,
        )?
        .into())
    }

    pub(crate) fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let length =
            preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)?;
        if length == buffer.len() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }
}

/// Other systems have no such calls, so a blocking reader performs every file read.
#[cfg(not(target_os = "linux"))]
mod cached {
    use super::{File, Path, io};

    pub(crate) fn open_file(_path: &Path) -> io::Result<File> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub(crate) fn read_at(_file: &File, _buffer: &mut [u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
