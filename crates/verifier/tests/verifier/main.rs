//! Tests of the verifier against responses from the real state machine and prover.

mod account_filter;
mod calls;
mod chain_interleavings;
mod chains;
mod checks;
mod compact;
mod declarations;
mod files;
mod greetings;
mod head_merges;
mod heads;
mod hierarchies;
mod history;
mod index_reads;
mod interleavings;
mod ledger;
mod listings;
mod quorum;
mod random_graphs;
mod records;
mod reference_model;
mod responses;
mod sequencer;
mod tampering;
mod writes;
