//! WAL, checkpoints, state pages, log segments and archive.

pub mod archive;
mod error;
pub mod file;
pub mod log;
pub mod mark;
mod nonblocking;
pub mod state;
mod tail;
pub mod wal;

pub use error::StorageError;
