//! The TCP counters of this network namespace, from which the window detects packet loss.

use std::io;

use freshledger_service::SegmentCounts;

const SNMP_PATH: &str = "/proc/net/snmp";

/// `procfs` cannot be used: it requires a `UdpLite` line, which Linux 7.3 lacks.
pub(crate) fn read_segment_counts() -> io::Result<SegmentCounts> {
    parse_segment_counts(&std::fs::read_to_string(SNMP_PATH)?)
        .ok_or_else(|| io::Error::other(format!("{SNMP_PATH} lacks OutSegs or RetransSegs")))
}

/// A protocol has a line of names in `text`, and then a line of values.
fn parse_segment_counts(text: &str) -> Option<SegmentCounts> {
    let mut lines = text.lines().filter_map(|line| line.strip_prefix("Tcp:"));
    let fields = lines.next()?.split_whitespace().zip(lines.next()?.split_whitespace());
    let find_count = |expected| fields.clone().find(|(name, _)| *name == expected)?.1.parse().ok();
    Some(SegmentCounts {
        sent_count: find_count("OutSegs")?,
        retransmitted_count: find_count("RetransSegs")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_found_by_name_without_any_other_protocol() {
        let text = "Tcp: MaxConn InSegs OutSegs RetransSegs InErrs\nTcp: -1 900 800 7 0\n";
        let counts = parse_segment_counts(text).unwrap();
        assert_eq!((counts.sent_count, counts.retransmitted_count), (800, 7));
        assert!(parse_segment_counts(&text.replace("RetransSegs", "Other")).is_none());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn kernel_counts_the_segments_of_a_connection() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let earlier_count = read_segment_counts().unwrap().sent_count;
        std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(read_segment_counts().unwrap().sent_count > earlier_count);
    }
}
