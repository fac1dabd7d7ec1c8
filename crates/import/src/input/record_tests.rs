//! Memberships, parents, expiries, statuses and mapped columns.

use super::tests::{read_rows, read_with_rules};
use super::*;

#[test]
fn columns_select_the_kind_of_row() {
    for (text, expected) in [
        ("Principal;Group\nuser:a;group:g\n", "group:g|user:a"),
        ("document,parent,status\na,b,Trashed", "a|Disabled|in b"),
        ("Title,,\ndocument,parent,status\na,\\N,\n", "a|Active|Parent(None)"),
        ("account\tstatus\nservice:s\tdeleted", "service:s|Deleted"),
        (r#"{"document":1,"parent":2}"#, "1|in 2"),
        (r#"{"document":1,"parent":null}"#, "1|Parent(None)"),
        (r#"{"account":"user:a","status":"suspended"}"#, "user:a|Disabled"),
    ] {
        assert_eq!(read_rows(text).unwrap(), [expected]);
    }
}

#[test]
fn expiry_needs_an_offset() {
    let read_expiry =
        |text| read_rows(format!("Group,Principal,Expires At\ngroup:g,user:a,{text}\n"));
    for text in [
        "2030-01-31T12:00:00Z",
        "2030-01-31 07:00:00.000-05",
        "2030-01-31 17:30:00+05:30",
        "2030-01-31 12:00:00 UTC",
        "2030-01-31T13:00:00+0100",
        "2030-01-31 13:00:00 +0100",
        "2030-01-31T04:00:00.000 -08:00",
        "2030-01-31 12:00:00.000 Z",
    ] {
        assert_eq!(read_expiry(text).unwrap(), ["group:g|user:a|2030-01-31T12:00:00Z"]);
    }
    for text in ["2030-01-31", "2030-01-31 12:00:00", "01/02/2030", "30d", "1896091200"] {
        assert!(read_expiry(text).unwrap_err().starts_with("line 2: invalid expires_at"), "{text}");
    }
}

#[test]
fn ambiguous_row_is_refused() {
    for (text, expected) in [
        ("document,principal,role,status\na,anyone,viewer,deleted", r#"value: ["status"]"#),
        (r#"{"document":1,"principal":"anyone","role":"owner","parent":2}"#, r#"["parent"]"#),
        ("group,principal,role\ngroup:g,user:a,pending", r#"value: ["role"]"#),
        ("group,principal\ngroup:g,anyone\n", "expected user:ID"),
        ("document,status\na;trashed\n", "only 1 of"),
        ("document,status\na,suspended", "expected active, trashed or deleted"),
        ("document,parent\na,42.0\n", "the parent id \"42.0\""),
        ("account,status\nuser:NULL,deleted", "the account id"),
        ("a,trashed\ndocument,status\nb,trashed", "if this one precedes the header"),
        ("document,note,status\na,\"x,active\nb,y\",deleted\n", "lines that look like rows"),
        ("document,parent\na,12", "may be truncated"),
        ("document,status,parent\na,active", "before the column \"parent\""),
        ("document,principal,role,expires_at\na,anyone,viewer", "before the column"),
        ("group,principal,expires_at\ngroup:g,user:a,2030-01-31 12:00:00+05", "may be truncated"),
    ] {
        let error = read_rows(text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn mapping_and_ignored_columns_replace_the_default_names() {
    let read_mapped = |text: &str, mappings: &str, ignored: &str| {
        let mappings = mappings.split_terminator(',').map(|it| it.parse().unwrap()).collect();
        let ignored_columns = vec![ignored.to_owned()];
        read_with_rules(text, &InputRules { mappings, ignored_columns, ..InputRules::default() })
    };
    for text in ["ID,Dir,document\na,b,text\n", r#"{"id":"a","dir":"b","document":"text"}"#] {
        assert_eq!(read_mapped(text, "document=id,parent=dir", "document").unwrap(), ["a|in b"]);
    }
    let grants = "document,principal,role,expires_at\na,anyone,viewer,soon\n";
    assert_eq!(read_mapped(grants, "", "expires_at").unwrap(), ["a|anyone|viewer"]);
    let members = "group,principal,role\ngroup:g,user:a,admin";
    assert_eq!(read_mapped(members, "", "role").unwrap(), ["group:g|user:a"]);
    for (mappings, expected) in [
        ("expires_at=until", "no column named until"),
        ("parent=a,parent=b", "more than once"),
        ("parent=a,status=A", "more than once"),
        ("expires_at=expires_at", "more than once"),
    ] {
        let error = read_mapped(grants, mappings, "expires_at").unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn row_whose_values_may_be_in_other_columns_is_refused() {
    for (text, expected) in [
        ("document,note,parent\n17,Salaries,2024,\n", "line 2: the row has 4 fields"),
        ("document,note,parent,\n1,a,2,\n17,Salaries,2024,,\n", "line 3: the row has 5 fields"),
        ("document,parent\nSalaries,2024,\n", "line 2: the row has 3 fields"),
        ("principal,role,note,document,note\nanyone,owner,a,2024,17,\n", "line 2: the row has 6"),
        (
            "document|note|parent|status\n31|Offer\ndraft|root|deleted\n",
            "line 2: the row has only 2",
        ),
        ("document,parent,status\nplan,deleted\n", "line 2: the row has only 2"),
        ("document,parent\na,b\nAccount,Status\n", "line 3: the row looks like the header"),
        ("document,parent,note\nnote,document,status\n", "line 2: the row looks like the header"),
        ("document,parent,status\ngroup,principal\n", "line 2: the row looks like the header"),
    ] {
        let error = read_rows(text).unwrap_err();
        assert!(error.starts_with(expected), "{text:?}: {error}");
    }
    for text in [
        "document,parent,status\na,b\n",
        "document,note,note,parent,status\na,document,Status,b,\n",
        "note,document,note,parent,status\ndocument,a,parent,b,\n",
        "document,note,parent,status,,\na,Status,b,,,\n",
        "document,note,parent,status,\na,\"x,y\",b,\n",
    ] {
        assert_eq!(read_rows(text).unwrap(), ["a|Active|in b"], "{text:?}");
    }
}

#[test]
fn row_above_the_header_is_refused_whatever_its_blank_fields() {
    for (line, header) in [
        ("a,b,", "document,parent,status"),
        ("a,b", "document,parent,status"),
        ("a, b,", "document, parent, status"),
        ("a\t\\N\t", "document\tparent\tstatus"),
        ("a;Active;", "document;status;parent"),
        ("a,b,", "document,parent,note"),
        ("a,\"x\ny\",b,", "document,note,parent,status"),
        ("group:g,user:a,", "group,principal,expires_at"),
        ("user:a,", "account,status"),
        ("Exported by:,user:admin,\nStatus:,Deleted,", "document,parent,status"),
        ("Document,Permissions\nAccount,Acme\nStatus,Active", "document,principal,role"),
        ("a, b,", "document,parent,status"),
        ("a, b, NULL", "document,parent,status"),
        ("\"a\tb\t", "document\tparent\tstatus"),
        (" id | folder_id\n----+-----\n a | b", "document,principal,role"),
        ("group:g,user:a", "document,principal,role"),
        ("user:a;suspended", "document,principal,role"),
        ("key,folder\na,b", "document,principal,role"),
        ("key;folder\na;b", "document,principal,role"),
        ("a, b", "document,parent,status"),
        ("\"a\",\"b\"", "document,principal,role"),
        ("Report,Permissions", "document,principal,role"),
        ("Status,Deleted,", "document,principal,role"),
        ("document,deleted_at\na,2030-01-31", "document,principal,role"),
    ] {
        let error = read_rows(format!("{line}\n{header}\n")).unwrap_err();
        assert!(error.starts_with("line 1: ") && error.contains("precedes the header"), "{error}");
    }
}

#[test]
fn titles_above_the_header_are_skipped_and_reported() {
    for titles in [
        "Export",
        "sep=,\nExport,,\n,,",
        ",Export,",
        "# Exported: 2030-01-31",
        "\"Documents, May 2030\",,",
        "\"Draft",
        "Exported by: user:admin,,\nStatus: Deleted,,",
    ] {
        for table in
            ["document,parent,status\na,b,\n", "group,principal,expires_at\ngroup:g,user:a,\n"]
        {
            let text = format!("{titles}\n{table}");
            assert_eq!(read_rows(&text), read_rows(table), "{titles:?}");
            let rules = InputRules::default();
            let title_lines = RowReader::new(text.as_bytes(), &rules).unwrap().title_lines;
            assert_eq!(title_lines, Vec::from_iter(1..=titles.lines().count() as u64));
        }
    }
}
