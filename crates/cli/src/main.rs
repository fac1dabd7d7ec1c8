//! The `freshledger` command.

mod change_row;
mod client_arguments;
mod cluster_arguments;
mod commands;
mod exit;
mod huge_pages;
mod output;
mod quoting;
mod unknown_target;
mod values;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::exit::ExitStatus;

/// A replicated ledger of permissions and deletions whose every answer is proven fresh.
#[derive(Debug, Parser)]
#[command(version = freshledger_protocol::describe_release(), after_help = exit::EXIT_CODES_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the result, or the error, as one line of JSON
    #[arg(long, global = true)]
    json: bool,
}

#[global_allocator]
static ALLOCATOR: freshledger_allocator::Allocator = freshledger_allocator::Allocator;

fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => {
            // The message may quote an argument that holds control characters.
            let text = error.to_string();
            output::print_diagnostic(text.trim_end());
            if std::env::args_os().take_while(|it| it != "--").any(|it| it == "--json") {
                let message = text.split("\n\n").next().unwrap_or_default();
                output::print_json_error(
                    ExitStatus::BadInput,
                    message.trim_start_matches("error: "),
                );
            }
            return ExitStatus::BadInput.into();
        }
        Err(help_or_version) => help_or_version.exit(),
    };
    if !matches!(arguments.command, Command::Agent(_)) {
        huge_pages::resume_huge_pages();
    }
    let is_json = arguments.json;
    commands::run_command(arguments.command, is_json)
        .and_then(|report| output::print_report(&report, is_json))
        .unwrap_or_else(|error| output::print_error(&error, is_json))
        .into()
}
