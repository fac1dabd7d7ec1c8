//! The commands. Each returns a [`Report`], which `main` prints.

mod agent;
mod audit;
mod changes;
mod check;
mod cluster;
mod credential;
mod cursor_output;
mod demo;
mod group;
mod history;
mod import;
mod listing;
mod node;
mod pages;
mod read;
mod reconcile;
mod reconcile_input;
mod revoke_all;
mod verify;
mod write;

use clap::{ArgMatches, Subcommand};
use freshledger_protocol::{DocumentChange, WriteBody};

use crate::output::Report;

/// The commands that change nothing, also below `cluster`, `credential` and `group`.
const READ_COMMAND_NAMES: [&str; 19] = [
    "account-history",
    "account-status",
    "acl",
    "agent",
    "audit",
    "changes",
    "check",
    "demo",
    "document-status",
    "heads",
    "history",
    "list",
    "list-children",
    "list-documents",
    "list-groups",
    "list-principals",
    "reconcile",
    "status",
    "verify",
];

// Only the chosen command's arguments are built, which shortens every start.
#[derive(Debug, Subcommand)]
#[command(defer = true)]
pub(crate) enum Command {
    /// Start a temporary local cluster, show the main job and its failure cases, and clean up
    Demo,
    /// Create, start, inspect, change and stop a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Issue, revoke and list client credentials
    #[command(subcommand)]
    Credential(credential::CredentialCommand),
    /// Run one node in the foreground
    Node(node::NodeArguments),
    /// Let a node archive to the directory in its configuration, whose volume must be mounted
    InitArchive(node::NodeArguments),
    /// State that a waiting node's disk is current; a wrong statement voids every promise
    Vouch(node::VouchArguments),
    /// Describe a stopped node's disk for `cluster recover`
    Survey(node::SurveyArguments),
    /// Set a principal's role on a document
    Grant(write::GrantArguments),
    /// Remove a principal's grant on a document
    Revoke(write::RevokeArguments),
    /// Remove every grant on a document, including any whose outcome was unknown
    RevokeAll(revoke_all::RevokeAllArguments),
    /// Delete a document permanently
    Delete(write::DocumentWriteArguments),
    /// Move a document to the trash, keeping its ACL
    Trash(write::DocumentWriteArguments),
    /// Restore a document from the trash
    Untrash(write::DocumentWriteArguments),
    /// Make a document inherit the roles, the blocks, the trash and the deletion of another, such as its folder
    SetParent(write::SetParentArguments),
    /// Remove a document's parent
    ClearParent(write::MoveArguments),
    /// Deny an account a document and all its descendants, whatever the grants say
    Block(write::BlockArguments),
    /// Remove an account's block on a document
    Unblock(write::BlockArguments),
    /// Delete a user's or service's account permanently
    DeleteAccount(write::AccountWriteArguments),
    /// Deny a user or service all access, keeping its grants and memberships
    SuspendAccount(write::AccountWriteArguments),
    /// End the suspension of an account
    ResumeAccount(write::AccountWriteArguments),
    /// Change and read a group's members
    Group(group::GroupArguments),
    /// Decide whether a principal may access a document
    Check(check::CheckArguments),
    /// List all grants and blocks of a document
    Acl(read::DocumentArguments),
    /// List the documents that a principal may access
    ListDocuments(pages::DocumentsArguments),
    /// List the accounts and links that may access a document, through ancestors and groups too
    ListPrincipals(pages::PrincipalsArguments),
    /// List the direct children of a document
    ListChildren(pages::ChildrenArguments),
    /// List the direct and nested groups of an account or a group
    ListGroups(pages::GroupsArguments),
    /// Show whether a document is active, trashed or deleted, and its version
    DocumentStatus(read::DocumentArguments),
    /// Show whether an account is active, suspended or deleted
    AccountStatus(read::AccountArguments),
    /// Fetch a certified head for every shard
    Heads(read::HeadsArguments),
    /// Verify a saved proof, or fork evidence, offline
    Verify(verify::VerifyArguments),
    /// Load grants, memberships, blocks, parents or statuses from CSV or JSON Lines; repeat the command to resume
    Import(import::ImportArguments),
    /// List which documents of a restored backup are now deleted, trashed or changed
    Reconcile(reconcile::ReconcileArguments),
    /// Print every change after a cursor, one on each line
    Changes(changes::ChangesArguments),
    /// List every write to a document: who changed what, and when
    History(history::HistoryArguments),
    /// List who suspended, resumed or deleted an account, and when
    AccountHistory(read::AccountArguments),
    /// Replay every shard's log, and compare both roots with a certified head
    Audit(audit::AuditArguments),
    /// Serve verified reads and writes to local programs over HTTP/JSON and AuthZEN
    Agent(agent::AgentArguments),
}

/// Returns whether the command in `matches` can change the ledger or the cluster.
pub(crate) fn may_write(matches: &ArgMatches) -> bool {
    let subcommands = std::iter::successors(matches.subcommand(), |(_, it)| it.subcommand());
    !subcommands.last().is_some_and(|(name, _)| READ_COMMAND_NAMES.contains(&name))
}

pub(crate) fn run_command(command: Command, is_json: bool) -> anyhow::Result<Report> {
    match command {
        Command::Demo => demo::run_demo(is_json),
        Command::Agent(arguments) => agent::run_agent(arguments, is_json),
        Command::Cluster(command) => cluster::run_cluster_command(command),
        Command::Credential(command) => credential::run_credential_command(command),
        Command::Node(arguments) => node::run_node(&arguments),
        Command::InitArchive(arguments) => node::run_init_archive(&arguments),
        Command::Survey(arguments) => node::run_survey(&arguments),
        Command::Vouch(arguments) => node::run_vouch(&arguments),
        Command::Grant(arguments) => write::run_grant(&arguments),
        Command::Revoke(arguments) => write::run_revoke(&arguments),
        Command::RevokeAll(arguments) => revoke_all::run_revoke_all(&arguments),
        Command::Delete(arguments) => write::change_document(&arguments, DocumentChange::Delete),
        Command::Trash(arguments) => write::change_document(&arguments, DocumentChange::Trash),
        Command::Untrash(arguments) => write::change_document(&arguments, DocumentChange::Untrash),
        Command::DeleteAccount(arguments) => {
            write::change_account(&arguments, WriteBody::DeleteAccount)
        }
        Command::SuspendAccount(arguments) => {
            write::change_account(&arguments, WriteBody::SuspendAccount)
        }
        Command::ResumeAccount(arguments) => {
            write::change_account(&arguments, WriteBody::ResumeAccount)
        }
        Command::SetParent(arguments) => write::run_set_parent(&arguments),
        Command::ClearParent(arguments) => write::move_document(&arguments, None),
        Command::Block(arguments) => write::change_block(&arguments, DocumentChange::Block),
        Command::Unblock(arguments) => write::change_block(&arguments, DocumentChange::Unblock),
        Command::Group(arguments) => group::run_group_command(arguments, is_json),
        Command::Check(arguments) => check::run_check(&arguments),
        Command::Acl(arguments) => read::run_acl(&arguments, is_json),
        Command::ListDocuments(arguments) => pages::run_list_documents(&arguments, is_json),
        Command::ListPrincipals(arguments) => pages::run_list_principals(&arguments, is_json),
        Command::ListChildren(arguments) => pages::run_list_children(&arguments, is_json),
        Command::ListGroups(arguments) => pages::run_list_groups(&arguments, is_json),
        Command::DocumentStatus(arguments) => read::run_document_status(&arguments),
        Command::AccountStatus(arguments) => read::run_account_status(&arguments),
        Command::Heads(arguments) => read::run_heads(&arguments),
        Command::Verify(arguments) => verify::run_verify(&arguments, is_json),
        Command::Import(arguments) => import::run_import(&arguments),
        Command::Reconcile(arguments) => reconcile::run_reconcile(&arguments, is_json),
        Command::Changes(arguments) => changes::run_changes(&arguments, is_json),
        Command::AccountHistory(arguments) => read::run_account_history(&arguments, is_json),
        Command::History(arguments) => history::run_history(&arguments, is_json),
        Command::Audit(arguments) => audit::run_audit(&arguments),
    }
}
