//! Compiles the library that injects disk, clock and network faults into a test cluster's nodes.

use std::env;
use std::path::PathBuf;

const SOURCE_PATHS: [&str; 3] =
    ["src/injection/disk_shim.c", "src/injection/clock_shim.c", "src/injection/connect_shim.c"];

fn main() {
    SOURCE_PATHS.iter().for_each(|path| println!("cargo::rerun-if-changed={path}"));
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut command = cc::Build::new().get_compiler().to_command();
    command.args(SOURCE_PATHS).args(["-shared", "-pthread", "-ldl", "-o"]);
    let status = command.arg(output_directory.join("disk_shim.so")).status();
    assert!(status.as_ref().is_ok_and(|it| it.success()), "{command:?} failed: {status:?}");
}
