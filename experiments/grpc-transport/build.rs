fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut builder = tonic_prost_build::configure().build_transport(false);
    for name in ["AppendFrame", "Incarnation", "Append", "LogEntry"] {
        let attribute = "#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]";
        builder = builder.type_attribute(format!(".freshledger.{name}"), attribute);
    }
    Ok(builder.compile_fds(protox::compile(["ledger.proto"], ["proto"])?)?)
}
