//! Ties the lifetime of a child process to its parent's.

use std::io;

/// Ends this process when its parent does.
pub(crate) fn exit_when_input_closes() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1);
    });
}
