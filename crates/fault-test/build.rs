//! Compiles the library that injects disk faults into a test cluster's nodes.

use std::env;
use std::path::PathBuf;

const SOURCE_PATH: &str = "src/injection/disk_shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut command = cc::Build::new().get_compiler().to_command();
    command.args(["-shared", "-pthread", SOURCE_PATH, "-o"]);
    let status = command.arg(output_directory.join("disk_shim.so")).status();
    assert!(status.as_ref().is_ok_and(|it| it.success()), "{command:?} failed: {status:?}");
}
