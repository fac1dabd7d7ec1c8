//! The stored log, compared with a log in memory.

mod archive;
mod fixture;
mod s3;
mod segments;
