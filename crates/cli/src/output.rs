//! Everything that the command prints.

use std::io::{self, ErrorKind, Write};

use anyhow::Context;
use freshledger_client::Error as ClientError;
use freshledger_client::TargetStatus;
use freshledger_protocol::Rejection;
use freshledger_protocol::{Version, is_invisible};
use serde::Serialize;
use serde_json::{Value, json};
use tabwriter::TabWriter;

use crate::exit::{ExitStatus, LateFailure, classify_error};
use crate::unknown_target::ReadTarget;

/// Longer output that must be complete before it is printed waits in a temporary file.
pub(crate) const SPOOL_MEMORY_BYTES_MAX: usize = 1 << 20;

/// The result of a command, in both output formats. `main` prints it after the command has
/// returned, and so after the trusted heads are stored.
#[derive(Debug)]
pub(crate) struct Report {
    text: String,
    json: Value,
    status: ExitStatus,
}

impl Report {
    pub(crate) fn new(text: impl Into<String>, json: impl Serialize) -> Self {
        let json = serde_json::to_value(json).expect("keys are strings and paths are UTF-8");
        Self { text: text.into(), json, status: ExitStatus::Success }
    }

    /// Creates the report of a command that has nothing more to print.
    pub(crate) fn empty() -> Self {
        Self::new("", Value::Null)
    }

    /// Adds the JSON field `target`, and a line of text if there is a `description`.
    pub(crate) fn with_target(
        mut self,
        status: impl Serialize,
        description: Option<String>,
    ) -> Self {
        self.json["target"] = json!(status);
        self.text.extend(description.map(|line| format!("\n{line}")));
        self
    }

    /// Says whether `target`, which a read found at `version`, is known.
    pub(crate) fn with_read_target(self, target: ReadTarget, version: Version) -> Self {
        if version.is_some() {
            return self.with_target(TargetStatus::Known, None);
        }
        let (status, description) = target.describe_unknown();
        self.with_target(status, Some(description))
    }

    pub(crate) fn with_status(self, status: ExitStatus) -> Self {
        Self { status, ..self }
    }
}

pub(crate) fn print_report(report: &Report, is_json: bool) -> anyhow::Result<ExitStatus> {
    let result = if is_json && !report.json.is_null() {
        print_line(&report.json.to_string())
    } else if !is_json && !report.text.is_empty() {
        print_line(&report.text)
    } else {
        Ok(true)
    };
    match result.context(LateFailure("the operation completed, but its result is not printed")) {
        Err(error) if report.status != ExitStatus::VerificationFailed => return Err(error),
        Err(error) => print_diagnostic(&format!("error: {error:#}")),
        Ok(_) => {}
    }
    Ok(report.status)
}

pub(crate) fn print_error(error: &anyhow::Error, is_json: bool, may_write: bool) -> ExitStatus {
    let (status, message) = (classify_error(error, may_write), format!("{error:#}"));
    print_diagnostic(&format!("error: {}", message.trim_end()));
    if is_json {
        let rejection = match error.downcast_ref() {
            Some(ClientError::Rejected(rejection)) if status == ExitStatus::Rejected => {
                Some(*rejection)
            }
            _ => None,
        };
        print_json_error(status, &message, rejection);
    }
    status
}

/// Repeats an error that is already on standard error, so a failure to print it is ignored.
pub(crate) fn print_json_error(status: ExitStatus, message: &str, rejection: Option<Rejection>) {
    let mut json = json!({ "error": status, "message": message });
    if let Some(rejection) = rejection {
        json["rejection"] = json!(rejection);
    }
    let _ = print_line(&json.to_string());
}

/// Writes a line to standard output, and returns `false` if the reader has closed the pipe.
///
/// A closed pipe is not an error, so that it never changes the exit code of a decision.
pub(crate) fn print_line(text: &str) -> anyhow::Result<bool> {
    write_output(&build_safe_line(text))
}

/// The text of a [`print_line`], which another thread can prepare.
pub(crate) struct EscapedLine(String);

impl EscapedLine {
    pub(crate) fn new(text: &str) -> Self {
        Self(build_safe_line(text))
    }

    pub(crate) fn print_line(&self) -> anyhow::Result<bool> {
        write_output(&self.0)
    }
}

/// Like [`print_line`], without a line end.
pub(crate) fn print_text(text: &str) -> anyhow::Result<bool> {
    write_output(&escape_text(text))
}

fn write_output(text: &str) -> anyhow::Result<bool> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context("cannot write to standard output"),
    }
}

/// Writes a line to standard error. A failure cannot be reported anywhere.
pub(crate) fn print_diagnostic(text: &str) {
    let _ = io::stderr().write_all(build_safe_line(text).as_bytes());
}

fn build_safe_line(text: &str) -> String {
    escape_text(text) + "\n"
}

/// Escapes control and invisible characters, in JSON's notation, so that no text can drive the
/// terminal or pass for other text.
fn escape_text(text: &str) -> String {
    let mut line = String::with_capacity(text.len() + 1);
    let mut start = 0;
    let is_unsafe = |character: char| {
        (character.is_control() && !matches!(character, '\n' | '\t')) || is_invisible(character)
    };
    for (offset, character) in text.char_indices().filter(|(_, character)| is_unsafe(*character)) {
        line += &text[start..offset];
        for code_unit in character.encode_utf16(&mut [0; 2]) {
            line += &format!("\\u{code_unit:04x}");
        }
        start = offset + character.len_utf8();
    }
    line + &text[start..]
}

/// Aligns the tab-separated columns of `header` and `rows`.
pub(crate) fn format_table(header: &str, rows: impl IntoIterator<Item = String>) -> String {
    let format_rows = || {
        let mut writer = TabWriter::new(Vec::new());
        writeln!(writer, "{header}")?;
        rows.into_iter().try_for_each(|row| writeln!(writer, "{row}"))?;
        writer.into_inner().map_err(io::Error::other)
    };
    let bytes = format_rows().expect("writing to memory cannot fail");
    String::from_utf8_lossy(&bytes).lines().map(str::trim_end).collect::<Vec<_>>().join("\n")
}

/// Formats a scalar as in the JSON output, without quotes and with `none` for null.
pub(crate) fn format_value(value: impl Serialize) -> String {
    match json!(value) {
        Value::Null => "none".to_owned(),
        Value::String(text) => text,
        value => value.to_string(),
    }
}
