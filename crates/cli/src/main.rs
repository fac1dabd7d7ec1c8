//! The `freshledger` command.

mod change_row;
mod client_arguments;
mod cluster_arguments;
mod commands;
mod exit;
mod huge_pages;
mod output;
mod output_spool;
mod quoting;
mod unknown_target;
mod usage;
mod values;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;

/// A replicated ledger of permissions and deletions whose every answer is proven fresh.
#[derive(Debug, Parser)]
#[command(version = freshledger_wire::describe_release(), after_help = exit::EXIT_CODES_HELP)]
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
    let matches = match Arguments::command().try_get_matches() {
        Ok(matches) => matches,
        Err(error) => return usage::report_usage(&error, Arguments::command()),
    };
    let may_write = commands::may_write(&matches);
    let arguments = match Arguments::from_arg_matches(&matches) {
        Ok(arguments) => arguments,
        Err(error) => return usage::report_usage(&error, Arguments::command()),
    };
    if !matches!(arguments.command, Command::Agent(_)) {
        huge_pages::resume_huge_pages();
    }
    let is_json = arguments.json;
    commands::run_command(arguments.command, is_json)
        .and_then(|report| output::print_report(&report, is_json))
        .unwrap_or_else(|error| output::print_error(&error, is_json, may_write))
        .into()
}
