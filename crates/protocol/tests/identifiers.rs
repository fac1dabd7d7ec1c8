//! The encoding of identifiers.

use freshledger_protocol::limits::IDENTIFIER_BYTES_MAX;
use freshledger_protocol::{Identifier, decode, encode};

#[test]
fn decoding_refuses_an_excessive_length_before_it_reads_the_text() {
    let message = decode::<Identifier>(&encode(&500_000_u32)).unwrap_err().to_string();
    assert!(message.contains("identifier") && message.contains("256"), "{message}");
    assert!(decode::<Identifier>(&encode(&"a".repeat(IDENTIFIER_BYTES_MAX))).is_ok());
}
