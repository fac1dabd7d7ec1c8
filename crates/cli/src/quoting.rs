//! The text form of ids.
//!
//! Arguments are always literal, so that no id is an alias of another. An id is therefore printed as
//! the shell word that yields it.

use std::fmt::Display;

use freshledger_protocol::{is_invisible, is_normalized};

/// Formats `id` as one word of Bash or Zsh, in which every character is visible.
pub(crate) fn quote_id(id: impl Display) -> String {
    let text = id.to_string();
    let is_literal =
        |character: char| character.is_alphanumeric() || "-_.:/@+,%".contains(character);
    if needs_escapes(&text) {
        // Bytes, because the meaning of `\u` depends on the shell's locale.
        format!("$'{}'", text.as_bytes().escape_ascii())
    } else if text.chars().all(is_literal) {
        text
    } else {
        format!("'{}'", text.replace('\'', r"'\''"))
    }
}

/// Formats `id` as the last field of a line that scripts read. It is quoted only if a reader would
/// miss a character, or take it for a quoted id.
pub(crate) fn quote_ambiguous_id(id: impl Display) -> String {
    let text = id.to_string();
    let looks_quoted = text.starts_with('\'') || text.starts_with("$'");
    if looks_quoted || text.trim() != text || needs_escapes(&text) { quote_id(text) } else { text }
}

fn needs_escapes(text: &str) -> bool {
    text.contains(is_invisible) || !is_normalized(text)
}
