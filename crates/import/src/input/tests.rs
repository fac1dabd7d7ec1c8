use super::*;

const HEADER: &str = "document,principal,role\n";
const CLEAN: &str = "document,principal,role\nplan,user:zoë,editor\nnotes,anyone,viewer\n";

fn read_rows(input: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
    let read_blocks = |block_bytes| -> Result<_, ImportError> {
        let (mut reader, mut rows) = (RowReader::new(decode_text(input.as_ref()))?, Vec::new());
        while let Some(mut block) = reader.read_block(block_bytes)? {
            while let Some(row) = block.read_row()? {
                rows.push(format!("{}|{}|{}", row.document, row.principal, row.role));
            }
        }
        Ok(rows)
    };
    let [small, large] =
        [1, 1 << 20].map(|size| read_blocks(size).map_err(|error| error.to_string()));
    assert_eq!(small, large);
    large
}

#[test]
fn files_as_people_save_them_equal_the_clean_one() {
    let expected = Ok(vec!["plan|user:zoë|editor".to_owned(), "notes|anyone|viewer".to_owned()]);
    for text in [
        CLEAN,
        CLEAN.trim_end(),
        &CLEAN.replace('\n', "\r\n"),
        &CLEAN.replace('\n', "\r"),
        &CLEAN.replace('\n', ",\n  \n,,\n\n"),
        &CLEAN.replace(',', ";"),
        &CLEAN.replace(',', "\t"),
        &CLEAN.replace(',', " , "),
        &format!("\u{feff}{CLEAN}\u{feff}{HEADER}"),
        &format!("sep=,\nRole\nExported by,user:admin\n\n{CLEAN}"),
        "ROLE,Note,Principal,Document\nEditor,\"a,\n\nb\",user:zoë,plan\n\"viewer\",,\"anyone\",\"notes\"",
        "\n{\"document\":\"plan\",\"principal\":\"user:zo\\u00eb\",\"role\":\"editor\"}\r\n\n\
         {\"role\":\"Viewer\",\"note\":[1],\"principal\":\"anyone\",\"document\":\"notes\"}",
    ] {
        assert_eq!(read_rows(text), expected, "{text:?}");
    }
    let utf16: Vec<_> =
        format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_rows(utf16), expected);
}

#[test]
fn quotes_preserve_spaces_separators_and_quotes() {
    let rows = read_rows(format!("{HEADER}\" a,\"\"b\"\" \",anyone,owner"));
    assert_eq!(rows.unwrap(), [" a,\"b\" |anyone|owner"]);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let append_row = |row: &str| format!("{CLEAN}\n{row}\n").replace('\n', "\r\n");
    for (text, expected) in [
        (String::new(), "line 1: the file is empty"),
        ("plan,user:a,editor".to_owned(), "line 1: expected the CSV header"),
        (format!("a,user:a,editor\n{CLEAN}"), "line 1: expected the CSV header"),
        (
            "title\ndocument,user,role".to_owned(),
            "line 2: the header has no column named principal",
        ),
        ("document,principal,role,role".to_owned(), "line 1: the header has more than one column"),
        (append_row("a,user:a,admin"), "line 5: invalid role"),
        (append_row("a,alice,viewer"), "line 5: invalid principal"),
        (append_row("a,user:a"), "line 5: the row has only 2 of"),
        (append_row(",user:a,viewer"), "line 5: invalid document"),
        (append_row("\"a\nb\",user:a,viewer"), "line 5: invalid document: control character"),
        (append_row("a,user:a,viewer,b"), "line 5: the row has 4 fields"),
        (append_row(" \"a\",user:a,viewer"), "line 5: a space precedes"),
        (
            append_row("a,user:a,viewer,\"note\nb,user:b,viewer"),
            "line 5: a quoted field is not closed",
        ),
        (append_row(&"a".repeat(2 << 20)), "line 5: the line exceeds the limit"),
        (
            "\n{\"document\":\"a\",\"role\":\"viewer\"}".to_owned(),
            "line 2: not a JSON object of a grant: missing field `principal`",
        ),
    ] {
        let error = read_rows(text).unwrap_err();
        assert!(error.starts_with(expected), "{error:?} does not start with {expected:?}");
    }
    let latin1 = [HEADER.as_bytes(), b"plan,user:zo\xeb,editor"].concat();
    assert!(read_rows(latin1).unwrap_err().starts_with("line 2: the text is not UTF-8"));
}
