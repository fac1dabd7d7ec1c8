//! The handlers of the endpoints. Their JSON fields are those of the command line.

pub(crate) mod acls;
pub(crate) mod authzen;
mod batch;
pub(crate) mod changes;
pub(crate) mod checks;
mod cursor;
mod history;
mod listings;
pub(crate) mod pages;
mod principal_lists;
pub(crate) mod reads;
pub(crate) mod restore;
pub(crate) mod revoke_all;
pub(crate) mod shard_probes;
mod state;
mod write_inputs;
pub(crate) mod writes;

pub(crate) use self::state::State;
