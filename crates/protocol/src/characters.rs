//! Text that looks like other text.

use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;

/// Returns whether `character` is drawn as nothing, or as a blank although it is not U+0020.
pub fn is_invisible(character: char) -> bool {
    // Unicode gives the blank Braille pattern and the annotation marks neither property.
    !character.is_ascii()
        && (character.is_whitespace()
            || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
            || matches!(character, '\u{2800}' | '\u{fff9}'..='\u{fffc}'))
}

/// Returns whether `text` is in Unicode NFC, the form that keyboards produce.
pub fn is_normalized(text: &str) -> bool {
    text.is_ascii() || unicode_normalization::is_nfc(text)
}
