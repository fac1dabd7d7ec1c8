//! Certification.

mod message;

pub use message::CertificationMessage;
