//! Borsh against prost without a socket: from the product's type to bytes, and back.

use std::hint::black_box;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Hash, Head, decode, encode};
use prost::Message;

use crate::messages::{CHECK, RESTORE, build_head};
use crate::protobuf::{
    self, Append, AppendFrame, Incarnation, LogEntry, Proposal, convert_head, convert_request,
    convert_response, parse_array, parse_head, parse_request, parse_response,
};
use crate::server::read_usage;

const ITERATION_COUNT: usize = 10_000;
/// An encoded grant whose document and user are UUIDs.
const COMMAND_BYTES: usize = 118;

pub fn compare_encodings() -> Result<()> {
    for workload in [CHECK, RESTORE] {
        let (request, response) = (workload.build_request(), workload.build_response());
        measure_message(
            &format!("{}_request", workload.name),
            request,
            convert_request,
            parse_request,
        )?;
        measure_message(
            &format!("{}_response", workload.name),
            response,
            convert_response,
            parse_response,
        )?;
    }
    for (shard_count, entry_count) in [(1, 1), (13, 1), (13, 50)] {
        let frame = build_append_frame(shard_count, entry_count);
        measure_message(&format!("append_{shard_count}x{entry_count}"), frame, |frame| frame, Ok)?;
    }
    let convert_proposal = |(nonce_root, heads): (Hash, Vec<Head>)| Proposal {
        nonce_root: nonce_root.into(),
        heads: heads.into_iter().map(convert_head).collect(),
    };
    let parse_proposal = |Proposal { nonce_root, heads }| {
        Ok((parse_array(nonce_root)?, heads.into_iter().map(parse_head).collect::<Result<_>>()?))
    };
    let proposal = ([1; 32], (0..22).map(build_head).collect());
    measure_message("proposal", proposal, convert_proposal, parse_proposal)?;

    let (head, message) = (build_head(1), convert_head(build_head(1)));
    let borsh_count = count_aliases(encode(&head), |bytes| decode(bytes) == Ok(head));
    let is_equal = |bytes: &[u8]| protobuf::Head::decode(bytes).is_ok_and(|other| other == message);
    println!("head_aliases_borsh {borsh_count}");
    println!("head_aliases_prost {}", count_aliases(message.encode_to_vec(), is_equal));
    Ok(())
}

fn measure_message<
    T: BorshSerialize + BorshDeserialize + Clone + PartialEq,
    M: Message + Default,
>(
    name: &str,
    expected: T,
    convert: impl Fn(T) -> M,
    parse: impl Fn(M) -> Result<T>,
) -> Result<()> {
    println!("{name}_bytes_borsh {}", encode(&expected).len());
    println!("{name}_bytes_prost {}", convert(expected.clone()).encoded_len());
    let measure_codec = |codec: &str, run_round_trip: &dyn Fn(T) -> Result<T>| {
        let start_us = read_usage()?.cpu_us;
        let value =
            (0..ITERATION_COUNT).try_fold(expected.clone(), |value, _| run_round_trip(value))?;
        println!(
            "{name}_cpu_us_{codec} {:.2}",
            (read_usage()?.cpu_us - start_us) / ITERATION_COUNT as f64
        );
        ensure!(value == expected, "{codec} changed {name}");
        Ok(())
    };
    measure_codec("borsh", &|value| Ok(decode(&black_box(encode(&value)))?))?;
    measure_codec("prost", &|value| {
        parse(M::decode(&black_box(convert(value).encode_to_vec())[..])?)
    })
}

/// Counts the two-byte suffixes with which `bytes` still decode to the same value.
fn count_aliases(bytes: Vec<u8>, is_equal: impl Fn(&[u8]) -> bool) -> usize {
    (0..=u16::MAX).filter(|suffix| is_equal(&[&bytes[..], &suffix.to_le_bytes()].concat())).count()
}

fn build_append_frame(shard_count: u32, entry_count: usize) -> AppendFrame {
    let build_append = |shard| Append {
        shard,
        term: 3,
        previous_term: 3,
        previous_index: 800_000,
        commit: 800_000,
        entries: vec![LogEntry { term: 3, data: vec![1; COMMAND_BYTES] }; entry_count],
    };
    AppendFrame {
        manifest_version: 1,
        cell_digest: u64::MAX,
        incarnations: (1..=5).map(|node| Incarnation { node, incarnation: 5 << 32 }).collect(),
        appends: (0..shard_count).map(build_append).collect(),
    }
}
