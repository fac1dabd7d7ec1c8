//! Replaces the crate `protobuf-build` for the build script of `raft-proto`.
//!
//! The original runs a `protoc` binary, and panics if `PROTOC` names one whose major version is not 3.
//! This one parses in Rust, and uses the same code generator. The method names are the original's.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// Generates the module `OUT_DIR/protos/mod.rs`. Its methods panic on an error, which fails the build.
#[derive(Debug, Default)]
pub struct Builder {
    input_directory: PathBuf,
    include_directories: Vec<String>,
}

impl Builder {
    /// Creates a builder without input.
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes every `.proto` file in `directory` an input.
    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        self.input_directory = directory.into();
        self
    }

    /// Sets the `directories` in which imports are resolved.
    pub fn includes(&mut self, directories: &[String]) -> &mut Self {
        self.include_directories = directories.to_vec();
        self
    }

    /// Does nothing, because the parser embeds Google's definitions.
    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    /// Writes one submodule for each input.
    pub fn generate(&self) {
        let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
        self.write_modules(&output_directory.join("protos")).expect("cannot generate the modules");
    }

    fn write_modules(&self, output_directory: &Path) -> io::Result<()> {
        fs::create_dir_all(output_directory)?;
        let mut generator = protobuf_codegen_pure::Codegen::new();
        let mut declarations = String::new();
        for entry in fs::read_dir(&self.input_directory)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".proto") {
                generator.input(entry.path());
                declarations += &format!("pub mod {name};\n");
            }
        }
        generator.includes(&self.include_directories).out_dir(output_directory).run()?;
        fs::write(output_directory.join("mod.rs"), declarations)
    }
}
