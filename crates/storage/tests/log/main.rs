//! The stored log, compared with a log in memory.

mod archive;
mod archive_conflicts;
mod archive_reads;
mod device_reads;
mod fixture;
mod newer_formats;
mod s3;
mod segments;
mod torn_blocks;
mod unreadable_files;
