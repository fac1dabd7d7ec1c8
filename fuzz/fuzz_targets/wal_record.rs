//! Any records that pass the WAL's checksums are either rejected, or start a node without a panic.
#![no_main]

use std::sync::LazyLock;

use freshledger_fuzz::{build_startup, build_time};
use freshledger_replica::consensus::{Consensus, Startup};

static STARTUP: LazyLock<Startup> = LazyLock::new(|| build_startup(1));

libfuzzer_sys::fuzz_target!(|records: Vec<&[u8]>| {
    let mut startup = STARTUP.clone();
    for record in records {
        if startup.wal.push(startup.next_wal_sequence, record).is_err() {
            return;
        }
        startup.next_wal_sequence += 1;
    }
    if let Ok(mut node) = Consensus::new(startup) {
        node.handle_time(build_time(1_000));
        node.flush(&mut Vec::new());
    }
});
