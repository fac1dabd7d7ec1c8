//! The RFC 6962 log tree.
