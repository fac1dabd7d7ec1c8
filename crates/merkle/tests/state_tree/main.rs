//! Tests of the state tree against a `BTreeMap` and a direct reading of the hash definition.

mod large_pools;
mod model;
mod packing;
mod paging;
mod proofs;
mod reference;
