//! The text format of PostgreSQL's `COPY`: backslashes escape, and quotes are ordinary characters.

/// The field that stands for SQL's null.
pub(super) const NULL_FIELD: &str = r"\N";

/// Splits `line` at each unescaped `separator`, and decodes the escapes. Null stays `\N`.
///
/// Returns `None` if `line` has an escape that `COPY TO` never writes.
pub fn decode_copy_text(line: &str, separator: char) -> Option<Vec<String>> {
    let fields = decode_nullable_fields(line, separator)?.into_iter();
    Some(fields.map(|field| field.unwrap_or_else(|| NULL_FIELD.to_owned())).collect())
}

/// Like [`decode_copy_text`], but null is `None`.
pub(super) fn decode_nullable_fields(line: &str, separator: char) -> Option<Vec<Option<String>>> {
    let (mut fields, mut field, mut is_null) = (Vec::new(), String::new(), false);
    let mut characters = line.chars().peekable();
    while let Some(character) = characters.next() {
        if character == separator {
            fields.push((!std::mem::take(&mut is_null)).then(|| std::mem::take(&mut field)));
        } else if character != '\\' {
            field.push(character);
        } else {
            match characters.next()? {
                'b' => field.push('\u{8}'),
                'f' => field.push('\u{c}'),
                'n' => field.push('\n'),
                'r' => field.push('\r'),
                't' => field.push('\t'),
                'v' => field.push('\u{b}'),
                'N' if field.is_empty() && characters.peek().is_none_or(|it| *it == separator) => {
                    is_null = true;
                }
                escaped if escaped == '\\' || escaped == separator => field.push(escaped),
                _ => return None,
            }
        }
    }
    fields.push((!is_null).then_some(field));
    Some(fields)
}
