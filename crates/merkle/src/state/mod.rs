//! The state tree.
