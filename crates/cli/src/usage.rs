//! Command lines that run no command: requests for help or the version, and usage errors.

use std::env::args_os;
use std::process::ExitCode;

use crate::exit::ExitStatus;
use crate::output::{print_diagnostic, print_json_error};

const OPERAND_ERROR: &str = "no command was run, because an argument is or starts with -h, --help \
    or --version; put -- before ids that start with a hyphen";

/// Prints `error`, which `command` gave for this process's arguments.
///
/// Exit code 0 means allowed or saved, so help has it only if no argument could be an id.
pub(crate) fn report_usage(error: &clap::Error, command: clap::Command) -> ExitCode {
    let is_help = !error.use_stderr();
    if is_help && has_no_operand(command) {
        error.exit();
    }
    // The message may quote an argument that holds control characters.
    let text = error.to_string();
    print_diagnostic(text.trim_end());
    let mut message = text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
    if is_help {
        message = OPERAND_ERROR;
        print_diagnostic(&format!("\nerror: {message}"));
    }
    if args_os().take_while(|it| it != "--").any(|it| it == "--json") {
        print_json_error(ExitStatus::BadInput, message, None);
    }
    ExitStatus::BadInput.into()
}

/// Returns whether the arguments are names of subcommands, followed by at most the flag itself.
fn has_no_operand(mut command: clap::Command) -> bool {
    let mut arguments = Vec::from_iter(args_os().skip(1));
    arguments.pop_if(|last| matches!(last.to_str(), Some("-h" | "--help" | "-V" | "--version")));
    command.build();
    arguments.iter().try_fold(&command, |command, name| command.find_subcommand(name)).is_some()
}
