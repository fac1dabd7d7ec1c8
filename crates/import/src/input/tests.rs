use super::*;
use crate::record::{Attribute, Object, Value};

const HEADER: &str = "document,principal,role\n";
const CLEAN: &str = "document,principal,role\nplan,user:zoë,editor\nnotes,anyone,viewer\n";

pub(super) fn read_rows(input: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
    let rules = InputRules { ignored_columns: vec!["note".to_owned()], ..InputRules::default() };
    read_with_rules(input, &rules)
}

fn read_verbatim_rows(input: &str) -> Vec<String> {
    read_with_rules(input, &InputRules { has_verbatim_ids: true, ..InputRules::default() }).unwrap()
}

fn format_row(row: Row) -> String {
    let mut parts = vec![match row.object {
        Object::Document(id) => id.to_string(),
        Object::Group(id) => format!("group:{id}"),
        Object::User(id) => format!("user:{id}"),
        Object::Service(id) => format!("service:{id}"),
    }];
    for value in row.values.into_iter().flatten() {
        match value {
            (Attribute::Entry(principal), Value::Entry(role, expires_at)) => {
                parts.push(principal.to_string());
                parts.extend(role.map(|role| role.to_string()));
                parts.extend(expires_at.map(|time| time.to_string()));
            }
            (_, Value::Parent(Some(parent), None | Some(false))) => {
                parts.push(format!("in {parent}"))
            }
            (_, Value::Parent(Some(parent), Some(true))) => {
                parts.push(format!("restricted in {parent}"))
            }
            (_, Value::Parent(None, _)) => parts.push("Parent(None)".to_owned()),
            (Attribute::Block(account), _) => parts.push(format!("blocks {account}")),
            (_, value) => parts.push(format!("{value:?}")),
        }
    }
    parts.join("|")
}

pub(super) fn read_with_rules(
    input: impl AsRef<[u8]>,
    rules: &InputRules,
) -> Result<Vec<String>, String> {
    let read_blocks = |block_bytes| -> Result<_, ImportError> {
        let (mut reader, mut rows) =
            (RowReader::new(decode_text(input.as_ref()), rules)?, Vec::new());
        while let Some(mut block) = reader.read_block(block_bytes)? {
            while let Some(row) = block.read_row()? {
                rows.push(format_row(row));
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
        &format!("sep=,\nRole\nExported by user:admin\n\n{CLEAN}"),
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
    let rows = read_verbatim_rows(&format!("{HEADER}\" a,\"\"b\"\" \",anyone,owner"));
    assert_eq!(rows, [" a,\"b\" |anyone|owner"]);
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
        (append_row("\"Q3\" plan,user:a,viewer"), "line 5: a quote opens a field"),
        (append_row("a,link:1,viewer"), "line 5: invalid principal: a new link grant needs"),
        (
            append_row(&format!("a,link:sha256:{},viewer", "ab".repeat(32))),
            "line 5: invalid principal: a new link grant needs",
        ),
        (
            "document,principal,role,note\ndocument,principal,role,revoked_at".to_owned(),
            "line 2: this header differs",
        ),
        (
            r#"{"role":"viewer","Role":"owner"}"#.to_owned(),
            "line 1: not a JSON object of a grant: duplicate field `role`",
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

fn build_json_row(other_members: &str) -> String {
    format!(r#"{{"Document":"a","principal":"anyone","role":"viewer",{other_members}}}"#)
}

#[test]
fn unknown_column_with_a_value_is_refused_until_it_is_ignored() {
    for (text, line_number, name) in [
        (
            "document,principal,role, Ended \na,anyone,viewer,\na,anyone,viewer,0".to_owned(),
            3,
            "Ended",
        ),
        (",document,principal,role\n7,a,anyone,viewer".to_owned(), 2, "column-1"),
        ("x,document,principal,role,x\n,a,anyone,viewer,1".to_owned(), 2, "x"),
        (build_json_row(r#""active":false"#), 1, "active"),
        (build_json_row(r#""networks":[]"#), 1, "networks"),
        (build_json_row(r#""effect":"deny","effect":null"#), 1, "effect"),
    ] {
        let error = read_rows(&text).unwrap_err();
        let expected =
            format!("line {line_number}: unknown columns or keys hold a value: [{name:?}]");
        assert!(error.starts_with(&expected), "{error}");
        let rules =
            InputRules { ignored_columns: vec![name.to_uppercase()], ..InputRules::default() };
        assert_eq!(read_with_rules(&text, &rules).unwrap()[0], "a|anyone|viewer");
    }
}

#[test]
fn unknown_column_without_a_value_is_accepted() {
    for text in [
        "document,principal,role,x,y,z\na,anyone,viewer, ,\\N,NULL",
        &build_json_row(r#""x":null,"y":"""#),
    ] {
        assert_eq!(read_rows(text).unwrap(), ["a|anyone|viewer"]);
    }
}

#[test]
fn damaged_id_is_refused_unless_ids_are_verbatim() {
    for (id, expected) in [
        ("9.87654E+18", "scientific notation"),
        ("9,87654E+18", "scientific notation"),
        ("1e+21", "scientific notation"),
        ("1.5E17", "scientific notation"),
        ("42.0", "added decimals"),
        ("1,234,567", "thousands separators"),
        ("2-Sep", "a date"),
        ("\\N", "null"),
        ("NULL", "null"),
        ("undefined", "null"),
        ("#N/A", "error value"),
        ("#REF!", "error value"),
        ("=\"007\"", "text prefix"),
        ("corp\\\\tom", "doubled"),
        ("zoÃ«", "encoding"),
        ("zo\u{fffd}", "encoding"),
        ("eve ", "a space"),
        (" eve", "a space"),
        ("eve\u{a0}", "U+00A0"),
        ("e\u{200d}ve", "U+200D"),
        ("eve\u{202e}", "U+202E"),
        ("eve\u{3164}", "U+3164"),
        ("eve\u{e0041}", "U+E0041"),
        ("zoe\u{308}", "NFC"),
    ] {
        for (document, principal) in [(id, "anyone"), ("a", &*format!("group:{id}"))] {
            let json = serde_json::json!({ "document": document, "principal": principal, "role": "owner" });
            let fields = [document, principal].map(|field| field.replace('"', "\"\""));
            for text in [format!("\n{json}"), format!("{HEADER}\"{}\",owner", fields.join("\",\""))]
            {
                let error = read_rows(&text).unwrap_err();
                assert!(error.starts_with("line 2: ") && error.contains(expected), "{error}");
                assert_eq!(read_verbatim_rows(&text), [format!("{document}|{principal}|owner")]);
            }
        }
    }
}

#[test]
fn ordinary_ids_are_not_mistaken_for_damaged_ones() {
    for id in [
        "007",
        "1e17",
        "12345e-678",
        "1.2",
        "10.0.0.0",
        "nullable",
        "#general",
        "Q3 plan",
        "corp\\tom",
        "2027-01-08",
        "SÃO",
        "計画",
    ] {
        assert_eq!(
            read_rows(format!("{HEADER}{id},user:{id},owner")).unwrap(),
            [format!("{id}|user:{id}|owner")]
        );
    }
}

#[test]
fn damaged_link_token_is_not_quoted() {
    let error = read_rows(format!("{HEADER}a,link:secret-0123456789\u{a0},owner")).unwrap_err();
    assert!(error.contains("U+00A0") && !error.contains("secret"), "{error}");
}

#[test]
fn file_truncated_at_any_byte_yields_only_rows_of_the_whole_file() {
    let rows = [
        ["plan12", "user:12345", "owner", "\"a, b\nc\""],
        ["zoë7", "anyone", "viewer", "\"x,user:eve,y\""],
        ["\"memo 34\"", "\"group:67\"", "editor", "z"],
    ];
    let indexes = (0..256_usize).map(|code| [0, 2, 4, 6].map(|shift| (code >> shift) & 3));
    for order in indexes.filter(|order| (0..4).all(|index| order.contains(&index))) {
        for (separator, ending) in [(",", "\n"), ("\t", "\r\n"), (";", "\r")] {
            let lines = [["document", "principal", "role", "note"]].into_iter().chain(rows);
            let lines = lines.map(|row| order.map(|index| row[index]).join(",") + ending);
            let text = String::from_iter(lines).replace(',', separator);
            let expected = read_rows(&text).unwrap();
            assert_eq!(expected.len(), rows.len());
            for length in 0..text.len() {
                let prefix = &text.as_bytes()[..length];
                let actual = read_rows(prefix).unwrap_or_default();
                assert!(expected.starts_with(&actual), "{}", prefix.escape_ascii());
            }
        }
    }
}

#[test]
fn truncated_row_is_refused_if_its_remainder_could_change_the_grant() {
    for (text, expected) in [
        ("document,principal,role,ended\na,anyone,viewer", "before the column \"ended\""),
        ("role\tdocument\tnote\tprincipal\tnote\nowner\ta\t\"x\tuser:eve\ty\"", "two readings"),
    ] {
        assert!(read_rows(text).unwrap_err().contains(expected), "{text:?}");
    }
    for text in [
        "document,principal,role,note\na,anyone,viewer",
        "role,document,principal\nviewer,a,anyone",
    ] {
        assert_eq!(read_rows(text).unwrap(), ["a|anyone|viewer"]);
    }
}

fn read_in_format(text: &str, format: TableFormat) -> Result<Vec<String>, String> {
    let ignored_columns = vec!["note".to_owned()];
    read_with_rules(
        text,
        &InputRules { ignored_columns, format: Some(format), ..InputRules::default() },
    )
}

#[test]
fn row_with_two_readings_is_refused_until_the_format_is_stated() {
    for (field, csv_document, text_document) in [
        (r"corp\\tom", r"corp\\tom", Some(r"corp\tom")),
        (r"\\host", r"\\host", Some(r"\host")),
        (r"corp\tom", r"corp\tom", None),
        ("\"plan\"", "plan", Some("\"plan\"")),
    ] {
        let text = format!("{HEADER}{field},anyone,owner\n").replace(',', "\t");
        assert!(read_rows(&text).unwrap_err().starts_with("line 2: a backslash or quote"));
        let build_rows = |document| vec![format!("{document}|anyone|owner")];
        assert_eq!(read_in_format(&text, TableFormat::Csv), Ok(build_rows(csv_document)));
        assert_eq!(read_in_format(&text, TableFormat::Text).ok(), text_document.map(build_rows));
    }
    for text in [
        "document,principal,role,note,ended,note\na,anyone,owner,\"x,2020,19\"\n",
        "role,principal,document,note\nowner,anyone,a\\,b,\n",
    ] {
        assert!(read_rows(text).unwrap_err().starts_with("line 2: a backslash or quote"));
    }
}

#[test]
fn tab_separated_row_with_one_reading_needs_no_format() {
    for (row, document) in [
        ("Q3 \"plan\"\t\"Quoted\"", "Q3 \"plan\""),
        ("\"a \"\"b\"\"\"\t\\N", "a \"b\""),
        ("corp\\alice\tC:\\", "corp\\alice"),
        ("a\tTwo\\nlines\\tand C:\\\\", "a"),
        ("a\t\"Agenda:\nowner\tdate\"", "a"),
    ] {
        let text = format!("document\tnote\tprincipal\trole\n{row}\tanyone\towner\n");
        assert_eq!(read_rows(text).unwrap(), [format!("{document}|anyone|owner")]);
    }
}

#[test]
fn text_that_is_no_csv_needs_its_format() {
    let text = format!("{HEADER}\"Q3\" plan,anyone,owner\n").replace(',', "\t");
    assert!(read_rows(&text).unwrap_err().contains("pass --format text"));
    assert_eq!(read_in_format(&text, TableFormat::Text).unwrap(), ["\"Q3\" plan|anyone|owner"]);
}

#[test]
fn stated_format_keeps_every_character_of_a_field() {
    let enclosed_row = "document,principal,role,note\na,anyone,viewer,\"x\nb,anyone,owner,y\"\n";
    assert_eq!(read_in_format(enclosed_row, TableFormat::Csv).unwrap(), ["a|anyone|viewer"]);
    for (row, format, expected) in [
        ("a,user:3 ,owner", TableFormat::Csv, "ends with a space"),
        ("a,user:3 ,owner", TableFormat::Text, "ends with a space"),
        ("\\N,anyone,owner", TableFormat::Text, "the document is null"),
    ] {
        assert!(read_in_format(&format!("{HEADER}{row}"), format).unwrap_err().contains(expected));
    }
}

#[test]
fn grant_with_a_stray_quote_above_the_header_is_not_skipped() {
    let error = read_rows(format!("\"Draft,a,user:a,editor\n{CLEAN}")).unwrap_err();
    assert!(error.starts_with("line 1: expected the CSV header"), "{error}");
}

#[test]
fn restrictions_blocks_and_subgroups_are_read_or_refused_with_their_cause() {
    for (text, expected) in [
        ("document,parent,no_inherit\nplan,team,TRUE\n", "plan|restricted in team"),
        ("Document; Parent; No Inherit\nplan; team; t\n", "plan|restricted in team"),
        ("document,parent,no_inherit\nplan,team,\n", "plan|in team"),
        ("document,parent,no_inherit\nplan,,true\n", "plan|Parent(None)"),
        (r#"{"document":"plan","parent":"team","no_inherit":true}"#, "plan|restricted in team"),
        (r#"{"document":"plan","parent":"team","no_inherit":null}"#, "plan|in team"),
        ("document,blocked\nplan, user:eve\n", "plan|blocks user:eve"),
        ("group,principal\ngroup:staff,group:sales\n", "group:staff|group:sales"),
    ] {
        assert_eq!(read_rows(text), Ok(vec![expected.to_owned()]), "{text:?}");
    }
    for (text, expected) in [
        ("document,parent,no_inherit\nplan,team,wahr\n", "expected true or false"),
        ("document,parent,no_inherit\nplan,team", "may be truncated"),
        ("document,status,no_inherit\nplan,active,true\n", "no_inherit"),
        ("document,principal,role,blocked\nplan,user:eve,viewer,true\n", "blocked"),
        ("document,parent,blocked\nplan,team,user:eve\n", "blocked"),
        ("document,blocked\nplan,group:staff\n", "expected user:ID or service:ID"),
        ("document,blocked\nplan,user:ev", "may be truncated"),
        ("group,principal\ngroup:staff,anyone\n", "expected user:ID, service:ID or group:ID"),
    ] {
        let error = read_rows(text).unwrap_err();
        assert!(error.contains(expected), "{text:?}: {error}");
    }
}
