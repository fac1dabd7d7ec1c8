//! Reads the files of ids that `reconcile` takes.
//!
//! An id may hold spaces, quotes and commas and backslashes, which editors and exports also add. A
//! misread id would count as active, and a deleted document would survive. The ledger resolves the
//! ambiguity: it proves which readings of a line name a document that was ever written.

use std::io::BufRead;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use freshledger_audit::Reconciliation;
use freshledger_import::{LineReader, decode_copy_text, open_text};
use freshledger_protocol::{Identifier, ObjectKey, Principal};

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
    reading: Reading,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    /// The whole line as it is.
    Literal,
    /// The line without its CSV quotes, or without the escapes of PostgreSQL's `COPY`.
    Unescaped,
    /// One of several fields.
    Field,
}

impl DocumentReader {
    pub(super) fn open(path: &Path) -> anyhow::Result<Self> {
        let input = open_text(path).with_context(|| format!("cannot read {path:?}"))?;
        Ok(Self { path: path.to_owned(), lines: LineReader::new(input, 1) })
    }

    /// Returns the next ids, or `None` at the end of the file.
    pub(super) async fn read_batch(
        &mut self,
        reconciliation: &Reconciliation,
    ) -> anyhow::Result<Option<Vec<Identifier>>> {
        let context = format!("cannot read {:?}", self.path);
        let (mut batch, alternatives) = self.parse_lines().context(context.clone())?;
        let objects = alternatives.iter().map(|it| ObjectKey::for_document(&it.document));
        let results = reconciliation.read_headers(&Vec::from_iter(objects)).await?;
        let mut resolved_index = None;
        for (alternative, result) in alternatives.into_iter().zip(results) {
            let Alternative { batch_index, line_number, document, reading } = alternative;
            if result.header().is_none() {
                continue;
            }
            let is_resolved = resolved_index == Some(batch_index);
            let cause = match reading {
                Reading::Field if is_resolved => continue,
                Reading::Field => anyhow!(
                    "line {line_number} holds the document {:?} among other text; expected one id \
                     on each line, in double quotes if it contains a separator",
                    document.as_str()
                ),
                Reading::Unescaped if is_resolved => anyhow!(
                    "line {line_number} names the document \"{document}\" once its quotes or \
                     escapes are removed, and another one as it is; write an id that has a quote \
                     or backslash as a quoted CSV field, and any other id as it is"
                ),
                Reading::Literal | Reading::Unescaped => {
                    (batch[batch_index], resolved_index) = (document, Some(batch_index));
                    continue;
                }
            };
            return Err(cause.context(context));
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
            let trimmed = trim_line(line);
            let unquoted = remove_quotes(trimmed);
            let id = unquoted.as_deref().unwrap_or(trimmed);
            let document = match parse_document(if id.is_empty() { line } else { id }) {
                Err(_) if id.is_empty() => continue,
                result => result.with_context(|| format!("line {line_number}"))?,
            };
            let has_fields = unquoted.is_none() && id.contains(is_delimiter);
            let unescaped = unquoted.clone().or_else(|| remove_escapes(trimmed));
            if has_fields || id != line || unescaped.is_some() {
                let fields = id
                    .split(is_delimiter)
                    .filter(|_| has_fields)
                    .map(|it| (it.trim(), Reading::Field));
                let readings = [(line, Reading::Literal)]
                    .into_iter()
                    .chain(unescaped.as_deref().map(|it| (it, Reading::Unescaped)))
                    .chain(fields);
                alternatives.extend(readings.filter_map(|(text, reading)| {
                    let document = parse_document(text).ok()?;
                    Some(Alternative { batch_index: batch.len(), line_number, document, reading })
                }));
            }
            batch.push(document);
        }
        Ok((batch, alternatives))
    }
}

/// Reads a file with one group or account on each line. The ledger cannot show which reading of a
/// line is right, because an active account has no record. So an id with a separator, a quote or a
/// backslash must be a quoted CSV field.
pub(super) fn read_principals(path: &Path) -> anyhow::Result<Vec<Principal>> {
    let read_lines = || {
        ensure!(path != Path::new("-"), "only the documents can come from standard input");
        let (mut lines, mut principals) = (LineReader::new(open_text(path)?, 1), Vec::new());
        while lines.read_nonblank_line()? {
            let principal = parse_principal(trim_line(&lines.line));
            principals.extend(principal.with_context(|| format!("line {}", lines.line_number))?);
        }
        Ok(principals)
    };
    read_lines().with_context(|| format!("cannot read {path:?}"))
}

fn parse_principal(text: &str) -> anyhow::Result<Option<Principal>> {
    let unquoted = remove_quotes(text);
    ensure!(
        unquoted.is_some() || !text.contains(|it| is_delimiter(it) || it == '\\'),
        "expected one principal, in double quotes if it contains a separator, quote or backslash"
    );
    let text = Some(unquoted.as_deref().unwrap_or(text)).filter(|text| !text.is_empty());
    Ok(text.map(str::parse).transpose()?)
}

/// Concatenated files repeat their byte order mark, and spreadsheets add empty columns.
fn trim_line(line: &str) -> &str {
    line.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}' || SEPARATORS.contains(&it))
}

fn is_delimiter(character: char) -> bool {
    SEPARATORS.contains(&character) || QUOTES.contains(&character)
}

/// Returns the value of `line` if it is one field of `COPY` text that has an escape.
fn remove_escapes(line: &str) -> Option<String> {
    let fields = line.contains('\\').then(|| decode_copy_text(line, '\t'))??;
    let [value] = fields.try_into().ok()?;
    Some(value).filter(|value| value != line)
}

/// Returns the value of `text` if it is one quoted CSV field.
fn remove_quotes(text: &str) -> Option<String> {
    let inner = text.strip_prefix('"')?.strip_suffix('"')?;
    inner.split("\"\"").all(|part| !part.contains('"')).then(|| inner.replace("\"\"", "\""))
}
