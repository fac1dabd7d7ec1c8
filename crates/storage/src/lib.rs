//! WAL, checkpoints, state pages, log segments and archive.
