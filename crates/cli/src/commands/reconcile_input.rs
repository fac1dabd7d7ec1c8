//! Reads the file of document ids that `reconcile` takes.
//!
//! An id may hold spaces, quotes and commas, which editors and spreadsheets also add. A misread id
//! would count as active, and a deleted document would survive. The ledger resolves the ambiguity:
//! it proves which readings of a line name a document that was ever written.

use std::io::BufRead;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use freshledger_audit::Reconciliation;
use freshledger_client::Client;
use freshledger_import::{LineReader, open_text};
use freshledger_protocol::{Identifier, ObjectKey, Read};

use crate::values::parse_document;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
const QUOTES: [char; 2] = ['"', '\''];

pub(super) struct DocumentReader {
    path: PathBuf,
    lines: LineReader<Box<dyn BufRead + Send>>,
}

/// Another reading of a line than the id in the batch.
struct Alternative {
    batch_index: usize,
    line_number: u64,
    document: Identifier,
    /// Whether `document` is the whole line, and not one of its fields.
    is_literal: bool,
}

impl DocumentReader {
    pub(super) fn open(path: &Path) -> anyhow::Result<Self> {
        let input = open_text(path).with_context(|| format!("cannot read {path:?}"))?;
        Ok(Self { path: path.to_owned(), lines: LineReader::new(input, 1) })
    }

    /// Returns the next ids, or `None` at the end of the file.
    pub(super) async fn read_batch(
        &mut self,
        client: &Client,
    ) -> anyhow::Result<Option<Vec<Identifier>>> {
        let context = format!("cannot read {:?}", self.path);
        let (mut batch, alternatives) = self.parse_lines().context(context.clone())?;
        let objects = alternatives.iter().map(|it| ObjectKey::for_document(&it.document));
        let reads = Vec::from_iter(objects.map(|object| Read::Header { object }));
        let results = client.with_bulk_priority().read_many(&reads).await;
        let mut literal_index = None;
        for (alternative, result) in alternatives.into_iter().zip(results) {
            let Alternative { batch_index, line_number, document, is_literal } = alternative;
            if result?.header().is_none() || literal_index == Some(batch_index) {
                continue;
            }
            if !is_literal {
                let cause = anyhow!(
                    "line {line_number} holds the document {:?} among other text; expected one id \
                     on each line, in double quotes if it contains a separator",
                    document.as_str()
                );
                return Err(cause.context(context));
            }
            (batch[batch_index], literal_index) = (document, Some(batch_index));
        }
        Ok(Some(batch).filter(|batch| !batch.is_empty()))
    }

    fn parse_lines(&mut self) -> anyhow::Result<(Vec<Identifier>, Vec<Alternative>)> {
        let (mut batch, mut alternatives) = (Vec::new(), Vec::new());
        while batch.len().max(alternatives.len()) < Reconciliation::BATCH_DOCUMENT_COUNT
            && self.lines.read_nonblank_line()?
        {
            let (line, line_number) =
                (self.lines.line.trim_end_matches('\n'), self.lines.line_number);
            // Concatenated files repeat their byte order mark, and spreadsheets add empty columns.
            let trimmed = line.trim_matches(|it: char| {
                it.is_whitespace() || it == '\u{feff}' || SEPARATORS.contains(&it)
            });
            let unquoted = remove_quotes(trimmed);
            let id = unquoted.as_deref().unwrap_or(trimmed);
            let document = match parse_document(if id.is_empty() { line } else { id }) {
                Err(_) if id.is_empty() => continue,
                result => result.with_context(|| format!("line {line_number}"))?,
            };
            let is_delimiter = |it| SEPARATORS.contains(&it) || QUOTES.contains(&it);
            let has_fields = unquoted.is_none() && id.contains(is_delimiter);
            if has_fields || id != line {
                let fields =
                    id.split(is_delimiter).filter(|_| has_fields).map(|it| (it.trim(), false));
                let readings = [(line, true)].into_iter().chain(fields);
                alternatives.extend(readings.filter_map(|(text, is_literal)| {
                    let document = parse_document(text).ok()?;
                    Some(Alternative {
                        batch_index: batch.len(),
                        line_number,
                        document,
                        is_literal,
                    })
                }));
            }
            batch.push(document);
        }
        Ok((batch, alternatives))
    }
}

/// Returns the value of `text` if it is one quoted CSV field.
fn remove_quotes(text: &str) -> Option<String> {
    let inner = text.strip_prefix('"')?.strip_suffix('"')?;
    inner.split("\"\"").all(|part| !part.contains('"')).then(|| inner.replace("\"\"", "\""))
}
