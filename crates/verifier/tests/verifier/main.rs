//! Tests of the verifier against responses from the real state machine and prover.

mod checks;
mod files;
mod heads;
mod history;
mod interleavings;
mod ledger;
mod quorum;
mod responses;
mod tampering;
